#include "ledger/liveness_service.hpp"

#include <algorithm>

#include "rpc/error_class.hpp"
#include "rpc/inspection_rpc.hpp"

namespace larkspur::ledger {
namespace {

constexpr size_t kMaxSampleSize = 32;
// Shorter than the timeout of a caller's attempt.
constexpr Duration kProbeTimeout = 5s;
constexpr Duration kProbeLifetime = 20s;

}  // namespace

LivenessService::LivenessService(const Context& context, RpcServer& server, NodeRegistry& registry,
                                 Census& census)
    : context_(context),
      registry_(registry),
      census_(census),
      probe_ended_(context.loop),
      probes_(context.loop) {
  server.add_method(this, &LivenessService::count_live_nodes);
}

Task<Result<wire::CountLiveNodesResponse>> LivenessService::count_live_nodes(
    const wire::CountLiveNodesRequest& request, IncomingRequest& /*incoming*/) {
  if (request.is_version_probe()) co_return wire::CountLiveNodesResponse();
  // A process whose ledger tables have nodes starts with a census.
  if (!census_.get_snapshot() && census_.is_running()) {
    const auto latest = co_await census_.get_latest_result();
    if (!census_.get_snapshot() && !latest && latest.error().code == ErrorCode::kUnavailable)
      co_return std::unexpected(latest.error());
  }
  std::vector<RecordPtr> sample = list_candidates(request);
  const size_t candidate_count = sample.size();
  wire::CountLiveNodesResponse response;
  response.set_known_node_count(candidate_count);
  if (candidate_count == 0) co_return response;
  // Ids are random, and the nodes of one side get the same sample.
  std::ranges::sort(sample, {}, &NodeRecord::id);
  sample.resize(std::min(candidate_count, kMaxSampleSize));
  for (const RecordPtr& record : sample) {
    ProbeState& state = states_[record->id];
    if (context_.loop.get_time() >= state.expiry_time && !std::exchange(state.is_running, true))
      probes_.spawn(probe_node(record));
  }
  size_t live_count = 0;
  size_t silent_count = 0;
  for (const RecordPtr& record : sample) {
    const ProbeState& state = states_[record->id];
    while (state.is_running) co_await probe_ended_.wait();
    const auto failure_time = census_.find_failure_time(record->id);
    if (state.is_active && (!failure_time || context_.loop.get_time() - *failure_time <
                                                 request.grace_period_s() * 1s)) {
      ++live_count;
      if (failure_time) ++silent_count;
      if (request.includes_records()) response.add_records(record->encoded);
    }
  }
  response.set_node_count(live_count * candidate_count / sample.size());
  response.set_silent_node_count(silent_count * candidate_count / sample.size());
  co_return response;
}

std::vector<RecordPtr> LivenessService::list_candidates(
    const wire::CountLiveNodesRequest& request) {
  const auto range = AddressRange::from_prefix(
      request.range_first(),
      static_cast<int>(std::min<uint32_t>(request.range_prefix_length(), kMaxSectionDepth)));
  const std::set<uint64_t> excluded_prefixes(request.excluded_id_prefixes().begin(),
                                             request.excluded_id_prefixes().end());
  const auto is_candidate = [&](const RecordPtr& record) {
    const uint64_t prefix = record->id.get_prefix();
    return range.contains(prefix) && !excluded_prefixes.contains(prefix) &&
           !registry_.is_revoked(record->id);
  };
  std::vector<RecordPtr> candidates;
  for (const RecordPtr& record : census_.list_known_nodes()) {
    if (!is_candidate(record)) continue;
    candidates.push_back(record);
    // A node that a probe saw while it was syncing may since have activated.
    if (ProbeState& state = states_[record->id]; state.record_sequence < record->sequence) {
      state.record_sequence = record->sequence;
      state.is_active = record->has_positions();
    }
  }
  return candidates;
}

Task<> LivenessService::probe_node(RecordPtr record) {
  const auto reply = co_await call_rpc(context_.transport, get_destination(*record),
                                       wire::GetUsageRequest(), {.timeout = kProbeTimeout});
  ProbeState& state = states_[record->id];
  const TimePoint now = context_.loop.get_time();
  if (reply) {
    const auto current = context_.records.verify_record(reply->body.record());
    state.is_active = current && (*current)->has_active_positions();
    if (current) state.record_sequence = (*current)->sequence;
  }
  const bool has_answered = reply || reply.error().is_answer;
  if (has_answered || classify_error(reply.error()) != ErrorClass::kLocal)
    census_.record_probe(record->id, has_answered);
  state.expiry_time = now + kProbeLifetime;
  state.is_running = false;
  probe_ended_.notify_all();
}

}  // namespace larkspur::ledger
