#pragma once

#include "ledger/log/log_writer.hpp"

// Keeps the replica set among the listed hosts that answer. The listed hosts are the members and
// the spare hosts. Each change is an ordinary one of one member, so no timeout here affects safety.
namespace larkspur::ledger_log {

inline constexpr size_t kMinAutomaticReplicaCount = 3;

// The administrator's changes of the list.
Result<> list_replica(const Replica& replica, Control& control);
Result<> unlist_replica(const PublicKey& key, Control& control);
Result<> unlist_spare_host(const HostPort& address, Control& control);
// The automatic changes, which keep the list. They do nothing if the change no longer applies.
Result<> demote_member(const Replica& replica, Control& control);
Result<> promote_spare_host(const Replica& replica, Control& control);

using StatusReader = std::function<WriterStatus()>;
using SetChange = std::function<Task<Result<>>(Replica)>;

// Forever calls `demote` for each member that has failed for `delay` while a majority has
// answered.
Task<> remove_silent_replicas(EventLoop& loop, Duration delay, StatusReader get_status,
                              SetChange demote);
// Forever calls `promote` for each spare host that has answered `identify` for `delay`.
Task<> add_answering_hosts(EventLoop& loop, Duration delay, StatusReader get_status,
                           std::function<Task<Result<Replica>>(HostPort)> identify,
                           SetChange promote);

}  // namespace larkspur::ledger_log
