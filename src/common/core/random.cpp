#include "common/core/random.hpp"

#include <sodium.h>

#include <random>

#include "common/core/bytes.hpp"

namespace larkspur {

uint64_t Random::generate_below(uint64_t bound) {
  return std::uniform_int_distribution<uint64_t>(0, bound - 1)(*this);
}

double Random::generate_fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }

std::string Random::generate_bytes(size_t byte_count) {
  std::string bytes;
  while (bytes.size() < byte_count) bytes += encode_big_endian((*this)());
  bytes.resize(byte_count);
  return bytes;
}

Duration Random::add_jitter(Duration duration) {
  return from_seconds(to_seconds(duration) * (0.75 + generate_fraction() / 2));
}

uint64_t SystemRandom::operator()() {
  uint64_t value = 0;
  randombytes_buf(&value, sizeof(value));
  return value;
}

uint64_t SeededRandom::operator()() {
  uint64_t value = state_ += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace larkspur
