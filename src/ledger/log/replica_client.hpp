#pragma once

#include <map>

#include "ledger/log/log_prefix.hpp"
#include "ledger/log/log_rpc.hpp"
#include "ledger/log/log_writer.hpp"

namespace larkspur::ledger_log {

// Calls replicas by key, and remembers how each has last answered. After a failure it tries the
// replica's next endpoint: those of its address, and then the one in the node's record.
class ReplicaClient {
 public:
  ReplicaClient(EventLoop& loop, Transport& transport, const WriterOptions& options)
      : loop_(loop), transport_(transport), options_(options) {}

  template <typename Request>
  Task<Result<ResponseOf<Request>>> call(Replica replica, Request request) {
    CO_ASSIGN_OR_RETURN(
        const std::string body,
        co_await send_request(replica, Rpc<Request>::kMethod, request.SerializeAsString()));
    CO_ASSIGN_OR_RETURN(auto response, parse_message<ResponseOf<Request>>(body));
    if constexpr (requires { response.state(); }) {
      peers_[replica.key].state = response.state();
      if (response.state().is_admitted()) peers_[replica.key].disk_error.clear();
    }
    co_return response;
  }

  Task<Result<Replica>> identify_replica(HostPort address, Duration timeout);
  PrefixReader make_prefix_reader(const Replica& replica);
  Task<> probe_replicas(ReplicaSet replicas);
  ReplicaStatus get_status(const Replica& replica) const;
  // Returns that of its last answer, or 0.
  Term get_promised_term(const Replica& replica) const;
  // Returns the median of the clocks in the last answers, or INT64_MAX if none has stated one.
  int64_t get_median_unix_seconds(const ReplicaSet& replicas) const;
  // Shows `message` in the replica's status until it is admitted.
  void record_store_error(const Replica& replica, std::string message) {
    peers_[replica.key].disk_error = std::move(message);
  }
  // Returns the authentic entries after `after_index`. Fails if the replica has left `term`.
  Task<Result<EntryBatch>> fetch_entries(Replica replica, const EntryCodec& codec, Term term,
                                         Index after_index);

 private:
  struct Peer {
    std::optional<Destination> destination;
    uint64_t attempt_number = 0;
    std::optional<wire::LogReplicaState> state;
    std::string error;
    std::string disk_error;  // It lasts until the replica is admitted, since reads still succeed.
    std::optional<TimePoint> unanswered_call_time;  // Of the first call since the last answer.
  };

  Task<Result<std::string>> send_request(Replica replica, MethodId method, std::string body);
  Task<Result<Destination>> find_destination(Replica replica, uint64_t attempt_number);
  Task<Result<wire::LogPrefix>> fetch_prefix(Replica replica, Index index);

  EventLoop& loop_;
  Transport& transport_;
  const WriterOptions& options_;
  std::map<PublicKey, Peer> peers_;
};

}  // namespace larkspur::ledger_log
