#include "common/dht/record_index.hpp"

#include <algorithm>

namespace larkspur::dht {

size_t RecordIndex::find_index(uint64_t id_prefix) const {
  return std::ranges::lower_bound(id_prefixes_, id_prefix) - id_prefixes_.begin();
}

void RecordIndex::insert_record(RecordPtr record) {
  const uint64_t id_prefix = record->id.get_prefix();
  const auto index = static_cast<ptrdiff_t>(find_index(id_prefix));
  ++counts_by_depth_.at(get_section(*record).prefix_length);
  if (const RecordPtr old_record = find_record(id_prefix)) {
    --counts_by_depth_.at(get_section(*old_record).prefix_length);
    records_[index] = std::move(record);
    return;
  }
  id_prefixes_.insert(id_prefixes_.begin() + index, id_prefix);
  records_.insert(records_.begin() + index, std::move(record));
}

void RecordIndex::insert_if_newer(RecordPtr record) {
  const RecordPtr known = find_record(record->id);
  if (!known || known->sequence < record->sequence) insert_record(std::move(record));
}

void RecordIndex::erase_record(uint64_t id_prefix) {
  const RecordPtr record = find_record(id_prefix);
  if (!record) return;
  --counts_by_depth_.at(get_section(*record).prefix_length);
  const auto index = static_cast<ptrdiff_t>(find_index(id_prefix));
  id_prefixes_.erase(id_prefixes_.begin() + index);
  records_.erase(records_.begin() + index);
}

RecordPtr RecordIndex::find_record(uint64_t id_prefix) const {
  const size_t index = find_index(id_prefix);
  return index < records_.size() && id_prefixes_[index] == id_prefix ? records_[index] : nullptr;
}

RecordPtr RecordIndex::find_record(const NodeId& id) const {
  RecordPtr record = find_record(id.get_prefix());
  return record && record->id == id ? record : nullptr;
}

std::span<const uint64_t> RecordIndex::get_id_prefixes(AddressRange id_range) const {
  return {std::ranges::lower_bound(id_prefixes_, id_range.first),
          std::ranges::upper_bound(id_prefixes_, id_range.get_last())};
}

std::span<const RecordPtr> RecordIndex::get_records(AddressRange id_range) const {
  return std::span(records_).subspan(find_index(id_range.first), get_id_prefixes(id_range).size());
}

// Every node of a subtree around the target is nearer than every node outside it, unless that one
// still has bands in the parent section.
std::vector<RecordPtr> RecordIndex::rank_records(const Query& query, int section_depth) const {
  const bool is_splitting =
      std::ranges::any_of(std::span(counts_by_depth_).first(section_depth), std::identity());
  for (int depth = section_depth - (is_splitting ? 1 : 0);; --depth) {
    auto ranking =
        query.rank_candidates(get_records(AddressRange::from_prefix(query.target, depth)));
    if (depth == 0 || ranking.size() == query.count) return ranking;
  }
}

std::vector<RecordPtr> RecordIndex::list_next_hops(Position target, size_t count) const {
  std::vector<uint64_t> distances = id_prefixes_;
  for (uint64_t& distance : distances) distance ^= target;
  std::ranges::make_heap(distances, std::greater());
  std::vector<RecordPtr> hops;
  for (; !distances.empty() && hops.size() < count; distances.pop_back()) {
    std::ranges::pop_heap(distances, std::greater());
    RecordPtr record = find_record(distances.back() ^ target);
    if (!record->is_relayed()) hops.push_back(std::move(record));
  }
  return hops;
}

// A Fisher-Yates shuffle that ends early.
std::vector<RecordPtr> RecordIndex::sample_dialable(Random& random, size_t count,
                                                    AddressRange id_range) const {
  const std::span<const uint64_t> id_prefixes = get_id_prefixes(id_range);
  std::vector remaining(id_prefixes.begin(), id_prefixes.end());
  std::vector<RecordPtr> sample;
  for (; !remaining.empty() && sample.size() < count; remaining.pop_back()) {
    std::swap(remaining[random.generate_below(remaining.size())], remaining.back());
    RecordPtr record = find_record(remaining.back());
    if (!record->is_relayed()) sample.push_back(std::move(record));
  }
  return sample;
}

std::vector<RecordPtr> Query::rank_candidates(std::span<const RecordPtr> candidates) const {
  const auto is_omitted = [this](const RecordPtr& record) { return omits_node(*record); };
  std::vector<RecordPtr> eligible;
  if (std::ranges::any_of(candidates, is_omitted)) {
    std::ranges::remove_copy_if(candidates, std::back_inserter(eligible), is_omitted);
    candidates = eligible;
  }
  return rank_nodes(candidates, target, count, failure_domain, set);
}

}  // namespace larkspur::dht
