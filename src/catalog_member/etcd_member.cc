#include "catalog_member/etcd_member.h"

#include <netdb.h>
#include <spdlog/spdlog.h>

#include "common/clock.h"
#include "common/process.h"
#include "common/random.h"

namespace fta::catalog_member {
namespace {

constexpr double kPollIntervalS = 0.03;
constexpr double kBootstrapDelayS = 2;  // How long a majority waits for the remaining supervisor.
constexpr double kReadyTimeoutS = 15;
constexpr double kLostMajorityTimeoutS = 3;
constexpr double kQuorumTimeoutS = 30;

struct MemberList {
  struct Member {
    std::string ID;
    std::vector<std::string> peerURLs;
    FTA_FIELDS(Member, ID, peerURLs)
  };
  Member member;  // The one that was added.
  std::vector<Member> members;
  FTA_FIELDS(MemberList, member, members)
};

}  // namespace

EtcdMember::EtcdMember(const Members& members, const NodeConfig& node, const MemberDirectory& directory)
    : members_(members), node_(node), directory_(directory), client_(members, node) {}

void EtcdMember::reset() {
  learner_id_.clear();
  const std::lock_guard lock(mutex_);
  state_ = {};
}

EtcdState EtcdMember::get_state() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

Status EtcdMember::start(const std::stop_token& stop) {
  const std::string nonce = generate_random_id();
  {
    const std::lock_guard lock(mutex_);
    state_.nonce = nonce;
  }
  double majority_since_s = get_monotonic_s();
  do {
    std::map<std::string, std::string> waiting_nonces;
    for (auto& [name, member_state] : members_.get_states()) {
      EtcdState& state = member_state.etcd;
      if (state.initial_members.contains(node_.name) && state.initial_members[node_.name] == nonce) {
        return bootstrap_cluster(state.token, state.initial_members);
      }
      if (state.has_quorum) return join_as_learner(*members_.find_node(name), state.token);
      if (state.token.empty() && !state.nonce.empty()) waiting_nonces[name] = state.nonce;
    }
    if (!members_.is_majority(waiting_nonces.size())) {
      majority_since_s = get_monotonic_s();
    } else if (waiting_nonces.begin()->first == node_.name &&
               (waiting_nonces.size() == members_.get_nodes().size() ||
                get_monotonic_s() > majority_since_s + kBootstrapDelayS)) {
      return bootstrap_cluster(nonce, waiting_nonces);
    }
  } while (sleep_for(kPollIntervalS, stop));
  return make_error(ErrorCode::cancelled, "stopping");
}

Status EtcdMember::bootstrap_cluster(const std::string& token,
                                     const std::map<std::string, std::string>& initial_members) {
  std::vector<std::string> names;
  names.reserve(initial_members.size());
  for (const auto& member : initial_members) names.push_back(member.first);
  spdlog::info("bootstrapping an etcd cluster with {}", fmt::join(names, ", "));
  FTA_TRY(start_process(token, names, true));
  const std::lock_guard lock(mutex_);
  state_.initial_members = initial_members;
  return {};
}

Status EtcdMember::join_as_learner(const NodeConfig& peer, const std::string& token) {
  spdlog::info("joining the etcd cluster of {} as a learner", peer.name);
  EtcdClient peer_client(members_, peer);
  const std::vector<std::string> own_urls = {members_.get_url(node_, kEtcdPeerPort)};
  auto list = FTA_TRY(peer_client.call("/cluster/member/list", json::object()).and_then(from_json<MemberList>));
  for (const MemberList::Member& member : list.members) {
    if (member.peerURLs == own_urls) FTA_TRY(peer_client.call("/cluster/member/remove", {{"ID", member.ID}}));
  }
  list = FTA_TRY(peer_client.call("/cluster/member/add", {{"peerURLs", to_json(own_urls)}, {"isLearner", true}})
                     .and_then(from_json<MemberList>));
  learner_id_ = list.member.ID;
  std::vector<std::string> names;
  for (const NodeConfig& node : members_.get_nodes()) {
    for (const MemberList::Member& member : list.members) {
      if (member.peerURLs == std::vector{members_.get_url(node, kEtcdPeerPort)}) names.push_back(node.name);
    }
  }
  return start_process(token, names, false);
}

Status EtcdMember::start_process(const std::string& token, const std::vector<std::string>& member_names,
                                 bool is_new_cluster) {
  std::vector<std::string> peers;
  peers.reserve(member_names.size());
  for (const std::string& name : member_names) {
    peers.push_back(name + "=" + members_.get_url(*members_.find_node(name), kEtcdPeerPort));
  }
  FTA_TRY(directory_.remove("etcd"));
  std::vector<std::string> arguments = {
      FTA_TRY(find_program(members_.get_settings().etcd_program)), "--name=" + node_.name,
      "--data-dir=" + directory_.get_path("etcd"),
      "--listen-client-urls=" + members_.get_listen_url(node_, kEtcdClientPort),
      "--advertise-client-urls=" + members_.get_url(node_, kEtcdClientPort),
      "--listen-peer-urls=" + members_.get_listen_url(node_, kEtcdPeerPort),
      "--initial-advertise-peer-urls=" + members_.get_url(node_, kEtcdPeerPort),
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")), "--initial-cluster-token=" + token,
      is_new_cluster ? "--initial-cluster-state=new" : "--initial-cluster-state=existing",
      "--unsafe-no-fsync",              // No start reads the files of an earlier one.
      "--strict-reconfig-check=false",  // It refuses to replace a member for 5 s after any reconnection.
      "--bcrypt-cost=4",                // The password has 128 random bits.
      "--pre-vote", "--heartbeat-interval=50", "--election-timeout=500",
      // Patroni writes several revisions a second, and memory grows until both of these limits are reached.
      "--auto-compaction-retention=1m", "--snapshot-count=1000", "--logger=zap", "--log-level=error"};
  if (members_.has_tls()) {
    for (const std::string prefix : {"--", "--peer-"}) {
      arguments.push_back(prefix + "cert-file=" + members_.get_settings().tls_certificate_file);
      arguments.push_back(prefix + "key-file=" + members_.get_settings().tls_key_file);
    }
    arguments.insert(arguments.end(),
                     {"--peer-client-cert-auth", "--peer-trusted-ca-file=" + members_.get_settings().tls_ca_file});
  }
  pid_ = FTA_TRY(start_child(arguments));
  const std::lock_guard lock(mutex_);
  state_.token = token;
  return {};
}

Status EtcdMember::try_to_become_ready() {
  // Only etcd's leader accepts an authenticated promotion, and only once the learner has its log.
  for (const NodeConfig& peer : members_.get_nodes()) {
    if (learner_id_.empty() || peer.name == node_.name) continue;
    const auto response = EtcdClient(members_, peer).call("/cluster/member/promote", {{"ID", learner_id_}});
    if (response) learner_id_.clear();
  }
  FTA_TRY(client_.enable_authentication());  // A learner refuses this.
  // Patroni selects its API version from this once.
  const auto version =
      FTA_TRY(members_.get_client().send({.url = members_.get_url(node_, kEtcdClientPort) + "/version"}));
  if (version.body.find(R"("etcdcluster":"3.0)") != std::string::npos ||
      version.body.find("not_decided") != std::string::npos) {
    return make_error(ErrorCode::unavailable, "etcd has not determined its cluster version");
  }
  return {};
}

Status EtcdMember::wait_until_ready(const std::stop_token& stop) {
  const double deadline_s = get_monotonic_s() + kReadyTimeoutS;
  quorum_lost_at_s_ = get_monotonic_s();
  while (true) {
    FTA_TRY(check_process_and_quorum(false));
    Status status = try_to_become_ready();
    if (status) return check_health(true);
    if (get_monotonic_s() > deadline_s || !sleep_for(kPollIntervalS, stop)) return status;
  }
}

Status EtcdMember::check_health(bool has_quorum) {
  Status status = check_process_and_quorum(has_quorum);
  is_usable_ = status.has_value();
  return status;
}

Status EtcdMember::check_process_and_quorum(bool has_quorum) {
  if (!is_child_running(pid_)) return make_error(ErrorCode::internal, "etcd has exited");
  std::unique_lock lock(mutex_);
  if (state_.has_quorum) quorum_lost_at_s_ = get_monotonic_s();
  state_.has_quorum = has_quorum;
  const std::string token = state_.token;
  lock.unlock();
  const double outage_s = get_monotonic_s() - quorum_lost_at_s_;
  if (has_quorum || outage_s < kLostMajorityTimeoutS) return {};

  // Without a majority of supervisors a new cluster cannot form either, and this one may yet recover.
  const auto states = members_.get_states();
  if (!members_.is_majority(states.size())) {
    quorum_lost_at_s_ = get_monotonic_s();
    return {};
  }
  const size_t remaining_count =
      std::count_if(states.begin(), states.end(), [&](const auto& entry) { return entry.second.etcd.token == token; });
  if (members_.is_majority(remaining_count) && outage_s < kQuorumTimeoutS) return {};
  return make_error(ErrorCode::unavailable, "the etcd cluster has lost its quorum");
}

Result<std::string> resolve_address(const std::string& host) {
  addrinfo* addresses = nullptr;
  std::array<char, NI_MAXHOST> text{};
  int error = ::getaddrinfo(host.c_str(), nullptr, nullptr, &addresses);
  if (error == 0) {
    error =
        ::getnameinfo(addresses->ai_addr, addresses->ai_addrlen, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
    ::freeaddrinfo(addresses);
  }
  if (error != 0) return make_error(ErrorCode::invalid_argument, "cannot resolve {}: {}", host, ::gai_strerror(error));
  return text.data();
}

}  // namespace fta::catalog_member
