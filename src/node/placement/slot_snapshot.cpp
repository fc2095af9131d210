#include "node/placement/slot_snapshot.hpp"

#include <algorithm>
#include <numeric>

#include "common/core/hash.hpp"
#include "common/protocol/signing.hpp"
#include "wire/slot_index.pb.h"

namespace larkspur::placement {
namespace {

// A change of SlotRanking needs a new version too. The ranking digest only samples it.
constexpr uint32_t kFormatVersion = 1;
constexpr Position kSampleCount = 256;
constexpr Position kSampleStride = 0x9e37'79b9'7f4a'7c15;
constexpr uint32_t kListKindCount = 4;

std::string compute_ranking_digest(const SectionView& view) {
  const NetworkParameters& parameters = view.parameters;
  std::string text = fmt::format("{} {} {} {} {}", parameters.slot_count, parameters.group_size,
                                 parameters.standby_count, parameters.get_copy_count(),
                                 static_cast<int>(parameters.failure_domain));
  SlotRanking ranking(view);
  const AddressRange range = view.known_range;
  for (Position index = 0; index < kSampleCount; ++index) {
    const Position target =
        range.first | (index * kSampleStride & (range.get_last() - range.first));
    for (const Duty& duty : ranking.assign_address(target).duties)
      text += fmt::format(" {:x} {} {}", duty.node->id_prefix, std::to_underlying(duty.reason),
                          duty.is_member);
  }
  return compute_sha256({text}).to_bytes();
}

std::unexpected<Error> make_snapshot_error(std::string_view defect) {
  return make_error(ErrorCode::kCorruptData, "the saved slot summaries have {}", defect);
}

wire::SavedSlot encode_slot(const SectionView& view, uint32_t number, const SlotSummary& summary) {
  wire::SavedSlot slot;
  slot.set_number(number);
  slot.set_chunk_count(summary.content.chunk_count);
  for (const uint64_t word : summary.content.fingerprint) slot.add_fingerprint(word);
  for (const uint64_t count : summary.byte_counts) slot.add_role_byte_counts(count);
  for (const SlotPart& part : summary.parts) {
    slot.add_part_indexes(part.index);
    slot.add_part_chunk_counts(part.chunk_count);
    slot.add_part_fingerprints(part.fingerprint);
    slot.add_part_reach_positions(part.reach.first);
    slot.add_part_reach_lengths(part.reach.prefix_length);
  }
  for (const auto& [id_prefix, list] : summary.lists) {
    const auto node_index = static_cast<uint32_t>(view.find_node(id_prefix) - view.nodes.data());
    slot.add_list_keys(node_index * kListKindCount + std::to_underlying(list.key.get_kind()));
    slot.add_list_chunk_counts(list.chunk_count);
    slot.add_list_byte_counts(list.byte_count);
    slot.add_list_fingerprints(list.fingerprint);
  }
  return slot;
}

bool is_increasing_below(const google::protobuf::RepeatedField<uint32_t>& values, size_t bound) {
  return std::ranges::adjacent_find(values, std::greater_equal()) == values.end() &&
         (values.empty() || *values.rbegin() < bound);
}

bool are_sizes_equal(std::initializer_list<int> sizes) {
  return std::ranges::adjacent_find(sizes, std::not_equal_to()) == sizes.end();
}

Result<SlotSummary> decode_slot(const SectionView& view, const wire::SavedSlot& slot) {
  if (slot.number() >> view.get_slot_prefix_length() != 0 || slot.fingerprint_size() != 2 ||
      slot.role_byte_counts_size() != kRoleCount || slot.chunk_count() == 0 ||
      slot.chunk_count() > UINT32_MAX || slot.part_indexes().empty() ||
      !are_sizes_equal({slot.part_indexes_size(), slot.part_chunk_counts_size(),
                        slot.part_fingerprints_size(), slot.part_reach_positions_size(),
                        slot.part_reach_lengths_size()}) ||
      !are_sizes_equal({slot.list_keys_size(), slot.list_chunk_counts_size(),
                        slot.list_byte_counts_size(), slot.list_fingerprints_size()}) ||
      !is_increasing_below(slot.part_indexes(), kPartCount) ||
      !is_increasing_below(slot.list_keys(), view.nodes.size() * kListKindCount) ||
      std::ranges::max(slot.part_reach_lengths()) > 64)
    return make_snapshot_error("an invalid slot");
  SlotSummary summary;
  std::ranges::copy(slot.role_byte_counts(), summary.byte_counts.begin());
  summary.content = {slot.chunk_count(),
                     std::reduce(summary.byte_counts.begin(), summary.byte_counts.end()),
                     {slot.fingerprint(0), slot.fingerprint(1)}};
  for (int index = 0; index < slot.part_indexes_size(); ++index) {
    summary.parts.push_back(
        {slot.part_indexes(index), slot.part_chunk_counts(index), slot.part_fingerprints(index),
         AddressRange::from_prefix(slot.part_reach_positions(index),
                                   static_cast<int>(slot.part_reach_lengths(index)))});
  }
  for (int index = 0; index < slot.list_keys_size(); ++index) {
    const uint32_t key = slot.list_keys(index);
    summary.lists.push_back(
        {view.nodes[key / kListKindCount].id_prefix,
         {ListKey::from_slot(slot.number(), static_cast<ListKind>(key % kListKindCount)),
          slot.list_chunk_counts(index), slot.list_byte_counts(index),
          slot.list_fingerprints(index)}});
  }
  return summary;
}

Result<SectionView> decode_view(const wire::SavedSlotIndex& saved,
                                const NetworkParameters& parameters) {
  if (saved.section_depth() > kMaxSectionDepth || saved.known_prefix_length() > 64)
    return make_snapshot_error("an invalid section");
  SectionView view{.parameters = parameters,
                   .known_range = AddressRange::from_prefix(
                       saved.own_id_prefix(), static_cast<int>(saved.known_prefix_length())),
                   .own_id_prefix = saved.own_id_prefix(),
                   .has_restarted = saved.has_restarted()};
  view.parameters.section_depth = static_cast<int>(saved.section_depth());
  const auto placeholder = std::make_shared<const NodeRecord>();
  for (const wire::SavedSectionNode& node : saved.nodes()) {
    ASSIGN_OR_RETURN(const Bands bands, decode_bands(node));
    if (node.section_depth() > kMaxSectionDepth ||
        (node.section_depth() == 0 && bands.parent_mask != 0) ||
        node.presence() > std::to_underlying(Presence::kAbsent) ||
        (!view.nodes.empty() && view.nodes.back().id_prefix >= node.id_prefix()))
      return make_snapshot_error("an invalid node");
    const auto presence = static_cast<Presence>(node.presence());
    view.nodes.push_back({.id_prefix = node.id_prefix(),
                          .failure_domain = node.failure_domain(),
                          .bands = bands,
                          .presence = presence,
                          .record = presence < Presence::kAwaited ? placeholder : nullptr,
                          .is_suspended = node.is_suspended(),
                          .is_part_time = node.is_part_time()});
  }
  if (compute_ranking_digest(view) != saved.ranking_digest())
    return make_snapshot_error("another ranking");
  return view;
}

}  // namespace

std::string encode_snapshot(const SlotSnapshot& snapshot) {
  const SectionView& view = *snapshot.view;
  wire::SavedSlotIndex saved;
  saved.set_version(kFormatVersion);
  saved.set_section_depth(view.parameters.section_depth);
  saved.set_own_id_prefix(view.own_id_prefix);
  saved.set_known_prefix_length(view.known_range.prefix_length);
  saved.set_has_restarted(view.has_restarted);
  for (const SectionNode& node : view.nodes) {
    wire::SavedSectionNode& encoded = *saved.add_nodes();
    encoded.set_id_prefix(node.id_prefix);
    encoded.set_failure_domain(node.failure_domain);
    encode_bands(node.bands, encoded);
    encoded.set_presence(std::to_underlying(node.presence));
    encoded.set_is_suspended(node.is_suspended);
    encoded.set_is_part_time(node.is_part_time);
  }
  saved.set_ranking_digest(compute_ranking_digest(view));
  // Concatenated messages parse as one, with all their slots.
  std::string bytes = saved.SerializeAsString();
  for (const auto& [number, summary] : snapshot.slots) {
    saved.Clear();
    *saved.add_slots() = encode_slot(view, number, summary);
    if (bytes.size() + saved.ByteSizeLong() <= kMaxSnapshotSize) saved.AppendToString(&bytes);
  }
  return bytes;
}

Result<SlotSnapshot> decode_snapshot(std::string_view bytes, const NetworkParameters& parameters) {
  if (bytes.size() > kMaxSnapshotSize) return make_snapshot_error("an invalid size");
  ASSIGN_OR_RETURN(const auto saved, parse_message<wire::SavedSlotIndex>(bytes));
  if (saved.version() != kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the saved slot summaries have format version {}, expected {}",
                      saved.version(), kFormatVersion);
  }
  ASSIGN_OR_RETURN(SectionView view, decode_view(saved, parameters));
  SlotSnapshot snapshot{std::make_shared<const SectionView>(std::move(view))};
  for (const wire::SavedSlot& slot : saved.slots()) {
    ASSIGN_OR_RETURN(snapshot.slots[slot.number()], decode_slot(*snapshot.view, slot));
  }
  return snapshot;
}

}  // namespace larkspur::placement
