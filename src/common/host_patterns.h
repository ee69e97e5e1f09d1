// The syntax of third_party_copy_hosts: entries HOST or HOST:PORT, separated by commas or white space. HOST is a name,
// an address (IPv6 in brackets), a name with one `*` in its first label, or `*` alone. `*` matches any text, dots too.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace fta {

// Refuses a wildcard that does not end in a domain: `10.0.0.*` would match 10.0.0.example.org.
Status check_host_patterns(std::string_view patterns);

// `patterns` must have passed check_host_patterns. Ignores case.
bool matches_host_patterns(std::string_view patterns, const std::string& host, int port);

}  // namespace fta
