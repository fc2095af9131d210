#include "membership/admission.hpp"

namespace larkspur::membership {
namespace {

constexpr size_t kMaxCandidateCount = 2560;  // All neighbors of a node with the most positions.
constexpr size_t kWorkerCount = 32;
constexpr Duration kDialTimeout = 5s;
constexpr Duration kThirdPartyRetryDelay = 45s;
constexpr Duration kSelfRetryDelay = 5s;
constexpr Duration kBusyRetryDelay = 1s;
constexpr int kMaxAttemptCount = 3;

}  // namespace

Admission::Admission(LocalView& view, Pinger& pinger, const Revocations& revocations)
    : view_(view),
      pinger_(pinger),
      revocations_(revocations),
      failed_fingerprints_(view.context.loop, kThirdPartyRetryDelay, kMaxCandidateCount),
      just_failed_fingerprints_(view.context.loop, kSelfRetryDelay, kMaxCandidateCount),

      queue_(view.context.loop, kWorkerCount,
             [this](uint64_t id_prefix) { return dial_candidate(id_prefix); }) {}

bool Admission::nominate_candidate(RecordPtr record, Source source) {
  if (record->id == view_.get_own_record()->id) {
    view_.own.exceed_sequence(record->sequence);
    return false;
  }
  if (const RecordPtr known = view_.find_peer(record->id)) {
    if (known->sequence >= record->sequence || view_.apply_record(record)) return false;
  }
  const uint64_t id_prefix = record->id.get_prefix();
  if (const auto queued = candidates_by_id_prefix_.find(id_prefix);
      queued != candidates_by_id_prefix_.end()) {
    if (record->sequence > queued->second->sequence) queued->second = std::move(record);
    return true;
  }
  const auto& failures = source == Source::kSelf ? just_failed_fingerprints_ : failed_fingerprints_;
  if (candidates_by_id_prefix_.size() >= kMaxCandidateCount ||
      failures.contains(dht::compute_fingerprint(*record)) || !is_needed(*record)) {
    return false;
  }
  candidates_by_id_prefix_.emplace(id_prefix, std::move(record));
  queue_.push_item(id_prefix);
  return true;
}

Task<> Admission::wait_for_dials(std::vector<RecordPtr> records) {
  // The last one was queued last, so the others are mostly done by then.
  for (; !records.empty(); records.pop_back()) {
    const uint64_t id_prefix = records.back()->id.get_prefix();
    if (!candidates_by_id_prefix_.contains(id_prefix)) continue;
    co_await waiters_by_id_prefix_.try_emplace(id_prefix, view_.context.loop).first->second.wait();
  }
}

bool Admission::is_needed(const NodeRecord& record) const {
  if (revocations_.is_revoked(record.id) || record.id == view_.get_own_record()->id) return false;
  if (const RecordPtr known = view_.find_peer(record.id)) return known->sequence < record.sequence;
  return view_.table.is_neighbor(record) || view_.table.fills_bucket(record);
}

Task<> Admission::dial_candidate(uint64_t id_prefix) {
  RecordPtr record;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    record = candidates_by_id_prefix_.at(id_prefix);
    if (!is_needed(*record)) break;
    // While this node is syncing, it will soon push its next record over the same connection.
    // A close neighbor will be a co-holder. Any other connection would only linger.
    const bool is_syncing = view_.get_own_record()->syncing_mask != 0;
    const bool keeps_connection = is_syncing || view_.table.is_close_neighbor(*record) ||
                                  view_.context.transport.is_connected(record->key);
    const bool has_moved = view_.find_peer(record->id) != nullptr;
    const auto result =
        co_await pinger_.ping_node(record, has_moved || !keeps_connection, kDialTimeout);
    if (!result && dht::is_busy(result.error())) {
      co_await sleep_for(view_.context.loop, view_.context.random.add_jitter(kBusyRetryDelay));
      continue;
    }
    // The eviction of the peer's old endpoint closes all connections to its key, so it also aborts
    // this dial to the new endpoint.
    if (!result && has_moved && !view_.find_peer(record->id)) continue;
    // A change of this node's address, or a short outage, loses all running dials. Without a second
    // one, it would take its table for complete and claim the addresses of the missing neighbors.
    if (!result && result.error().code == ErrorCode::kTimeout && is_syncing && attempt == 0)
      continue;
    if (!view_.find_peer(record->id) || !result) {
      failed_fingerprints_.insert_key(dht::compute_fingerprint(*record));
      just_failed_fingerprints_.insert_key(dht::compute_fingerprint(*record));
    }
    break;
  }
  // A newer record may have arrived during the dial.
  RecordPtr newest = candidates_by_id_prefix_.at(id_prefix);
  candidates_by_id_prefix_.erase(id_prefix);
  if (newest != record) nominate_candidate(std::move(newest));
  if (candidates_by_id_prefix_.empty()) candidates_by_id_prefix_.rehash(0);
  if (auto waiters = waiters_by_id_prefix_.extract(id_prefix)) waiters.mapped().notify_all();
}

}  // namespace larkspur::membership
