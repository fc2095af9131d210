#include "testing/world/disk.hpp"

namespace larkspur::sim {
namespace {

constexpr size_t kMaxCachedSummaryCount = 2048;

std::unexpected<Error> make_not_found(std::string_view name) {
  return make_error(ErrorCode::kNotFound, "{} is not stored", name);
}

}  // namespace

SimulatedStore::SimulatedStore(EventLoop& loop, Random& random, Disk& disk)
    : loop_(loop),
      random_(random),
      disk_(disk),
      stored_bytes_(disk.ballast_bytes),
      changed_(loop),
      scope_(loop) {
  for (const auto& [address, replica] : disk.content.replicas) {
    stored_bytes_ += replica.chunk.payload.get_size();
  }
  expected_chunk_count_ = disk.content.replicas.size();
  scope_.spawn(run_writer());
}

SimulatedStore::~SimulatedStore() {
  for (const auto& pending : pending_writes_) {
    if (!disk_.is_failing && random_.generate_below(2) == 0) pending->result = pending->write();
  }
}

Task<Result<>> SimulatedStore::put_chunk(ChunkAddress address, StoredChunk chunk) {
  return sync_write([this, address, chunk = std::move(chunk)]() mutable {
    return add_replica(address, std::move(chunk));
  });
}

Task<Result<StoredChunk>> SimulatedStore::get_chunk(ChunkAddress address) {
  return read_chunk(address, /*is_verified=*/true);
}

Task<Result<StoredChunk>> SimulatedStore::get_unverified_chunk(ChunkAddress address) {
  return read_chunk(address, /*is_verified=*/false);
}

Task<Result<StoredChunk>> SimulatedStore::read_chunk(ChunkAddress address, bool is_verified) {
  if (disk_.read_duration > 0s) {
    read_end_time_ = std::max(read_end_time_, loop_.get_time()) + disk_.read_duration;
    co_await sleep_for(loop_, read_end_time_ - loop_.get_time());
  }
  co_await wait_while_stalled();
  const auto entry = disk_.content.replicas.find(address);
  if (entry == disk_.content.replicas.end()) co_return make_not_found("the chunk");
  ++disk_.chunk_read_count;
  if (is_verified) ++disk_.verified_read_count;
  if (entry->second.is_unreadable) co_return make_system_error(EIO, "read");
  if (!entry->second.is_corrupt) co_return entry->second.chunk;
  if (!is_verified) co_return StoredChunk{Payload::copy_from("corrupt"), entry->second.chunk.proof};
  erase_replica(address);
  corrupt_addresses_.insert(address);
  co_return make_error(ErrorCode::kCorruptData, "chunk {} was corrupt", address.to_hex());
}

Task<Result<std::string>> SimulatedStore::get_proof(ChunkAddress address) {
  ++disk_.proof_read_count;
  co_await wait_while_stalled();
  const auto entry = disk_.content.replicas.find(address);
  if (entry == disk_.content.replicas.end()) co_return make_not_found("the chunk");
  co_return entry->second.chunk.proof;
}

Task<Result<>> SimulatedStore::remove_chunk(ChunkAddress address) {
  return sync_write([this, address]() -> Result<> {
    if (disk_.unremovable_addresses.contains(address)) {
      return make_error(ErrorCode::kDiskFull, "the index has no space for a change");
    }
    expected_chunk_count_ -= disk_.content.replicas.count(address);
    erase_replica(address);
    return {};
  });
}

Task<Result<std::vector<ChunkEntry>>> SimulatedStore::list_chunks(AddressRange range,
                                                                  std::optional<ChunkAddress> after,
                                                                  size_t limit) {
  co_await wait_while_stalled();
  if (disk_.has_unreadable_index) co_return make_system_error(EIO, "read");
  auto entries = list_entries(range, after, limit);
  disk_.listed_chunk_count += entries.size();
  co_return entries;
}

Task<Result<std::vector<ChunkEntry>>> SimulatedStore::list_paid_since(
    int64_t min_unix_time_s, AddressRange range, std::optional<ChunkAddress> after, size_t limit) {
  co_await wait_while_stalled();
  auto entries = list_entries(range, after, std::numeric_limits<size_t>::max());
  std::erase_if(entries, [&](const ChunkEntry& entry) {
    return get_payment_time(disk_.content.replicas.at(entry.address).chunk.proof) < min_unix_time_s;
  });
  entries.resize(std::min(entries.size(), limit));
  co_return entries;
}

Task<Result<std::vector<RangeSummary>>> SimulatedStore::summarize_ranges(
    std::vector<AddressRange> ranges) {
  co_await wait_while_stalled();
  if (summary_cache_.size() > kMaxCachedSummaryCount) summary_cache_.clear();
  std::vector<RangeSummary> summaries;
  for (const AddressRange range : ranges) {
    if (const auto cached = summary_cache_.find(range); cached != summary_cache_.end()) {
      summaries.push_back(cached->second);
      continue;
    }
    RangeSummary& summary = summaries.emplace_back();
    for (const ChunkEntry& entry : list_entries(range, std::nullopt, SIZE_MAX)) {
      summary += RangeSummary::from_entry(entry);
    }
    constexpr uint64_t kMinCachedChunkCount = 16;
    if (summary.chunk_count >= kMinCachedChunkCount && range.prefix_length < 64) {
      summary_cache_.emplace(range, summary);
      cached_length_mask_ |= uint64_t{1} << range.prefix_length;
    }
  }
  co_return summaries;
}

Task<Result<>> SimulatedStore::probe_disk() {
  return sync_write([] { return Result<>(); });
}

Task<Result<std::vector<ChunkAddress>>> SimulatedStore::list_corrupt_chunks() {
  std::erase_if(corrupt_addresses_, [&](const ChunkAddress& address) {
    return disk_.content.replicas.contains(address);
  });
  co_return std::vector(corrupt_addresses_.begin(), corrupt_addresses_.end());
}

StoreUsage SimulatedStore::get_usage() const {
  const uint64_t chunk_count = disk_.content.replicas.size();
  return {.chunk_count = chunk_count,
          .stored_bytes = stored_bytes_,
          .capacity_bytes = disk_.capacity_bytes,
          .recovery_count = disk_.recovery_count,
          .unlisted_chunk_count = expected_chunk_count_ - chunk_count};
}

Task<Result<std::string>> SimulatedStore::load_value(std::string name) {
  co_await wait_while_stalled();
  const auto entry = disk_.content.values.find(name);
  if (entry == disk_.content.values.end()) co_return make_not_found(name);
  co_return entry->second;
}

Task<Result<>> SimulatedStore::save_value(std::string name, std::string value) {
  return sync_write([this, name = std::move(name), value = std::move(value)]() mutable {
    disk_.content.values[name] = std::move(value);
    return Result<>();
  });
}

Task<Result<>> SimulatedStore::run_transaction(ledger_log::LogAccess /*access*/, Body body) {
  return sync_write(
      [this, body = std::move(body)] { return disk_.content.ledger_log.run_transaction(body); });
}

Task<Result<>> SimulatedStore::sync_write(Write write) {
  const auto pending = std::make_shared<PendingWrite>(std::move(write), std::nullopt);
  pending_writes_.push_back(pending);
  if (pending_writes_.size() == 1) changed_.notify_all();
  while (!pending->result) co_await changed_.wait();
  co_return *pending->result;
}

Task<> SimulatedStore::run_writer() {
  while (true) {
    while (pending_writes_.empty()) co_await changed_.wait();
    co_await sleep_for(loop_, random_.add_jitter(disk_.sync_latency));
    co_await wait_while_stalled();
    for (const auto& pending : std::exchange(pending_writes_, {})) {
      pending->result = disk_.is_failing ? make_system_error(EIO, "sync") : pending->write();
    }
    changed_.notify_all();
  }
}

Task<> SimulatedStore::wait_while_stalled() {
  while (disk_.is_stalled) co_await sleep_for(loop_, 500ms);
}

Result<> SimulatedStore::add_replica(const ChunkAddress& address, StoredChunk chunk) {
  const auto size = static_cast<uint32_t>(chunk.payload.get_size());
  if (const auto stored = disk_.content.replicas.find(address);
      stored != disk_.content.replicas.end()) {
    if (stored->second.is_corrupt) stored->second.write_time = loop_.get_time();
    stored->second.is_corrupt = stored->second.is_unreadable = false;
  } else {
    if (disk_.is_over_quota || stored_bytes_ + size > disk_.capacity_bytes)
      return make_system_error(ENOSPC, "write");
    // A copy, because the writer's payload owns a pool permit.
    chunk.payload = Payload::make_size_only(chunk.payload.get_bytes(), size);
    disk_.content.replicas[address] = {.chunk = std::move(chunk), .write_time = loop_.get_time()};
    stored_bytes_ += size;
    ++expected_chunk_count_;
    for (uint64_t mask = cached_length_mask_; mask != 0; mask &= mask - 1) {
      const auto cached = summary_cache_.find(
          AddressRange::from_prefix(address.get_prefix(), std::countr_zero(mask)));
      if (cached != summary_cache_.end())
        cached->second += RangeSummary::from_entry({address, size});
    }
  }
  if (disk_.has_unreadable_writes) disk_.content.replicas.at(address).is_unreadable = true;
  ++disk_.put_count;
  disk_.put_bytes += size;
  return {};
}

void SimulatedStore::erase_replica(const ChunkAddress& address) {
  const auto entry = disk_.content.replicas.extract(address);
  if (entry.empty()) return;
  stored_bytes_ -= entry.mapped().chunk.payload.get_size();
  std::erase_if(summary_cache_,
                [&](const auto& cached) { return cached.first.contains(address.get_prefix()); });
}

std::vector<ChunkEntry> SimulatedStore::list_entries(AddressRange range,
                                                     std::optional<ChunkAddress> after,
                                                     size_t limit) const {
  const auto& replicas = disk_.content.replicas;
  ChunkAddress first;
  std::ranges::copy(encode_big_endian(range.first), first.bytes.begin());
  std::vector<ChunkEntry> entries;
  for (auto entry = after >= first ? replicas.upper_bound(*after) : replicas.lower_bound(first);
       entry != replicas.end() && range.contains(entry->first.get_prefix()) &&
       entries.size() < limit;
       ++entry) {
    entries.push_back(
        {entry->first, static_cast<uint32_t>(entry->second.chunk.payload.get_size())});
  }
  return entries;
}

}  // namespace larkspur::sim
