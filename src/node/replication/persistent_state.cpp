#include "node/replication/persistent_state.hpp"

#include <spdlog/spdlog.h>

#include "common/protocol/signing.hpp"
#include "wire/replication.pb.h"

namespace larkspur::replication {
namespace {

constexpr const char* kValueName = "replication";
constexpr uint32_t kFormatVersion = 2;
constexpr Duration kMinSaveInterval = 2s;
constexpr Duration kRetryInterval = 30s;

std::string encode_values(const PersistentState::Values& values) {
  wire::ReplicationState state;
  state.set_version(kFormatVersion);
  for (const placement::RememberedNode& node : values.nodes) {
    wire::RememberedNode& encoded = *state.add_nodes();
    encoded.set_id_prefix(node.id_prefix);
    encoded.set_failure_domain(node.failure_domain);
    encoded.set_held_mask(node.held_mask.get_low_word());
    encoded.set_high_held_mask(node.held_mask.encode_high_bytes());
    encoded.set_section_depth(node.section_depth);
    encoded.set_absence_duration_s(node.absence_duration / 1s);
  }
  state.set_is_leaving(values.is_leaving);
  state.set_released_position_count(static_cast<uint32_t>(values.released_position_count));
  state.set_declines_standby_copies(values.declines_standby_copies);
  state.set_position_count(static_cast<uint32_t>(values.position_count));
  state.set_needs_majority_check(values.needs_majority_check);
  return state.SerializeAsString();
}

Result<PersistentState::Values> decode_values(const Result<std::string>& encoded) {
  RETURN_IF_ERROR(encoded);
  ASSIGN_OR_RETURN(const auto state, parse_message<wire::ReplicationState>(*encoded));
  if (state.version() > kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the replication state has format version {}, but this program reads "
                      "version {}",
                      state.version(), kFormatVersion);
  }
  PersistentState::Values values{{},
                                 state.is_leaving(),
                                 state.released_position_count(),
                                 state.declines_standby_copies(),
                                 state.position_count(),
                                 state.needs_majority_check()};
  for (const wire::RememberedNode& node : state.nodes()) {
    const auto depth = static_cast<int>(std::min<uint32_t>(node.section_depth(), kMaxSectionDepth));
    ASSIGN_OR_RETURN(const BandMask held_mask,
                     BandMask::decode(node.held_mask(), node.high_held_mask()));
    values.nodes.push_back({node.id_prefix(), node.failure_domain(), held_mask, depth,
                            node.absence_duration_s() * 1s});
  }
  return values;
}

}  // namespace

PersistentState::PersistentState(EventLoop& loop, StateStore& store)
    : loop_(loop), store_(store), loaded_(loop), tasks_(loop) {
  tasks_.spawn(load_values());
}

Task<> PersistentState::wait_until_loaded() {
  while (!is_loaded_) co_await loaded_.wait();
}

Task<Result<PersistentState::Values>> PersistentState::read_values(StateStore& store) {
  co_return decode_values(co_await store.load_value(kValueName));
}

Task<> PersistentState::load_values() {
  Result<Values> loaded = co_await read_values(store_);
  if (loaded) {
    loaded->is_leaving |= values_.is_leaving;
    values_ = *std::move(loaded);
  } else if (loaded.error().code != ErrorCode::kNotFound) {
    spdlog::error("ignoring the saved replication state: {}", loaded.error().message);
  }
  is_loaded_ = true;
  loaded_.notify_all();
  tasks_.spawn(save_changes());
}

PersistentState::Values& PersistentState::change_values() {
  is_changed_ = true;
  if (std::exchange(can_start_save_, false)) tasks_.spawn(save_changes());
  return values_;
}

Task<> PersistentState::save_changes() {
  while (std::exchange(is_changed_, false)) {
    const Result<> saved = co_await store_.save_value(kValueName, encode_values(values_));
    if (!saved) {
      spdlog::warn("cannot save the replication state: {}", saved.error().message);
      is_changed_ = true;
    }
    co_await sleep_for(loop_, saved ? kMinSaveInterval : kRetryInterval);
  }
  can_start_save_ = true;
}

}  // namespace larkspur::replication
