#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <string_view>

// Coverage probes count how often a rare branch ran. Each probe of a linked object file is
// registered before main, so a simulation campaign can list those that it never reached.
namespace larkspur {
namespace detail {

template <size_t Size>
struct ProbeName {
  consteval ProbeName(const char (&name)[Size]) { std::ranges::copy(name, text.begin()); }
  std::array<char, Size> text{};
};

std::atomic<uint64_t>& register_coverage_probe(std::string_view name);

template <ProbeName Name>
inline std::atomic<uint64_t>& probe_hit_count = register_coverage_probe(Name.text.data());

}  // namespace detail

// Thread-safe. Example: record_coverage<"upload.variant_adopted">();
template <detail::ProbeName Name>
void record_coverage() {
  detail::probe_hit_count<Name>.fetch_add(1, std::memory_order_relaxed);
}

// Returns the hit count of every probe in this process, by name.
std::map<std::string_view, uint64_t> get_coverage_counts();

}  // namespace larkspur
