#pragma once

#include <list>

#include "client/s3/object.hpp"
#include "client/source_upload/stream_sink.hpp"
#include "wire/s3.pb.h"

namespace larkspur::s3 {

// Keeps the small objects of a commit on disk until it has succeeded. Their packs depend on which
// objects share a commit, so only the same set gives the chunks that an interrupted one has paid
// for. A failure of the disk costs only those payments.
class BatchSpool {
 public:
  using Objects = std::map<std::string, Payload>;  // By key.

  struct SavedObject {
    Entry file;
    std::shared_ptr<StreamSink> upload;  // Null for all but the first object of a batch.
  };

  BatchSpool(Job& job, ArchiveReader& reader, StreamSink::Observer on_saved)
      : job_(job), reader_(reader), on_saved_(std::move(on_saved)), tasks_(job.get_loop()) {}

  // Reads the batches of earlier runs. The caller holds the lock of `directory`. Blocks.
  void open_directory(std::filesystem::path directory);

  // Precedes each attempt of a commit.
  Task<> begin_batch(std::string bucket, Objects objects);
  void end_batch(bool is_interrupted);

  // If an interrupted commit had `content` at `key`, and has paid for it, saves all its paid
  // objects and returns this one. The caller must check its bytes, since the spool is not durable.
  Task<Result<std::optional<SavedObject>>> save_interrupted_object(std::string bucket,
                                                                   std::string key,
                                                                   Payload content);

 private:
  struct Batch {
    std::filesystem::path path;
    wire::SpooledBatch header;
    // The offsets and sizes of the unclaimed objects, in the order of their packs.
    std::map<std::vector<std::string>, std::pair<uint64_t, uint64_t>> ranges{};
    std::optional<SharedResult<void>> selection{};
    std::optional<SharedResult<Link>> replay{};
    std::shared_ptr<StreamSink> upload{};
  };

  void add_batch(std::filesystem::path path, wire::SpooledBatch header);
  void remove_batch(const std::shared_ptr<Batch>& batch);
  Task<Result<Payload>> read_range(std::filesystem::path path, uint64_t offset, uint64_t size);
  Task<Result<>> write_batch(Objects objects);
  Task<Result<Link>> write_objects(const Batch& batch, WriteContext context);
  // Drops the last objects until the others need only a few unpaid chunks.
  Task<Result<>> select_paid_objects(std::shared_ptr<Batch> batch);
  // Runs `start_task` once for all callers, and again after a failure.
  template <typename T>
  Task<Result<T>> run_shared(std::optional<SharedResult<T>>& result,
                             std::function<Task<Result<T>>()> start_task);
  Task<> expire_batches();
  Task<Result<Link>> replay_batch(std::shared_ptr<Batch> batch);

  Job& job_;
  ArchiveReader& reader_;
  StreamSink::Observer on_saved_;
  std::filesystem::path directory_;
  std::optional<Batch> running_batch_;
  std::list<std::shared_ptr<Batch>> batches_;  // The interrupted ones, oldest first.
  TaskScope tasks_;
};

}  // namespace larkspur::s3
