#include "replication/persistent_state.hpp"

#include <spdlog/spdlog.h>

#include "protocol/signing.hpp"
#include "wire/replication.pb.h"

namespace larkspur::replication {
namespace {

constexpr const char* kValueName = "replication";
constexpr uint32_t kFormatVersion = 1;
constexpr Duration kMinSaveInterval = 2s;
constexpr Duration kRetryInterval = 30s;

std::string encode_values(const PersistentState::Values& values) {
  wire::ReplicationState state;
  state.set_version(kFormatVersion);
  for (const NodeId& id : values.co_holders) state.add_co_holders(id.to_bytes());
  state.set_is_leaving(values.is_leaving);
  state.set_released_position_count(static_cast<uint32_t>(values.released_position_count));
  state.set_declines_standby_copies(values.declines_standby_copies);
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
  PersistentState::Values values{
      {}, state.is_leaving(), state.released_position_count(), state.declines_standby_copies()};
  for (const std::string& bytes : state.co_holders()) {
    ASSIGN_OR_RETURN(const NodeId id, parse_id<NodeId>(bytes, "co_holders"));
    values.co_holders.push_back(id);
  }
  return values;
}

}  // namespace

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
