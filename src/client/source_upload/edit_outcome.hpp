#pragma once

#include <optional>

#include "client/chunk_transfer/types.hpp"
#include "wire/home.pb.h"

namespace larkspur {

struct EditOutcome {
  wire::CatalogEntry project;  // After the edit.
  std::optional<wire::CatalogEdit> edit{};
  Amount paid_amount{};
};

}  // namespace larkspur
