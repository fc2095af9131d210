#include "ledger/log/replica_client.hpp"

#include "common/core/async.hpp"

namespace larkspur::ledger_log {
namespace {

// The status names a silent replica before its call times out.
constexpr Duration kMaxAnswerDelay = 2s;

}  // namespace

Task<Result<Replica>> ReplicaClient::identify_replica(HostPort address, Duration timeout) {
  CO_ASSIGN_OR_RETURN(const auto endpoints, co_await transport_.resolve_host(address));
  Error error;
  for (const Endpoint& endpoint : endpoints) {
    const auto result = co_await transport_.call({endpoint, std::nullopt},
                                                 Rpc<wire::PromiseLogTermRequest>::kMethod, {},
                                                 {.timeout = timeout});
    if (result) co_return Replica{result->peer_key, std::move(address)};
    error = result.error();
  }
  if (error.is_answer && error.code == ErrorCode::kUnsupportedVersion) {
    co_return make_error(error.code, "{} cannot be a log replica: it is no node of 0.4.0 or later",
                         address.to_text());
  }
  co_return make_error(ErrorCode::kUnavailable, "{} does not answer as a log replica: {}",
                       address.to_text(), error.message);
}

PrefixReader ReplicaClient::make_prefix_reader(const Replica& replica) {
  return [this, replica](Index index) { return fetch_prefix(replica, index); };
}

Task<> ReplicaClient::probe_replicas(ReplicaSet replicas) {
  std::vector<Task<Result<wire::PromiseLogTermResponse>>> probes;
  for (const Replica& replica : replicas) {
    probes.push_back(
        run_with_timeout(loop_, kMaxAnswerDelay, call(replica, wire::PromiseLogTermRequest())));
  }
  co_await gather(loop_, std::move(probes));
}

ReplicaStatus ReplicaClient::get_status(const Replica& replica) const {
  ReplicaStatus status{replica};
  const auto found = peers_.find(replica.key);
  if (found == peers_.end()) return status;
  const Peer& peer = found->second;
  status.error = peer.error;
  const TimePoint now = loop_.get_time();
  if (status.error.empty() && now - peer.unanswered_call_time.value_or(now) >= kMaxAnswerDelay)
    status.error = fmt::format("no answer within {} s", kMaxAnswerDelay / 1s);
  status.is_reachable = status.error.empty() && (peer.state || !peer.disk_error.empty());
  if (status.is_reachable) status.error = peer.disk_error;
  if (!peer.state) return status;
  status.is_admitted = status.error.empty() && peer.state->is_admitted();
  status.last_index = peer.state->last_index();
  return status;
}

Term ReplicaClient::get_promised_term(const Replica& replica) const {
  const auto found = peers_.find(replica.key);
  return found != peers_.end() && found->second.state ? found->second.state->promised_term() : 0;
}

int64_t ReplicaClient::get_median_unix_seconds(const ReplicaSet& replicas) const {
  std::vector<int64_t> times;
  for (const auto& [key, peer] : peers_) {
    if (has_replica(replicas, key) && peer.state && peer.state->unix_time_s() != 0)
      times.push_back(peer.state->unix_time_s());
  }
  std::ranges::sort(times);
  return times.empty() ? INT64_MAX : times[times.size() / 2];
}

Task<Result<EntryBatch>> ReplicaClient::fetch_entries(Replica replica, const EntryCodec& codec,
                                                      Term term, Index after_index) {
  wire::ReadLogRequest request;
  request.set_term(term);
  request.set_after_index(after_index);
  CO_ASSIGN_OR_RETURN(const auto response, co_await call(replica, request));
  EntryBatch batch{{}, response.damaged_index()};
  for (const std::string& bytes : response.entries()) {
    CO_ASSIGN_OR_RETURN(batch.entries.emplace_back(), LogEntry::from_bytes(bytes));
    CO_RETURN_IF_ERROR(codec.open_entry(batch.entries.back()));
  }
  if (batch.get_end_index() != 0) co_return batch;
  co_return make_error(ErrorCode::kUnavailable, "{} has left term {}", replica.address.to_text(),
                       term);
}

Task<Result<std::string>> ReplicaClient::send_request(Replica replica, MethodId method,
                                                      std::string body) {
  Peer& peer = peers_[replica.key];
  const uint64_t attempt_number = peer.attempt_number;
  if (!peer.unanswered_call_time) peer.unanswered_call_time = loop_.get_time();
  if (!peer.destination) {
    auto destination = co_await find_destination(replica, attempt_number);
    if (!destination) peer.error = destination.error().message;
    CO_ASSIGN_OR_RETURN(peer.destination, std::move(destination));
  }
  auto result = co_await transport_.call(*peer.destination, method, {std::move(body), {}}, {});
  peer.error = result ? "" : result.error().message;
  if (result) {
    peer.unanswered_call_time.reset();
    co_return std::move(result->message.body);
  }
  const ErrorCode code = result.error().code;
  if (result.error().is_answer && (code == ErrorCode::kDiskFull || code == ErrorCode::kIoError ||
                                   code == ErrorCode::kProtocolError)) {
    peer.unanswered_call_time.reset();
    peer.disk_error = std::exchange(peer.error, "");
  }
  if (!result.error().is_answer && peer.attempt_number == attempt_number) {
    ++peer.attempt_number;
    peer.destination.reset();
  }
  co_return std::unexpected(result.error());
}

Task<Result<Destination>> ReplicaClient::find_destination(Replica replica,
                                                          uint64_t attempt_number) {
  const auto endpoints = co_await transport_.resolve_host(replica.address);
  std::vector<Destination> candidates;
  for (const Endpoint& endpoint : endpoints.value_or(std::vector<Endpoint>()))
    candidates.push_back({endpoint, replica.key});
  if (options_.locate_node) {
    if (auto located = options_.locate_node(replica.key)) candidates.push_back(*std::move(located));
  }
  if (candidates.empty()) co_return std::unexpected(endpoints.error());
  co_return candidates[attempt_number % candidates.size()];
}

Task<Result<wire::LogPrefix>> ReplicaClient::fetch_prefix(Replica replica, Index index) {
  wire::GetLogPrefixRequest request;
  request.set_index(index);
  CO_ASSIGN_OR_RETURN(const auto response, co_await call(std::move(replica), request));
  co_return response.prefix();
}

}  // namespace larkspur::ledger_log
