#pragma once

#include <functional>

#include "common/core/payload.hpp"

namespace larkspur::replication {

struct WriteOptions {
  // Gets the verified payload before it is written, so that a coordinator can forward it.
  std::function<void(Payload)> listener{};
  // The write does not wait for another transfer of the chunk.
  bool is_hedge = false;
  // Among the writes that wait for the pool, the lowest goes first.
  size_t rank = 0;
};

}  // namespace larkspur::replication
