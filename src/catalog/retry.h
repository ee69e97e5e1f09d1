#pragma once

#include <spdlog/spdlog.h>

#include "common/clock.h"
#include "common/result.h"

namespace fta::catalog {

// Repeats `function`, which calls the catalog and returns a Result, for as long as its error is `unavailable`.
template <class Function>
auto retry_while_unavailable(Function function) {
  constexpr double kRetryDelayS = 0.05;
  while (true) {
    auto result = function();
    if (result || result.error().code != ErrorCode::unavailable) return result;
    spdlog::warn("waiting for the catalog: {}", result.error().message);
    sleep_for(kRetryDelayS);
  }
}

}  // namespace fta::catalog
