#pragma once

#include <map>
#include <vector>

#include "client/client.hpp"

// Drives a Client over a whole synthetic file, as the command line does over a real one.
namespace larkspur::sim {

struct TestFile {
  // Different variants of a chunk have different addresses, as under different variant keys.
  Payload make_payload(size_t chunk_index, int variant_index) const;

  std::string name;
  size_t chunk_count = 1;
  size_t chunk_size = kMaxChunkSize;  // For links and disks; the real bytes are few.
};

struct UploadedChunk {
  ChunkAddress address;
  SavedChunk saved;
};

// The variant index of each chunk that has used one. A rerun passes the same object, which stands
// for the choices recorded with the account.
using VariantChoices = std::map<size_t, int>;

// Returns the chunks in file order, or the first error.
Task<Result<std::vector<UploadedChunk>>> upload_file(EventLoop& loop, Client& client, TestFile file,
                                                     VariantChoices& variants);

// Consumes the chunks in file order, with a bounded read-ahead. Returns the first error.
Task<Result<>> download_file(EventLoop& loop, Client& client, std::vector<ChunkAddress> addresses);

std::vector<ChunkAddress> list_addresses(const std::vector<UploadedChunk>& chunks);

}  // namespace larkspur::sim
