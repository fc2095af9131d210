#include "common/core/coverage_probe.hpp"

namespace larkspur {
namespace {

// Only static initializers insert, so reading needs no lock.
std::map<std::string_view, std::atomic<uint64_t>>& get_registry() {
  static std::map<std::string_view, std::atomic<uint64_t>> registry;
  return registry;
}

}  // namespace

std::atomic<uint64_t>& detail::register_coverage_probe(std::string_view name) {
  return get_registry()[name];
}

std::map<std::string_view, uint64_t> get_coverage_counts() {
  return {get_registry().begin(), get_registry().end()};
}

}  // namespace larkspur
