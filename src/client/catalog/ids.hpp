#pragma once

#include <cstdint>

#include "common/core/bytes.hpp"

// See docs/design/catalog.md.
namespace larkspur {

// Identifies a listed upload through all its additions, edits and names. It does not reveal a link.
using ProjectId = Bytes32<struct ProjectIdTag>;

// Identifies one change of the catalog, and is equal for each repetition of that change.
enum class OperationId : int64_t {};

}  // namespace larkspur
