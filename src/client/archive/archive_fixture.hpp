#pragma once

#include <gmock/gmock.h>

#include <fstream>
#include <map>
#include <set>

#include "client/archive/range_reader.hpp"
#include "client/archive/restore.hpp"
#include "client/archive/writer.hpp"
#include "common/core/random.hpp"
#include "testing/support/temporary_directory.hpp"
#include "testing/support/virtual_loop.hpp"

namespace larkspur {

// A network in memory. Chunks complete out of order.
class MemoryChunks final : public ChunkSink, public ChunkSource {
 public:
  static constexpr Duration kFetchDelay = 100ms;

  explicit MemoryChunks(EventLoop& loop) : loop_(loop), window_(loop, 16) {}
  MemoryChunks(const MemoryChunks&) = delete;
  MemoryChunks& operator=(const MemoryChunks&) = delete;

  Task<Semaphore::Permit> reserve_chunk() override { return window_.acquire(); }

  // Takes the first variant for which before_store does not fail with kNoAgreement.
  Task<Result<ChunkReference>> store_chunk(ChunkAddress address, Payload chunk,
                                           ReferenceCallback on_paid) override {
    EXPECT_EQ(compute_chunk_address(chunk.get_bytes()), address);
    EXPECT_LE(chunk.get_size(), kMaxChunkSize);
    co_await sleep_for(loop_, random_.add_jitter(1s));
    for (uint8_t variant = 0;; ++variant) {
      const Payload payload = apply_variant(chunk, variant);
      if (variant > 0) address = compute_chunk_address(payload.get_bytes());
      if (abandoned.contains(address)) continue;
      const Result<> agreement = before_store(address);
      if (!agreement && agreement.error().code == ErrorCode::kNoAgreement &&
          variant + 1 < kVariantCount) {
        abandoned.insert(address);
        continue;
      }
      CO_RETURN_IF_ERROR(agreement);
      on_paid({address, variant});
      CO_RETURN_IF_ERROR(co_await after_payment(address));
      if (chunks.emplace(address, payload).second) store_order.push_back(address);
      co_return ChunkReference{address, variant};
    }
  }

  Task<Result<Payload>> fetch_chunk(ChunkAddress address) override {
    co_await sleep_for(loop_, kFetchDelay);
    ++fetch_count;
    if (chunks.contains(address)) co_return chunks.at(address);
    co_return make_error(ErrorCode::kUnavailable, "chunk {} is unavailable", address.to_hex());
  }

  Task<Result<>> restore_chunk(ChunkAddress address, Payload chunk) override {
    EXPECT_EQ(compute_chunk_address(chunk.get_bytes()), address);
    CO_RETURN_IF_ERROR(before_store(address));
    chunks.emplace(address, chunk);
    co_return {};
  }

  FetchRank add_fetch_rank(const ChunkAddress& /*address*/, size_t rank) override {
    auto handle = std::make_shared<size_t>(rank);
    fetch_ranks_.emplace_back(handle);
    return handle;
  }

  // Returns the existing ranks in the order of their creation.
  std::vector<size_t> list_fetch_ranks() const {
    std::vector<size_t> ranks;
    for (const auto& handle : fetch_ranks_) {
      if (const FetchRank rank = handle.lock()) ranks.push_back(*rank);
    }
    return ranks;
  }

  std::map<ChunkAddress, Payload> chunks;
  std::vector<ChunkAddress> store_order;
  std::set<ChunkAddress> abandoned;
  size_t fetch_count = 0;
  std::function<Result<>(const ChunkAddress&)> before_store = [](const auto&) {
    return Result<>();
  };
  std::function<Task<Result<>>(const ChunkAddress&)> after_payment = [this](const auto&) {
    return finish_transfer(random_.add_jitter(1s), {});
  };

  Task<Result<>> finish_transfer(Duration duration, Result<> result) {
    co_await sleep_for(loop_, duration);
    co_return result;
  }

 private:
  EventLoop& loop_;
  SeededRandom random_{1};
  Semaphore window_;
  std::vector<std::weak_ptr<size_t>> fetch_ranks_;
};

class ArchiveTest : public testing::Test {
 protected:
  ArchiveTest() { std::filesystem::create_directory(source); }

  // Writes `size` random bytes below `source`, and returns them.
  std::string create_file(const std::string& path, size_t size) {
    std::filesystem::create_directories((source / path).parent_path());
    std::string bytes(size, '\0');
    apply_keystream(random.generate_id<CipherKey>(), bytes, bytes.data());
    std::ofstream(source / path, std::ios::binary) << bytes;
    return bytes;
  }

  Result<Link> write_source(const std::filesystem::path& path) {
    ASSIGN_OR_RETURN(const auto snapshot, loop.run_task(SourceSnapshot::scan_tree(loop, path)));
    auto link = loop.run_task(write_tree({loop, network, secret_key}, snapshot));
    EXPECT_LE(network.chunks.size() - std::exchange(chunk_count_, network.chunks.size()),
              estimate_max_chunk_count(snapshot));
    return link;
  }

  Result<Entry> open_entry(const Link& link, const std::string& path = "") {
    ArchiveReader reader(loop, network);
    return loop.run_task(reader.open_entry({link, path}));
  }

  Result<FailureList> restore(const Link& link, RestoreOptions options = {}) {
    ArchiveReader reader(loop, network);
    ASSIGN_OR_RETURN(const Entry root, loop.run_task(reader.open_entry({link, ""})));
    ASSIGN_OR_RETURN(restored,
                     loop.run_task(restore_tree(reader, root, output, std::move(options))));
    return restored.failures;
  }

  // Removes the mirror or the parity from which the chunk of `slice` could be rebuilt.
  void remove_redundancy(const Slice& slice) {
    if (slice.mirror) network.chunks.erase(slice.mirror->address);
    if (!slice.stripe) return;
    ChunkLoader loader(loop, network);
    const Stripe stripe = loop.run_task(loader.read_stripe(*slice.stripe)).value();
    for (const StripeMember& member : std::span(stripe.members).subspan(stripe.data_count)) {
      network.chunks.erase(member.chunk.address);
    }
  }

  Result<std::string> read_range(const Link& link, const std::string& path, uint64_t offset,
                                 uint64_t length) {
    ArchiveReader reader(loop, network);
    ASSIGN_OR_RETURN(const Entry file, loop.run_task(reader.open_entry({link, path})));
    RangeReader range(reader, file, offset, length);
    std::string bytes;
    while (true) {
      ASSIGN_OR_RETURN(const Payload part, loop.run_task(range.read_next(4)));
      if (part.get_size() == 0) return bytes;
      bytes += part.get_bytes();
    }
  }

  VirtualLoop loop;
  SeededRandom random{2};
  MemoryChunks network{loop};
  CipherKey secret_key = random.generate_id<CipherKey>();
  TemporaryDirectory directory;
  std::filesystem::path source = directory.get_path() / "source";
  std::filesystem::path output = directory.get_path() / "output";
  RestoreResult restored;  // Of the last call of restore.

 private:
  size_t chunk_count_ = 0;
};

template <typename T>
std::string_view get_outcome(const Result<T>& result) {
  return result ? "ok" : get_error_name(result.error().code);
}

}  // namespace larkspur
