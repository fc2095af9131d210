#include "client/archive/archive_fixture.hpp"
#include "client/archive/chunk_list.hpp"
#include "client/archive/manifest_writer.hpp"
#include "client/archive/repair.hpp"

namespace larkspur {
namespace {

class ParityTest : public ArchiveTest {
 protected:
  // Returns the stripe of the byte at `offset` of a file.
  Stripe read_stripe(const Link& link, const std::string& path, uint64_t offset = 0) {
    ArchiveReader reader(loop, network);
    LeafCursor cursor(reader, open_entry(link, path).value(), offset);
    const Slice piece = loop.run_task(cursor.read_next()).value()->span.slice;
    return loop.run_task(reader.get_chunk_loader().read_stripe(*piece.stripe)).value();
  }

  void remove_members(const Stripe& stripe, std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) {
      EXPECT_EQ(network.chunks.erase(stripe.members.at(index).chunk.address), 1);
    }
  }

  bool has_content(const Link& link, const std::string& path, const std::string& expected) {
    return read_range(link, path, 0, expected.size()) == expected;
  }

  // Returns a manifest of the same pieces that names no stripe. No file may have an index block.
  Task<Result<Link>> write_manifest_without_parity(Link link) {
    ArchiveReader reader(loop, network);
    CO_ASSIGN_OR_RETURN(const Entry root, co_await reader.open_entry({link, ""}));
    ChunkWriter chunks(loop, network, secret_key, {}, {});
    ManifestWriter manifest(loop, chunks, secret_key);
    for (TreeCursor cursor(reader, root);;) {
      CO_ASSIGN_OR_RETURN(auto item, co_await cursor.read_next());
      if (!item) co_return co_await manifest.finish();
      if (item->entry.metadata.type == EntryType::kDirectory) item->entry.spans.clear();
      for (Span& span : item->entry.spans) span.slice.stripe = nullptr;
      CO_RETURN_IF_ERROR(co_await manifest.add_stored_entry(item->entry, item->depth));
    }
  }

