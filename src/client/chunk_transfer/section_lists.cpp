#include "client/chunk_transfer/section_lists.hpp"

#include <algorithm>

#include "client/chunk_transfer/read_timers.hpp"
#include "common/dht/lookup_state.hpp"

namespace larkspur::chunk_transfer {
namespace {

// A list costs as many bytes as 4 lookups if the cache has its records, and as 30 if it has none.
constexpr size_t kMissCountPerLoad = 8;
constexpr Duration kMinLoadInterval = 10s;
// The capacity of the record cache, whose records the lists share.
constexpr size_t kMaxRecordCount = 50'000;

}  // namespace

std::vector<RecordPtr> SectionLists::rank_holders(Position target) {
  Section& section = get_section(target);
  const TimePoint now = context_.loop.get_time();
  if (now + kSampleLifetime / 2 >= section.expiry_time) record_miss(section, target);
  if (now >= section.expiry_time) return {};
  return rank_section(section, target);
}

void SectionLists::apply_lookup(Position target, const std::vector<RecordPtr>& holders) {
  Section& section = get_section(target);
  const auto is_correct = [&] {
    return std::ranges::equal(rank_section(section, target), holders, {}, &NodeRecord::id,
                              &NodeRecord::id);
  };
  if (context_.loop.get_time() >= section.expiry_time || is_correct()) return;
  for (const RecordPtr& holder : holders) section.nodes.insert_record(holder);
  for (const RecordPtr& listed : rank_section(section, target)) {
    if (std::ranges::count(holders, listed->id, &NodeRecord::id) == 0)
      section.nodes.erase_record(listed->id.get_prefix());
  }
  record_miss(section, target);
}

SectionLists::Section& SectionLists::get_section(Position target) {
  return sections_[AddressRange::from_prefix(target, context_.get_parameters().section_depth)];
}

std::vector<RecordPtr> SectionLists::rank_section(const Section& section, Position target) const {
  return finder_.rank_index(section.nodes, target, context_.get_parameters().get_copy_count());
}

void SectionLists::record_miss(Section& section, Position target) {
  const TimePoint now = context_.loop.get_time();
  if (section.miss_count == 0 || now - section.miss_start_time > kSampleLifetime / 2) {
    section.miss_count = 0;
    section.miss_start_time = now;
  }
  if (++section.miss_count < kMissCountPerLoad || now < section.next_load_time) return;
  section.next_load_time = TimePoint::max();
  loads_.spawn(load_list(section, target));
}

Task<> SectionLists::load_list(Section& section, Position target) {
  if (prune_lists() - section.nodes.get_record_count() < kMaxRecordCount) {
    if (auto records = co_await finder_.find_section(target, nullptr, dht::kResponderCount)) {
      section.nodes = {};
      for (RecordPtr& record : *records) section.nodes.insert_record(std::move(record));
      section.expiry_time = context_.loop.get_time() + kSampleLifetime;
    }
  }
  section.miss_count = 0;
  section.next_load_time = context_.loop.get_time() + kMinLoadInterval;
}

size_t SectionLists::prune_lists() {
  size_t record_count = 0;
  for (auto& [range, section] : sections_) {
    if (context_.loop.get_time() >= section.expiry_time) section.nodes = {};
    record_count += section.nodes.get_record_count();
  }
  return record_count;
}

}  // namespace larkspur::chunk_transfer
