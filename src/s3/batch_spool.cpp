#include "s3/batch_spool.hpp"

#include <ranges>

#include "core/file.hpp"
#include "s3/spool_directory.hpp"

namespace larkspur::s3 {
namespace {

// A file has the size of its header in 8 bytes, the header, and the objects in its order.
constexpr uint32_t kFormatVersion = 1;
constexpr std::string_view kExtension = ".batch";
constexpr size_t kPrefixSize = sizeof(uint64_t);
constexpr uint64_t kMaxHeaderSize = 4 * kMiB;
// Up to this, the manifest of a replay costs as much as the replay saves.
constexpr uint64_t kMinPackedSize = 3 * kMaxChunkSize;
constexpr size_t kMaxBatchCount = 2;
constexpr size_t kWriteSize = 4 * kMiB;

Result<wire::SpooledBatch> read_header(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const File file, File::open(path, FileAccess::kRead));
  ASSIGN_OR_RETURN(const platform::FileStatus status, file.get_status());
  std::string bytes(std::min(status.size, kPrefixSize + kMaxHeaderSize), '\0');
  RETURN_IF_ERROR(file.read_at(0, bytes));
  const auto failure = make_error(ErrorCode::kCorruptData, "'{}' is incomplete", path.string());
  if (bytes.size() < kPrefixSize) return failure;
  const auto header_size = decode_big_endian<uint64_t>(bytes.data());
  ASSIGN_OR_RETURN(auto header,
                   parse_message<wire::SpooledBatch>(bytes.substr(kPrefixSize, header_size)));
  uint64_t size = kPrefixSize + header.ByteSizeLong();
  for (const wire::SpooledBatch::Object& object : header.objects()) size += object.size();
  if (header.format_version() != kFormatVersion || size != status.size) return failure;
  return header;
}

void remove_file(const std::filesystem::path& path) {
  std::error_code ignored;
  std::filesystem::remove(path, ignored);
}

}  // namespace

void BatchSpool::open_directory(std::filesystem::path directory) {
  directory_ = std::move(directory);
  std::vector<std::string> names = list_file_names(directory_).value_or(std::vector<std::string>());
  std::ranges::sort(names);
  for (const std::string& name : names) {
    if (!name.ends_with(kExtension)) continue;
    if (auto header = read_header(directory_ / name)) {
      add_batch(directory_ / name, *std::move(header));
    } else {
      remove_file(directory_ / name);
    }
  }
}

void BatchSpool::add_batch(std::filesystem::path path, wire::SpooledBatch header) {
  const auto batch = std::make_shared<Batch>(std::move(path), std::move(header));
  uint64_t offset = kPrefixSize + batch->header.ByteSizeLong();
  for (const wire::SpooledBatch::Object& object : batch->header.objects()) {
    batch->ranges[object.key()] = {offset, object.size()};
    offset += object.size();
  }
  batches_.push_back(batch);
  if (batches_.size() > kMaxBatchCount) remove_batch(std::shared_ptr(batches_.front()));
}

void BatchSpool::remove_batch(const std::shared_ptr<Batch>& batch) {
  remove_file(batch->path);
  batches_.remove(batch);
}

Task<> BatchSpool::begin_batch(std::string bucket, Objects objects) {
  end_batch(false);
  wire::SpooledBatch header;
  header.set_format_version(kFormatVersion);
  header.set_bucket(std::move(bucket));
  uint64_t packed_size = 0;
  for (const auto& [key, content] : objects) {
    wire::SpooledBatch::Object& object = *header.add_objects();
    object.set_key(key);
    object.set_size(content.get_size());
    packed_size += content.get_size() % kPieceSize;
  }
  if (packed_size <= kMinPackedSize) co_return;
  const auto time = std::chrono::duration_cast<std::chrono::microseconds>(
      job_.get_loop().get_unix_time().time_since_epoch());
  running_batch_ = {directory_ / fmt::format("{:020}{}", time.count(), kExtension),
                    std::move(header)};
  if (!co_await write_batch(std::move(objects))) end_batch(false);
}

