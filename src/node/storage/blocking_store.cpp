#include "node/storage/blocking_store.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <set>

#include "node/storage/recovery.hpp"

namespace larkspur::storage {
namespace {

constexpr const char* kIndexFileName = "index.sqlite";
// Far more than one change of the index needs.
constexpr uint64_t kMaxHiddenBytes = kMiB;
// Bounds the memory for the table of the open segment, whose chunks may be tiny.
constexpr size_t kMaxSegmentRecordCount = 16'384;
// A read error may be transient.
constexpr int kMaxFailedUpdateCount = 3;
// A newer empty segment may be one that another program has begun to restore.
constexpr std::chrono::hours kMinEmptySegmentAge{24};

// For steps whose failure costs only disk space.
void log_failure(const Result<>& result) {
  if (!result) spdlog::warn("chunk store: {}", result.error().message);
}

}  // namespace

Result<std::unique_ptr<BlockingStore>> BlockingStore::open(SegmentStoreOptions options) {
  RETURN_IF_ERROR(ensure_directory(options.directory));
  ASSIGN_OR_RETURN(PinnedDirectory directory, PinnedDirectory::open(options.directory));
  DamageLog damage_log(directory);
  SegmentDirectory segments(std::move(directory), options.sync_segment, options.min_block_size);
  // Any other error is left to the first put, so that a full disk still serves reads.
  if (const auto probe = segments.probe_disk();
      !probe && probe.error().code == ErrorCode::kInvalidDataDirectory) {
    return std::unexpected(probe.error());
  }
  std::optional<PinnedDirectory> copy_directory;
  if (!options.list_copy_directory.empty()) {
    ASSIGN_OR_RETURN(copy_directory, PinnedDirectory::open(options.list_copy_directory));
  }
  SegmentInventory inventory(segments.get_directory(), std::move(copy_directory));
  ASSIGN_OR_RETURN(auto index,
                   recover_index(options.directory / kIndexFileName, segments, damage_log));
  auto store =
      std::make_unique<BlockingStore>(std::move(options), std::move(segments), std::move(index),
                                      std::move(damage_log), std::move(inventory));
  // A returned segment may have only duplicates, whose collection deletes it.
  log_failure(store->inventory_.adopt_orphans(store->get_parts()));
  log_failure(store->collect_garbage());
  Result<> updated = store->update_segments(0);
  if (store->index_->is_corrupt() || (!updated && may_be_index_damage(updated.error()))) {
    RETURN_IF_ERROR(store->rebuild_index());
    updated = store->update_segments(0);
  }
  RETURN_IF_ERROR(updated);
  log_failure(store->index_->remove_hidden_records());
  ASSIGN_OR_RETURN(const auto segment_sizes, store->segments_.list_segments());
  SegmentSummaryMap summaries = store->index_->list_segments();
  for (const auto& [id, size] : segment_sizes) {
    if (summaries[id].record_bytes > 0) continue;
    const auto status = store->segments_.get_status(id);
    if (status &&
        std::chrono::sys_seconds(std::chrono::seconds(status->modification_time.seconds)) +
                kMinEmptySegmentAge <
            std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()))
      store->remove_segment_if_empty(id);
  }
  RETURN_IF_ERROR(store->refresh_capacity());
  return store;
}

BlockingStore::BlockingStore(SegmentStoreOptions options, SegmentDirectory segments,
                             std::unique_ptr<ChunkIndex> index, DamageLog damage_log,
                             SegmentInventory inventory)
    : options_(std::move(options)),
      segments_(std::move(segments)),
      index_(std::move(index)),
      damage_log_(std::move(damage_log)),
      inventory_(std::move(inventory)) {}

// Nothing but the index has the final size of the open segment.
BlockingStore::~BlockingStore() {
  if (index_ && has_updated_segments_) inventory_.update_lists(get_parts());
}

std::vector<Result<>> BlockingStore::put_chunks(const std::vector<NewChunk>& chunks) {
  const std::scoped_lock lock(write_mutex_);
  if (const auto checked = check_index(); !checked) return {chunks.size(), checked};
  if (const auto updated = update_capacity(); !updated) return {chunks.size(), updated};

  // For each distinct address: whether it is written now, or why it is refused.
  std::map<ChunkAddress, Result<bool>> admissions;
  std::vector<const NewChunk*> admitted_chunks;
  uint64_t admitted_bytes = 0;
  for (const NewChunk& chunk : chunks) {
    const auto [admission, is_first] = admissions.try_emplace(chunk.address);
    if (!is_first) continue;
    admission->second = admit_chunk(chunk, admitted_bytes);
    if (admission->second.value_or(false)) admitted_chunks.push_back(&chunk);
  }
  const Result<> appended = admitted_chunks.empty() ? Result<>() : append_chunks(admitted_chunks);

  std::vector<Result<>> results;
  for (const NewChunk& chunk : chunks) {
    const Result<bool>& admission = admissions[chunk.address];
    if (!admission) {
      results.emplace_back(std::unexpected(admission.error()));
    } else {
      results.push_back(*admission ? appended : Result<>());
    }
  }
  return results;
}

