#include "gateway/multistatus.h"

#include <boost/algorithm/string/replace.hpp>
#include <boost/url.hpp>
#include <pugixml.hpp>

#include "http/message.h"

namespace fta::gateway {

Status check_propfind_body(std::string_view body) {
  if (body.empty()) return {};
  pugi::xml_document document;
  const pugi::xml_parse_result outcome = document.load_buffer(body.data(), body.size());
  if (!outcome) return make_error(ErrorCode::invalid_argument, "malformed XML: {}", outcome.description());
  const std::string_view name = document.document_element().name();
  if (name == "propfind" || name.ends_with(":propfind")) return {};
  return make_error(ErrorCode::invalid_argument, "the root element of the body must be propfind");
}

std::string format_response_element(std::string_view path, const catalog::Entry& entry,
                                    const std::optional<Quota>& quota) {
  // gfal2 and davix take the last segment for the name without decoding it, so only what a URL path cannot hold is
  // escaped. The path is the only user text, and "&" is the only XML metacharacter that remains in it.
  std::string href = boost::urls::encode(path, boost::urls::pchars + boost::urls::grammar::lut_chars('/'));
  boost::replace_all(href, "&", "&amp;");
  if (entry.is_directory && path != "/") href += '/';
  std::string properties =
      entry.is_directory
          ? "<D:resourcetype><D:collection/></D:resourcetype>"
          : fmt::format("<D:resourcetype/><D:getcontentlength>{}</D:getcontentlength><D:getetag>{}</D:getetag>",
                        entry.size, http::format_etag(entry.file_id));
  if (quota) {
    properties +=
        fmt::format("<D:quota-used-bytes>{}</D:quota-used-bytes><D:quota-available-bytes>{}</D:quota-available-bytes>",
                    quota->used_bytes, quota->available_bytes);
  }
  return fmt::format(
      "<D:response><D:href>{}</D:href><D:propstat><D:prop>{}<D:getlastmodified>{}</D:getlastmodified></D:prop>"
      "<D:status>HTTP/1.1 200 OK</D:status></D:propstat></D:response>\n",
      href, properties, http::format_http_date(entry.created_at_s));
}

}  // namespace fta::gateway
