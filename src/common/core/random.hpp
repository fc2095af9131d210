#pragma once

#include <cstdint>
#include <limits>
#include <string>

#include "common/core/time.hpp"

namespace larkspur {

// The only source of randomness in protocol code. Satisfies std::uniform_random_bit_generator.
class Random {
 public:
  using result_type = uint64_t;
  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }

  virtual ~Random() = default;
  virtual uint64_t operator()() = 0;

  // Returns a value in [0, bound). `bound` must be positive.
  uint64_t generate_below(uint64_t bound);
  // Returns a value in [0, 1).
  double generate_fraction();
  std::string generate_bytes(size_t byte_count);
  // Returns `duration` times a factor in [0.75, 1.25).
  Duration add_jitter(Duration duration);

  template <typename Id>
  Id generate_id() {
    return *Id::from_bytes(generate_bytes(Id::kSize));
  }
};

// The operating system's cryptographic generator.
class SystemRandom final : public Random {
 public:
  uint64_t operator()() override;
};

// A reproducible generator (SplitMix64) for simulations and tests.
class SeededRandom final : public Random {
 public:
  explicit SeededRandom(uint64_t seed) : state_(seed) {}
  uint64_t operator()() override;

 private:
  uint64_t state_;
};

}  // namespace larkspur
