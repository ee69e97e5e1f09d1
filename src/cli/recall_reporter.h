// Tells the user of `fta stage` or `fta get` what the command waits for, for how long, and why.
#pragma once

#include <map>

#include "cli/progress.h"
#include "client/client.h"
#include "common/clock.h"

namespace fta::cli {

class RecallReporter {
 public:
  RecallReporter(client::Client& client, Progress& progress) : client_(client), progress_(progress) {}

  // Prints a notice if one is due. `waiting_paths` has one waiting file for the id of each unfinished request.
  void report_wait(const std::map<std::string, std::string>& waiting_paths);

 private:
  static constexpr double kFirstIntervalS = 2;
  static constexpr double kMaxIntervalS = 60;

  Result<std::string> describe_wait(const std::map<std::string, std::string>& waiting_paths, double elapsed_s);

  client::Client& client_;
  Progress& progress_;
  double interval_s_ = kFirstIntervalS;
  double reported_at_s_ = get_monotonic_s();
  int64_t reported_bytes_ = 0;
};

}  // namespace fta::cli
