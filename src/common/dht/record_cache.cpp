#include "common/dht/record_cache.hpp"

#include "common/dht/records.hpp"

namespace larkspur::dht {
namespace {

constexpr size_t kMaxSampleCount = 512;

}  // namespace

const RecordIndex& RecordCache::load_range(AddressRange id_range) {
  for (auto run = runs_.lower_bound(id_range.first); run != runs_.end(); ++run) {
    if (!run->second.empty()) {
      encoded_count_ -= run->second.size();
      for (RecordPtr& record : decode_trusted_records(context_, std::exchange(run->second, {})))
        insert_record(std::move(record), false);
    }
    if (run->first >= id_range.get_last()) break;
  }
  return index_;
}

RecordPtr RecordCache::find_record(const NodeId& id) {
  return load_range({id.get_prefix(), 64}).find_record(id);
}

void RecordCache::store_record(RecordPtr record, bool is_current) {
  load_range({record->id.get_prefix(), 64});
  insert_record(std::move(record), is_current);
}

void RecordCache::erase_record(const NodeId& id) {
  if (find_record(id)) index_.erase_record(id.get_prefix());
}

void RecordCache::insert_record(RecordPtr record, bool is_current) {
  const RecordPtr known = index_.find_record(record->id);
  if (known && (is_current ? known == record : known->sequence >= record->sequence)) return;
  if (!record->has_positions() || revocations_.is_revoked(record->id))
    return index_.erase_record(record->id.get_prefix());
  const auto id_prefixes = index_.get_id_prefixes({});
  if (!known && id_prefixes.size() + encoded_count_ >= capacity_) {
    if (id_prefixes.empty()) return;
    index_.erase_record(id_prefixes[context_.random.generate_below(id_prefixes.size())]);
  }
  index_.insert_record(std::move(record));
}

std::string RecordCache::export_cache() const {
  std::vector<std::string_view> records;  // In id order.
  auto run = runs_.begin();
  const auto add_runs = [&](uint64_t last_id_prefix) {
    for (; run != runs_.end() && run->first <= last_id_prefix; ++run)
      records.insert(records.end(), run->second.begin(), run->second.end());
  };
  for (const RecordPtr& record : index_.get_records()) {
    add_runs(record->id.get_prefix());
    records.push_back(record->encoded);
  }
  add_runs(UINT64_MAX);
  return make_snapshot(context_, records).SerializeAsString();
}

Result<> RecordCache::import_cache(std::string_view exported) {
  ASSIGN_OR_RETURN(auto snapshot, parse_snapshot(exported));
  if (index_.get_record_count() + runs_.size() > 0 || !has_valid_checksum(context_, snapshot)) {
    for (RecordPtr& record : decode_snapshot_records(context_, snapshot))
      store_record(std::move(record), false);
    return {};
  }
  size_t remaining_count = snapshot.records_size();
  const size_t stride = remaining_count / kMaxSampleCount + 1;
  std::vector<std::string> run;
  for (std::string& encoded : *snapshot.mutable_records()) {
    if (--remaining_count % stride != 0) {
      run.push_back(std::move(encoded));
      continue;
    }
    for (RecordPtr& record : decode_trusted_records(context_, {&encoded, 1})) {
      encoded_count_ += run.size();
      runs_[record->id.get_prefix()] = std::exchange(run, {});
      insert_record(std::move(record), false);
    }
  }
  return {};
}

}  // namespace larkspur::dht
