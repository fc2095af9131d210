#pragma once

#include "client/archive/range_reader.hpp"
#include "client/network_session/job.hpp"

namespace larkspur::s3 {

// Reads stored objects from the nodes, before an answer promises that they have them. That also
// restores the chunks that parity can rebuild.
class ContentChecker final : private ChunkSource {
 public:
  explicit ContentChecker(Job& job) : job_(job) {}

  Task<Result<>> check_readable(Entry file);
  // Returns whether `file` is readable, has parity, and has the bytes `content`.
  Task<Result<bool>> has_content(Entry file, Payload content);

 private:
  // Unlike the Job, it does not wait for minutes for a lost chunk.
  Task<Result<Payload>> fetch_chunk(ChunkAddress address) override {
    return job_.get_client().fetch_chunk(address);
  }
  Task<Result<Payload>> fetch_redundant_chunk(ChunkAddress address,
                                              const std::function<void()>& on_overdue) override;
  Task<Result<>> restore_chunk(ChunkAddress address, Payload chunk) override {
    return job_.restore_chunk(address, std::move(chunk));
  }

  // Concurrent checks share the packs in one reader's cache, but none relies on an old fetch.
  std::shared_ptr<ArchiveReader> open_reader();
  // Reads all of `file`, or until `accepts_bytes` is false for its next bytes.
  Task<Result<bool>> read_file(ArchiveReader& reader, Entry file,
                               std::function<bool(std::string_view)> accepts_bytes);
  Task<Result<bool>> compare_file(Entry file, Payload content);

  Job& job_;
  std::weak_ptr<ArchiveReader> reader_;
  TimePoint reader_open_time_;
  size_t read_count_ = 0;
};

}  // namespace larkspur::s3
