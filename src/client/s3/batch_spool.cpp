#include "client/s3/batch_spool.hpp"

#include <ranges>

#include "client/s3/spool_directory.hpp"
#include "common/core/file.hpp"

namespace larkspur::s3 {
namespace {

// A file has the size of its header in 8 bytes, the header, and the objects in its order.
constexpr uint32_t kFormatVersion = 1;
constexpr std::string_view kExtension = ".batch";
constexpr size_t kPrefixSize = sizeof(uint64_t);
constexpr uint64_t kMaxHeaderSize = 4 * kMiB;
// Up to this, the manifest of a replay costs as much as the replay saves.
constexpr uint64_t kMinPackedSize = 3 * kMaxChunkSize;
// The last pack, two parity chunks, and a manifest with its mirror.
constexpr uint64_t kMaxUnpaidCount = 5;
constexpr size_t kMaxBatchCount = 2;
constexpr Duration kBatchLifetime = 24h;
constexpr Duration kExpiryInterval = 1h;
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

// The names sort by time.
std::string format_file_name(UnixTime time) {
  return fmt::format("{:020}{}", time.time_since_epoch() / 1us, kExtension);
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
  tasks_.spawn(expire_batches());
}

Task<> BatchSpool::expire_batches() {
  while (true) {
    const std::string oldest_name =
        format_file_name(job_.get_loop().get_unix_time() - kBatchLifetime);
    while (!batches_.empty() && batches_.front()->path.filename().string() < oldest_name)
      remove_batch(std::shared_ptr(batches_.front()));
    co_await sleep_for(job_.get_loop(), kExpiryInterval);
  }
}

void BatchSpool::add_batch(std::filesystem::path path, wire::SpooledBatch header) {
  const auto batch = std::make_shared<Batch>(std::move(path), std::move(header));
  uint64_t offset = kPrefixSize + batch->header.ByteSizeLong();
  for (const wire::SpooledBatch::Object& object : batch->header.objects()) {
    if (!split_path(object.key()).empty())
      batch->ranges[split_path(object.key())] = {offset, object.size()};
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
  running_batch_ = {directory_ / format_file_name(job_.get_loop().get_unix_time()),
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

Task<Result<Link>> BatchSpool::write_objects(const Batch& batch, WriteContext context) {
  TreeEditor editor(reader_, EditedEntry::make_directory(batch.header.bucket()));
  for (const auto& [names, range] : batch.ranges) {
    EditedEntry file{{.metadata = {.mode = 0644}}};
    CO_ASSIGN_OR_RETURN(file.content, co_await read_range(batch.path, range.first, range.second));
    CO_RETURN_IF_ERROR(co_await editor.set_entry(names, std::move(file)));
  }
  co_return co_await editor.write_tree(std::move(context));
}

// A commit pays in the order of its packs, and the first objects alone give the same first packs.
Task<Result<>> BatchSpool::select_paid_objects(std::shared_ptr<Batch> batch) {
  CO_ASSIGN_OR_RETURN(const VariantPolicy variants, co_await load_variant_policy(job_));
  auto& ranges = batch->ranges;
  while (true) {
    CountingSink sink(job_, variants, std::numeric_limits<uint64_t>::max());
    CO_RETURN_IF_ERROR(co_await write_objects(
        *batch, {job_.get_loop(), sink, job_.get_secret().derive_archive_key()}));
    if (sink.get_chunk_count() - sink.get_unpaid_count() <= kMinPackedSize / kMaxChunkSize) break;
    if (sink.get_unpaid_count() <= kMaxUnpaidCount) co_return {};
    const uint64_t unpaid_size = (sink.get_unpaid_count() - kMaxUnpaidCount) * kMaxChunkSize;
    for (uint64_t dropped_size = 0; dropped_size < unpaid_size && !ranges.empty();)
      dropped_size += ranges.extract(std::prev(ranges.end())).mapped().second;
  }
  ranges.clear();
  remove_batch(batch);
  co_return {};
}

Task<Result<Link>> BatchSpool::replay_batch(std::shared_ptr<Batch> batch) {
  const std::string& bucket = batch->header.bucket();
  CO_ASSIGN_OR_RETURN(const auto upload,
                      co_await StreamSink::open(job_, bucket, bucket, on_saved_));
  CO_ASSIGN_OR_RETURN(const Link link,
                      co_await write_objects(*batch, upload->make_write_context()));
  batch->upload = upload;
  co_return link;
}

template <typename T>
Task<Result<T>> BatchSpool::run_shared(std::optional<SharedResult<T>>& result,
                                       std::function<Task<Result<T>>()> start_task) {
  if (!result) tasks_.spawn(forward_result(start_task(), result.emplace(job_.get_loop())));
  const SharedResult<T> awaited = *result;
  Result<T> outcome = co_await awaited.wait_for_result();
  if (!outcome && result == awaited) result.reset();
  co_return outcome;
}

Task<Result<std::optional<BatchSpool::SavedObject>>> BatchSpool::save_interrupted_object(
    std::string bucket, std::string key, Payload content) {
  const std::vector<std::string> names = split_path(key);
  for (const std::shared_ptr<Batch>& batch : std::list(batches_)) {
    const auto range = batch->ranges.find(names);
    if (batch->header.bucket() != bucket || range == batch->ranges.end() ||
        range->second.second != content.get_size())
      continue;
    const auto spooled = co_await read_range(batch->path, range->second.first, content.get_size());
    if (!spooled || spooled->get_bytes() != content.get_bytes()) continue;
    const Result<> selection =
        co_await run_shared<void>(batch->selection, [&] { return select_paid_objects(batch); });
    if (!selection && is_temporary(selection.error().code))
      co_return std::unexpected(selection.error());
    if (!selection || !batch->ranges.contains(names)) continue;
    const Result<Link> link =
        co_await run_shared<Link>(batch->replay, [&] { return replay_batch(batch); });
    if (!link && is_temporary(link.error().code)) co_return std::unexpected(link.error());
    // After a refusal, the balance may still cover this object alone.
    if (!link) continue;
    CO_ASSIGN_OR_RETURN(Entry file, co_await reader_.open_entry({*link, key}));
    batch->ranges.erase(names);
    if (batch->ranges.empty()) remove_batch(batch);
    co_return SavedObject{std::move(file), std::exchange(batch->upload, nullptr)};
  }
  co_return std::nullopt;
}

}  // namespace larkspur::s3
