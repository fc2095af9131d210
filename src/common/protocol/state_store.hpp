#pragma once

#include <string>

#include "common/core/result.hpp"
#include "common/core/task.hpp"

namespace larkspur {

// A node's small named values, such as its known peers. A name is a lower-case identifier.
class StateStore {
 public:
  virtual ~StateStore() = default;

  // Returns kNotFound if `name` was never saved.
  virtual Task<Result<std::string>> load_value(std::string name) = 0;
  // Replaces the value atomically and durably. Saves of one name take effect in call order.
  virtual Task<Result<>> save_value(std::string name, std::string value) = 0;
};

}  // namespace larkspur
