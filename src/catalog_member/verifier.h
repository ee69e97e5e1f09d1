// Verifies one member's copy of the catalog against the other members, at its start and then periodically. It only
// reports: the supervisor keeps an unverified member from leading, and replaces a damaged one.
#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>

#include "catalog_member/findings_publisher.h"
#include "catalog_member/system_table_freezer.h"
#include "catalog_member/verification_pass.h"

namespace fta::catalog_member {

struct VerifierOptions {
  std::string name;
  std::filesystem::path data_directory;                                      // PostgreSQL's.
  std::function<std::map<std::string, ConnectionParameters>()> get_members;  // Including this one.
  std::function<PeerStates()> get_peer_states;                               // Of the members that answer.
  double interval_s = 0;                                                     // Between periodic passes.
  std::function<Result<PassOutcome>(const PassPlan&, const std::stop_token&)> run_pass = run_verification_pass;
};

// Thread-safe. All state except the origin is in memory, so a restart forgets the verification.
class Verifier {
 public:
  explicit Verifier(VerifierOptions options);

  VerificationState get_state() const;
  // Unlike get_state, this also covers a rewound copy whose server has not opened yet.
  bool is_copy_damaged() const;

  // Without a primary, nothing else uses the members, and a pass takes all cores.
  void set_situation(CopyStatus copy_status, bool is_primary, bool has_primary);
  // A new ServerState::copy_number ends the verification of the previous copy.
  void record_copy_number(int64_t copy_number);
  void request_pass();
  // `difference` is set if a comparison has found the damage.
  void record_damage(const std::string& damage, const Difference& difference = {});

  // An operator's decision that the copy of `name` is correct.
  void trust_member(const std::string& name);
  // An operator's decision that the members that do not answer are lost. It lasts until there is a primary.
  void ignore_absent_members();

  void set_tls_alarm(std::string alarm);

 private:
  void watch_peers();
  void scrub_xact_files(const std::stop_token& stop);
  void freeze_system_tables(const std::stop_token& stop);
  void verify_if_due(const std::stop_token& stop);
  std::optional<PassPlan> plan_pass();
  bool is_repeated_difference(const Difference& difference) const;
  bool is_trusted_damage(const PassPlan& plan, const PassOutcome& outcome, double started_at_s) const;
  void record_failure(const Error& error);
  Status save_origin(bool has_witness);
  void record_outcome(const PassOutcome& outcome, double started_at_s);

  const VerifierOptions options_;
  FindingsPublisher publisher_;           // Only watch_peers uses it.
  SystemTableFreezer freezer_;            // Only freeze_system_tables uses it.
  std::optional<Session> scrub_session_;  // Only scrub_xact_files uses it.

  mutable std::mutex mutex_;
  VerificationState state_;
  PeerStates peer_states_;
  DisputedIds disputed_ids_;
  std::optional<double> verified_at_s_;
  std::map<std::string, int64_t> missed_poll_counts_;  // In a row, by member.
  Difference damage_difference_;                       // That belongs to state_.damage.
  Difference replaced_difference_;  // How the previous copy differed from the others, if it was cloned for that.
  double damaged_at_s_ = 0;
  double trusted_until_s_ = 0;  // When there was first a primary after trust_member. Infinite until then.
  int failed_pass_count_ = 0;
  double periodic_pass_at_s_ = 0;
  double earliest_pass_at_s_ = 0;
  int64_t copy_number_ = 0;
  bool is_origin_known_ = false;
  bool needs_witness_ = false;  // It was verified without an independent copy.
  bool has_primary_ = false;
  bool has_shared_damage_ = false;
  bool is_pass_requested_ = false;
  bool ignores_absent_members_ = false;
  std::stop_source periodic_pass_stop_;  // A requested pass replaces a periodic one, which is slower.

  std::jthread watch_thread_;
  std::jthread pass_thread_;
  std::jthread freeze_thread_;
  std::jthread scrub_thread_;
};

}  // namespace fta::catalog_member