  // Returns the addresses that stay missing.
  std::vector<ChunkAddress> repair_upload(const Link& link) {
    std::set<ChunkAddress> missing(network.store_order.begin(), network.store_order.end());
    std::erase_if(missing, [&](const auto& address) { return network.chunks.contains(address); });
    return loop.run_task(restore_missing_chunks(loop, network, {link, ""}, missing)).value();
  }
};

TEST_F(ParityTest, AnyOneChunkCanBeLostAlsoBehindASharedLink) {
  const std::string clip = create_file("day/clip", 3 * kMiB + 5);
  // These fill several manifest chunks, so that the stripe block is not in the root's.
  for (int index = 0; index < 2000; ++index) create_file(fmt::format("day/frame{}", index), 300);
  const std::string note = create_file("note", 100);
  const Link link = write_source(source).value();
  const Link shared = Link::from_text(Link{open_entry(link, "day/clip")->record}.to_text()).value();
  EXPECT_THAT(loop.run_task(list_chunks(loop, network, {link, ""}))->addresses,
              testing::UnorderedElementsAreArray(network.store_order));
  ASSERT_GE(network.store_order.size(), 4 + 1 + 2 * 3);
  for (const ChunkAddress& address : network.store_order) {
    network.chunks.erase(address);
    EXPECT_TRUE(has_content(shared, "", clip));
    network.chunks.erase(address);
    EXPECT_TRUE(has_content(link, "day/clip", clip) && has_content(link, "note", note));
    network.chunks.erase(address);
    EXPECT_THAT(repair_upload(link), testing::IsEmpty());
    EXPECT_TRUE(network.chunks.contains(address));
  }
}

TEST_F(ParityTest, AFullStripeSurvivesFourLossesButNotFive) {
  const std::string clip = create_file("clip", 201 * kMiB);
  const Link link = write_source(source).value();
  EXPECT_EQ(network.chunks.size(), 201 + 4 + 1 + 2);
  const Stripe stripe = read_stripe(link, "clip");
  remove_members(stripe, {0, 1, 100, 199});
  remove_members(read_stripe(link, "clip", 200 * kMiB), {0});
  network.chunks.erase(link.record.chunk.address);
  network.fetch_count = 0;
  EXPECT_TRUE(has_content(link, "clip", clip));
  EXPECT_LT(network.fetch_count, 2 * 208) << "the stripe is decoded once";
  EXPECT_EQ(network.chunks.size(), 208) << "the reader stores what it rebuilt";

  remove_members(stripe, {7, 150, 200, 202});
  EXPECT_THAT(repair_upload(link), testing::IsEmpty());
  EXPECT_EQ(network.chunks.size(), 208);

  remove_members(stripe, {3, 4, 5, 6, 203});
  EXPECT_EQ(get_outcome(read_range(link, "clip", 3 * kMiB, 1)), "unavailable");
  EXPECT_EQ(read_range(link, "clip", 7 * kMiB, 9), clip.substr(7 * kMiB, 9));
  EXPECT_EQ(repair_upload(link).size(), 5);
}

TEST_F(ParityTest, ARepeatedChunkIsOneErasure) {
  const std::string piece = create_file("clip", kMiB);
  const std::string clip = piece + std::string(3 * kMiB, '\0') + piece;
  std::ofstream(source / "clip", std::ios::binary) << clip;
  const Link link = write_source(source).value();
  const Stripe stripe = read_stripe(link, "clip");
  EXPECT_EQ(stripe.data_count, 2);
  remove_members(stripe, {1});
  EXPECT_TRUE(has_content(link, "clip", clip));
}

// One in 256 keys gives such a chunk and its parity the same byte.
TEST_F(ParityTest, AChunkOfOneByteDiffersFromItsParity) {
  create_file("note", 1);
  for (int key_count = 0; key_count < 1000; ++key_count) {
    secret_key = random.generate_id<CipherKey>();
    const Stripe stripe = read_stripe(write_source(source).value(), "note");
    ASSERT_EQ(stripe.members.size(), 2);
    ASSERT_NE(stripe.members[0].chunk.address, stripe.members[1].chunk.address);
  }
}

TEST_F(ParityTest, RebuildsChunksThatHaveVariants) {
  create_file("clip", 2 * kMiB + 1);
  // The manifest's addresses depend on this time.
  std::filesystem::last_write_time(source / "clip", {});
  std::filesystem::last_write_time(source, {});
  network.before_store = [](const ChunkAddress& address) -> Result<> {
    if (address.get_prefix() % 2 == 0) return {};
    return make_error(ErrorCode::kNoAgreement, "no price");
  };
  const Link link = write_source(source).value();
  const Stripe stripe = read_stripe(link, "clip");
  ASSERT_TRUE(std::ranges::any_of(stripe.members,
                                  [](const auto& member) { return member.chunk.variant > 0; }));
  for (const ChunkAddress& address : network.store_order) {
    network.chunks.erase(address);
    EXPECT_THAT(repair_upload(link), testing::IsEmpty());
    EXPECT_TRUE(network.chunks.contains(address));
  }
}

TEST_F(ParityTest, AReadSucceedsIfItsRebuiltChunkCannotBeStored) {
  const std::string note = create_file("note", 1);
  const Link link = write_source(source).value();
  remove_members(read_stripe(link, "note"), {0});
  network.before_store = [](const ChunkAddress& /*address*/) -> Result<> {
    return make_error(ErrorCode::kLedgerUnavailable, "the ledger is down");
  };
  EXPECT_TRUE(has_content(link, "note", note));
}

TEST_F(ParityTest, AForgedStripeNeverYieldsWrongBytes) {
  create_file("clip", 2 * kMiB + 9);
  const Stripe stripe = read_stripe(write_source(source).value(), "clip");
  const auto decode_forgery = [&](const std::function<void(Stripe&)>& change) {
    Stripe forged = stripe;
    change(forged);
    return get_outcome(
        loop.run_task(decode_stripe(loop, network, forged, stripe.members[0].chunk.address)));
  };
  EXPECT_EQ(decode_forgery([](Stripe& /*forged*/) {}), "ok");
  EXPECT_EQ(decode_forgery([](Stripe& forged) { forged.key = {}; }), "invalid_manifest");
  EXPECT_EQ(decode_forgery([](Stripe& forged) { forged.members[1].size = 9; }), "invalid_manifest");
  EXPECT_EQ(decode_forgery([](Stripe& forged) { std::swap(forged.members[1], forged.members[2]); }),
            "invalid_manifest");
}

TEST_F(ParityTest, RewritingAStoredTreeGivesTheChunksOfItsSource) {
  for (size_t index = 0; index < 9; ++index) {
    create_file(fmt::format("day{}/clip{}", index % 2, index), index * 700'000);
  }
  const Link link = write_source(source).value();
  const Link old_link = loop.run_task(write_manifest_without_parity(link)).value();
  const size_t chunk_count = network.chunks.size();
  ArchiveReader reader(loop, network);
  EXPECT_EQ(loop.run_task(rewrite_tree({loop, network, secret_key}, reader, *open_entry(old_link))),
            link);
  EXPECT_EQ(network.chunks.size(), chunk_count);
}

}  // namespace
}  // namespace larkspur
