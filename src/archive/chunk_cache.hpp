#pragma once

#include <list>
#include <map>

#include "archive/chunk_io.hpp"
#include "archive/manifest.hpp"
#include "core/shared_result.hpp"
#include "core/task_scope.hpp"

namespace larkspur {

// Fetches chunks, converts them to variant 0, and keeps the `capacity` most recently used ones.
class ChunkCache {
 public:
  ChunkCache(EventLoop& loop, ChunkSource& source, size_t capacity)
      : loop_(loop), source_(source), capacity_(capacity), prefetches_(loop) {}

  // Concurrent readers share one fetch. It is cancelled with the last of them, so that a player
  // that seeks does not wait behind its earlier read-ahead.
  Task<Result<Payload>> read_chunk(ChunkReference reference);
  void prefetch_chunk(const ChunkReference& reference);

 private:
  struct Item {
    ChunkReference reference;
    Payload chunk;
  };
  struct Fetch {
    explicit Fetch(EventLoop& loop) : result(loop) {}
    SharedResult<Payload> result;
    size_t reader_count = 0;
    Task<> task;
  };

  Task<Result<Payload>> fetch_and_keep(ChunkReference reference);

  EventLoop& loop_;
  ChunkSource& source_;
  size_t capacity_;
  std::list<Item> items_;  // The most recently used first.
  std::map<ChunkReference, Fetch> fetches_;
  TaskScope prefetches_;
};

}  // namespace larkspur
