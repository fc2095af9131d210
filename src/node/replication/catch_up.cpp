#include "node/replication/catch_up.hpp"

#include <algorithm>

#include "common/core/coverage_probe.hpp"
#include "node/replication/timing.hpp"

namespace larkspur::replication {
namespace {

using placement::SectionNode;
using placement::SectionView;
using placement::SlotRanking;

// The waits for too few peers to have all copies of a chunk, for a minority, and for sources that
// corroborate each other.
constexpr Duration kStragglerTimeout = 2s;
constexpr Duration kMinorityTimeout = 20s;
constexpr Duration kStallTimeout = 5min;
static_assert(2 * kQueryTimeout + kMinPeerBackoff < kMinorityTimeout, "each peer is asked twice");
static_assert(kMaxDetectionDelay < kStallTimeout && kStallTimeout < kRepairDeadline);
// A chunk that is still listed has had its next attempt after this time.
constexpr Duration kRefusalLifetime = 2 * kRetryInterval;
constexpr size_t kMaxRefusedChunkCount = 8192;

std::vector<uint64_t> rank_other_holders(const SectionView& view, SlotRanking& ranking,
                                         Position target) {
  const size_t copy_count = view.parameters.get_copy_count();
  std::vector<uint64_t> peers;
  for (const auto& holder :
       ranking.rank_holders(target, placement::Scope::kServing, copy_count + 1)) {
    if (holder.node->id_prefix != view.own_id_prefix && peers.size() < copy_count)
      peers.push_back(holder.node->id_prefix);
  }
  return peers;
}

// Returns those of the own bands in `mask` with a position of whose holders too few have answered
// to include one copy of each chunk that is on a whole group.
BandMask find_uncovered_bands(const SectionView& view, const BandMask& mask,
                              const std::set<uint64_t>& silent_peers) {
  const BandLayout layout(view.own_id_prefix, view.parameters.section_depth,
                          view.parameters.slot_count);
  // Further peers that have answered only add to a position's cover, so a view with a few of them
  // clears most positions at a fraction of the cost.
  SectionView sample = view;
  size_t sampled_count = 0;
  std::erase_if(sample.nodes, [&](const SectionNode& node) {
    if (silent_peers.contains(node.id_prefix)) return false;
    return view.get_bands(node, placement::Scope::kServing).active_mask == 0 ||
           ++sampled_count > 3 * silent_peers.size();
  });
  SlotRanking sample_ranking(sample);
  SlotRanking ranking(view);
  // Every position has the same number of holders.
  const size_t holder_count = rank_other_holders(view, ranking, view.own_id_prefix).size();
  const size_t quorum = std::min(view.parameters.get_majority(), holder_count / 2 + 1);
  if (holder_count == 0 || silent_peers.size() + quorum <= holder_count) return 0;
  const auto is_covered = [&](SlotRanking& candidates, Position position) {
    return std::cmp_greater_equal(
        std::ranges::count_if(rank_other_holders(view, candidates, position),
                              [&](uint64_t peer) { return !silent_peers.contains(peer); }),
        quorum);
  };
  BandMask uncovered_mask = 0;
  for (const Position position : layout.list_positions(mask)) {
    const int band = layout.find_nearest(position, mask).band;
    if (!uncovered_mask.has_band(band) && !is_covered(sample_ranking, position) &&
        !is_covered(ranking, position))
      uncovered_mask |= BandMask::from_band(band);
  }
  return uncovered_mask;
}

}  // namespace

bool is_holder_majority(const SectionView& view, SlotRanking& ranking, Position target,
                        std::span<const uint64_t> peers) {
  const std::vector<uint64_t> holders = rank_other_holders(view, ranking, target);
  const size_t count = std::ranges::count_if(
      holders, [&](uint64_t holder) { return std::ranges::binary_search(peers, holder); });
  return 2 * count > holders.size();
}

void CatchUp::await_peer(uint64_t peer, TimePoint now) {
  awaited_peers_[peer] = false;
  answer_time_ = progress_time_ = now;
}

void CatchUp::record_comparison(uint64_t peer, bool has_succeeded, TimePoint now) {
  if (!std::exchange(awaited_peers_.at(peer), true)) answer_time_ = progress_time_ = now;
  if (has_succeeded) awaited_peers_.erase(peer);
}

void CatchUp::remove_peer(uint64_t peer) {
  awaited_peers_.erase(peer);
  failed_peers_.erase(peer);
}

void CatchUp::record_refusal(const ChunkAddress& address, const BandMask& band_mask,
                             uint64_t source, TimePoint now) {
  // One peer's false list must not displace the chunks that exist.
  if (refused_chunks_.size() == kMaxRefusedChunkCount) {
    std::erase_if(refused_chunks_, [&](const auto& entry) {
      return !entry.second.has_other_source || now - entry.second.attempt_time >= kRefusalLifetime;
    });
  }
  if (refused_chunks_.size() < kMaxRefusedChunkCount)
    refused_chunks_.try_emplace(address, RefusedChunk{band_mask, source, now});
  record_drop(address, {&source, 1}, now);
}

void CatchUp::record_drop(const ChunkAddress& address, std::span<const uint64_t> sources,
                          TimePoint now) {
  const auto entry = refused_chunks_.find(address);
  if (entry == refused_chunks_.end()) return;
  RefusedChunk& chunk = entry->second;
  chunk.has_other_source |=
      std::ranges::any_of(sources, [&](uint64_t source) { return source != chunk.first_source; });
  chunk.attempt_time = now;
}

bool CatchUp::is_stalled(TimePoint now) const { return now - progress_time_ >= kStallTimeout; }

BandMask CatchUp::compute_pending_mask(TimePoint now, const Remainder& remainder,
                                       const SectionView& view) const {
  if (is_stalled(now)) record_coverage<"replication.catch_up_stalled">();
  const size_t peer_count =
      std::ranges::count_if(view.nodes, &RecordPtr::operator bool, &SectionNode::record) - 1;
  size_t tolerated_count =
      peer_count == 0 || now - answer_time_ < kStragglerTimeout ? 0 : (peer_count - 1) / 2;
  if (now - answer_time_ < kMinorityTimeout)
    tolerated_count = std::min(tolerated_count, view.parameters.get_majority() - 1);

  BandMask mask = remainder.corroborated_mask;
  for (const auto& [address, chunk] : refused_chunks_) {
    if (chunk.has_other_source && now - chunk.attempt_time < kRefusalLifetime &&
        now - chunk.first_refusal_time < kStallTimeout)
      mask |= chunk.band_mask;
  }
  BandMask silent_mask = 0;
  std::set<uint64_t> silent_peers;
  const auto add_silent_peer = [&](uint64_t peer, const BandMask& peer_mask) {
    silent_mask |= peer_mask;
    if (peer_mask != 0) silent_peers.insert(peer);
  };
  for (const auto& [peer, has_failed] : awaited_peers_) add_silent_peer(peer, kAllBands);
  for (const auto& [peer, peer_mask] : failed_peers_) add_silent_peer(peer, peer_mask);
  for (const auto& [peer, peer_mask] : remainder.masks_by_peer) {
    if (is_stalled(now) || failed_peers_.contains(peer)) {
      add_silent_peer(peer, peer_mask);
    } else {
      mask |= peer_mask;
    }
  }
  if (silent_peers.empty() || silent_peers.size() > tolerated_count) return mask | silent_mask;
  record_coverage<"replication.silent_peer_skipped">();
  const BandMask own_mask = view.find_node(view.own_id_prefix)->get_band_mask();
  return mask | find_uncovered_bands(view, own_mask & silent_mask & ~mask, silent_peers);
}

}  // namespace larkspur::replication
