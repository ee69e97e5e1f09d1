// A member runs as catalog_user, so it works with copies of the TLS files in its own directory.
#pragma once

#include <functional>
#include <thread>

#include "catalog_member/member_directory.h"
#include "http/server.h"
#include "http/tls_copies.h"

namespace fta::catalog_member {

// Replaces the outdated copies of the member in `data_directory`. If `files` is an error, leaves it as the member's
// alarm and returns it. The caller can be root.
Status update_tls_copies(const std::filesystem::path& data_directory, const Result<http::TlsContents>& files);

// Makes PostgreSQL reload the copies when they change, as the member's own servers do. Passes the TLS alarms, or "", to
// `set_alarm` after each check.
std::jthread watch_tls_copies(const MemberDirectory& directory, const http::Server& server,
                              std::function<void(const std::string&)> set_alarm);

}  // namespace fta::catalog_member