Task<Result<>> BatchSpool::write_batch(Objects objects) {
  const std::string header = running_batch_->header.SerializeAsString();
  // A worker thread must not release the memory permit of an object, so it gets copies.
  std::string bytes = encode_big_endian(uint64_t{header.size()}) + header;
  uint64_t offset = 0;
  for (const auto& [key, content] : objects) {
    bytes += content.get_bytes();
    if (bytes.size() < kWriteSize && key != objects.rbegin()->first) continue;
    const uint64_t size = bytes.size();
    auto write = [path = running_batch_->path, offset,
                  bytes = std::exchange(bytes, {})]() -> Result<> {
      ASSIGN_OR_RETURN(const File file, File::open(path, FileAccess::kCreate));
      return file.write_at(offset, bytes);
    };
    CO_RETURN_IF_ERROR(
        co_await run_offloaded(job_.get_loop(), WorkKind::kBlockingIo, std::move(write)));
    offset += size;
  }
  co_return {};
}

void BatchSpool::end_batch(bool is_interrupted) {
  std::optional<Batch> batch = std::exchange(running_batch_, {});
  if (!batch) return;
  if (is_interrupted) return add_batch(std::move(batch->path), std::move(batch->header));
  remove_file(batch->path);
}

Task<Result<Payload>> BatchSpool::read_range(std::filesystem::path path, uint64_t offset,
                                             uint64_t size) {
  return run_offloaded(job_.get_loop(), WorkKind::kBlockingIo,
                       [path = std::move(path), offset, size]() -> Result<Payload> {
                         ASSIGN_OR_RETURN(const File file, File::open(path, FileAccess::kRead));
                         PayloadBuffer buffer(size);
                         ASSIGN_OR_RETURN(const size_t count,
                                          file.read_at(offset, buffer.get_span()));
                         return std::move(buffer).to_payload().get_slice(0, count);
                       });
}

Task<Result<Link>> BatchSpool::replay_batch(std::shared_ptr<Batch> batch) {
  TreeEditor editor(reader_, EditedEntry::make_directory(batch->header.bucket()));
  uint64_t offset = kPrefixSize + batch->header.ByteSizeLong();
  for (const wire::SpooledBatch::Object& object : batch->header.objects()) {
    EditedEntry file{{.metadata = {.mode = 0644}}};
    CO_ASSIGN_OR_RETURN(file.content, co_await read_range(batch->path, offset, object.size()));
    const std::vector<std::string> names = split_path(object.key());
    if (names.empty()) co_return make_error(ErrorCode::kCorruptData, "a spooled key is empty");
    CO_RETURN_IF_ERROR(co_await editor.set_entry(names, std::move(file)));
    offset += object.size();
  }
  CO_ASSIGN_OR_RETURN(
      const auto upload,
      co_await StreamSink::open(job_, batch->header.bucket(), batch->header.bucket(), on_saved_));
  CO_ASSIGN_OR_RETURN(const Link link, co_await editor.write_tree(upload->make_write_context()));
  batch->upload = upload;
  co_return link;
}

Task<Result<std::optional<BatchSpool::SavedObject>>> BatchSpool::save_interrupted_object(
    std::string bucket, std::string key, Payload content) {
  for (const std::shared_ptr<Batch>& batch : std::list(batches_)) {
    const auto range = batch->ranges.find(key);
    if (batch->header.bucket() != bucket || range == batch->ranges.end() ||
        range->second.second != content.get_size())
      continue;
    const auto spooled = co_await read_range(batch->path, range->second.first, content.get_size());
    if (!spooled || spooled->get_bytes() != content.get_bytes()) continue;
    if (!batch->replay)
      tasks_.spawn(forward_result(replay_batch(batch), batch->replay.emplace(job_.get_loop())));
    const SharedResult<Link> replay = *batch->replay;
    const Result<Link> link = co_await replay.wait_for_result();
    if (!link) {
      if (batch->replay == replay) batch->replay.reset();
      if (is_temporary(link.error().code)) co_return std::unexpected(link.error());
      // The balance may still cover this object.
      continue;
    }
    CO_ASSIGN_OR_RETURN(Entry file, co_await reader_.open_entry({*link, key}));
    batch->ranges.erase(key);
    if (batch->ranges.empty()) remove_batch(batch);
    co_return SavedObject{std::move(file), std::exchange(batch->upload, nullptr)};
  }
  co_return std::nullopt;
}

}  // namespace larkspur::s3
