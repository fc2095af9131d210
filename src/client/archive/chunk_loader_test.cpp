#include "client/archive/chunk_loader.hpp"

#include "client/archive/archive_fixture.hpp"
#include "client/archive/graft.hpp"
#include "client/archive/repair.hpp"

namespace larkspur {
namespace {

constexpr Duration kOverdueDelay = 3s;
constexpr Duration kRetryDuration = 2min;

class RetryingSource final : public ChunkSource {
 public:
  RetryingSource(EventLoop& loop, MemoryChunks& network) : loop_(loop), network_(network) {}

  Task<Result<Payload>> fetch_chunk(ChunkAddress address) override {
    return retry_fetch(address, [] {});
  }
  Task<Result<Payload>> fetch_redundant_chunk(ChunkAddress address,
                                              const std::function<void()>& on_overdue) override {
    return retry_fetch(address, on_overdue);
  }
  Task<Result<>> restore_chunk(ChunkAddress address, Payload chunk) override {
    return network_.restore_chunk(address, std::move(chunk));
  }

 private:
  Task<Result<Payload>> retry_fetch(ChunkAddress address, std::function<void()> on_overdue) {
    for (const TimePoint start_time = loop_.get_time();;) {
      auto chunk = co_await network_.fetch_chunk(address);
      if (chunk || loop_.get_time() - start_time >= kRetryDuration) co_return chunk;
      if (loop_.get_time() - start_time >= kOverdueDelay) on_overdue();
    }
  }

  EventLoop& loop_;
  MemoryChunks& network_;
};

class ChunkLoaderTest : public ArchiveTest {
 protected:
  // Returns the first piece of a new file, whose stripe has one parity chunk.
  Slice save_damaged_file(size_t lost_chunk_count) {
    create_file("clip", 3 * kMiB);
    LeafCursor leaves(reader, open_entry(write_source(source).value(), "clip").value());
    std::vector<Slice> pieces;
    while (pieces.size() < lost_chunk_count) {
      pieces.push_back(loop.run_task(leaves.read_next()).value()->span.slice);
      lost_chunks.insert(*network.chunks.find(pieces.back().chunk.address));
    }
    return pieces.front();
  }

  std::string_view read_after_loss(const Slice& piece) {
    for (const auto& [address, chunk] : lost_chunks) network.chunks.erase(address);
    const TimePoint start_time = loop.get_time();
    const Result<Payload> bytes = loop.run_task(reader.read_piece(piece));
    elapsed_time = loop.get_time() - start_time;
    return get_outcome(bytes);
  }

