#include "client/archive/writer.hpp"

#include <sys/stat.h>

#include "client/archive/archive_fixture.hpp"
#include "client/archive/chunk_list.hpp"
#include "client/archive/manifest_writer.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

Task<Result<PayloadBuffer>> copy_piece(std::string_view piece) {
  PayloadBuffer buffer(piece.size());
  std::ranges::copy(piece, buffer.get_span().begin());
  co_return buffer;
}

Task<Result<PayloadBuffer>> read_after_delay(EventLoop& loop, Duration delay) {
  co_await sleep_for(loop, delay);
  co_return PayloadBuffer(1);
}

class WriterTest : public ArchiveTest {
 protected:
  // Writes the manifest of a file that repeats one stored piece.
  Task<Result<Link>> write_repeated_piece(const std::string& piece, uint64_t piece_count) {
    ChunkWriter chunks(loop, network, secret_key, [](uint64_t) {}, [](const Error&) {});
    StripeWriter stripes(loop, chunks, secret_key, nullptr, [](const Error&) {});
    ManifestWriter manifest(loop, chunks, secret_key);
    const PendingDataChunk chunk(loop);
    co_await stripes.start_data_chunk(copy_piece(piece), {kPieceSize}, chunk);
    co_await stripes.end_stripe();
    CO_RETURN_IF_ERROR(co_await manifest.add_entry({.name = "clip"}, 0));
    for (uint64_t index = 0; index < piece_count; ++index) {
      CO_RETURN_IF_ERROR(co_await manifest.add_piece(chunk, 0, 0, kPieceSize));
    }
    co_return co_await manifest.finish();
  }
};

TEST_F(WriterTest, StalledSourceLeavesMemoryToAnotherWriter) {
  ChunkWriter chunks(loop, network, secret_key, [](uint64_t) {}, [](const Error&) {});
  TaskScope producers(loop);
  for (int index = 0; index < 100; ++index) {
    producers.spawn(chunks.start_data_chunk(
        read_after_delay(loop, 1h), {1}, SharedResult<EncryptedChunk>(loop), PendingChunk(loop)));
  }
  create_file("clip", 3 * kMiB);
  const TimePoint start_time = loop.get_time();
  ASSERT_TRUE(write_source(source / "clip"));
  EXPECT_LT(loop.get_time() - start_time, 1min);
}

TEST_F(WriterTest, StoresRootDuringSlowTransferAndReturnsLinkAfterIt) {
  create_file("clip", 3 * kMiB);
  size_t payment_count = 0;
  network.after_payment = [&](const ChunkAddress&) {
    return network.finish_transfer(++payment_count == 1 ? 60s : 1s, {});
  };
  const Link link = write_source(source / "clip").value();
  ASSERT_EQ(network.store_order.size(), 6);
  EXPECT_NE(network.store_order.back(), link.record.chunk.address);
  EXPECT_NE(network.store_order.back(), link.record.mirror->address);
}

TEST_F(WriterTest, ReturnsNoLinkIfPaidChunkFailsAfterRootIsStored) {
  for (const ErrorCode code : {ErrorCode::kOverloaded, ErrorCode::kNoAgreement}) {
    create_file("clip", kMiB);
    network.store_order.clear();
    size_t payment_count = 0;
    network.after_payment = [&](const ChunkAddress&) {
      return ++payment_count == 1 ? network.finish_transfer(60s, make_error(code, "failed"))
                                  : network.finish_transfer(1s, {});
    };
    EXPECT_EQ(get_outcome(write_source(source / "clip")), get_error_name(code));
    EXPECT_EQ(network.store_order.size(), 3);
    EXPECT_TRUE(network.abandoned.empty());
  }
}

TEST_F(WriterTest, NamesFileThatChangesAfterRootIsPaid) {
  create_file("clip", 10);
  size_t payment_count = 0;
  network.after_payment = [&](const ChunkAddress&) {
    if (++payment_count == 3) create_file("clip", 11);
    return network.finish_transfer(1s, {});
  };
  EXPECT_EQ(get_outcome(write_source(source)), "source_changed");
}

