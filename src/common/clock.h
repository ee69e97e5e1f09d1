// Monotonic time, and waits that a stop request interrupts.
#pragma once

#include <chrono>
#include <functional>
#include <stop_token>
#include <thread>

namespace fta {

using Seconds = std::chrono::duration<double>;

// Seconds since an arbitrary epoch; never jumps.
double get_monotonic_s();

// Seconds since the Unix epoch. For display and token expiry only: no safety rule depends on it.
double get_unix_time_s();

// Returns false if `stop` was requested before `duration_s` passed.
bool sleep_for(double duration_s, const std::stop_token& stop = {});

// Calls `task` now, and again `interval_s` after each return, until the returned thread is destroyed.
std::jthread run_periodically(double interval_s, std::function<void(const std::stop_token&)> task);

}  // namespace fta