Result<> BlockingStore::remove_chunk(const ChunkAddress& address) {
  const std::scoped_lock lock(write_mutex_);
  RETURN_IF_ERROR(check_index());
  ASSIGN_OR_RETURN(const auto location, index_->find_record(address));
  return location ? remove_record(*location) : Result<>();
}

Result<> BlockingStore::probe_disk() {
  ASSIGN_OR_RETURN(const bool is_corrupt, query_index([](ChunkIndex& index) -> Result<bool> {
                     return index.is_corrupt();
                   }));
  if (is_corrupt)
    return make_error(ErrorCode::kIoError, "the chunk index is corrupt, and will be rebuilt");
  Result<> probe = segments_.probe_disk();
  // The caller compares a lack of space with the capacity.
  if (!probe && probe.error().code == ErrorCode::kDiskFull) RETURN_IF_ERROR(refresh_capacity());
  return probe;
}

Result<> BlockingStore::refresh_capacity() {
  const std::scoped_lock lock(write_mutex_);
  return update_capacity();
}

Result<> BlockingStore::refresh_index() {
  const std::scoped_lock lock(write_mutex_);
  RETURN_IF_ERROR(check_index());
  return update_segments(SIZE_MAX);
}

Result<std::vector<ChunkAddress>> BlockingStore::list_corrupt_chunks() {
  const std::scoped_lock lock(write_mutex_);
  RETURN_IF_ERROR(check_index());
  std::set<ChunkAddress> candidates;
  for (const RecordLocation& location : damage_log_.get_records())
    candidates.insert(location.address);
  for (const ChunkAddress& address : follower_.list_guessed_addresses()) candidates.insert(address);
  std::vector<ChunkAddress> addresses;
  for (const ChunkAddress& address : candidates) {
    ASSIGN_OR_RETURN(const auto location, index_->find_record(address));
    if (!location) addresses.push_back(address);
  }
  return addresses;
}

Result<> BlockingStore::maintain_index() {
  const std::scoped_lock lock(write_mutex_);
  RETURN_IF_ERROR(segments_.check_attached());
  if (index_) verify_next_rows();
  if (!index_ || index_->is_corrupt() || failed_update_count_ >= kMaxFailedUpdateCount) {
    // During an outage of the disk, a scan would miss intact records.
    const Result<> online = segments_.check_disk_online();
    if (!online) failed_update_count_ = 0;
    RETURN_IF_ERROR(online);
    RETURN_IF_ERROR(rebuild_index());
  }
  const Result<> updated = update_segments(1);
  // The verification reads only the rows of chunks, and so misses a bad sector in another table.
  const bool is_suspect =
      !updated && may_be_index_damage(updated.error()) && !index_->list_garbage();
  failed_update_count_ = is_suspect ? failed_update_count_ + 1 : 0;
  RETURN_IF_ERROR(updated);
  return index_->remove_hidden_records();
}

StoreUsage BlockingStore::get_usage() const {
  const std::shared_lock lock(index_mutex_);
  if (!index_) return last_usage_;
  return {index_->get_chunk_count(),
          index_->get_byte_count(),
          capacity_bytes_,
          recovery_count_,
          lost_chunk_count_,
          unreadable_segment_count_,
          lost_chunk_count_ + discarded_chunk_count_,
          orphaned_segment_count_};
}

bool BlockingStore::may_contain(const ChunkAddress& address) const {
  const std::shared_lock lock(index_mutex_);
  return !index_ || index_->may_contain(address.get_prefix());
}

Result<> BlockingStore::check_index() const {
  if (index_) return {};
  return make_error(ErrorCode::kIoError, "the chunk index is being rebuilt");
}

void BlockingStore::verify_next_rows() {
  const auto verified = index_->verify_next_rows();
  if (!verified) return;
  backfill_.add_rows(*verified, *index_, segments_.get_tables(),
                     writer_.transform(&SegmentWriter::get_id));
  log_failure(backfill_.write_tables(*index_, segments_.get_tables()));
}

