#include "client/playback/file_reader.hpp"

#include "client/archive/archive_fixture.hpp"

namespace larkspur::playback {
namespace {

// Carries 10 MiB/s, and adds one second to each fetch. Requests wait in first-in first-out order.
class SlowLink final : public ChunkSource {
 public:
  static constexpr Duration kChunkDuration = 100ms;

  SlowLink(EventLoop& loop, MemoryChunks& network)
      : loop_(loop), network_(network), link_(loop, 1) {}

  Task<Result<Payload>> fetch_chunk(ChunkAddress address) override {
    CO_ASSIGN_OR_RETURN(const Payload chunk, co_await network_.fetch_chunk(address));
    {
      const Semaphore::Permit permit = co_await link_.acquire();
      co_await sleep_for(loop_, kChunkDuration * chunk.get_size() / kMiB);
      byte_count += chunk.get_size();
    }
    co_await sleep_for(loop_, 1s - MemoryChunks::kFetchDelay);
    co_return chunk;
  }

  Task<Result<>> restore_chunk(ChunkAddress address, Payload chunk) override {
    return network_.restore_chunk(address, std::move(chunk));
  }

  FetchRank add_fetch_rank(const ChunkAddress& address, size_t rank) override {
    return network_.add_fetch_rank(address, rank);
  }

  uint64_t byte_count = 0;

 private:
  EventLoop& loop_;
  MemoryChunks& network_;
  Semaphore link_;
};

Task<Result<std::vector<Payload>>> read_parts(FileReader& reader, InodePtr file, uint64_t handle,
                                              uint64_t offset, uint64_t size) {
  const uint64_t end_offset = std::min(offset + size, file->entry.get_totals().size);
  std::vector<Payload> parts;
  while (offset < end_offset) {
    CO_ASSIGN_OR_RETURN(parts.emplace_back(),
                        co_await reader.read_some(file, handle, offset, end_offset - offset));
    offset += parts.back().get_size();
  }
  co_return parts;
}

class FileReaderTest : public ArchiveTest {
 protected:
  // The names are "100.raw", "101.raw" and so on.
  void save_files(size_t file_count, size_t size) {
    for (size_t index = 0; index < file_count; ++index) {
      contents.push_back(create_file(fmt::format("{}.raw", 100 + index), size));
    }
    const Link link = write_source(source).value();
    const auto root = std::make_shared<Inode>(1, open_entry(link).value());
    for (size_t index = 0; index < file_count; ++index) {
      files.push_back(make_child_inode(
          root,
          loop.run_task(archive.open_entry({link, fmt::format("{}.raw", 100 + index)})).value()));
    }
  }

  // Reads as the kernel does, checks the bytes and returns the elapsed time.
  Duration read_file(size_t index, uint64_t offset = 0, uint64_t size = kGiB) {
    constexpr uint64_t kReadSize = 128 * kKiB;
    const TimePoint start_time = loop.get_time();
    const uint64_t end_offset = std::min<uint64_t>(offset + size, contents[index].size());
    for (; offset < end_offset; offset += kReadSize) {
      const auto parts =
          loop.run_task(read_parts(reader, files[index], index + 1, offset, kReadSize));
      std::string bytes;
      for (const Payload& part : parts.value()) bytes += part.get_bytes();
      EXPECT_TRUE(bytes == contents[index].substr(offset, kReadSize));
    }
    return loop.get_time() - start_time;
  }