TEST_F(WriterTest, DependsOnlyOnSourceAndSecret) {
  create_file("a/clip", 2 * kMiB + 5);
  create_file("b/sidecar", 100);
  const Link link = write_source(source).value();
  const size_t chunk_count = network.chunks.size();
  EXPECT_EQ(write_source(source), link);
  EXPECT_EQ(network.chunks.size(), chunk_count);

  secret_key = random.generate_id<CipherKey>();
  ASSERT_TRUE(write_source(source));
  EXPECT_EQ(network.chunks.size(), 2 * chunk_count);
}

// A change of this value makes every user pay again for a repeated or resumed upload.
TEST_F(WriterTest, KeepsItsFormat) {
  create_file("clip", 20 * kMiB + 1);
  const auto input = std::make_shared<File>(File::open(source / "clip", FileAccess::kRead).value());
  const auto link = loop.run_task(write_stream({loop, network, secret_key}, input, "clip"));
  EXPECT_EQ(link.value().record.chunk.address.to_hex(),
            "2e51b0f433a8308d483840f8740fed07b9ad2d631b23a862e9d748624117f29a");
}

TEST_F(WriterTest, StoresNoPlaintextOrName) {
  const std::string bytes = create_file("secret-scene.xml", 4096);
  ASSERT_TRUE(write_source(source));
  for (const auto& [address, chunk] : network.chunks) {
    EXPECT_FALSE(chunk.get_bytes().contains("secret-scene"));
    EXPECT_FALSE(chunk.get_bytes().contains(bytes.substr(0, 16)));
  }
}

TEST_F(WriterTest, PacksSmallFilesAndDirectories) {
  for (int index = 0; index < 1000; ++index) create_file(fmt::format("{}/file", index), 1000);
  const Link link = write_source(source).value();
  // One pack, its parity, and two manifest chunks with their mirrors.
  EXPECT_EQ(network.chunks.size(), 6);
  EXPECT_EQ(loop.run_task(list_chunks(loop, network, {link, ""}))->addresses.size(), 6);
}