Result<> BlockingStore::rebuild_index() {
  spdlog::warn("rebuilding the chunk index, which is damaged");
  failed_update_count_ = 0;
  const StoreUsage usage = get_usage();
  std::unique_lock lock(index_mutex_);
  last_usage_ = usage;
  std::unique_ptr<ChunkIndex> index = std::move(index_);
  lock.unlock();
  index.reset();
  writer_.reset();
  follower_ = {};
  backfill_ = {};
  ASSIGN_OR_RETURN(index,
                   replace_index(options_.directory / kIndexFileName, segments_, damage_log_));
  lock.lock();
  index_ = std::move(index);
  ++recovery_count_;
  return {};
}

Result<> BlockingStore::update_segments(size_t max_deferred_count) {
  RETURN_IF_ERROR(inventory_.adopt_orphans(get_parts()));
  const uint64_t previous_count = index_->get_chunk_count();
  const Result<uint64_t> found_count = follower_.update_index(get_parts(), max_deferred_count);
  // An update that fails may have unlisted chunks too.
  const uint64_t expected_count = previous_count + found_count.value_or(0);
  const uint64_t lost_count = expected_count - std::min(expected_count, index_->get_chunk_count());
  lost_chunk_count_ += lost_count;
  if (lost_count + found_count.value_or(0) > 0) {
    spdlog::warn("segment files were lost or have returned; {} chunks are stored now",
                 index_->get_chunk_count());
    ++recovery_count_;
  }
  RETURN_IF_ERROR(found_count);
  log_damage(get_parts(), {});
  if (writer_ && follower_.get_file_size(writer_->get_id()) != writer_->get_size()) writer_.reset();
  inventory_.update_lists(get_parts());
  has_updated_segments_ = true;
  orphaned_segment_count_ = inventory_.count_orphans();
  unreadable_segment_count_ = follower_.count_unreadable_segments();
  // A copy that the scan has replaced is erased while the replacement is known to be intact.
  log_failure(collect_garbage());
  return {};
}

Result<RecordLocation> BlockingStore::locate_record(const ChunkAddress& address) const {
  ASSIGN_OR_RETURN(const auto location,
                   query_index([&](ChunkIndex& index) { return index.find_record(address); }));
  if (!location) return make_not_stored_error(address);
  return *location;
}

// Repair skips what is listed, so the other records that the same damage has taken are unlisted
// too. Nothing is erased: the file may be restored, or the disk may return the right bytes later.
Result<> BlockingStore::discard_record(const RecordLocation& location, const Error& cause) {
  spdlog::warn("removing corrupt chunk {} of segment {:016x}: {}", location.address.to_hex(),
               std::to_underlying(location.segment_id), cause.message);
  log_damage(get_parts(), {&location, 1});
  if (!segments_.read_proof(location)) {
    const auto is_neighbor = [&](const RecordLocation& other) { return other != location; };
    ASSIGN_OR_RETURN(
        const size_t lost_count,
        hide_erased_records(get_parts(), {location.segment_id}, is_neighbor, RecordPart::kHeader));
    lost_chunk_count_ += lost_count;
    if (lost_count > 0) ++recovery_count_;
  }
  index_->hide_record(location);
  ++discarded_chunk_count_;
  log_failure(index_->remove_hidden_records());
  // Each append would cause another scan of the segment, and a restore would overwrite it.
  if (writer_ && writer_->get_id() == location.segment_id) writer_.reset();
  return {};
}

Result<> BlockingStore::update_capacity() {
  RETURN_IF_ERROR(segments_.check_attached());
  std::error_code error;
  const uint64_t free_bytes = std::filesystem::space(options_.directory, error).available;
  if (error) {
    return make_system_error(error.value(), fmt::format("cannot get the free space of '{}'",
                                                        options_.directory.string()));
  }
  const uint64_t usable_bytes = get_usage().stored_bytes + free_bytes;
  const uint64_t external_bytes = std::filesystem::file_size(options_.external_file, error);
  capacity_bytes_ = std::min(
      options_.capacity_bytes - std::min(options_.capacity_bytes, error ? 0 : external_bytes),
      usable_bytes - std::min(usable_bytes, options_.min_free_bytes));
  return {};
}

