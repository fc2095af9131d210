#include "ledger/services/liveness_service.hpp"

#include <algorithm>

#include "common/dht/section_listing.hpp"
#include "common/rpc/error_class.hpp"
#include "common/rpc/inspection_rpc.hpp"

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
  co_await probe_nodes(sample);
  follow_new_routes(sample);
  size_t live_count = 0;
  size_t silent_count = 0;
  for (const RecordPtr& record : sample) {
    const ProbeState& state = states_[record->id];
    const auto failure_time =
        state.has_answered ? std::nullopt : census_.find_failure_time(record->id);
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

Task<> LivenessService::probe_nodes(std::vector<RecordPtr> records) {
  for (const RecordPtr& record : records) {
    ProbeState& state = states_[record->id];
    if (context_.loop.get_time() >= state.expiry_time && !std::exchange(state.is_running, true))
      probes_.spawn(probe_node(record));
  }
  for (const RecordPtr& record : records) {
    while (states_[record->id].is_running) co_await probe_ended_.wait();
  }
}

void LivenessService::follow_new_routes(const std::vector<RecordPtr>& sample) {
  const auto has_answered = [&](const RecordPtr& record) {
    return states_[record->id].has_answered;
  };
  const auto responder = std::ranges::find_if(sample, [&](const RecordPtr& record) {
    return has_answered(record) && !record->is_relayed();
  });
  if (responder == sample.end() || std::ranges::all_of(sample, has_answered)) return;
  TimePoint& next_time = states_[(*responder)->id].next_listing_time;
  if (context_.loop.get_time() < next_time) return;
  next_time = context_.loop.get_time() + kProbeLifetime;
  // The caller's attempt must not wait for this, so the next request gets the result.
  probes_.spawn(probe_listed_routes(*responder, sample));
}

Task<> LivenessService::probe_listed_routes(RecordPtr responder, std::vector<RecordPtr> sample) {
  const auto listing = co_await dht::query_section(context_, std::move(responder), 0, sample);
  if (!listing) co_return;
  std::vector<RecordPtr> moved_records;
  for (const RecordPtr& listed : listing->records) {
    const auto known = std::ranges::find(sample, listed->id, &NodeRecord::id);
    if (known == sample.end() || listed->sequence <= (*known)->sequence) continue;
    ProbeState& state = states_[listed->id];
    if (state.has_answered ||
        (state.listed_record && state.listed_record->sequence >= listed->sequence))
      continue;
    state.listed_record = listed;
    state.expiry_time = TimePoint::min();
    moved_records.push_back(listed);
  }
  co_await probe_nodes(std::move(moved_records));
}

Task<> LivenessService::probe_node(RecordPtr record) {
  if (const RecordPtr& listed = states_[record->id].listed_record;
      listed && listed->sequence > record->sequence)
    record = listed;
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
  state.has_answered = has_answered;
  state.expiry_time = now + kProbeLifetime;
  state.is_running = false;
  probe_ended_.notify_all();
}

}  // namespace larkspur::ledger
