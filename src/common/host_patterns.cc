#include "common/host_patterns.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <vector>

namespace fta {
namespace {

struct HostPattern {
  std::string host;
  std::string port;  // "*" for any.
};

std::vector<HostPattern> parse_patterns(std::string_view text) {
  std::vector<std::string> entries;
  boost::split(entries, text, [](unsigned char character) { return character == ',' || std::isspace(character) != 0; });
  std::vector<HostPattern> patterns;
  for (const std::string& entry : entries) {
    if (entry.empty()) continue;
    const size_t separator = entry.ends_with(']') ? entry.npos : entry.rfind(':');
    patterns.push_back({entry.substr(0, separator), separator == entry.npos ? "*" : entry.substr(separator + 1)});
  }
  return patterns;
}

bool matches_host(std::string_view pattern, std::string_view host) {
  const size_t offset = pattern.find('*');
  if (offset == pattern.npos) return boost::iequals(pattern, host);
  return host.size() + 1 >= pattern.size() && boost::istarts_with(host, pattern.substr(0, offset)) &&
         boost::iends_with(host, pattern.substr(offset + 1));
}

}  // namespace

Status check_host_patterns(std::string_view patterns) {
  for (const auto& [host, port] : parse_patterns(patterns)) {
    if ((host + port).find_first_of("/;") != host.npos) {
      return make_error(ErrorCode::invalid_argument, "expected HOST or HOST:PORT, separated by commas, not {:?}",
                        patterns);
    }
    if (host == "*" || host.find('*') == host.npos) continue;
    const bool ends_in_domain = host.find('.') != host.npos && host.find('*') < host.find('.') &&
                                std::isalpha(static_cast<unsigned char>(host[host.rfind('.') + 1])) != 0;
    if (std::ranges::count(host, '*') > 1 || !ends_in_domain) {
      return make_error(ErrorCode::invalid_argument,
                        "{:?} must have one '*', in the first label of a name, as in *.example.org", host);
    }
  }
  return {};
}

bool matches_host_patterns(std::string_view patterns, const std::string& host, int port) {
  const std::string url_host = host.find(':') == host.npos ? host : "[" + host + "]";
  return !host.empty() && std::ranges::any_of(parse_patterns(patterns), [&](const HostPattern& pattern) {
    return matches_host(pattern.host, url_host) && (pattern.port == "*" || pattern.port == std::to_string(port));
  });
}

}  // namespace fta
