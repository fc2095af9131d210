#include "client/cache/pinner.hpp"

#include <spdlog/spdlog.h>

#include "client/cache/equal_files.hpp"
#include "common/core/async.hpp"
#include "common/core/file.hpp"
#include "common/core/hash.hpp"
#include "common/core/units.hpp"

namespace larkspur::cache {
namespace {

template <typename... Arguments>
auto run_blocking(EventLoop& loop, Arguments... arguments) {
  return run_offloaded(loop, WorkKind::kBlockingIo, std::bind_front(std::move(arguments)...));
}

template <typename... Arguments>
auto run_blocking(CallQueue& queue, Arguments... arguments) {
  return queue.run_call(std::bind_front(std::move(arguments)...));
}

std::string get_file_list_name(const PinRecord& pin) { return pin.id + "-files"; }

std::string get_directory_list_prefix(const PinRecord& pin) { return pin.id + "-directories-"; }

// Each version has a list of its own, so the earlier one stays whole until the next one is.
std::string get_directory_list_name(const PinRecord& pin) {
  return get_directory_list_prefix(pin) +
         compute_sha256({pin.id, pin.offline_link.to_text()}).to_hex().substr(0, 16);
}

Result<> tolerate_damaged_list(const Result<>& removal) {
  if (removal || removal.error().code != ErrorCode::kCorruptData) return removal;
  spdlog::warn("no chunk is unpinned, because {}; repeat each pin that `larkspur pin` lists",
               removal.error().message);
  return {};
}

Task<Result<>> visit_pieces(ArchiveReader& reader, const Entry& file, const SliceObserver& visit) {
  LeafCursor leaves(reader, file);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto leaf, co_await leaves.read_next());
    if (!leaf) co_return {};
    visit(leaf->span.slice);
  }
}

// The chunk may extend beyond the slice.
uint64_t get_min_chunk_size(const Slice& slice) { return uint64_t{slice.offset} + slice.length; }

void add_chunk_slice(std::map<ChunkAddress, Slice>& slices, const Slice& slice) {
  Slice& kept = slices.try_emplace(slice.chunk.address, slice).first->second;
  if (get_min_chunk_size(slice) > get_min_chunk_size(kept)) kept = slice;
}

Task<> record_failure(Task<Result<>> task, Result<>& first_failure,
                      std::function<void()> on_success) {
  const Result<> result = co_await task;
  if (result) on_success();
  if (first_failure) first_failure = result;
}

}  // namespace

Task<Result<>> Pinner::create_pin(PinRecord pin, Progress& progress) {
  progress.start_phase("listing");
  CO_ASSIGN_OR_RETURN(const ChunkSlices files, co_await list_slices(pin.location, Extent::kFiles));
  CO_ASSIGN_OR_RETURN(const ChunkSlices directories,
                      co_await list_slices({.link = pin.offline_link}, Extent::kDirectories));
  CO_RETURN_IF_ERROR(co_await check_room(files, directories));
  CO_RETURN_IF_ERROR(co_await run_blocking(loop_, &HomeRecords::write_pin, records_, pin));
  uint64_t total_bytes = 0;
  for (const auto& [address, slice] : files) total_bytes += get_min_chunk_size(slice);
  progress.start_phase("pinning", total_bytes);
  CO_RETURN_IF_ERROR(
      co_await pin_chunks(get_directory_list_name(pin), directories, [](uint64_t) {}));
  CO_RETURN_IF_ERROR(co_await pin_chunks(get_file_list_name(pin), files, progress.get_callback()));
  pin.is_complete = true;
  co_return co_await run_blocking(loop_, &HomeRecords::write_pin, records_, pin);
}

