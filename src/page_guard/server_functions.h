// Calls from the preloaded library into the PostgreSQL process that has loaded it.
#pragma once

#include <dlfcn.h>

#include <cstdint>

namespace fta::page_guard {

constexpr int64_t kSegmentBytes = 16 << 20;

template <class Type>
Type* find_server_symbol(const char* name) {
  return reinterpret_cast<Type*>(::dlsym(RTLD_DEFAULT, name));
}

bool is_wal_receiver();

// False for a replication connection that also accepts SQL, such as the supervisor's.
bool is_physical_wal_sender();

// On a primary, flushes all WAL that has been inserted. A standby replays only flushed WAL. Preserves errno.
void flush_inserted_wal();

}  // namespace fta::page_guard