// Returns whether `chunk` must be written. A damaged copy is replaced, also in a full store.
Result<bool> BlockingStore::admit_chunk(const NewChunk& chunk, uint64_t& admitted_bytes) {
  ASSIGN_OR_RETURN(const auto location, index_->find_record(chunk.address));
  if (location) return !segments_.read_chunk(*location).has_value();
  const uint64_t size = chunk.chunk.payload.get_bytes().size();
  const StoreUsage usage = get_usage();
  if (usage.stored_bytes + admitted_bytes + size > usage.capacity_bytes) {
    return make_error(ErrorCode::kDiskFull, "the store holds {} bytes and its capacity is {} bytes",
                      usage.stored_bytes + admitted_bytes, usage.capacity_bytes);
  }
  admitted_bytes += size;
  return true;
}

Result<> BlockingStore::append_chunks(const std::vector<const NewChunk*>& chunks) {
  if (!writer_ || writer_->is_truncated()) {
    ASSIGN_OR_RETURN(writer_, segments_.create_segment());
  }
  const uint64_t committed_size = writer_->get_size();
  const auto locations = writer_->append_chunks(chunks);
  const Result<> result =
      locations ? index_->add_records(writer_->get_id(), writer_->get_size(), *locations)
                : std::unexpected(locations.error());
  if (!result) {
    // The kernel reports a failed write-back once, so a later sync of this file proves nothing.
    log_failure(writer_->truncate(committed_size));
    close_segment();
    return result;
  }
  if (writer_->get_size() >= options_.segment_size ||
      writer_->get_records().size() >= kMaxSegmentRecordCount) {
    log_failure(segments_.get_tables().write_table(writer_->get_id(), writer_->get_size(),
                                                   std::move(writer_->get_records())));
    close_segment();
  } else if (!inventory_.has_segment(writer_->get_id())) {
    inventory_.update_lists(get_parts());
  }
  log_failure(collect_garbage());
  return {};
}

void BlockingStore::close_segment() {
  const SegmentId id = writer_->get_id();
  writer_.reset();
  remove_segment_if_empty(id);
  inventory_.update_lists(get_parts());
}

Result<> BlockingStore::erase_record(const RecordLocation& location) {
  if (writer_ && writer_->get_id() == location.segment_id)
    std::erase(writer_->get_records(), location);
  return segments_.erase_record(location);
}

// The index changes first, so that it never lists an erased record. Only if it has no space for
// that does the record go first. Another program may take the freed space, so few records are
// erased that way.
Result<> BlockingStore::remove_record(const RecordLocation& location) {
  // The outdated index on the disk would make the next start take the record for lost.
  if (index_->is_in_memory() && damage_log_.get_pending_entries().empty())
    log_failure(remove_index_files(options_.directory / kIndexFileName));
  if (const auto removed = index_->remove_record(location); !removed) {
    if (removed.error().code != ErrorCode::kDiskFull ||
        index_->get_hidden_size() >= kMaxHiddenBytes) {
      return removed;
    }
    RETURN_IF_ERROR(erase_record(location));
    index_->hide_record(location);
    remove_segment_if_empty(location.segment_id);
    RETURN_IF_ERROR(index_->remove_hidden_records());
  }
  // After a crash, only the lists would tell the hole from a loss.
  if (index_->is_in_memory()) inventory_.update_lists(get_parts());
  RETURN_IF_ERROR(collect_garbage());
  return update_capacity();
}

Result<> BlockingStore::collect_garbage() {
  ASSIGN_OR_RETURN(const auto locations, index_->list_garbage());
  // A record can leave the garbage, be listed again, and be removed later.
  std::erase_if(failed_erasures_, [&](const RecordLocation& location) {
    return std::ranges::count(locations, location) == 0;
  });
  for (const RecordLocation& location : locations) {
    if (std::ranges::count(failed_erasures_, location) > 0) continue;
    ASSIGN_OR_RETURN(const auto replacement, index_->find_record(location.address));
    if (replacement && !segments_.read_chunk(*replacement)) {
      failed_erasures_.push_back(location);
      continue;
    }
    // A record without an intact header is not erased, and a scan could not identify it.
    if (replacement && !segments_.read_proof(location)) log_damage(get_parts(), {&location, 1});
    if (const auto erased = erase_record(location); !erased) {
      failed_erasures_.push_back(location);
      return std::unexpected(erased.error());
    }
    remove_segment_if_empty(location.segment_id);
    RETURN_IF_ERROR(index_->forget_garbage(location));
  }
  return {};
}

void BlockingStore::remove_segment_if_empty(SegmentId id) {
  if (writer_ && writer_->get_id() == id) return;
  log_failure(segments_.remove_if_empty(id, [&] { return inventory_.remove_segment(id); }));
}

}  // namespace larkspur::storage