Task<Result<>> Pinner::advance_pin(PinRecord pin, Link link) {
  const Link earlier_link = std::exchange(pin.offline_link, link);
  CO_ASSIGN_OR_RETURN(ChunkSlices directories,
                      co_await list_slices({.link = link}, Extent::kDirectories));
  // A file that gets parity, or is saved again, has other index blocks.
  Result<ChunkSlices> index_blocks =
      co_await list_slices({link, pin.location.path}, Extent::kIndexBlocks);
  if (index_blocks) directories.merge(*index_blocks);
  if (!index_blocks && index_blocks.error().code != ErrorCode::kNotFound)
    co_return std::unexpected(index_blocks.error());
  CO_ASSIGN_OR_RETURN(ChunkSlices rewritten, co_await list_rewritten_slices(pin.location, link));
  directories.merge(rewritten);
  CO_RETURN_IF_ERROR(
      co_await pin_chunks(get_directory_list_name(pin), directories, [](uint64_t) {}));
  co_return co_await disk_calls_.run_call(
      [disk = disk_, records = records_, pin, earlier_link]() -> Result<> {
        ASSIGN_OR_RETURN(const LockFile lock, records.lock_pins());
        // Another process may have released it meanwhile, or advanced it and removed the new list.
        const Result<PinRecord> current = records.reread_pin(pin);
        if (!current && current.error().code == ErrorCode::kNotFound)
          return release_pin(records, pin);
        RETURN_IF_ERROR(current);
        if (current->offline_link != earlier_link)
          return make_error(ErrorCode::kBusy, "another process has advanced the pin");
        RETURN_IF_ERROR(records.write_pin(pin));
        return tolerate_damaged_list(
            disk->remove_pin_lists(get_directory_list_prefix(pin), get_directory_list_name(pin)));
      });
}

Task<std::vector<PinRecord>> Pinner::list_complete_pins() {
  std::vector<PinRecord> pins = co_await run_blocking(loop_, &HomeRecords::list_pins, records_);
  std::erase_if(pins, [&](const PinRecord& pin) {
    return !pin.is_complete || pin.cache_directory != disk_->get_settings().directory;
  });
  co_return pins;
}

Task<Result<Pinner::ChunkSlices>> Pinner::list_slices(LinkPath location, Extent extent) {
  ChunkSlices slices;
  const SliceObserver add_slice = std::bind_front(add_chunk_slice, std::ref(slices));
  const SliceObserver add_piece = [&](const Slice& slice) {
    if (extent == Extent::kFiles) add_slice(slice);
  };
  ArchiveReader reader(loop_, source_, add_slice);
  CO_ASSIGN_OR_RETURN(Entry root, co_await reader.open_entry(std::move(location)));
  TreeCursor cursor(reader, std::move(root));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto item, co_await cursor.read_next());
    if (!item) co_return slices;
    if (extent == Extent::kDirectories || item->entry.metadata.type != EntryType::kFile) continue;
    CO_RETURN_IF_ERROR(co_await visit_pieces(reader, item->entry, add_piece));
  }
}

Task<Result<Pinner::ChunkSlices>> Pinner::list_rewritten_slices(LinkPath pinned, Link link) {
  ArchiveReader search_reader(loop_, source_);
  CO_ASSIGN_OR_RETURN(const auto files, co_await list_equal_files(search_reader, pinned, link));
  CO_ASSIGN_OR_RETURN(const ChunkSlices pinned_slices,
                      co_await list_slices(pinned, Extent::kFiles));
  ChunkSlices slices;
  const SliceObserver add_slice = [&](const Slice& slice) {
    if (!pinned_slices.contains(slice.chunk.address)) add_chunk_slice(slices, slice);
  };
  ArchiveReader reader(loop_, source_, add_slice);
  for (const Entry& file : files)
    CO_RETURN_IF_ERROR(co_await visit_pieces(reader, file, add_slice));
  co_return slices;
}

