// The simulation's clock, random numbers and network links.
#pragma once

#include <fmt/format.h>

#include <cmath>
#include <functional>
#include <map>
#include <random>
#include <set>
#include <string>
#include <vector>

namespace fta::election_simulation {

// A schedule's result depends only on its seed.
class Environment {
 public:
  Environment(uint64_t seed, bool is_tracing) : random_(seed), is_tracing_(is_tracing) {}

  double get_time_s() const { return now_s_; }
  void schedule_event(double delay_s, std::function<void()> event) {
    events_.emplace(now_s_ + delay_s, std::move(event));
  }
  void run_events(double duration_s) {
    const double end_s = now_s_ + duration_s;
    while (!events_.empty() && events_.begin()->first <= end_s) {
      const auto event = events_.extract(events_.begin());
      now_s_ = event.key();
      event.mapped()();
    }
    now_s_ = end_s;
  }

  size_t draw_index(size_t count) { return random_() % count; }
  double draw_fraction() { return std::ldexp(static_cast<double>(random_() >> 11), -53); }
  bool draw_boolean(double probability) { return draw_fraction() < probability; }
  double draw_log_uniform(double minimum, double maximum) {
    return minimum * std::pow(maximum / minimum, draw_fraction());
  }
  // The duration of an operation that normally takes about `typical_s`.
  double draw_duration_s(double typical_s) {
    return typical_s * (0.5 + draw_fraction()) +
           (draw_boolean(delay_probability) ? draw_log_uniform(0.01, kMaxDelayS) : 0);
  }

  bool can_send(const std::string& sender, const std::string& recipient) const {
    return cut_links.empty() || !cut_links.contains({sender, recipient});
  }
  bool can_connect(const std::string& left, const std::string& right) const {
    return can_send(left, right) && can_send(right, left);
  }

  bool is_tracing() const { return is_tracing_; }
  template <class... Arguments>
  void trace_event(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_tracing_) fmt::print("{:8.4f} {}\n", now_s_, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  static constexpr double kMaxDelayS = 2;
  double delay_probability = 0;                             // Of any message, save or step of PostgreSQL.
  double loss_probability = 0;                              // Of a message.
  double duplication_probability = 0;                       // Of a message.
  std::set<std::pair<std::string, std::string>> cut_links;  // Sender and recipient.

 private:
  std::mt19937_64 random_;
  const bool is_tracing_;
  double now_s_ = 0;
  std::multimap<double, std::function<void()>> events_;
};

// A program, whose events wait while it is paused, and vanish when it is killed.
class Process {
 public:
  explicit Process(Environment& environment) : environment_(environment) {}

  void schedule_event(double delay_s, std::function<void()> event) {
    environment_.schedule_event(delay_s, [this, kill_count = kill_count_, event = std::move(event)]() mutable {
      if (kill_count != kill_count_) return;
      if (!is_paused()) return event();
      schedule_event(paused_until_s_ - environment_.get_time_s() + environment_.draw_log_uniform(1e-5, 1e-2),
                     std::move(event));
    });
  }
  void pause_for(double duration_s) { paused_until_s_ = environment_.get_time_s() + duration_s; }
  bool is_paused() const { return environment_.get_time_s() < paused_until_s_; }
  void cancel_events() {
    ++kill_count_;
    paused_until_s_ = 0;
  }

 private:
  Environment& environment_;
  int kill_count_ = 0;
  double paused_until_s_ = 0;
};

}  // namespace fta::election_simulation
