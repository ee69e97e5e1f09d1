// Checks answers by the observed start and end times of the puts and deletes that they may have raced with.
#pragma once

#include <limits>
#include <mutex>
#include <span>
#include <string_view>
#include <vector>

#include "bench/replay/content.h"
#include "bench/replay/recorder.h"
#include "bench/replay/trace.h"

namespace fta::bench {

inline constexpr double kNever = std::numeric_limits<double>::infinity();

// A request took effect at some moment between sending it and receiving its answer.
struct Interval {
  double start_s = kNever;
  double end_s = kNever;
};

// What one put or preload stores. A path that is created again has several.
struct FileVersion {
  std::string_view path;
  Content content;
  const Operation* put = nullptr;         // Null for a preload.
  std::vector<const Operation*> deletes;  // All that cover `path`, in time order.
};

// Reports only answers that no order of the concurrent requests explains. Operations must be elements of
// trace.operations, and `trace` must outlive this object. Thread-safe.
class History {
 public:
  History(const Trace& trace, Recorder& recorder);

  // Sorted by path.
  const std::vector<FileVersion>& get_versions() const { return versions_; }
  std::span<const FileVersion> find_versions(std::string_view path) const;

  // For puts and deletes. An operation that is never acknowledged can take effect at any time after its start.
  void record_start(const Operation& operation, double time_s);
  void record_refusal(const Operation& put);  // No attempt so far has stored the file.
  // Violation: put_replaced_live_file.
  void record_acknowledgement(const Operation& operation, double time_s);

  // True once a delete of the path that is later in the trace has started.
  bool is_superseded(const Operation& put) const;
  // True if a delete of the path that is earlier in the trace had not been acknowledged at `time_s`.
  bool has_pending_earlier_delete(const Operation& put, double time_s) const;
  // False if the file of `put` cannot exist at any moment of `interval`.
  bool may_exist(const Operation& put, Interval interval) const;
  // Returns the version of `path` that exists throughout `interval`, if one must. `ignored_delete` covers nothing.
  const FileVersion* find_live_version(std::string_view path, Interval interval,
                                       const Operation* ignored_delete = nullptr) const;

  // A read succeeded with bytes that equal the contents of `seeds`. Violations: wrong_bytes, read_after_delete.
  void check_read(std::string_view path, Interval interval, std::span<const int64_t> seeds) const;
  // `source` answered that a file exists, other than that of `ignored_put`. Violation: deleted_file_present.
  void check_presence(std::string_view path, Interval interval, std::string_view source,
                      const Operation* ignored_put = nullptr) const;
  // `source` answered that no file exists. Violation: file_missing.
  void check_absence(std::string_view path, Interval interval, std::string_view source,
                     const Operation* ignored_delete = nullptr) const;
  // The delete of a directory answered that it does not exist.
  void check_directory_absence(const Operation& delete_prefix, Interval interval) const;

 private:
  std::span<const FileVersion> find_versions_below(std::string_view directory) const;
  const FileVersion& get_version(const Operation& put) const;
  Interval get_interval(const Operation* operation) const;
  bool may_exist(const FileVersion& version, Interval interval) const;

  const Trace& trace_;
  Recorder& recorder_;
  std::vector<FileVersion> versions_;
  mutable std::mutex mutex_;
  std::vector<Interval> intervals_;  // By index in trace_.operations.
};

}  // namespace fta::bench
