#pragma once

#include "client/app/command_context.hpp"
#include "client/cache/caching_source.hpp"

namespace larkspur::client_app {

// Reads the chunks that the home's cache has, pinned ones too, and fetches the others. It adds none
// to the cache, so that a restore does not evict an editor's clips.
class CachedReader {
 public:
  explicit CachedReader(Job& job)
      : source_(job.get_loop(), job, nullptr), reader_(job.get_loop(), source_) {}

  // Without a usable cache, all chunks come from the nodes.
  Task<> open_cache(const CommandContext& context);
  ArchiveReader& get_reader() { return reader_; }

 private:
  cache::CachingSource source_;
  ArchiveReader reader_;
};

}  // namespace larkspur::client_app
