#include "node/app/state_version.hpp"

#include "common/core/file.hpp"
#include "node/membership/snapshot_writer.hpp"
#include "node/replication/persistent_state.hpp"

namespace larkspur::node_app {
namespace {

template <typename T>
Result<> check_version(const Result<T>& loaded) {
  if (loaded || loaded.error().code != ErrorCode::kUnsupportedVersion) return {};
  return std::unexpected(loaded.error());
}

}  // namespace

Task<Result<>> check_state_versions(StateStore& store, std::filesystem::path directory) {
  CO_RETURN_IF_ERROR(check_version(co_await membership::read_stored_state(store)));
  CO_RETURN_IF_ERROR(check_version(co_await replication::PersistentState::read_values(store)));
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    CO_RETURN_IF_ERROR(check_version(co_await store.load_value(entry->path().filename())));
  }
  if (!error || is_absent(directory)) co_return {};
  co_return make_system_error(error.value(), fmt::format("cannot list '{}'", directory.string()));
}

}  // namespace larkspur::node_app
