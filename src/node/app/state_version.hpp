#pragma once

#include <filesystem>

#include "common/protocol/state_store.hpp"

namespace larkspur::node_app {

// Returns kUnsupportedVersion if a newer program wrote one of the node's values. A running node
// replaces a value that it cannot read, which would lose, for example, that it is leaving.
Task<Result<>> check_state_versions(StateStore& store, std::filesystem::path directory);

}  // namespace larkspur::node_app