Task<Result<>> Pinner::check_room(const ChunkSlices& files, const ChunkSlices& directories) {
  std::vector<std::pair<ChunkAddress, uint64_t>> sizes;
  sizes.reserve(files.size());
  for (const auto& [address, slice] : files) sizes.emplace_back(address, get_min_chunk_size(slice));
  for (const auto& [address, slice] : directories) {
    if (!files.contains(address)) sizes.emplace_back(address, get_min_chunk_size(slice));
  }
  return disk_calls_.run_call([disk = disk_, sizes = std::move(sizes)]() -> Result<> {
    uint64_t added_bytes = 0;
    for (const auto& [address, size] : sizes) {
      if (!disk->is_pinned(address)) added_bytes += round_to_blocks(size);
    }
    ASSIGN_OR_RETURN(const Usage usage, disk->measure_usage());
    const uint64_t needed_bytes = usage.pinned_bytes + added_bytes;
    const auto& [directory, capacity_bytes] = disk->get_settings();
    if (needed_bytes > capacity_bytes) {
      return make_error(ErrorCode::kDiskFull,
                        "this pin needs {} and the others have {}, but the cache holds {}; unpin "
                        "one, or pass --cache-size {}G",
                        format_size(added_bytes), format_size(usage.pinned_bytes),
                        format_size(capacity_bytes), needed_bytes / kGiB + 2);
    }
    const int64_t missing_bytes =
        static_cast<int64_t>(needed_bytes - usage.total_bytes) - disk->get_spare_bytes();
    if (added_bytes == 0 || missing_bytes <= 0) return {};
    return make_error(ErrorCode::kDiskFull,
                      "the disk of '{}' lacks {} for this pin; free that much, or pass --cache-dir",
                      directory.string(), format_size(missing_bytes));
  });
}

Task<Result<>> Pinner::pin_chunks(std::string list_name, const ChunkSlices& slices,
                                  ProgressCallback on_progress) {
  std::vector<ChunkAddress> addresses;
  addresses.reserve(slices.size());
  for (const auto& [address, slice] : slices) addresses.push_back(address);
  CO_RETURN_IF_ERROR(co_await run_blocking(disk_calls_, &DiskCache::write_pin_list, disk_,
                                           std::move(list_name), std::move(addresses)));
  ChunkLoader loader(loop_, source_);
  Result<> result;
  TaskScope tasks(loop_);
  for (const auto& [address, slice] : slices) {
    co_await tasks.wait_until_fewer_than(1 + source_.get_read_ahead_bytes() / kMaxChunkSize);
    CO_RETURN_IF_ERROR(result);
    tasks.spawn(record_failure(pin_chunk(loader, slice), result,
                               std::bind_front(on_progress, get_min_chunk_size(slice))));
  }
  co_await tasks.wait_for_all();
  CO_RETURN_IF_ERROR(result);
  co_return co_await run_blocking(disk_calls_, &DiskCache::sync_directories, disk_);
}

Task<Result<>> Pinner::pin_chunk(ChunkLoader& loader, const Slice& slice) {
  CO_ASSIGN_OR_RETURN(const Payload chunk, co_await loader.read_data_chunk(slice));
  co_return co_await run_blocking(disk_calls_, &DiskCache::pin_chunk, disk_, slice.chunk.address,
                                  apply_variant(chunk, slice.chunk.variant));
}

bool has_pinned_chunks(const PinRecord& pin) {
  const DiskCache disk({.directory = pin.cache_directory});
  return disk.has_listed_chunks(get_directory_list_name(pin)) &&
         disk.has_listed_chunks(get_file_list_name(pin));
}

Result<> release_pin(const HomeRecords& records, const PinRecord& pin) {
  if (is_absent(pin.cache_directory)) {
    spdlog::warn("the pin's cache '{}' is absent; if it returns, delete it to free its space",
                 pin.cache_directory.string());
  } else {
    ASSIGN_OR_RETURN(const auto disk, DiskCache::open({.directory = pin.cache_directory}));
    RETURN_IF_ERROR(tolerate_damaged_list(disk->remove_pin_lists(pin.id)));
  }
  return records.remove_pin(pin);
}

}  // namespace larkspur::cache
