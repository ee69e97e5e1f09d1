// Cancels a long handler that sends nothing before its end, and so would not notice that its client has left.
#pragma once

#include <spdlog/spdlog.h>

#include "common/clock.h"
#include "http/server.h"

namespace fta::http {

// Returns task(stop). `stop` is requested when the client closes the connection or the server stops. `task` must not
// use `exchange`.
template <class Task>
auto run_cancellable_task(const Exchange& exchange, const Task& task) {
  constexpr double kCheckIntervalS = 0.2;
  std::stop_source source;
  const std::stop_callback forward_stop(exchange.get_stop_token(), [&] { source.request_stop(); });
  const std::jthread peer_watcher = run_periodically(kCheckIntervalS, [&](const std::stop_token&) {
    if (exchange.is_peer_closed() && source.request_stop()) {
      spdlog::info("cancelling {}: the client closed the connection", exchange.get_request().path);
    }
  });
  return task(source.get_token());
}

}  // namespace fta::http
