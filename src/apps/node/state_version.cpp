#include "apps/node/state_version.hpp"

#include "apps/node/history.hpp"
#include "membership/snapshot_writer.hpp"
#include "replication/persistent_state.hpp"

namespace larkspur::node_app {
namespace {

template <typename T>
Result<> check_version(const Result<T>& loaded) {
  if (loaded || loaded.error().code != ErrorCode::kUnsupportedVersion) return {};
  return std::unexpected(loaded.error());
}

}  // namespace

Task<Result<>> check_state_versions(StateStore& store) {
  CO_RETURN_IF_ERROR(check_version(co_await membership::read_stored_state(store)));
  CO_RETURN_IF_ERROR(check_version(co_await replication::PersistentState::read_values(store)));
  co_return check_version(co_await store.load_value(kHistoryName));
}

}  // namespace larkspur::node_app
