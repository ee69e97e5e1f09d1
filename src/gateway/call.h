// One authenticated request, and the helpers that its handlers share.
#pragma once

#include "catalog/read_operations.h"
#include "gateway/gateway.h"

namespace fta::gateway {

struct Call {
  Gateway& gateway;
  http::Exchange& exchange;
  const auth::Principal& principal;
  std::string path;  // Canonical.

  // For a field with one value; see check_single_values. The lines of a list need get_header_list.
  std::string_view get_header(std::string_view name) const { return exchange.get_request().headers.get(name); }
  std::string get_header_list(std::string_view name) const { return exchange.get_request().headers.join_values(name); }

  // Returns the identity of this mutation (R2), from Idempotency-Key if the request has one.
  Result<catalog::RequestIdentity> get_identity() const;

  // See catalog/replacement_operations.h.
  bool deletes_after_failed_upload() const { return has_user_agent({"rclone/"}); }
  // The same, but its uploads are not recorded in advance: it must be able to delete one whose checksum differs.
  bool deletes_after_refused_upload() const { return has_user_agent({"gfal2-util/"}); }
  // See catalog/read_operations.h.
  bool resumes_unconditionally() const { return has_user_agent({"rclone/", "libdavix/", "curl/", "Wget/"}); }
  bool repeats_cut_ranges() const { return has_user_agent({"rclone/"}); }
  bool trusts_listed_size() const { return has_user_agent({"rclone/"}); }
  // False for the PROPFIND without a trailing slash, with which rclone only checks whether its argument is a file.
  bool lists_directory() const { return exchange.get_request().path.ends_with('/') && get_header("Depth") != "0"; }
  // Their recursive downloads exit with status 0 after any failed GET.
  bool ignores_failed_reads() const { return has_user_agent({"gfal2-util/", "libdavix/"}); }
  bool has_user_agent(std::initializer_list<std::string_view> prefixes) const;

  // True for "Overwrite: F".
  Result<bool> forbids_overwrite() const;

  // Finds `path`. A directory above the token's scope is visible too, since clients look up the ancestors of a file.
  Result<catalog::Entry> look_up_visible_entry() const;

  catalog::ListedVersion describe_version(FileId file_id, double created_at_s) const;
  // Does nothing unless the client trusts the listed size.
  Status record_listing(FileId file_id, double created_at_s) const;

  // Answers with a problem, with `status` in place of the error's usual one if it is given.
  Status respond_with_error(const Error& error, std::optional<int> status = {}) const;
};

// Explains why an existing file was not replaced. Never 409, after which gfal2 deletes the file.
tl::unexpected<Error> make_overwrite_error(std::string_view path, bool is_exclusive);

// Returns the same 32 hexadecimal digits for the same arguments, so that a repeat finds its stage request.
std::string derive_request_id(std::string_view user, std::string_view key);

// Returns the URL of this node as the client addressed it, without a trailing slash.
std::string get_public_url(const Gateway& gateway, const http::Request& request);

// A response body of any length in bounded memory. A short body is sent with Content-Length, and an error that
// interrupts it still gets its own status; a long one is chunked.
class StreamedResponse {
 public:
  StreamedResponse(http::Exchange& exchange, int status, std::string content_type)
      : exchange_(exchange), response_{status, {{"Content-Type", std::move(content_type)}}} {}

  Status append(std::string_view text);
  Status finish_body();

 private:
  http::Exchange& exchange_;
  http::Response response_;
};

}  // namespace fta::gateway
