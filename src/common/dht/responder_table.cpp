#include "common/dht/responder_table.hpp"

#include <algorithm>

#include "common/dht/lookup_state.hpp"

namespace larkspur::dht {
namespace {

// An attacker with 1,300 registered nodes keeps about 20 in one of 64 sections. So a cache with
// this many members has honest ones, whose omission starts a dispute.
constexpr size_t kMinSampledMemberCount = 40;
constexpr uint64_t kLookupCountPerReplacement = 64;

void add_node(std::vector<RecordPtr>& nodes, size_t max_count, const RecordPtr& record) {
  if (nodes.size() < max_count && std::ranges::count(nodes, record->id, &NodeRecord::id) == 0)
    nodes.push_back(record);
}

}  // namespace

std::vector<RecordPtr> ResponderTable::select_nodes(Position target) {
  const AddressRange section = get_section(target);
  std::vector<RecordPtr>& responders = responders_by_section_[section];
  if (!responders.empty() && context_.random.generate_below(kLookupCountPerReplacement) == 0) {
    // The last responder goes too, or it would name its own partner.
    responders.erase(responders.begin(), responders.size() > kResponderCount
                                             ? responders.begin() + 1
                                             : responders.end());
  }
  if (const auto entry = seeds_by_section_.find(section);
      entry != seeds_by_section_.end() && responders.size() < kParallelQueryCount) {
    std::ranges::shuffle(entry->second, context_.random);
    for (const RecordPtr& seed : entry->second) add_node(responders, kParallelQueryCount, seed);
  }
  if (cache_.get_id_prefixes(section).size() >= kMinSampledMemberCount)
    add_random_nodes(responders, kParallelQueryCount, section);
  std::vector<RecordPtr> nodes = responders;
  // The nearer a subtree is, the more of its nodes' bucket for the target lies in the section.
  for (int depth = section.prefix_length; depth > 0 && nodes.size() < kResponderCount; --depth) {
    const auto subtree = AddressRange::from_prefix(target ^ (Position{1} << (64 - depth)), depth);
    for (const auto& [other_section, outsiders] : responders_by_section_) {
      if (!subtree.contains(other_section.first)) continue;
      for (const RecordPtr& outsider : outsiders) add_node(nodes, kParallelQueryCount, outsider);
    }
    add_random_nodes(nodes, kResponderCount, subtree);
  }
  return nodes;
}

void ResponderTable::add_responder(const RecordPtr& record, bool is_independent) {
  add_node(responders_by_section_[get_section(record->id.get_prefix())],
           is_independent ? kParallelQueryCount : kResponderCount, record);
}

void ResponderTable::set_seeds(Position target, std::vector<RecordPtr> seeds) {
  responders_by_section_.erase(get_section(target));
  seeds_by_section_[get_section(target)] = std::move(seeds);
}

void ResponderTable::erase_responder(const NodeId& id) {
  for (auto* nodes_by_section : {&responders_by_section_, &seeds_by_section_}) {
    std::erase_if((*nodes_by_section)[get_section(id.get_prefix())],
                  [&](const RecordPtr& record) { return record->id == id; });
  }
}

AddressRange ResponderTable::get_section(Position position) const {
  return AddressRange::from_prefix(position, context_.get_parameters().section_depth);
}

void ResponderTable::add_random_nodes(std::vector<RecordPtr>& nodes, size_t count,
                                      AddressRange range) {
  if (nodes.size() >= count) return;
  for (const RecordPtr& record : cache_.sample_dialable(context_.random, count, range))
    add_node(nodes, count, record);
}

}  // namespace larkspur::dht
