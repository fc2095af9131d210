#include "node/membership/snapshot_writer.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"

namespace larkspur::membership {
namespace {

constexpr const char* kValueName = "routing";

}  // namespace

Task<Result<wire::RoutingSnapshot>> read_stored_state(StateStore& store) {
  CO_ASSIGN_OR_RETURN(const std::string bytes, co_await store.load_value(kValueName));
  co_return dht::parse_snapshot(bytes);
}

SnapshotWriter::SnapshotWriter(LocalView& view, SeedList& seeds, Revocations& revocations,
                               SelfCheck& self_check, PartitionRecovery& recovery,
                               StateStore& store)
    : view_(view),
      seeds_(seeds),
      revocations_(revocations),
      self_check_(self_check),
      recovery_(recovery),
      store_(store),
      woken_(view.context.loop),
      scope_(view.context.loop) {
  scope_.spawn(run());
}

void SnapshotWriter::save_changed_nat_state() {
  if (self_check_.get_state().get_nat_state() != stored_nat_) woken_.notify_all();
}

Task<> SnapshotWriter::run() {
  EventLoop& loop = view_.context.loop;
  const auto loaded = co_await run_with_timeout(loop, kProbeHedgeDelay, load_state());
  if (!loaded && loaded.error().code != ErrorCode::kNotFound) {
    spdlog::warn("starting without the stored list of nodes: {}", loaded.error().message);
  }
  self_check_.start_checks(stored_nat_, lacks_proof_);
  // The list changes fast after a start and slowly later.
  for (Backoff backoff = kSnapshotBackoff;;) {
    if (self_check_.get_state().get_nat_state() == stored_nat_) {
      co_await woken_.wait_for(backoff.take_delay(view_.context.random));
    }
    stored_nat_ = self_check_.get_state().get_nat_state();
    const wire::RoutingSnapshot state = make_state();
    if (state.records().empty()) continue;
    const auto saved = co_await store_.save_value(kValueName, state.SerializeAsString());
    if (!saved) spdlog::warn("cannot store the list of nodes: {}", saved.error().message);
  }
}

Task<Result<>> SnapshotWriter::load_state() {
  CO_ASSIGN_OR_RETURN(const auto state, co_await read_stored_state(store_));
  const AddressRange section =
      view_.table.get_own_subtree(view_.context.get_parameters().section_depth);
  for (RecordPtr& record :
       dht::verify_records(view_.context, state.records(), SeedList::kCapacity)) {
    // A partition can have begun after the snapshot, or while the node was off.
    if (record->has_positions() && section.contains(record->id.get_prefix()))
      recovery_.record_eviction(record);
    seeds_.add_contact(std::move(record));
  }
  for (RecordPtr& record : dht::verify_records(view_.context, state.evicted_records(),
                                               PartitionRecovery::kMaxEvictedPeerCount)) {
    recovery_.record_eviction(std::move(record));
  }
  view_.own.supersede_record(state.own_record());
  revocations_.extend_list(state.revocations());
  lacks_proof_ = state.lacks_dialability_proof();
  if (wire::NatVerdict_IsValid(state.nat_verdict())) stored_nat_ = state.nat_verdict();
  co_return Result<>();
}

wire::RoutingSnapshot SnapshotWriter::make_state() const {
  auto records = view_.table.get_index().sample_dialable(view_.context.random, SeedList::kCapacity);
  for (const SeedList::Contact& contact : seeds_.get_contacts()) {
    if (records.size() < SeedList::kCapacity && !view_.find_peer(contact.record->id)) {
      records.push_back(contact.record);
    }
  }
  wire::RoutingSnapshot state = dht::make_snapshot(view_.context, records);
  for (const RecordPtr& peer : recovery_.get_evicted_peers())
    state.add_evicted_records(peer->encoded);
  state.set_nat_verdict(stored_nat_);
  state.set_lacks_dialability_proof(self_check_.get_state().lacks_proof());
  state.set_own_record(view_.get_own_record()->encoded);
  for (const wire::Signed& revocation : view_.revocations.get_envelopes()) {
    *state.add_revocations() = revocation;
  }
  return state;
}

}  // namespace larkspur::membership
