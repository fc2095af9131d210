#include "client/gateway/piece_stream.hpp"

#include "client/archive/archive_fixture.hpp"

namespace larkspur::gateway {
namespace {

class ReadAheadOutageTest : public ArchiveTest {
 protected:
  // Reads `piece_count` pieces. No chunk is available while the sixth, which is buffered, is read.
  std::string read_through_outage(size_t piece_count,
                                  const std::function<Result<Payload>()>& read_piece) {
    std::string bytes;
    for (size_t index = 0; index < piece_count; ++index) {
      if (index == 5 || index == 6) std::swap(network.chunks, hidden_chunks);
      const Result<Payload> piece = read_piece();
      EXPECT_EQ(get_outcome(piece), "ok") << index;
      if (!piece) break;
      bytes += piece->get_bytes();
      loop.run_for(1min);
    }
    return bytes;
  }

  std::map<ChunkAddress, Payload> hidden_chunks;
  ArchiveReader reader{loop, network};
};

TEST_F(ReadAheadOutageTest, ATreeSurvivesAnOutageThatHasEnded) {
  const std::string content = create_file("clip", 12 * kMiB);
  PieceStream stream(reader, open_entry(write_source(source).value(), "clip").value());
  stream.set_window(4);
  ASSERT_TRUE(loop.run_task(stream.read_entry()));
  EXPECT_TRUE(read_through_outage(12, [&] { return loop.run_task(stream.read_piece()); }) ==
              content);
}

TEST_F(ReadAheadOutageTest, ARangeSurvivesAnOutageThatHasEnded) {
  const std::string content = create_file("clip", 12 * kMiB);
  RangeReader range(reader, open_entry(write_source(source).value(), "clip").value(), 7,
                    content.size() - 7);
  EXPECT_TRUE(read_through_outage(12, [&] { return loop.run_task(range.read_next(4)); }) ==
              content.substr(7));
}

TEST_F(ReadAheadOutageTest, NoFileIsSkippedAfterTheManifestWasUnavailable) {
  constexpr size_t kFileCount = 6000;
  std::string content;
  for (size_t index = 0; index < kFileCount; ++index)
    content += create_file(fmt::format("{:0200}", index), 10);
  PieceStream stream(reader, open_entry(write_source(source).value()).value());
  ASSERT_TRUE(loop.run_task(stream.read_entry()));
  const auto read_file = [&] {
    stream.set_window(hidden_chunks.empty() ? 4 : kFileCount);
    EXPECT_TRUE(loop.run_task(stream.read_entry()));
    return loop.run_task(stream.read_piece());
  };
  EXPECT_TRUE(read_through_outage(kFileCount, read_file) == content);
}

}  // namespace
}  // namespace larkspur::gateway
