#include "client/s3/multipart_upload.hpp"

#include "common/core/scope_exit.hpp"

namespace larkspur::s3 {
namespace {

// The stream of an upload that has had no part for this long, or for JobOptions::retry_duration,
// gives its slot to another upload. The wait for the slot counts, so idle uploads do not add up.
constexpr Duration kIdleStreamTimeout = 1min;
constexpr Duration kIdleCheckInterval = 1s;
// How long a resent part waits for the stream's check of its earlier copy. Replacing that copy
// restarts the stream.
constexpr Duration kCheckTimeout = 10s;

Task<Result<>> run_locked(Semaphore& mutex, Task<Result<>> task) {
  const Semaphore::Permit lock = co_await mutex.acquire();
  co_return co_await task;
}

bool has_same_content(const wire::SpooledPart& left, const wire::SpooledPart& right) {
  return left.size() == right.size() && left.md5() == right.md5() && left.crc32() == right.crc32();
}

}  // namespace

MultipartUpload::MultipartUpload(Services services, SpoolDirectory directory,
                                 SpoolDirectory::Content content)
    : services_(services),
      loop_(services.store.get_job().get_loop()),
      directory_(std::move(directory)),
      record_(std::move(content.upload)),
      changed_(loop_),
      file_mutex_(loop_, 1),
      file_tasks_(loop_),
      stream_tasks_(loop_) {
  for (auto& [number, record] : content.parts) {
    auto space = services_.space.count_bytes(record.file_name().empty() ? 0 : record.size());
    parts_[number] = std::make_shared<Part>(number, std::move(record), std::move(space));
  }
}

Task<Result<>> MultipartUpload::run_in_turn(Task<Result<>> change) {
  const SharedResult<void> result(loop_);
  file_tasks_.spawn(forward_result(run_locked(file_mutex_, std::move(change)), result));
  return result.wait_for_result();
}

Task<Result<>> MultipartUpload::write_record(uint32_t number, wire::SpooledPart record,
                                             std::string obsolete_name) {
  return run_offloaded(loop_, WorkKind::kBlockingIo,
                       std::bind_front(&SpoolDirectory::write_part, directory_, number,
                                       std::move(record), std::move(obsolete_name)));
}

Task<Outcome<>> MultipartUpload::add_part(uint32_t number, uint64_t size, ByteSource source,
                                          std::function<std::string()> compute_md5) {
  // Only a stream frees space. Its failure, such as a lack of funds, is reported once.
  if (!is_removed_ && (!stream_ || (stream_->result && !*stream_->result))) {
    const std::shared_ptr<Stream> failed = stream_;
    restart_stream();
    if (failed && failed->result->error().code.status == kAccessDenied.status)
      co_return std::unexpected(failed->result->error());
  }
  const auto arrival = arriving_numbers_.insert(number);
  const ScopeExit end_arrival([&] { arriving_numbers_.erase(arrival); });
  last_part_time_ = loop_.get_time();
  changed_.notify_all();
  const auto part = std::make_shared<Part>(number);
  CO_ASSIGN_OR_RETURN(part->space, co_await services_.space.reserve_bytes(
                                       size, [&] { return compute_headroom(number, size); }));
  Random& random = services_.store.get_job().get_random();
  std::filesystem::path unrecorded_path =
      directory_.path / (encode_hex(random.generate_bytes(8)) + ".part");
  const ScopeExit remove_file([&] {
    std::error_code ignored;
    std::filesystem::remove(unrecorded_path, ignored);
  });
  const Outcome<wire::SpooledPart> written =
      co_await write_part_file(loop_, unrecorded_path, std::move(source));
  if (is_removed_) co_return make_failure(kNoSuchUpload, "the upload has ended");
  CO_ASSIGN_OR_RETURN(part->record, written);
  part->record.set_md5(compute_md5());
  part->record.set_unix_time_s(to_unix_seconds(loop_.get_unix_time()));
  co_await wait_until(loop_, changed_, kCheckTimeout,
                      [&] { return !stream_ || find_read_index(*part) != stream_->checked_count; });
  if (is_removed_) co_return make_failure(kNoSuchUpload, "the upload has ended");
  unrecorded_path.clear();
  CO_RETURN_IF_ERROR(co_await run_in_turn(record_part(part)));
  co_return {};
}

// Only the parts from 1 without a gap drain, and only with a stream's slot. One that ends inside a
// piece also stays until its successor arrives. So an upload takes the spool's reserve only while
// it is sure to have room for those two.
uint64_t MultipartUpload::compute_headroom(uint32_t number, uint64_t size) const {
  uint64_t end_offset = size;
  uint64_t max_size = size;
  uint64_t spooled_size = 0;
  uint32_t next_number = 1;
  for (const auto& [other_number, other] : parts_) {
    if (other_number >= number || other_number != next_number) break;
    ++next_number;
    end_offset += other->record.size();
    max_size = std::max(max_size, other->record.size());
    if (!other->record.file_name().empty()) spooled_size += other->record.size();
  }
  if (next_number != number || !stream_ || !stream_->has_slot)
    return services_.space.get_reserve_size();
  if (end_offset % kPieceSize == 0) return 0;
  return 2 * max_size - std::min(spooled_size + size, 2 * max_size);
}

std::optional<size_t> MultipartUpload::find_read_index(const Part& part) const {
  const auto earlier = parts_.find(part.number);
  if (earlier == parts_.end() || !has_same_content(earlier->second->record, part.record) ||
      !stream_ || (stream_->result && !*stream_->result))
    return std::nullopt;
  const auto position = std::ranges::find(stream_->read_parts, earlier->second);
  if (position == stream_->read_parts.end()) return std::nullopt;
  return position - stream_->read_parts.begin();
}

Task<Result<>> MultipartUpload::record_part(PartPointer part) {
  const Result<bool> is_recorded = co_await replace_part(part);
  if (is_recorded.value_or(false)) co_return {};
  std::error_code ignored;
  std::filesystem::remove(directory_.path / part->record.file_name(), ignored);
  CO_RETURN_IF_ERROR(is_recorded);
  co_return {};
}

// Returns false if the stream has checked an earlier copy of the same bytes.
Task<Result<bool>> MultipartUpload::replace_part(PartPointer part) {
  if (const auto index = find_read_index(*part); index && *index < stream_->checked_count)
    co_return false;
  const PartPointer earlier = parts_.contains(part->number) ? parts_[part->number] : nullptr;
  CO_RETURN_IF_ERROR(co_await write_record(part->number, part->record,
                                           earlier ? earlier->record.file_name() : ""));
  parts_[part->number] = part;
  last_part_time_ = loop_.get_time();
  if (stream_ && (stream_->final_parts || std::ranges::count(stream_->read_parts, earlier) > 0))
    restart_stream();
  changed_.notify_all();
  services_.space.notify_waiters();
  co_return true;
}

Task<Result<>> MultipartUpload::record_base_link(std::string link) {
  return run_in_turn(write_base_link(std::move(link)));
}

Task<Result<>> MultipartUpload::write_base_link(std::string link) {
  if (std::ranges::count(record_.base_links(), link) > 0) co_return {};
  wire::SpooledUpload record = record_;
  record.add_base_links(std::move(link));
  CO_RETURN_IF_ERROR(
      co_await run_offloaded(loop_, WorkKind::kBlockingIo,
                             std::bind_front(&SpoolDirectory::create_upload, directory_, record)));
  record_ = std::move(record);
  co_return {};
}

void MultipartUpload::stop_stream() {
  stream_tasks_.cancel_all();
  if (stream_ && !stream_->result)
    stream_->result = make_failure(kSlowDown, "another request has changed the upload");
  stream_.reset();
  changed_.notify_all();
}

void MultipartUpload::resume_stream() {
  const auto has_file = [](const auto& item) { return !item.second->record.file_name().empty(); };
  if (!stream_ && std::ranges::any_of(parts_, has_file)) restart_stream();
}

void MultipartUpload::restart_stream() {
  stop_stream();
  stream_ = std::make_shared<Stream>();
  stream_tasks_.spawn(run_stream(stream_));
  stream_tasks_.spawn(release_parts(stream_));
}

Task<> MultipartUpload::run_stream(std::shared_ptr<Stream> stream) {
  while (!stream->final_parts && !parts_.contains(1) && !arriving_numbers_.contains(1))
    co_await changed_.wait();
  const Outcome<Semaphore::Permit> slot =
      co_await services_.store.get_outages().acquire_permit(services_.stream_slots);
  if (!slot) {
    stream->result = std::unexpected(slot.error());
    changed_.notify_all();
    co_return;
  }
  stream->has_slot = true;
  services_.space.notify_waiters();
  const ObjectKey key{split_path(record_.key())};
  const auto add_piece = [&](const Slice& piece) {
    if (piece.length == kPieceSize) stream->pieces.push_back(piece);
    changed_.notify_all();
  };
  stream->result = co_await save_content(
      services_.store, record_.bucket(), key, [&] { return read_stream(*stream); }, add_piece,
      &logs_);
  stream->reader.reset();
  stream->has_slot = false;
  changed_.notify_all();
}

Task<Outcome<MultipartUpload::PartPointer>> MultipartUpload::wait_for_next_part(Stream& stream) {
  const size_t index = stream.read_parts.size();
  const auto is_known = [&] { return stream.final_parts || parts_.contains(index + 1); };
  const Duration idle_timeout = limit_attempt_duration(
      kIdleStreamTimeout, services_.store.get_job().get_options().retry_duration);
  while (!co_await wait_until(loop_, changed_, kIdleCheckInterval, is_known)) {
    if (services_.stream_slots.get_waiter_count() > 0 && !arriving_numbers_.contains(index + 1) &&
        loop_.get_time() - last_part_time_ >= idle_timeout)
      co_return make_failure(kSlowDown, "other uploads needed the stream");
  }
  if (!stream.final_parts) co_return parts_.at(index + 1);
  co_return index < stream.final_parts->size() ? (*stream.final_parts)[index] : nullptr;
}

Task<Outcome<Payload>> MultipartUpload::read_stream(Stream& stream) {
  while (true) {
    if (stream.reader) {
      CO_ASSIGN_OR_RETURN(Payload bytes, co_await stream.reader->read_next());
      if (bytes.get_size() > 0) co_return bytes;
      ++stream.checked_count;
      changed_.notify_all();
    }
    CO_ASSIGN_OR_RETURN(const PartPointer part, co_await wait_for_next_part(stream));
    if (!part) co_return Payload();
    stream.read_parts.push_back(part);
    stream.reader.emplace(services_.store.get_job().get_reader(), directory_.path, *part);
  }
}

Task<> MultipartUpload::release_parts(std::shared_ptr<Stream> stream) {
  for (;; ++stream->released_count) {
    while (stream->released_count == stream->checked_count) co_await changed_.wait();
    const PartPointer part = stream->read_parts[stream->released_count];
    const uint64_t end_offset = stream->first_offset + part->record.size();
    while (stream->pieces.size() * kPieceSize < end_offset) co_await changed_.wait();
    wire::SpooledPart record = part->record;
    record.clear_file_name();
    record.set_first_offset(std::exchange(stream->first_offset, end_offset % kPieceSize));
    for (size_t index = 0; index * kPieceSize < end_offset; ++index) {
      wire::SpooledPart::Piece& piece = *record.add_pieces();
      piece.set_address(stream->pieces[index].chunk.address.to_bytes());
      piece.set_variant(stream->pieces[index].chunk.variant);
      piece.set_key(stream->pieces[index].key.to_bytes());
    }
    stream->pieces.erase(stream->pieces.begin(),
                         stream->pieces.begin() + static_cast<ptrdiff_t>(end_offset / kPieceSize));
    // After an error the part keeps its space.
    co_await run_in_turn(release_part(part, std::move(record)));
  }
}

Task<Result<>> MultipartUpload::release_part(PartPointer part, wire::SpooledPart record) {
  if (is_removed_ || parts_.at(part->number) != part || part->record.file_name().empty())
    co_return {};
  CO_RETURN_IF_ERROR(co_await write_record(part->number, record, part->record.file_name()));
  part->record = std::move(record);
  part->space.reset();
  // A stream that has started meanwhile may have missed the file.
  if (stream_ && stream_->checked_count < stream_->read_parts.size() &&
      stream_->read_parts.back() == part)
    restart_stream();
  co_return {};
}

Task<Outcome<SavedContent>> MultipartUpload::save_parts(std::vector<PartPointer> parts) {
  if (is_removed_) co_return make_failure(kNoSuchUpload, "the upload has ended");
  const bool can_continue =
      stream_ && (!stream_->result || *stream_->result) &&
      stream_->final_parts.value_or(parts) == parts &&
      std::ranges::mismatch(stream_->read_parts, parts).in1 == stream_->read_parts.end();
  if (!can_continue) restart_stream();
  const std::shared_ptr<Stream> stream = stream_;
  stream->final_parts = std::move(parts);
  changed_.notify_all();
  while (!stream->result) co_await changed_.wait();
  co_return *stream->result;
}

Task<Result<>> MultipartUpload::remove_files() {
  is_removed_ = true;
  stop_stream();
  for (const UploadLog& log : logs_) co_await log.finish_upload();
  co_return co_await run_in_turn(run_offloaded(
      loop_, WorkKind::kBlockingIo, std::bind_front(&SpoolDirectory::remove_upload, directory_)));
}

}  // namespace larkspur::s3
