#pragma once

#include <optional>

#include "client/chunk_transfer/types.hpp"
#include "wire/home.pb.h"

namespace larkspur {

// The arguments of Account::edit_project.
struct ProjectEdit {
  enum class Kind { kMove, kRemoval, kUndo };

  Kind kind = Kind::kMove;
  std::string location;
  std::string destination{};  // Of a move.
  // Equal edits with the same key are one operation, also in other homes of the account.
  std::string operation_key{};
};

struct EditOutcome {
  wire::CatalogEntry project;  // After the edit.
  std::optional<wire::CatalogEdit> edit{};
  Amount paid_amount{};
};

}  // namespace larkspur
