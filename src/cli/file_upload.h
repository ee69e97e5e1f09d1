// The upload of one local file.
#pragma once

#include "client/client.h"

namespace fta::cli {

struct FileUpload {
  std::filesystem::path local_path;
  std::string path;
  bool may_replace = false;
  bool compares_first = false;  // Otherwise the archive's file is compared only if it prevents the upload.
};

struct UploadResult {
  FileId file_id;
  bool is_transferred = false;  // False if the archive had the same content at the path.
};

// Stores one state of the local file, as it is after this call begins, or fails.
Result<UploadResult> upload_file(client::Client& client, const FileUpload& request, const client::CallOptions& options,
                                 const std::function<void(int64_t)>& set_offset);

}  // namespace fta::cli