TEST_F(WriterTest, FillsPacksAndKeepsThemWhenFileIsAdded) {
  std::string last_bytes;
  for (int index = 100; index < 400; ++index)
    last_bytes = create_file(std::to_string(index), 600'000);
  const Link link = write_source(source).value();
  const size_t chunk_count = network.chunks.size();
  EXPECT_LE(chunk_count, 1.05 * 300 * 600'000 / kMiB + kStripeParityCount + 1);
  EXPECT_EQ(read_range(link, "399", 1, 599'998), last_bytes.substr(1, 599'998));

  create_file("0", 1000);
  ASSERT_TRUE(write_source(source));
  EXPECT_LT(network.chunks.size() - chunk_count, chunk_count / 2);
}

TEST_F(WriterTest, ReadsAcrossSplitTail) {
  create_file("a", 700'000);
  const std::string bytes = create_file("b", kMiB + 700'000);
  const Link link = write_source(source).value();
  ASSERT_EQ(open_entry(link, "b")->spans.size(), 3);
  for (const uint64_t offset : {kMiB - 1, kMiB + 100'000, kMiB + 600'000}) {
    EXPECT_EQ(read_range(link, "b", offset, bytes.size() - offset), bytes.substr(offset));
  }
  EXPECT_EQ(restore(link).value().count, 0);
  EXPECT_EQ(read_file(output / "b", 2 * kMiB), bytes);
}

TEST_F(WriterTest, FindsEveryNameInLargeDirectory) {
  std::map<std::string, std::string> files;
  for (int index = 0; index < 3000; ++index) {
    const std::string name = fmt::format("{:0>200}", 2 * index);
    files[name] = create_file(name, 10);
  }
  const Link link = write_source(source).value();
  ASSERT_GT(open_entry(link)->spans.size(), 2);
  ArchiveReader reader(loop, network);
  for (int index = 0; index < 6000; ++index) {
    const auto entry = loop.run_task(reader.open_entry({link, fmt::format("{:0>200}", index)}));
    EXPECT_EQ(get_outcome(entry), index % 2 == 0 ? "ok" : "not_found");
  }
  EXPECT_EQ(read_range(link, files.rbegin()->first, 0, 10), files.rbegin()->second);
}

TEST_F(WriterTest, ClosesPackThatManyEntriesFollow) {
  const std::string bytes = create_file("0", 10);
  create_file("empty/0", 0);
  for (int index = 1; index < 34'000; ++index) {
    fs::create_hard_link(source / "empty/0", source / "empty" / std::to_string(index));
  }
  create_file("0-directory/file", 10);
  EXPECT_EQ(read_range(write_source(source).value(), "0", 0, 10), bytes);
}

TEST_F(WriterTest, SequentialReaderNeverWaitsForNextIndexBlock) {
  const Link link =
      loop.run_task(write_repeated_piece(create_file("piece", kPieceSize), 3000)).value();
  ArchiveReader reader(loop, network);
  LeafCursor pieces(reader, open_entry(link).value());
  ASSERT_TRUE(loop.run_task(pieces.read_next()).value());
  for (int index = 1; index < 3000; ++index) {
    loop.run_for(MemoryChunks::kFetchDelay / 100);
    const TimePoint start_time = loop.get_time();
    ASSERT_TRUE(loop.run_task(pieces.read_next()).value());
    ASSERT_EQ(loop.get_time(), start_time) << "piece " << index;
  }
}

TEST_F(WriterTest, ReadsAnyRangeOf80GigabytesInThreeFetches) {
  const std::string piece = create_file("piece", kPieceSize);
  const Link link = loop.run_task(write_repeated_piece(piece, 80'000)).value();
  for (const uint64_t piece_index : {0, 1023, 1024, 41'000, 79'999}) {
    network.fetch_count = 0;
    EXPECT_EQ(read_range(link, "", piece_index * kPieceSize + 7, 100), piece.substr(7, 100));
    EXPECT_LE(network.fetch_count, 3);
  }
  EXPECT_EQ(read_range(link, "", 1024 * kPieceSize - 2, 4),
            piece.substr(kPieceSize - 2) + piece.substr(0, 2));
}

TEST_F(WriterTest, ReadsRangesOfStream) {
  for (const size_t size : {size_t{1}, kMiB, 2 * kMiB + 3}) {
    const std::string bytes = create_file("stream", size);
    const auto input =
        std::make_shared<File>(File::open(source / "stream", FileAccess::kRead).value());
    const Link link = loop.run_task(write_stream({loop, network, secret_key}, input, "s")).value();
    EXPECT_EQ(read_range(link, "", 0, size), bytes);
    EXPECT_EQ(read_range(link, "", size / 3, size / 2), bytes.substr(size / 3, size / 2));
  }
}

TEST_F(WriterTest, SharedLinkDecryptsNoSibling) {
  const std::string bytes = create_file("shared", 100);
  create_file("withheld", 100);
  const Link link = write_source(source).value();
  const Entry shared = open_entry(link, "shared").value();
  const Entry withheld = open_entry(link, "withheld").value();
  EXPECT_EQ(read_range({shared.record}, "", 0, 100), bytes);

  ASSERT_EQ(shared.spans[0].slice.chunk, withheld.spans[0].slice.chunk);
  EXPECT_NE(shared.spans[0].slice.key, withheld.spans[0].slice.key);
  Slice forged = withheld.record;
  forged.key = shared.record.key;
  EXPECT_FALSE(open_entry({forged}));
}

TEST_F(WriterTest, RepeatsChoiceOfVariants) {
  const std::string bytes = create_file("clip", 20 * kMiB + 10);
  network.before_store = [](const ChunkAddress& address) -> Result<> {
    if (address.bytes[0] < 100) return {};
    return make_error(ErrorCode::kNoAgreement, "no agreement");
  };
  const Link link = write_source(source / "clip").value();
  EXPECT_FALSE(network.abandoned.empty());
  EXPECT_EQ(read_range(link, "", 0, bytes.size()), bytes);

  network.before_store = [](const ChunkAddress&) { return Result<>(); };
  EXPECT_EQ(write_source(source / "clip"), link);
  EXPECT_EQ(network.chunks.size(), 24);
}

TEST_F(WriterTest, EndsWhenEveryVariantFails) {
  create_file("clip", 10);
  network.before_store = [](const ChunkAddress&) -> Result<> {
    return make_error(ErrorCode::kNoAgreement, "no agreement");
  };
  EXPECT_EQ(get_outcome(write_source(source)), "no_agreement");
  // The data chunk and its parity run concurrently.
  EXPECT_GE(network.abandoned.size(), kVariantCount - 1);
  EXPECT_LE(network.abandoned.size(), 2 * (kVariantCount - 1));
}

TEST_F(WriterTest, NamesFileThatChangesAfterItWasRead) {
  create_file("clip", 10);
  size_t payment_count = 0;
  network.before_store = [&](const ChunkAddress&) {
    ++payment_count;
    create_file("clip", 11);
    return Result<>();
  };
  const auto link = write_source(source);
  ASSERT_EQ(get_outcome(link), "source_changed");
  EXPECT_THAT(link.error().message, HasSubstr("source/clip"));
  EXPECT_EQ(payment_count, 2) << "the data chunk and its parity";
}

TEST_F(WriterTest, NamesFileThatIsTruncatedWhileItIsRead) {
  create_file("clip", 20 * kMiB);
  network.before_store = [&](const ChunkAddress&) {
    fs::resize_file(source / "clip", 1);
    return Result<>();
  };
  const auto link = write_source(source);
  ASSERT_EQ(get_outcome(link), "source_changed");
  EXPECT_THAT(link.error().message, HasSubstr("source/clip"));
}

TEST_F(WriterTest, ReportsWhatItOmits) {
  for (const char* name : {"a", "b.tmp", "proxy/c", "proxy/d", "../outside/e"})
    create_file(name, 10);
  ASSERT_EQ(mkfifo((source / "pipe").c_str(), 0600), 0);
  std::filesystem::create_symlink("../source/a", source / "inner");
  std::filesystem::create_symlink("../outside", source / "outer");
  std::filesystem::create_symlink("outer/e", source / "through");
  std::filesystem::create_symlink("/nonexistent", source / "unmounted");
  const auto snapshot = loop.run_task(SourceSnapshot::scan_tree(
                                          loop, source, PathPatterns({"*.tmp", "proxy/", "none"})))
                            .value();
  std::vector<std::string> lines;
  std::ranges::transform(snapshot.get_omissions(), std::back_inserter(lines), describe_omission);
  EXPECT_THAT(
      lines,
      testing::ElementsAre(
          "'b.tmp' is excluded (1 file, 10 B)",
          "'outer' is a symbolic link to '../outside', which is outside the source (1 file, 10 B)",
          "'pipe' is a device, FIFO or socket", "'proxy' is excluded (2 files, 20 B)",
          HasSubstr("'through' is a symbolic link"), HasSubstr("'unmounted' is a symbolic link")));
  EXPECT_EQ(snapshot.get_file_count(), 1);
  const Link link = loop.run_task(write_tree({loop, network, secret_key}, snapshot)).value();
  EXPECT_EQ(open_entry(link)->get_totals(), (Totals{.size = 10, .entry_count = 5}));
}

}  // namespace
}  // namespace larkspur
