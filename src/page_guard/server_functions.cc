#include "page_guard/server_functions.h"

#include <cerrno>

#include "page_guard/page_table.h"

namespace fta::page_guard {

bool is_wal_receiver() {
  static const auto* const backend_type = find_server_symbol<int>("MyBackendType");
  static const auto describe_type = find_server_symbol<const char*(int)>("GetBackendTypeDesc");
  return backend_type != nullptr && describe_type(*backend_type) == std::string_view("walreceiver");
}

bool is_physical_wal_sender() {
  return *find_server_symbol<bool>("am_walsender") && !*find_server_symbol<bool>("am_db_walsender");
}

void flush_inserted_wal() {
  constexpr int64_t kShortPageHeaderBytes = 24;
  constexpr int64_t kLongPageHeaderBytes = 40;  // Of a segment's first page.
  static const auto is_in_recovery = find_server_symbol<bool()>("RecoveryInProgress");
  static const auto get_insert_lsn = find_server_symbol<uint64_t()>("GetXLogInsertRecPtr");
  static const auto flush_wal = find_server_symbol<void(uint64_t)>("XLogFlush");
  if (is_in_recovery()) return;
  uint64_t lsn = get_insert_lsn();
  // If the last record has filled its page, the insert position is after the next page's header, which does not exist.
  if (lsn % kPageBytes == kShortPageHeaderBytes || lsn % kSegmentBytes == kLongPageHeaderBytes) lsn -= lsn % kPageBytes;
  const int previous_errno = errno;
  flush_wal(lsn);
  errno = previous_errno;
}

}  // namespace fta::page_guard
