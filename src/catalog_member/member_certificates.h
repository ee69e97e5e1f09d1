// A member runs as catalog_user, so it works with copies of the TLS files in its own directory.
#pragma once

#include <array>
#include <functional>
#include <thread>

#include "catalog_member/member_directory.h"

namespace fta::catalog_member {

// Each setting with the name of its copy.
inline constexpr std::array kTlsCopies = {std::pair(&Settings::tls_certificate_file, "certificate.pem"),
                                          std::pair(&Settings::tls_key_file, "key.pem"),
                                          std::pair(&Settings::tls_ca_file, "ca.pem")};

// Replaces the outdated copies of the running member in `data_directory`. For the launcher, which can be root.
Status update_tls_copies(const std::filesystem::path& data_directory, const Settings& settings);

// Makes PostgreSQL reload the copies when they change, as the member's own servers do. Calls `on_check` after each
// check.
std::jthread watch_tls_copies(const MemberDirectory& directory, std::function<void()> on_check);

}  // namespace fta::catalog_member
