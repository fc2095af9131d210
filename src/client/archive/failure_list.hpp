#pragma once

#include <string>
#include <vector>

#include "common/core/result.hpp"

namespace larkspur {

struct PathFailure {
  std::string path;  // Relative to the root of the tree.
  Error error;
};

// The paths of a tree for which an operation failed, with bounded memory.
struct FailureList {
  static constexpr size_t kMaxListedCount = 10'000;

  uint64_t count = 0;
  std::vector<PathFailure> listed;

  void add_failure(std::string path, Error error) {
    if (++count <= kMaxListedCount) listed.push_back({std::move(path), std::move(error)});
  }
};

// Fails with, for example, "2 <noun>s could not be <participle>" and the first failure.
Result<> check_no_failures(const FailureList& failures, std::string_view noun,
                           std::string_view participle);

}  // namespace larkspur
