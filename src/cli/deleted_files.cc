#include "cli/deleted_files.h"

#include <set>

#include "catalog/media_operations.h"
#include "cli/extraction.h"
#include "common/copy_address.h"

namespace fta::cli {
namespace {

using catalog::DeletedFile;

constexpr int kAttemptsPerCopy = 3;

struct FileRow {
  int64_t size = 0;
  std::vector<std::string> tapes;
  std::string path;
  FTA_FIELDS(FileRow, size, tapes, path)
};

// Returns DeletedFilePage::disputed_count.
Result<int64_t> append_files(const Session& session, int64_t delete_id, std::vector<DeletedFile>& files) {
  catalog::DeletedFilePage page;
  do {
    const catalog::ListDeletedFiles request{delete_id, page.next_batch_number};
    FTA_TRY(session.wait_until("the purge", [&]() -> Result<bool> {
      page = FTA_TRY(session.client.call_admin(request));
      return !page.is_purge_pending;
    }));
    std::ranges::move(page.files, std::back_inserter(files));
  } while (page.next_batch_number != 0);
  return page.disputed_count;
}

Status print_files(const Session& session, const std::vector<DeletedFile>& files) {
  if (session.is_json) return session.print_rows<DeletedFile>(files);
  std::vector<FileRow> rows;
  for (const DeletedFile& file : files) {
    FileRow& row = rows.emplace_back(FileRow{file.size, {}, file.path});
    for (const catalog::DeletedCopy& copy : file.copies) row.tapes.push_back(copy.tape);
    if (row.tapes.empty()) row.tapes = {"-"};
  }
  return session.print_rows<FileRow>(rows);
}

Status download_any_copy(const Session& session, const DeletedFile& file, const File& output) {
  if (file.size == 0) return {};
  const auto sink = [&](int64_t offset, std::string_view data) { return mark_as_local(output.write_at(offset, data)); };
  // The next copy can be in a library that is up, so the attempts are limited.
  const client::CallOptions options{
      .on_attempt_error = [](const Error&, int attempt_index) { return attempt_index + 1 < kAttemptsPerCopy; }};
  Status status = make_error(ErrorCode::not_found, "no tape has a copy of it");
  for (const auto& [tape, position] : file.copies) {
    const auto digest = session.client.get_file(
        {.path = format_copy_address(kDeletedCopyPrefix, {tape, position, file.file_id}), .sink = sink}, options);
    if (digest) return {};
    if (!status.error().is_retryable()) status = tl::unexpected(digest.error());
  }
  return status;
}

}  // namespace

Status recover_deleted_files(const Session& session, const DeletedFilesOptions& options) {
  std::vector<DeletedFile> files;
  // From the newest, so that the last version of a path is extracted under its own name.
  const std::set<int64_t, std::greater<>> delete_ids(options.delete_ids.begin(), options.delete_ids.end());
  int64_t disputed_count = 0;
  for (const int64_t delete_id : delete_ids) disputed_count += FTA_TRY(append_files(session, delete_id, files));
  Status completeness;
  if (disputed_count > 0) {
    completeness =
        make_error(ErrorCode::unavailable, "the list omits {}, whose purge waits for a dispute; see `fta status`",
                   format_count(disputed_count, "file"));
  }
  FTA_TRY(print_files(session, files));
  if (options.output_directory.empty()) return completeness;
  if (files.empty() && completeness)
    return make_error(ErrorCode::not_found, "the deletes had no file, or are older than reclaim_deadline_s");

  std::fflush(stdout);
  int64_t total_bytes = 0;
  for (const DeletedFile& file : files) total_bytes += file.size;
  Progress progress(std::ssize(files), total_bytes);
  for (const DeletedFile& file : files) {
    const Status extracted =
        write_extracted_file(options.output_directory, file.path, file.file_id.value,
                             [&](const File& output) { return download_any_copy(session, file, output); });
    extracted ? progress.add_files() : progress.add_failure(file.path, extracted.error());
    progress.add_bytes(file.size);
  }
  FTA_TRY(progress.report_outcome());
  return completeness;
}

}  // namespace fta::cli
