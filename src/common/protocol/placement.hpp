#pragma once

#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "common/protocol/band_layout.hpp"
#include "common/protocol/network_config.hpp"
#include "common/protocol/node_record.hpp"

// The one definition of which nodes hold an address, for nodes, clients and the ledger.
namespace larkspur {

// Groups are made of active positions only. Catch-up and reads also rank syncing ones.
enum class PositionSet { kActive, kActiveAndSyncing };

// Each band brings a share of reads and repair, which needs these bytes per second of a node's
// link.
inline constexpr uint64_t kUploadRatePerPosition = 1'000'000 / 8;
inline constexpr uint64_t kDownloadRatePerPosition = 4'000'000 / 8;

// Returns the range that has all positions of a node: its section, or the parent during a split.
AddressRange get_section(const NodeRecord& record);
// Returns the subnet of which a chunk has at most one holder, under FailureDomain::kSubnet.
IpAddress get_failure_domain(const NodeRecord& record);
// Returns the same as a number, which nodes store.
uint64_t get_failure_domain_key(const NodeRecord& record);
// Returns whether two domains share an address: they are equal, or one is the pool of the other.
bool do_failure_domains_overlap(uint64_t left_key, uint64_t right_key);

std::vector<Position> list_active_positions(const NodeRecord& record);
// During a split, a position that the node has at both depths counts twice.
size_t count_active_positions(const NodeRecord& record);

// Both return the least XOR distance of a node, or nothing if it has no position in `set`.
std::optional<uint64_t> compute_distance(uint64_t id_prefix, const Bands& bands, size_t slot_count,
                                         Position target, PositionSet set);
std::optional<uint64_t> compute_distance(const NodeRecord& record, Position target,
                                         PositionSet set);

// Returns at most `count` of `candidates`, nearest to `target` first, ties in node id order. It
// omits a node without a position in `set`, and a node whose failure domain overlaps that of a
// nearer ranked one. `candidates` has at most one record per node.
//
// With `count` = get_copy_count(), the first group_size nodes are the close group and the rest are
// its standbys.
std::vector<RecordPtr> rank_nodes(std::span<const RecordPtr> candidates, Position target,
                                  size_t count, FailureDomain failure_domain,
                                  PositionSet set = PositionSet::kActive);

inline constexpr uint64_t kMinPlausibilityNodeCount = 100;

// Returns whether a member at `distance` from an address fits the density in `beacon`. An honest
// member fails this with a probability below 1e-15. Every distance passes below 100 nodes.
bool is_plausible_distance(uint64_t distance, const wire::Beacon& beacon);

}  // namespace larkspur
