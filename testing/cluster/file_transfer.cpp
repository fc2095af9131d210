#include "testing/cluster/file_transfer.hpp"

#include "common/core/check.hpp"
#include "common/core/task_scope.hpp"

namespace larkspur::sim {
namespace {

struct Upload {
  Client& client;
  TestFile file;
  VariantChoices& variants;
  SaveOptions options;
  std::vector<UploadedChunk> chunks;
  std::optional<Error> error;
};

Task<> upload_chunk(Upload& upload, size_t index, Semaphore::Permit /*permit*/) {
  if (upload.error) co_return;
  const Payload payload = upload.file.make_payload(index);
  Result<SavedChunk> saved = co_await upload.client.save_chunk(
      compute_chunk_address(payload.get_bytes()), payload, upload.options);
  if (saved) {
    if (saved->reference.variant > 0) upload.variants[index] = saved->reference.variant;
    upload.chunks[index] = {saved->reference.address, *std::move(saved)};
  } else if (!upload.error) {
    upload.error = saved.error();
  }
}

Task<> fetch_into(Client& client, ChunkAddress address, Result<>& result) {
  const Result<Payload> payload = co_await client.fetch_chunk(address);
  check_invariant(!payload || compute_chunk_address(payload->get_bytes()) == address,
                  "a fetched chunk hashes to its address");
  if (result && !payload) result = std::unexpected(payload.error());
}

}  // namespace

Payload TestFile::make_payload(size_t chunk_index, uint8_t variant) const {
  return apply_variant(
      Payload::make_size_only(fmt::format("{}/{}/0", name, chunk_index), chunk_size), variant);
}

Task<Result<std::vector<UploadedChunk>>> upload_file(EventLoop& loop, Client& client, TestFile file,
                                                     VariantChoices& variants,
                                                     SaveOptions options) {
  Upload upload{
      client,      file, variants, std::move(options), std::vector<UploadedChunk>(file.chunk_count),
      std::nullopt};
  TaskScope saves(loop);
  Semaphore::Permit input;
  for (size_t index = 0; index < file.chunk_count && !upload.error; ++index) {
    input = client.announce_input(file.chunk_count - index);
    saves.spawn(
        upload_chunk(upload, index, co_await client.acquire_upload_permit(file.chunk_size)));
  }
  input = {};
  while (saves.get_task_count() > 0 && !upload.error) {
    co_await saves.wait_until_fewer_than(saves.get_task_count());
  }
  if (upload.error) co_return std::unexpected(*upload.error);
  co_return std::move(upload.chunks);
}

Task<Result<>> download_file(EventLoop& loop, Client& client, std::vector<ChunkAddress> addresses) {
  Result<> result;
  TaskScope fetches(loop);
  for (size_t index = 0; index < addresses.size() && result; ++index) {
    fetches.spawn(fetch_into(client, addresses[index], result));
    co_await fetches.wait_until_fewer_than(client.get_read_ahead_bytes() / kMaxChunkSize);
  }
  while (fetches.get_task_count() > 0 && result) {
    co_await fetches.wait_until_fewer_than(fetches.get_task_count());
  }
  co_return result;
}

std::vector<ChunkAddress> list_addresses(const std::vector<UploadedChunk>& chunks) {
  std::vector<ChunkAddress> addresses;
  addresses.reserve(chunks.size());
  for (const UploadedChunk& chunk : chunks) addresses.push_back(chunk.address);
  return addresses;
}

}  // namespace larkspur::sim
