#include "node/storage/segment_directory.hpp"

#include <algorithm>
#include <array>
#include <memory>

#include "common/core/random.hpp"
#include "common/core/scope_exit.hpp"
#include "common/platform/server_file.hpp"

namespace larkspur::storage {
namespace {

constexpr std::string_view kSegmentExtension = ".segment";

std::string get_segment_name(SegmentId id) {
  return fmt::format("{:016x}{}", std::to_underlying(id), kSegmentExtension);
}

std::optional<SegmentId> parse_file_name(const std::filesystem::path& path,
                                         std::string_view extension) {
  const auto id_bytes = decode_hex(path.stem().string());
  if (path.extension() != extension || !id_bytes || id_bytes->size() != sizeof(SegmentId)) {
    return std::nullopt;
  }
  return SegmentId{decode_big_endian<uint64_t>(id_bytes->data())};
}

Result<> punch_hole(const File& file, uint64_t offset, uint64_t size) {
  const auto punched = platform::punch_hole(file.get_handle(), offset, size);
  if (punched || punched.error() != std::errc::not_supported) {
    return describe_failure(punched, "punch a hole in", file.get_path());
  }
  return make_error(ErrorCode::kInvalidDataDirectory,
                    "the file system of '{}' does not support hole punching; use ext4, XFS, Btrfs "
                    "or ZFS",
                    file.get_path().parent_path().string());
}

// Returns the offset of the first block at or after `offset` that is not a hole.
Result<std::optional<uint64_t>> find_data_block(const File& file, uint64_t offset) {
  ASSIGN_OR_RETURN(
      const auto data_offset,
      describe_failure(platform::find_data(file.get_handle(), offset), "seek in", file.get_path()));
  return data_offset.transform([](uint64_t value) { return value / kBlockSize * kBlockSize; });
}

Result<RecordLocation> read_header(const File& file, SegmentId id, uint64_t offset,
                                   std::span<char, kBlockSize> block) {
  ASSIGN_OR_RETURN(const size_t size, file.read_at(offset, block));
  return decode_record_header(id, offset, {block.data(), size});
}

bool can_write_without_copy(std::string_view payload) {
  return payload.size() == kMaxChunkSize &&
         reinterpret_cast<uintptr_t>(payload.data()) % kBlockSize == 0;
}

// Writes `head` and then `tail` with one request to the disk.
Result<> write_gathered(const File& file, uint64_t offset, std::string_view head,
                        std::string_view tail) {
  ASSIGN_OR_RETURN(const size_t count,
                   describe_failure(platform::write_gathered(file.get_handle(), offset, head, tail),
                                    "write", file.get_path()));
  // After a short write, these write the rest or report the cause.
  const size_t head_count = std::min<size_t>(count, head.size());
  const size_t tail_count = count - head_count;
  RETURN_IF_ERROR(file.write_at(offset + head_count, head.substr(head_count)));
  return file.write_at(offset + head.size() + tail_count, tail.substr(tail_count));
}

// Writes to a file that was deleted, moved or replaced while it was open succeed, but no read finds
// them.
Result<> check_is_linked(const File& file) {
  if (platform::is_same_file(file.get_handle(), file.get_path())) return {};
  return make_error(ErrorCode::kIoError, "'{}' was deleted, moved or replaced",
                    file.get_path().string());
}

}  // namespace

Result<> sync_file_data(const File& file) {
  return describe_failure(platform::sync_data(file.get_handle()), "sync", file.get_path());
}

RecordLocation NewChunk::get_location(SegmentId segment_id, uint64_t offset) const {
  return {address,
          segment_id,
          offset,
          static_cast<uint32_t>(chunk.proof.size()),
          static_cast<uint32_t>(chunk.payload.get_bytes().size()),
          get_payment_time(chunk.proof)};
}

Result<std::vector<RecordLocation>> SegmentWriter::append_chunks(
    const std::vector<const NewChunk*>& chunks) {
  const bool has_copied_payload = std::ranges::any_of(chunks, [](const NewChunk* chunk) {
    return !can_write_without_copy(chunk->chunk.payload.get_bytes());
  });
  PayloadBuffer allocation(has_copied_payload ? kMaxRecordSize : kBlockSize, kBlockSize);
  const std::span<char> buffer = allocation.get_span();
  size_t buffered_size = 0;
  const auto flush = [&](std::string_view tail) -> Result<> {
    if (buffered_size == 0) return {};
    RETURN_IF_ERROR(write_gathered(file_, size_, {buffer.data(), buffered_size}, tail));
    size_ += std::exchange(buffered_size, 0) + tail.size();
    return {};
  };

  std::vector<RecordLocation> locations;
  for (const NewChunk* chunk : chunks) {
    const std::string_view payload = chunk->chunk.payload.get_bytes();
    const bool is_copied = !can_write_without_copy(payload);
    const size_t size = is_copied ? chunk->get_record_size() : kBlockSize;
    if (buffered_size + size > buffer.size()) RETURN_IF_ERROR(flush({}));
    locations.push_back(chunk->get_location(id_, size_ + buffered_size));
    const std::span<char> output = buffer.subspan(buffered_size, size);
    buffered_size += size;
    if (is_copied) {
      encode_record(locations.back(), chunk->chunk, output);
    } else {
      encode_first_block(locations.back(), chunk->chunk, output.first<kBlockSize>());
      RETURN_IF_ERROR(flush(payload));
    }
  }
  RETURN_IF_ERROR(flush({}));
  RETURN_IF_ERROR(sync_(file_));
  RETURN_IF_ERROR(check_is_linked(file_));
  records_.insert(records_.end(), locations.begin(), locations.end());
  return locations;
}

Result<> SegmentWriter::truncate(uint64_t size) {
  RETURN_IF_ERROR(file_.set_size(size));
  size_ = size;
  return {};
}

bool SegmentWriter::is_truncated() const {
  const auto status = file_.get_status();
  return status && status->size < size_;
}

Result<std::map<SegmentId, uint64_t>> SegmentDirectory::list_segments() const {
  return list_files(kSegmentExtension);
}

Result<std::map<SegmentId, uint64_t>> SegmentDirectory::list_files(
    std::string_view extension) const {
  std::map<SegmentId, uint64_t> sizes;
  try {
    for (const auto& entry : std::filesystem::directory_iterator(directory_.get_path())) {
      const auto id = parse_file_name(entry.path(), extension);
      if (!id) continue;
      std::error_code error;
      const uint64_t size = entry.file_size(error);
      sizes[*id] = error ? 0 : size;
    }
  } catch (const std::filesystem::filesystem_error& error) {
    return make_error(ErrorCode::kIoError, "{}", error.what());
  }
  RETURN_IF_ERROR(check_attached());
  return sizes;
}

Result<Extents> SegmentDirectory::list_extents(SegmentId id) const {
  ASSIGN_OR_RETURN(const File file, open_segment(id, FileAccess::kRead));
  Extents extents;
  for (uint64_t end = 0;;) {
    ASSIGN_OR_RETURN(const auto start, describe_failure(platform::find_data(file.get_handle(), end),
                                                        "seek in", file.get_path()));
    if (!start) return extents;
    ASSIGN_OR_RETURN(end, describe_failure(platform::find_hole(file.get_handle(), *start),
                                           "seek in", file.get_path()));
    if (end <= *start) return extents;
    extents[end] = *start;
  }
}

Result<std::pair<uint64_t, uint64_t>> SegmentDirectory::count_data_bytes(SegmentId id) const {
  ASSIGN_OR_RETURN(const auto extents, list_extents(id));
  ASSIGN_OR_RETURN(const File file, open_segment(id, FileAccess::kRead));
  ASSIGN_OR_RETURN(const platform::FileStatus status, file.get_status());
  ASSIGN_OR_RETURN(const uint64_t margin, get_hole_margin(id));
  uint64_t min_count = 0;
  uint64_t max_count = 0;
  for (const auto& [end, start] : extents) {
    const uint64_t margins = (start > 0 ? margin : 0) + (end < status.size ? margin : 0);
    min_count += end - start - std::min(end - start, margins);
    max_count += end - start;
  }
  return std::pair(min_count, max_count);
}

Result<uint64_t> SegmentDirectory::get_hole_margin(SegmentId id) const {
  ASSIGN_OR_RETURN(const File file, open_segment(id, FileAccess::kRead));
  ASSIGN_OR_RETURN(const uint64_t block_size,
                   describe_failure(platform::get_block_size(file.get_handle()),
                                    "get the block size of", file.get_path()));
  return std::max<uint64_t>({block_size, min_block_size_, kBlockSize}) - kBlockSize;
}

Result<platform::FileStatus> SegmentDirectory::get_status(SegmentId id) const {
  const std::filesystem::path path = directory_.get_path() / get_segment_name(id);
  return describe_failure(platform::get_status(path, platform::FollowLink::kYes),
                          "get the status of", path);
}

bool SegmentDirectory::is_forbidden(SegmentId id) const {
  return directory_.is_forbidden(get_segment_name(id));
}

Result<SegmentWriter> SegmentDirectory::create_segment() const {
  const SegmentId id{SystemRandom()()};
  ASSIGN_OR_RETURN(File file, open_segment(id, FileAccess::kCreateNew));
  platform::bypass_page_cache(file.get_handle());
  RETURN_IF_ERROR(sync_directory(directory_.get_path()));
  return SegmentWriter(id, std::move(file), sync_);
}

Result<> SegmentDirectory::remove_if_empty(SegmentId id,
                                           const std::function<Result<>()>& prepare_removal) const {
  const auto file = open_segment(id, FileAccess::kRead);
  if (!file && file.error().code == ErrorCode::kNotFound) return {};
  if (!file) return std::unexpected(file.error());
  ASSIGN_OR_RETURN(const auto data_offset, find_data_block(*file, 0));
  if (data_offset) return {};
  RETURN_IF_ERROR(prepare_removal());
  tables_.remove_table(id);
  return directory_.remove_file(get_segment_name(id));
}

Result<StoredChunk> SegmentDirectory::read_chunk(const RecordLocation& location) const {
  Result<StoredChunk> chunk = read_unverified_chunk(location);
  if (!chunk || compute_chunk_address(chunk->payload.get_bytes()) == location.address) return chunk;
  return make_error(ErrorCode::kCorruptData, "the payload at offset {} has a wrong hash",
                    location.offset);
}

Result<StoredChunk> SegmentDirectory::read_unverified_chunk(const RecordLocation& location) const {
  ASSIGN_OR_RETURN(const Payload record, read_record(location, location.get_record_size()));
  const size_t payload_offset = get_payload_offset(location, record.get_bytes());
  Payload payload = record.get_slice(payload_offset, location.payload_size);
  return StoredChunk{std::move(payload), std::string(record.get_bytes().substr(
                                             kRecordHeaderSize, location.proof_size))};
}

Result<std::string> SegmentDirectory::read_proof(const RecordLocation& location) const {
  ASSIGN_OR_RETURN(const Payload record, read_record(location, location.get_proof_end()));
  return std::string(record.get_bytes().substr(kRecordHeaderSize, location.proof_size));
}

Result<> SegmentDirectory::scan_segment(SegmentId id, uint64_t offset, const RecordVisitor& visit,
                                        const BlockVisitor& visit_rejected_block) const {
  ASSIGN_OR_RETURN(const File file, open_segment(id, FileAccess::kRead));
  // The previous process may have ended before its sync, or its sync may have failed and left
  // pages in the cache that are not on the disk.
  if (const Result<> synced = sync_(file); !synced)
    return std::unexpected(Error{ErrorCode::kIoError, synced.error().message});
  std::ignore = platform::evict_cached_pages(file.get_handle(), offset);
  while (true) {
    std::array<char, kBlockSize> block{};
    const auto location = read_header(file, id, offset, block);
    if (location) {
      RETURN_IF_ERROR(visit(*location));
      offset += location->get_record_size();
      continue;
    }
    const Error& error = location.error();
    if (error.code == ErrorCode::kUnsupportedVersion) return std::unexpected(error);
    ASSIGN_OR_RETURN(const auto data_offset, find_data_block(file, offset));
    if (!data_offset) return {};
    if (*data_offset > offset) {
      offset = *data_offset;
      continue;
    }
    if (error.code == ErrorCode::kCorruptData) {
      visit_rejected_block(offset, std::string_view(block.data(), block.size()));
    } else {
      visit_rejected_block(offset, std::unexpected(error));
    }
    offset += kBlockSize;
  }
}

std::optional<RecordLocation> SegmentDirectory::guess_record(SegmentId id, uint64_t offset,
                                                             std::string_view block) const {
  const auto file = open_segment(id, FileAccess::kRead);
  if (!file) return std::nullopt;
  std::string bytes(block);
  bytes.resize(kMaxRecordSize);
  const auto rest_size = file->read_at(offset + kBlockSize, std::span(bytes).subspan(kBlockSize));
  bytes.resize(kBlockSize + rest_size.value_or(0));
  return guess_location(id, offset, bytes);
}

Result<> SegmentDirectory::erase_record(const RecordLocation& location) const {
  tables_.mark_removed(location);
  if (const auto proof = read_proof(location); !proof) {
    if (proof.error().code == ErrorCode::kCorruptData) return {};
    return std::unexpected(proof.error());
  }
  ASSIGN_OR_RETURN(const File file, open_segment(location.segment_id, FileAccess::kUpdate));
  RETURN_IF_ERROR(punch_hole(file, location.offset, location.get_record_size()));
  return sync_(file);
}

Result<> SegmentDirectory::probe_disk() const {
  RETURN_IF_ERROR(check_attached());
  ASSIGN_OR_RETURN(const File file, directory_.open_file(kProbeFileName, FileAccess::kCreate));
  const ScopeExit remove_file([&] { std::ignore = directory_.remove_file(kProbeFileName); });
  RETURN_IF_ERROR(file.write_at(0, std::string(kBlockSize, 'x')));
  RETURN_IF_ERROR(sync_(file));
  return punch_hole(file, 0, kBlockSize);
}

Result<> SegmentDirectory::check_disk_online() const {
  const Result<> probe = probe_disk();
  return !probe && probe.error().code == ErrorCode::kDiskFull ? Result<>() : probe;
}

Result<File> SegmentDirectory::open_segment(SegmentId id, FileAccess access) const {
  return directory_.open_file(get_segment_name(id), access);
}

Result<Payload> SegmentDirectory::read_record(const RecordLocation& location, size_t size) const {
  const auto file = open_segment(location.segment_id, FileAccess::kRead);
  if (!file) {
    const bool is_missing = file.error().code == ErrorCode::kNotFound;
    return std::unexpected(
        Error{is_missing ? ErrorCode::kCorruptData : ErrorCode::kIoError, file.error().message});
  }
  // A disk outruns the uplink even for a popular chunk, filling the cache costs CPU, and the
  // scrubber must test the disk.
  platform::bypass_page_cache(file->get_handle());
  PayloadBuffer buffer(round_up_to_block(std::min(size, kMaxRecordSize)), kBlockSize);
  ASSIGN_OR_RETURN(const size_t read_size, file->read_at(location.offset, buffer.get_span()));
  Payload record = std::move(buffer).to_payload();
  ASSIGN_OR_RETURN(const RecordLocation stored_location,
                   decode_record_header(location.segment_id, location.offset,
                                        record.get_bytes().substr(0, read_size)));
  if (read_size < size || stored_location != location) {
    return make_error(ErrorCode::kCorruptData,
                      "the record at offset {} is truncated or differs from its index entry",
                      location.offset);
  }
  return record;
}

}  // namespace larkspur::storage
