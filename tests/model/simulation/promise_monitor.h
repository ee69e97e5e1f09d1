// Checks the invariants from which safety follows. A schedule breaks one of them far more often than it loses a commit.
#pragma once

#include <algorithm>

#include "member.h"

namespace fta::election_simulation {

// True if the status is a report to another member.
inline bool is_report(const catalog_member::ElectionStatus& status) {
  return status.has_learned_term && status.is_saved && status.is_fenced && !status.vote.empty() &&
         status.vote != status.name;
}

class PromiseMonitor {
 public:
  using ElectionStatus = catalog_member::ElectionStatus;

  PromiseMonitor(const Members& members, History& history) : members_(members), history_(history) {}

  void check_change(const ElectionStatus& previous, const ElectionStatus& status) {
    using enum catalog_member::ElectionRole;
    if (first_names_.empty()) first_names_ = status.members.names;
    if (previous.name.empty()) terms_to_learn_[status.name] = decided_terms_[status.name];
    // Nobody has been elected under a later inventory's list, so a member that still has one can follow nobody.
    const bool is_list_in_use = status.members.term > 0 || status.members.names == first_names_;
    if (status.has_learned_term && is_list_in_use && status.term < terms_to_learn_[status.name]) {
      history_.record_violation("safety: a member has not learned a term whose winner it voted for");
    }
    if (status.is_saved) list_holders_[{status.members.term, status.members.version}].insert(status.name);
    if (is_report(status)) record_report(status);
    if (status.role == elected && previous.role != elected) check_winner(status);
    if (status.role == primary && status.members.version != previous.members.version) {
      std::set<std::string>& holders = list_holders_[{previous.members.term, previous.members.version}];
      holders.insert(status.name);
      if (!is_majority(holders, previous)) history_.record_violation("safety: a list changed before a majority had it");
    }
  }

  // For a replaced disk.
  void forget_votes(const std::string& name) { votes_.erase(name); }

 private:
  struct Candidacy {
    std::set<std::string> voters;
    bool has_had_majority = false;  // At one moment, and with the candidate's list.
  };

  static bool is_majority(const std::set<std::string>& names, const ElectionStatus& status) {
    const auto count =
        std::ranges::count_if(status.members.names, [&](const auto& name) { return names.contains(name); });
    return 2 * count > std::ssize(status.members.names);
  }

  void record_report(const ElectionStatus& report) {
    if (votes_[report.name].try_emplace(report.term, report.vote).first->second != report.vote) {
      history_.record_violation("safety: a member has reported to two candidates of one term");
    }
    Candidacy& candidacy = candidacies_[{report.term, report.vote, report.members.names}];
    candidacy.voters.insert({report.name, report.vote});
    std::set<std::string> holders = candidacy.voters;
    std::erase_if(holders, [&](const std::string& name) { return members_.at(name).get_status().term < report.term; });
    candidacy.has_had_majority |= is_majority(holders, report);
  }

  void check_winner(const ElectionStatus& winner) {
    const Candidacy& candidacy = candidacies_[{winner.term, winner.name, winner.members.names}];
    if (!candidacy.has_had_majority && winner.members.names.size() > 1) {
      history_.record_violation("safety: no majority has held the winner's promise at one moment");
    }
    for (const std::string& name : candidacy.voters) decided_terms_[name] = std::max(decided_terms_[name], winner.term);
  }

  const Members& members_;
  History& history_;
  std::vector<std::string> first_names_;
  std::map<std::string, std::map<int64_t, std::string>> votes_;  // By voter and term.
  std::map<std::tuple<int64_t, std::string, std::vector<std::string>>, Candidacy>
      candidacies_;                                // By term, name and list.
  std::map<std::string, int64_t> decided_terms_;   // The highest in which each member has voted for the winner.
  std::map<std::string, int64_t> terms_to_learn_;  // decided_terms_ when each member last started.
  std::map<std::pair<int64_t, int64_t>, std::set<std::string>> list_holders_;  // By term and version.
};

}  // namespace fta::election_simulation