  SlowLink slow_link{loop, network};
  ArchiveReader archive{loop, slow_link};
  FileReader reader{archive};
  std::vector<std::string> contents;
  std::vector<InodePtr> files;
};

TEST_F(FileReaderTest, AnImageSequenceFillsTheLinkAfterThreeFetches) {
  save_files(40, 3 * kMiB / 2);
  Duration duration{};
  for (size_t index = 0; index < files.size(); ++index) duration += read_file(index);
  EXPECT_LT(duration, 60 * SlowLink::kChunkDuration + 4s);
  EXPECT_LT(slow_link.byte_count, 62 * kMiB);
}

TEST_F(FileReaderTest, ASplitClipWithIndexesAtItsEndsDoesNotDrainThePipeline) {
  constexpr uint64_t kPartSize = 24 * kMiB;
  save_files(3, kPartSize);
  for (size_t index = 0; index < files.size(); ++index) {
    Duration duration = read_file(index, 0, 1);
    duration += read_file(index, kPartSize - 100);
    if (index == 0) EXPECT_LT(duration, 2s);
    duration += read_file(index);
    if (index > 0) EXPECT_LE(duration, 25 * SlowLink::kChunkDuration);
  }
  EXPECT_LT(slow_link.byte_count, 3 * kPartSize + kMiB);
}

TEST_F(FileReaderTest, AProbeFetchesLittleAndASeekDoesNotWaitForTheReadAhead) {
  save_files(1, 64 * kMiB);
  read_file(0, 0, 1);
  loop.run_for(1min);
  EXPECT_LT(slow_link.byte_count, 5 * kMiB);
  read_file(0, 0, 6 * kMiB);
  EXPECT_LT(read_file(0, 60 * kMiB - 5, 1), 1500ms);
}

TEST_F(FileReaderTest, AScanOfHeadersAndIndexesFetchesAThirdOfEachClipAtMost) {
  constexpr uint64_t kClipSize = 48 * kMiB;
  save_files(3, kClipSize);
  for (size_t index = 0; index < files.size(); ++index) {
    read_file(index, 0, 2 * kMiB + 1);
    loop.run_for(10s);
    read_file(index, kClipSize - 100);
    loop.run_for(10s);
  }
  EXPECT_LE(slow_link.byte_count, files.size() * kClipSize / 3);
}

TEST_F(FileReaderTest, AFetchRankIsTheDistanceFromThePrecedingRead) {
  save_files(2, 4 * kMiB);
  read_file(0, 0, kMiB + 1);
  EXPECT_THAT(network.list_fetch_ranks(), testing::ElementsAre(0, 1, 2, 3, 4, 5, 6));
  read_file(1, 0, 1);
  EXPECT_THAT(network.list_fetch_ranks(), testing::ElementsAre(0, 1, 2, 0, 1, 2, 3));
  read_file(0, 2 * kMiB, 1);
  EXPECT_THAT(network.list_fetch_ranks(), testing::ElementsAre(0, 0, 1, 0, 1, 2, 3));
}

TEST_F(FileReaderTest, ClosingAFileEndsItsReadAhead) {
  save_files(4, 12 * kMiB);
  read_file(0, 0, 6 * kMiB);
  const uint64_t byte_count = slow_link.byte_count;
  reader.close_handle(1);
  loop.run_for(1min);
  EXPECT_LE(slow_link.byte_count, byte_count + 11 * kMiB);
}

TEST_F(FileReaderTest, PausedStreamsShareWhatOthersLeaveOfTheReadAhead) {
  constexpr uint64_t kWindow = 16 * kMiB;
  save_files(2, 32 * kMiB);
  reader.set_reserved_bytes(224 * kMiB - kWindow);
  read_file(0, 0, 4 * kMiB);
  loop.run_for(1min);
  EXPECT_LT(slow_link.byte_count, kWindow + 6 * kMiB);
  read_file(1, 0, 4 * kMiB);
  loop.run_for(1min);
  EXPECT_LE(reader.get_committed_bytes(), kWindow);
  read_file(0, 4 * kMiB);
}

Task<> read_part(FileReader& reader, InodePtr file, uint64_t offset, uint64_t size) {
  EXPECT_TRUE(co_await read_parts(reader, file, reader.open_handle(), offset, size));
}

TEST_F(FileReaderTest, ParallelReadersFetchNoPieceTwice) {
  constexpr uint64_t kRangeSize = 32 * kMiB;
  save_files(6, 2 * kRangeSize);
  TaskScope readers(loop);
  for (const InodePtr& file : files) {
    readers.spawn(read_part(reader, file, 0, kRangeSize + 1));
    readers.spawn(read_part(reader, file, kRangeSize + 1, kRangeSize));
  }
  loop.run_task(readers.wait_for_all());
  EXPECT_LT(slow_link.byte_count / kMiB, 12 * kRangeSize * 102 / 100 / kMiB);
}

}  // namespace
}  // namespace larkspur::playback
