#include "page_guard/page_guard.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include "common/process.h"

asm(".pushsection .rodata\n"
    "fta_page_guard_library_begin:\n"
    ".incbin \"" FTA_PAGE_GUARD_LIBRARY
    "\"\n"
    "fta_page_guard_library_end:\n"
    ".popsection");

namespace fta::page_guard {

[[gnu::visibility("hidden")]] extern const char kLibraryBegin[] asm("fta_page_guard_library_begin");
[[gnu::visibility("hidden")]] extern const char kLibraryEnd[] asm("fta_page_guard_library_end");

namespace {

constexpr size_t kMaxFileCount = 1 << 17;

std::string get_descriptor_path(const File& file) {
  return fmt::format("/proc/{}/fd/{}", ::getpid(), file.get_descriptor());
}

// The kernel would end the process with SIGXFSZ, or report only ENOMEM.
Status check_resource_limits(size_t table_bytes) {
  for (const auto& [resource, option] : {std::pair(RLIMIT_FSIZE, "-f"), {RLIMIT_AS, "-v"}}) {
    if (rlimit limit{}; ::getrlimit(resource, &limit) == 0 && limit.rlim_cur < table_bytes) {
      return make_error(ErrorCode::invalid_argument,
                        "the page guard maps a sparse memory file of {} bytes, but the limit is {} bytes; "
                        "start the member with `ulimit {} unlimited`",
                        table_bytes, limit.rlim_cur, option);
    }
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<PageGuard>> PageGuard::create() {
  FTA_TRY(check_resource_limits(PageTable::get_memory_bytes(kMaxFileCount)));
  std::unique_ptr<PageGuard> guard(new PageGuard);
  guard->library_file_ = FTA_TRY(create_memory_file());
  FTA_TRY(guard->library_file_.write_at(0, {kLibraryBegin, kLibraryEnd}));
  guard->table_file_ = FTA_TRY(create_memory_file());
  FTA_TRY(guard->table_file_.truncate(PageTable::get_memory_bytes(kMaxFileCount)));
  guard->memory_ = map_table_file(guard->table_file_.get_descriptor());
  if (guard->memory_.empty()) return make_system_error("mmap", "the table of the page guard");
  return guard;
}

PageGuard::~PageGuard() { ::munmap(memory_.data(), memory_.size()); }

std::string PageGuard::make_server_argument(const std::string& hba_path) const {
  return fmt::format("{}{},{},{}", kLoadOption, get_descriptor_path(library_file_), get_descriptor_path(table_file_),
                     hba_path);
}

Status PageGuard::load_copy(const std::filesystem::path& data_directory) {
  PageTable table(memory_);
  table.clear_files();
  std::error_code error;  // The server reports a missing directory.
  for (std::filesystem::directory_iterator entry(data_directory / "pg_xact", error), end; entry != end;
       entry.increment(error)) {
    const Result<std::string> content = read_file(entry->path());
    if (!content) return make_error(ErrorCode::corrupt, "{}", content.error().message);
    table.read_pages("pg_xact/" + entry->path().filename().string(), 0, *content, Reader::server,
                     [&] { return std::ssize(*content); });
  }
  return {};
}

}  // namespace fta::page_guard
