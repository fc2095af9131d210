#include "client/s3/spool.hpp"

namespace larkspur::s3 {
namespace {

constexpr uint64_t kMaxDefaultCapacity = 20 * kGiB;
constexpr size_t kMaxUploadCount = 1000;
constexpr uint64_t kMaxStreamCount = 16;
constexpr size_t kIdSize = 16;
constexpr Duration kUploadLifetime = 7 * 24h;
constexpr Duration kExpiryInterval = 1h;

Task<Result<>> remove_files(std::shared_ptr<MultipartUpload> upload) {
  co_return co_await upload->remove_files();
}

}  // namespace

Result<std::unique_ptr<Spool>> Spool::open(BucketStore& store, const std::filesystem::path& path,
                                           std::optional<uint64_t> capacity) {
  RETURN_IF_ERROR(ensure_directory(path));
  Result<LockFile> lock = LockFile::acquire(path / "lock");
  if (!lock && lock.error().code == ErrorCode::kBusy)
    return make_error(ErrorCode::kBusy, "another endpoint uses the spool '{}'; see --spool-dir",
                      path.string());
  if (!lock) return std::unexpected(lock.error());
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_file_names(path));
  std::map<std::string, SpoolDirectory::Content> contents;
  uint64_t used_size = 0;
  for (const std::string& id : names) {
    if (decode_hex(id).value_or("").size() != kIdSize) continue;
    const SpoolDirectory directory{path / id};
    Result<SpoolDirectory::Content> content = directory.load_content();
    if (!content && (content.error().code == ErrorCode::kNotFound ||
                     content.error().code == ErrorCode::kCorruptData)) {
      RETURN_IF_ERROR(directory.remove_upload());
      continue;
    }
    ASSIGN_OR_RETURN(contents[id], std::move(content));
    for (const auto& [number, part] : contents[id].parts)
      used_size += part.file_name().empty() ? 0 : part.size();
  }
  std::error_code error;
  const uint64_t free_size = std::filesystem::space(path, error).available;
  if (error) return make_file_error(error, "measure the free space of", path);
  auto spool = std::make_unique<Spool>(
      store, path, capacity.value_or(std::min((free_size + used_size) / 2, kMaxDefaultCapacity)),
      *std::move(lock));
  for (auto& [id, content] : contents) spool->add_upload(id, std::move(content));
  return spool;
}

Spool::Spool(BucketStore& store, std::filesystem::path path, uint64_t capacity, LockFile lock)
    : store_(store),
      loop_(store.get_job().get_loop()),
      path_(std::move(path)),
      lock_(std::move(lock)),
      space_(loop_, store.get_outages(), capacity, std::bind_front(&Spool::resume_uploads, this)),
      stream_slots_(loop_, kMaxStreamCount),
      tasks_(loop_) {
  tasks_.spawn(expire_uploads());
}

void Spool::add_upload(const std::string& id, SpoolDirectory::Content content) {
  uploads_[id] =
      std::make_shared<MultipartUpload>(MultipartUpload::Services{store_, space_, stream_slots_},
                                        SpoolDirectory{path_ / id}, std::move(content));
}

void Spool::resume_uploads() {
  for (const auto& [id, upload] : uploads_) upload->resume_stream();
}

Task<Outcome<std::string>> Spool::create_upload(wire::SpooledUpload record) {
  if (uploads_.size() >= kMaxUploadCount)
    co_return make_failure(kSlowDown, "{} multipart uploads are unfinished; abort some",
                           uploads_.size());
  std::string id = encode_hex(store_.get_job().get_random().generate_bytes(kIdSize));
  record.set_unix_time_s(to_unix_seconds(loop_.get_unix_time()));
  CO_RETURN_IF_ERROR(co_await run_offloaded(
      loop_, WorkKind::kBlockingIo,
      std::bind_front(&SpoolDirectory::create_upload, SpoolDirectory{path_ / id}, record)));
  add_upload(id, {std::move(record)});
  co_return id;
}

Task<Outcome<>> Spool::remove_upload(std::string id) {
  auto upload = uploads_.extract(id);
  if (!upload) co_return {};
  const SharedResult<void> result(loop_);
  tasks_.spawn(forward_result(remove_files(std::move(upload.mapped())), result));
  CO_RETURN_IF_ERROR(co_await result.wait_for_result());
  co_return {};
}

Task<> Spool::expire_uploads() {
  while (true) {
    co_await sleep_for(loop_, kExpiryInterval);
    std::vector<std::string> ids;
    for (const auto& [id, upload] : uploads_) {
      int64_t time_s = upload->get_record().unix_time_s();
      for (const auto& [number, part] : upload->get_parts())
        time_s = std::max(time_s, part->record.unix_time_s());
      // A running request holds another reference.
      if (upload.use_count() == 1 &&
          time_s < to_unix_seconds(loop_.get_unix_time() - kUploadLifetime))
        ids.push_back(id);
    }
    for (const std::string& id : ids) co_await remove_upload(id);
  }
}

}  // namespace larkspur::s3
