// Records all promotions and acknowledged commits, and checks the election's safety against them.
#pragma once

#include <fmt/format.h>

#include <map>
#include <string>
#include <vector>

#include "catalog_member/election_types.h"

namespace fta::election_simulation {

// Ids are unique, so two copies with the same record agree on all earlier ones.
struct WalRecord {
  int64_t timeline = 0;
  int64_t id = 0;
  bool operator==(const WalRecord&) const = default;
};

// An LSN is a number of records.
using Wal = std::vector<WalRecord>;

inline catalog_member::WalPosition get_end_position(const Wal& wal) {
  return {wal.empty() ? 0 : wal.back().timeline, std::ssize(wal)};
}

inline bool is_prefix(const Wal& prefix, const Wal& wal) {
  return prefix.empty() || (prefix.size() <= wal.size() && prefix.back() == wal[prefix.size() - 1]);
}

class History {
 public:
  struct Commit {
    int64_t lsn = 0;
    WalRecord record;
    bool is_in(const Wal& wal) const { return lsn <= std::ssize(wal) && wal[lsn - 1] == record; }
  };
  using Commits = std::map<int64_t, Commit>;  // The last of each term.

  WalRecord make_record(int64_t timeline) { return {timeline, ++record_count_}; }

  // `wal` is what the member had before its promotion.
  void record_promotion(int64_t term, const Wal& wal) {
    if (get_end_position(wal).timeline >= term)
      record_violation(fmt::format("safety: term {} is not a new timeline", term));
    if (!promotions_.emplace(term, wal).second)
      record_violation(fmt::format("safety: term {} has promoted twice", term));
    for (const auto& [commit_term, commit] : last_commits_) check_commit(commit_term, commit);
  }

  void record_commit(const Wal& wal, int64_t lsn) {
    const Commit commit{lsn, wal[lsn - 1]};
    last_commits_[commit.record.timeline] = commit;
    newest_committed_id_ = std::max(newest_committed_id_, commit.record.id);
    check_commit(commit.record.timeline, commit);
  }

  // A member that has caught up in `term` must have the `commits` that it could have confirmed before its start.
  void check_caught_up_copy(const Commits& commits, int64_t term, const Wal& wal) {
    for (const auto& [commit_term, commit] : commits) {
      if (commit_term > term || commit.is_in(wal)) continue;
      record_violation(fmt::format("safety: a caught-up member lacks LSN {} of term {}", commit.lsn, commit_term));
    }
  }

  // Keeps only the first.
  void record_violation(const std::string& description) {
    if (violation_.empty()) violation_ = description;
  }

  const std::string& get_violation() const { return violation_; }
  const Commits& get_last_commits() const { return last_commits_; }
  int64_t get_promotion_count() const { return std::ssize(promotions_); }
  int64_t get_newest_record_id() const { return record_count_; }
  int64_t get_newest_committed_id() const { return newest_committed_id_; }

 private:
  void check_commit(int64_t term, const Commit& commit) {
    for (auto later = promotions_.upper_bound(term); later != promotions_.end(); ++later) {
      if (commit.is_in(later->second)) continue;
      record_violation(
          fmt::format("safety: term {} lacks the commit at LSN {} of term {}", later->first, commit.lsn, term));
    }
  }

  int64_t record_count_ = 0;
  int64_t newest_committed_id_ = 0;
  std::map<int64_t, Wal> promotions_;
  Commits last_commits_;
  std::string violation_;
};

}  // namespace fta::election_simulation
