#pragma once

#include <span>

#include "core/bytes.hpp"

namespace larkspur::storage {

// A buffer that is physically contiguous if the kernel has transparent huge pages. A direct write
// from it pins one page and reaches the device as one segment instead of 256.
class HugePage {
 public:
  static constexpr size_t kSize = 2 * kMiB;

  HugePage();
  HugePage(const HugePage&) = delete;
  HugePage& operator=(const HugePage&) = delete;
  ~HugePage();

  std::span<char, kSize> get_span() const;

 private:
  void* mapping_;
};

}  // namespace larkspur::storage
