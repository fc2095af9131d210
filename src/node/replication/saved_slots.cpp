#include "node/replication/saved_slots.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "node/replication/timing.hpp"

namespace larkspur::replication {
namespace {

constexpr const char* kValueName = "slots";
constexpr Duration kMinSaveInterval = 1min;
constexpr Duration kSiblingTimeout = 30s;

}  // namespace

Task<> SavedSlots::restore_if_due(placement::SlotIndex& index) {
  const bool may_have_positions =
      std::exchange(is_starting_, false) || context_.membership.get_own_record()->has_positions();
  if (!may_have_positions || !index.get_view()->nodes.empty() ||
      chunks_.get_usage().chunk_count < max_unsaved_chunk_count_)
    co_return;
  Result<placement::SlotSnapshot> snapshot = co_await load_snapshot();
  if (snapshot) {
    index.restore_snapshot(*std::move(snapshot));
  } else {
    spdlog::info("ranking all chunks: {}", snapshot.error().message);
  }
  co_await wait_for_siblings();
}

void SavedSlots::save_if_due(placement::SlotIndex& index) {
  // A view without positions must not replace the one to which the node will return.
  if (tasks_.get_task_count() > 0 || index.get_view()->nodes.empty()) return;
  if (has_save_failed_ || index.count_unsaved_chunks() >= max_unsaved_chunk_count_)
    tasks_.spawn(save_snapshot(index.take_snapshot()));
}

Task<Result<placement::SlotSnapshot>> SavedSlots::load_snapshot() {
  CO_ASSIGN_OR_RETURN(const std::string bytes, co_await state_.load_value(kValueName));
  co_return placement::decode_snapshot(bytes, context_.get_parameters());
}

Task<> SavedSlots::wait_for_siblings() const {
  const Membership& membership = context_.membership;
  const TimePoint deadline = context_.get_time() + kSiblingTimeout;
  for (size_t peer_count = 0; context_.get_time() < deadline;) {
    const size_t previous_count = std::exchange(peer_count, membership.list_peers().size());
    if (membership.get_own_record()->has_positions() && membership.has_complete_view() &&
        peer_count <= previous_count)
      break;
    co_await sleep_for(context_.loop, kPollInterval);
  }
}

Task<> SavedSlots::save_snapshot(placement::SlotSnapshot snapshot) {
  std::string bytes = co_await run_offloaded(
      context_.loop, WorkKind::kCompute,
      [snapshot = std::move(snapshot)] { return placement::encode_snapshot(snapshot); });
  const Result<> saved = co_await state_.save_value(kValueName, std::move(bytes));
  if (!saved) spdlog::warn("cannot save the slot summaries: {}", saved.error().message);
  has_save_failed_ = !saved;
  co_await sleep_for(context_.loop, kMinSaveInterval);
}

}  // namespace larkspur::replication
