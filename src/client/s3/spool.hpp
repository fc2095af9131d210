#pragma once

#include "client/home/home_locks.hpp"
#include "client/s3/multipart_upload.hpp"

namespace larkspur::s3 {

// The unfinished multipart uploads of one endpoint. They survive its restart, and end a week after
// their last part.
class Spool {
 public:
  using Uploads = std::map<std::string, std::shared_ptr<MultipartUpload>>;  // By id.

  // Blocks. Fails with kBusy if another process uses `path`. Without a `capacity`, it takes half of
  // the disk's free space, up to 20 GiB.
  static Result<std::unique_ptr<Spool>> open(BucketStore& store, const std::filesystem::path& path,
                                             std::optional<uint64_t> capacity);
  Spool(BucketStore& store, std::filesystem::path path, uint64_t capacity, LockFile lock);

  const SpoolSpace& get_space() const { return space_; }
  const Uploads& get_uploads() const { return uploads_; }

  // Returns its id.
  Task<Outcome<std::string>> create_upload(wire::SpooledUpload record);
  // Continues if the Task is cancelled.
  Task<Outcome<>> remove_upload(std::string id);

 private:
  void add_upload(const std::string& id, SpoolDirectory::Content content);
  // A tool may never return to an upload of an earlier process. Resuming one reads its saved parts
  // from the network, so that waits until its space is needed.
  void resume_uploads();
  Task<> expire_uploads();

  BucketStore& store_;
  EventLoop& loop_;
  std::filesystem::path path_;
  LockFile lock_;
  SpoolSpace space_;
  Semaphore stream_slots_;
  Uploads uploads_;
  TaskScope tasks_;
};

}  // namespace larkspur::s3
