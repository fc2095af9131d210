#pragma once

#include <map>
#include <vector>

#include "client/chunk_transfer/client.hpp"

// Drives a Client over size-only chunks, so that a test of links or payments can move gigabytes
// without encrypting them. Tests of trees and catalogs use Account.
namespace larkspur::sim {

struct TestFile {
  Payload make_payload(size_t chunk_index, uint8_t variant = 0) const;

  std::string name;
  size_t chunk_count = 1;
  size_t chunk_size = kMaxChunkSize;  // For links and disks; the real bytes are few.
};

struct UploadedChunk {
  ChunkAddress address;
  SavedChunk saved;
};

// Receives the variant of each saved chunk that has one above 0, by the index of the chunk.
using VariantChoices = std::map<size_t, int>;

// Returns the chunks in file order, or the first error.
Task<Result<std::vector<UploadedChunk>>> upload_file(EventLoop& loop, Client& client, TestFile file,
                                                     VariantChoices& variants,
                                                     SaveOptions options = {});

// Consumes the chunks in file order, with a bounded read-ahead. Returns the first error.
Task<Result<>> download_file(EventLoop& loop, Client& client, std::vector<ChunkAddress> addresses);

std::vector<ChunkAddress> list_addresses(const std::vector<UploadedChunk>& chunks);

}  // namespace larkspur::sim
