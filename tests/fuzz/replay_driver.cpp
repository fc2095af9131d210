// The test of a fuzz target in an ordinary build. A target whose seeds are refused would fuzz only
// its first check.

#include <spdlog/spdlog.h>

#include "common/core/bytes.hpp"
#include "fuzz_target.hpp"

int main() {
  using namespace larkspur;
  spdlog::set_level(spdlog::level::off);
  const std::vector<std::string> seeds = fuzz::generate_seeds();
  check_invariant(!seeds.empty(), "the target has seeds");
  for (const std::string& seed : seeds) {
    check_invariant(fuzz::run_input(seed), "the product accepts the seed " + encode_hex(seed));
  }
  for (const std::string& seed : seeds) fuzz::run_input(seed.substr(0, seed.size() / 2));
}
