#include "testing/cluster/file_transfer.hpp"

#include "core/check.hpp"
#include "core/task_scope.hpp"

namespace larkspur::sim {
namespace {

constexpr size_t kReadAheadCount = 256;

struct Upload {
  Client& client;
  TestFile file;
  VariantChoices& variants;
  std::vector<UploadedChunk> chunks;
  std::optional<Error> error;
};

Task<> upload_chunk(Upload& upload, size_t index, Semaphore::Permit /*permit*/) {
  if (upload.error) co_return;
  const Payload payload = upload.file.make_payload(index);
  Result<SavedChunk> saved =
      co_await upload.client.save_chunk(compute_chunk_address(payload.get_bytes()), payload);
  if (saved) {
    if (saved->reference.variant > 0) upload.variants[index] = saved->reference.variant;
    upload.chunks[index] = {saved->reference.address, *std::move(saved)};
  } else if (!upload.error) {
    upload.error = saved.error();
  }
}

Task<> fetch_into(Client& client, ChunkAddress address, std::optional<Result<>>& result,
                  Condition& finished) {
  const Result<Payload> payload = co_await client.fetch_chunk(address);
  check_invariant(!payload || compute_chunk_address(payload->get_bytes()) == address,
                  "a fetched chunk hashes to its address");
  result = payload ? Result<>() : std::unexpected(payload.error());
  finished.notify_all();
}

}  // namespace

Payload TestFile::make_payload(size_t chunk_index, uint8_t variant) const {
  return apply_variant(
      Payload::make_size_only(fmt::format("{}/{}/0", name, chunk_index), chunk_size), variant);
}

Task<Result<std::vector<UploadedChunk>>> upload_file(EventLoop& loop, Client& client, TestFile file,
                                                     VariantChoices& variants) {
  Upload upload{client, file, variants, std::vector<UploadedChunk>(file.chunk_count), std::nullopt};
  TaskScope saves(loop);
  Semaphore::Permit input = client.announce_input();
  for (size_t index = 0; index < file.chunk_count && !upload.error; ++index) {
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
  std::vector<std::optional<Result<>>> results(addresses.size());
  Condition finished(loop);
  TaskScope fetches(loop);
  size_t next_index = 0;
  for (size_t index = 0; index < addresses.size(); ++index) {
    for (; next_index < std::min(addresses.size(), index + kReadAheadCount); ++next_index) {
      fetches.spawn(fetch_into(client, addresses[next_index], results[next_index], finished));
    }
    while (!results[index]) co_await finished.wait();
    CO_RETURN_IF_ERROR(*results[index]);
  }
  co_return {};
}

std::vector<ChunkAddress> list_addresses(const std::vector<UploadedChunk>& chunks) {
  std::vector<ChunkAddress> addresses;
  addresses.reserve(chunks.size());
  for (const UploadedChunk& chunk : chunks) addresses.push_back(chunk.address);
  return addresses;
}

}  // namespace larkspur::sim