  RetryingSource retrying_source{loop, network};
  ArchiveReader reader{loop, retrying_source};
  std::map<ChunkAddress, Payload> lost_chunks;
  Duration elapsed_time{};
};

TEST_F(ChunkLoaderTest, ALostStripeFailsAfterOneRetryDuration) {
  EXPECT_EQ(read_after_loss(save_damaged_file(2)), "unavailable");
  EXPECT_NEAR(to_seconds(elapsed_time), to_seconds(kRetryDuration + kOverdueDelay), 1);
}

TEST_F(ChunkLoaderTest, ARebuildWaitsNeitherForRetriesNorForLostStripes) {
  const std::array pieces = {save_damaged_file(2), save_damaged_file(2), save_damaged_file(2)};
  const Slice rebuildable_piece = save_damaged_file(1);
  for (const auto& [address, chunk] : lost_chunks) network.chunks.erase(address);
  TaskScope reads(loop);
  for (const Slice& piece : pieces)
    reads.spawn(forward_result(reader.read_piece(piece), SharedResult<Payload>(loop)));
  loop.run_for(10s);
  EXPECT_EQ(read_after_loss(rebuildable_piece), "ok");
  EXPECT_LT(elapsed_time, kOverdueDelay + 1s);
}

TEST_F(ChunkLoaderTest, ChunksThatReturnDuringTheRebuildAreUsed) {
  const Slice piece = save_damaged_file(3);
  Timer outage_end(loop);
  outage_end.schedule(1min, [this] { network.chunks.merge(lost_chunks); });
  EXPECT_EQ(read_after_loss(piece), "ok");
}

TEST_F(ChunkLoaderTest, ALateChunkDoesNotFailTheSharedRebuildOfALostOne) {
  const Slice late_piece = save_damaged_file(2);
  LeafCursor leaves(reader, open_entry(write_source(source).value(), "clip").value(), kMiB);
  const Slice lost_piece = loop.run_task(leaves.read_next()).value()->span.slice;
  for (const auto& [address, chunk] : lost_chunks) network.chunks.erase(address);
  TaskScope reads(loop);
  reads.spawn(forward_result(reader.read_piece(late_piece), SharedResult<Payload>(loop)));
  loop.run_for(1s);
  Timer arrival(loop);
  arrival.schedule(10s,
                   [&] { network.chunks.insert(*lost_chunks.find(late_piece.chunk.address)); });
  EXPECT_EQ(read_after_loss(lost_piece), "ok");
  EXPECT_LT(elapsed_time, 15s);
}

TEST_F(ChunkLoaderTest, APieceQueueRanksFetchesByTheirPosition) {
  const Slice piece = save_damaged_file(1);
  ArchiveReader direct_reader(loop, network);
  PieceQueue queue(direct_reader);
  queue.set_window(3);
  for (int count = 0; count < 5; ++count) queue.push_piece(piece);
  queue.pop_first();
  EXPECT_THAT(network.list_fetch_ranks(), testing::ElementsAre(0, 1, 2));
}

TEST_F(ChunkLoaderTest, ARepairAwaitsALostStripeOnce) {
  save_damaged_file(3);
  const Link link = write_source(source).value();
  std::set<ChunkAddress> missing;
  for (const auto& [address, chunk] : lost_chunks) {
    network.chunks.erase(address);
    missing.insert(address);
  }
  const auto count_lost_chunks = [&] {
    return loop.run_task(restore_missing_chunks(loop, retrying_source, {link, ""}, missing))
        .value()
        .size();
  };
  const TimePoint start_time = loop.get_time();
  EXPECT_EQ(count_lost_chunks(), 3);
  EXPECT_LT(loop.get_time() - start_time, kRetryDuration * 3 / 2);

  // All but the last chunk have returned since they were found missing.
  network.chunks.insert(lost_chunks.begin(), std::prev(lost_chunks.end()));
  EXPECT_EQ(count_lost_chunks(), 0);
}

TEST_F(ChunkLoaderTest, AnOutageFailsOneDirectoryOfARestorePerRetryDuration) {
  for (int index = 0; index < 1200; ++index) create_file(fmt::format("{}/{}", index % 6, index), 1);
  const Link card = write_source(source).value();
  lost_chunks = network.chunks;
  // The listing of this root is in another chunk than those of its six directories.
  std::optional<Link> project;
  for (int index = 0; index < 6; ++index) {
    const auto point = loop.run_task(GraftPoint::open(reader, project, "film", "")).value();
    const Entry entry = open_entry(card, std::to_string(index)).value();
    project = loop.run_task(point.add_entry({loop, network, secret_key}, entry)).value().link;
  }
  for (const auto& [address, chunk] : lost_chunks) network.chunks.erase(address);
  Timer outage_end(loop);
  outage_end.schedule(kRetryDuration * 3 / 2, [&] { network.chunks.merge(lost_chunks); });
  ArchiveReader cold_reader(loop, retrying_source);
  const Entry root = open_entry(*project).value();
  EXPECT_EQ(loop.run_task(restore_tree(cold_reader, root, output, {})).value().file_count, 1000);
}

class LostManifestTest : public ChunkLoaderTest {
 protected:
  LostManifestTest() {
    create_file("clip", 10);
    link = write_source(source).value();
    lost_chunks.swap(network.chunks);
    reader.get_chunk_loader().enable_error_cache();
  }

  std::string_view open_root() { return get_outcome(loop.run_task(reader.open_entry({link, ""}))); }

  Link link;
};

TEST_F(LostManifestTest, IsAwaitedOnceAndUsedAfterItsReturn) {
  EXPECT_EQ(open_root(), "unavailable");
  const TimePoint start_time = loop.get_time();
  EXPECT_EQ(open_root(), "unavailable");
  EXPECT_EQ(loop.get_time(), start_time);
  network.chunks.merge(lost_chunks);
  loop.run_for(1s);
  EXPECT_EQ(open_root(), "ok");
}

TEST_F(LostManifestTest, IsAwaitedUpToTheAttemptCount) {
  reader.get_chunk_loader().enable_error_cache(3);
  for (int attempt_index = 0; attempt_index < 4; ++attempt_index) {
    const TimePoint start_time = loop.get_time();
    EXPECT_EQ(open_root(), "unavailable");
    EXPECT_EQ(loop.get_time() > start_time, attempt_index < 3);
  }
}

TEST_F(LostManifestTest, ASuccessResetsTheAttemptCount) {
  reader.get_chunk_loader().enable_error_cache(2);
  for (int outage_index = 0; outage_index < 2; ++outage_index) {
    for (const auto& [address, chunk] : lost_chunks) network.chunks.erase(address);
    EXPECT_EQ(open_root(), "unavailable");
    network.chunks.insert(lost_chunks.begin(), lost_chunks.end());
    EXPECT_EQ(open_root(), "ok");
    // Other manifests evict the chunk from the cache.
    for (size_t size = 100; size < 140; ++size) {
      create_file("clip", size);
      const Link other_link = write_source(source).value();
      ASSERT_EQ(get_outcome(loop.run_task(reader.open_entry({other_link, ""}))), "ok");
    }
  }
}

TEST_F(LostManifestTest, TheErrorOfAPrefetchIsNotCached) {
  reader.get_chunk_loader().prefetch_manifest_chunk(link.record);
  loop.run_for(2 * kRetryDuration);
  network.chunks.merge(lost_chunks);
  EXPECT_EQ(open_root(), "ok");
}

}  // namespace
}  // namespace larkspur
