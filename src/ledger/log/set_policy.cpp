#include "ledger/log/set_policy.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"

namespace larkspur::ledger_log {
namespace {

constexpr Duration kMemberCheckInterval = 1s;
constexpr Duration kProbeInterval = 5s;

void add_spare_host(const HostPort& address, Control& control) {
  if (std::ranges::count(control.spare_hosts, address) == 0) control.spare_hosts.push_back(address);
}

}  // namespace

Result<> list_replica(const Replica& replica, Control& control) {
  if (has_replica(control.replicas, replica.key)) return {};
  add_spare_host(replica.address, control);
  return promote_spare_host(replica, control);
}

Result<> unlist_replica(const PublicKey& key, Control& control) {
  std::erase_if(control.replicas, [&](const Replica& member) { return member.key == key; });
  if (!control.replicas.empty()) return {};
  return make_error(ErrorCode::kInvalidArgument, "the log needs at least one replica");
}

Result<> unlist_spare_host(const HostPort& address, Control& control) {
  std::erase(control.spare_hosts, address);
  return {};
}

Result<> demote_member(const Replica& replica, Control& control) {
  if (control.replicas.size() > kMinAutomaticReplicaCount &&
      std::erase(control.replicas, replica) > 0)
    add_spare_host(replica.address, control);
  return {};
}

Result<> promote_spare_host(const Replica& replica, Control& control) {
  if (control.replicas.size() < kMaxReplicaCount && !has_replica(control.replicas, replica.key) &&
      std::erase(control.spare_hosts, replica.address) > 0)
    control.replicas.push_back(replica);
  return {};
}

Task<> remove_silent_replicas(EventLoop& loop, Duration delay, StatusReader get_status,
                              SetChange demote) {
  // Checks are counted, so that a pause of this process is no silence of the replicas.
  std::map<PublicKey, Duration> silences;
  while (true) {
    co_await sleep_for(loop, kMemberCheckInterval);
    const WriterStatus status = get_status();
    if (status.state == WriterState::kRecovering) continue;
    auto previous_silences = std::exchange(silences, {});
    if (status.state != WriterState::kWriting) continue;
    const ReplicaStatus* silent = nullptr;
    for (const ReplicaStatus& member : status.replicas) {
      if (member.error.empty()) continue;
      const PublicKey& key = member.replica.key;
      silences[key] = previous_silences[key] + kMemberCheckInterval;
      if (silences[key] > delay) silent = &member;
    }
    if (silent == nullptr || status.replicas.size() <= kMinAutomaticReplicaCount) continue;
    // The next check repeats a failed change.
    if (co_await demote(silent->replica)) {
      spdlog::warn("{} is no longer a log replica, since it has failed for {} s: {}",
                   silent->replica.address.to_text(), delay / 1s, silent->error);
    }
  }
}

Task<> add_answering_hosts(EventLoop& loop, Duration delay, StatusReader get_status,
                           std::function<Task<Result<Replica>>(HostPort)> identify,
                           SetChange promote) {
  std::map<PublicKey, TimePoint> first_answer_times;
  while (true) {
    co_await sleep_for(loop, kProbeInterval);
    const WriterStatus status = get_status();
    std::vector<Task<Result<Replica>>> probes;
    probes.reserve(status.spare_hosts.size());
    // A follower probes too, so that a takeover delays no addition.
    for (const HostPort& host : status.spare_hosts) probes.push_back(identify(host));
    auto previous_times = std::exchange(first_answer_times, {});
    for (const Result<Replica>& host : co_await gather(loop, std::move(probes))) {
      if (!host) continue;
      const TimePoint time = previous_times.try_emplace(host->key, loop.get_time()).first->second;
      first_answer_times[host->key] = time;
      const WriterStatus current = get_status();
      if (loop.get_time() - time < delay || current.state != WriterState::kWriting ||
          current.replicas.size() >= kMaxReplicaCount)
        continue;
      if (const Result<> result = co_await promote(*host); !result)
        spdlog::info("{} is no log replica yet: {}", host->address.to_text(),
                     result.error().message);
    }
  }
}

}  // namespace larkspur::ledger_log
