// Simulates which 80 GB files are whole after a share of 30,000 nodes vanishes at once.

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <random>

#include "client/archive/erasure_code.hpp"
#include "common/core/random.hpp"
#include "common/protocol/placement.hpp"

namespace larkspur {
namespace {

constexpr size_t kNodeCount = 30'000;
constexpr int kSectionDepth = 6;
constexpr size_t kAddressCount = 1'000'000;
constexpr size_t kFileCount = 1000;
constexpr size_t kStripeCount = 80'000'000'000 / (kStripeDataCount * kMaxChunkSize) + 1;
constexpr size_t kManifestChunkCount = 76;

// The nodes vanish in the order of their creation. Returns, for random addresses, the share of the
// nodes that is gone when the last holder goes.
std::vector<float> sample_loss_thresholds(Random& random) {
  const NetworkParameters parameters;
  std::map<NodeId, float> thresholds;
  std::vector<std::vector<RecordPtr>> sections(size_t{1} << kSectionDepth);
  for (size_t index = 0; index < kNodeCount; ++index) {
    NodeRecord record{.id = random.generate_id<NodeId>()};
    record.set_bands({.active_mask = make_position_mask(parameters.position_count),
                      .section_depth = kSectionDepth});
    thresholds[record.id] = static_cast<float>(index) / kNodeCount;
    sections[record.id.get_prefix() >> (64 - kSectionDepth)].push_back(
        std::make_shared<NodeRecord>(record));
  }
  std::vector<float> samples(kAddressCount);
  for (float& sample : samples) {
    const Position target = random();
    for (const RecordPtr& holder : rank_nodes(sections[target >> (64 - kSectionDepth)], target,
                                              parameters.get_copy_count(), FailureDomain::kNode)) {
      sample = std::max(sample, thresholds[holder->id]);
    }
  }
  return samples;
}

void print_whole_files(const std::vector<float>& thresholds, float absent_share, Random& random) {
  const auto lost_count =
      std::ranges::count_if(thresholds, [&](float threshold) { return threshold < absent_share; });
  const double lost_share = static_cast<double>(lost_count) / kAddressCount;
  // Addresses are hashes, so the chunks of a file are lost independently.
  std::binomial_distribution<size_t> data(kStripeDataCount, lost_share);
  std::binomial_distribution<size_t> parity(kStripeParityCount, lost_share);
  std::binomial_distribution<size_t> mirrored(2, lost_share);
  size_t complete_count = 0;
  size_t whole_count = 0;
  for (size_t file = 0; file < kFileCount; ++file) {
    bool is_complete = true;
    bool is_whole = true;
    for (size_t stripe = 0; stripe < kStripeCount; ++stripe) {
      const size_t lost_data_count = data(random);
      is_complete &= lost_data_count == 0;
      is_whole &= lost_data_count + parity(random) <= kStripeParityCount;
    }
    for (size_t chunk = 0; chunk < kManifestChunkCount; ++chunk) is_whole &= mirrored(random) < 2;
    complete_count += is_complete;
    whole_count += is_whole;
  }
  fmt::print(
      "  {:.0f}% absent: {:.4f}% of chunks lost; of {} files, {} lack no data chunk and {} are "
      "whole\n",
      100 * absent_share, 100 * lost_share, kFileCount, complete_count, whole_count);
}

}  // namespace
}  // namespace larkspur

int main() {
  for (const uint64_t seed : {1, 2, 3}) {
    fmt::print("seed {}\n", seed);
    larkspur::SeededRandom random(seed);
    const std::vector<float> thresholds = larkspur::sample_loss_thresholds(random);
    for (const float share : {0.2F, 0.35F, 0.4F, 0.45F}) {
      larkspur::print_whole_files(thresholds, share, random);
    }
  }
}
