#pragma once

#include <list>
#include <map>

#include "client/archive/chunk_io.hpp"

namespace larkspur::s3 {

// Keeps the most recently used chunks, up to a total size. The blocks of a bucket are spread over
// the small manifest chunks of many commits.
class ManifestCache final : public ChunkSource {
 public:
  explicit ManifestCache(ChunkSource& source) : source_(source) {}

  Task<Result<Payload>> fetch_chunk(ChunkAddress address) override {
    return read_through(address, source_.fetch_chunk(address));
  }
  Task<Result<Payload>> fetch_redundant_chunk(ChunkAddress address,
                                              const std::function<void()>& on_overdue) override {
    return read_through(address, source_.fetch_redundant_chunk(address, on_overdue));
  }
  Task<Result<>> restore_chunk(ChunkAddress address, Payload chunk) override {
    return source_.restore_chunk(address, std::move(chunk));
  }

  // A StreamSink::Observer.
  void record_saved_chunk(const ChunkReference& reference, const Payload& chunk, bool is_manifest);

 private:
  using Items = std::list<std::pair<ChunkAddress, Payload>>;

  Task<Result<Payload>> read_through(ChunkAddress address, Task<Result<Payload>> fetch);
  void add_chunk(const ChunkAddress& address, const Payload& chunk);

  ChunkSource& source_;
  Items items_;  // The most recently used first.
  std::map<ChunkAddress, Items::iterator> positions_;
  uint64_t size_ = 0;
};

}  // namespace larkspur::s3
