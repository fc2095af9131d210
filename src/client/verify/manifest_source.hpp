#pragma once

#include "client/network_session/job.hpp"

namespace larkspur {

// Returns whether each node that should hold the chunk answers that it has none. It does not retry
// the fetch.
Task<Result<bool>> is_chunk_lost(Job& job, ChunkAddress address);

// Fetches as its Job does, but fails as soon as a probe shows that a chunk has no holder. The
// retries of a read outlast the time that `ls` has for known damage.
class ManifestSource final : public ChunkSource {
 public:
  explicit ManifestSource(Job& job) : job_(job) {}

  Task<Result<Payload>> fetch_chunk(ChunkAddress address) override;
  Task<Result<>> restore_chunk(ChunkAddress address, Payload chunk) override {
    return job_.restore_chunk(address, std::move(chunk));
  }

 private:
  Task<Result<Payload>> wait_for_loss(ChunkAddress address);

  Job& job_;
};

}  // namespace larkspur
