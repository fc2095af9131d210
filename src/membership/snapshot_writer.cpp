#include "membership/snapshot_writer.hpp"

#include <spdlog/spdlog.h>

#include "core/async.hpp"

namespace larkspur::membership {
namespace {

constexpr const char* kValueName = "routing";
constexpr Duration kLoadTimeout = 5s;
constexpr Duration kFirstSaveDelay = 2s;
constexpr Duration kMaxSaveDelay = 10min;

}  // namespace

Task<Result<wire::RoutingSnapshot>> read_stored_state(StateStore& store) {
  CO_ASSIGN_OR_RETURN(const std::string bytes, co_await store.load_value(kValueName));
  co_return dht::parse_snapshot(bytes);
}

SnapshotWriter::SnapshotWriter(LocalView& view, SeedList& contacts, Revocations& revocations,
                               StateStore& store, std::function<void()> on_loaded)
    : view_(view),
      contacts_(contacts),
      revocations_(revocations),
      store_(store),
      scope_(view.context.loop) {
  scope_.spawn(run(std::move(on_loaded)));
}

Task<> SnapshotWriter::run(std::function<void()> on_loaded) {
  EventLoop& loop = view_.context.loop;
  const auto loaded = co_await run_with_timeout(loop, kLoadTimeout, load_state());
  if (!loaded && loaded.error().code != ErrorCode::kNotFound) {
    spdlog::warn("starting without the stored list of nodes: {}", loaded.error().message);
  }
  on_loaded();
  // The list changes fast after a start and slowly later.
  for (Duration delay = kFirstSaveDelay;; delay = std::min(2 * delay, kMaxSaveDelay)) {
    co_await sleep_for(loop, view_.context.random.add_jitter(delay));
    const wire::RoutingSnapshot state = make_state();
    if (state.records().empty()) continue;
    const auto saved = co_await store_.save_value(kValueName, state.SerializeAsString());
    if (!saved) spdlog::warn("cannot store the list of nodes: {}", saved.error().message);
  }
}

Task<Result<>> SnapshotWriter::load_state() {
  CO_ASSIGN_OR_RETURN(const auto state, co_await read_stored_state(store_));
  for (RecordPtr& record :
       dht::verify_records(view_.context, state.records(), SeedList::kCapacity)) {
    contacts_.add_contact(std::move(record));
  }
  view_.own.supersede_record(state.own_record());
  revocations_.extend_list(state.revocations());
  co_return Result<>();
}

wire::RoutingSnapshot SnapshotWriter::make_state() const {
  auto records = view_.table.get_index().sample_records(view_.context.random, SeedList::kCapacity);
  for (const SeedList::Contact& contact : contacts_.get_contacts()) {
    if (records.size() < SeedList::kCapacity && !view_.find_peer(contact.record->id)) {
      records.push_back(contact.record);
    }
  }
  wire::RoutingSnapshot state = dht::make_snapshot(records);
  state.set_own_record(view_.get_own_record()->encoded);
  for (const wire::Signed& revocation : revocations_.get_list()) {
    *state.add_revocations() = revocation;
  }
  return state;
}

}  // namespace larkspur::membership
