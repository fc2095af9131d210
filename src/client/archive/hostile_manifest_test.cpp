#include "client/archive/archive_fixture.hpp"

namespace larkspur {
namespace {

class HostileManifestTest : public ArchiveTest {
 protected:
  Slice store_block(const EncryptedBlock& block) {
    const ChunkAddress address = compute_chunk_address(block.bytes);
    network.chunks[address] = Payload::copy_from(block.bytes);
    return {{address, 0}, 0, static_cast<uint32_t>(block.bytes.size()), block.key};
  }

  Entry make_directory(std::string name, const std::vector<Entry>& children) {
    return {.metadata = {.name = std::move(name), .type = EntryType::kDirectory, .mode = 0755},
            .spans = {{.slice = store_block(encrypt_entry_block(secret_key, children)),
                       .totals = sum_totals(children)}}};
  }

  static Entry make_file(std::string name) { return {.metadata = {.name = std::move(name)}}; }

  std::string_view restore_root(const Entry& root) {
    std::filesystem::remove_all(output);
    const Link link{get_sole_record(store_block(encrypt_entry_block(secret_key, {&root, 1})))};
    const Result<FailureList> failures = restore(link);
    if (failures && failures->count > 0) return get_error_name(failures->listed.front().error.code);
    return get_outcome(failures);
  }
};

TEST_F(HostileManifestTest, AcceptsHonestManifest) {
  EXPECT_EQ(restore_root(make_directory("root", {make_file("a"), make_file("b")})), "ok");
}

TEST_F(HostileManifestTest, RefusesNewerVersion) {
  const Entry root = make_file("a");
  EncryptedBlock block = encrypt_entry_block(secret_key, {&root, 1});
  block.bytes[0] ^= 1;  // In counter mode this changes the plaintext's version from 2 to 3.
  EXPECT_EQ(get_outcome(restore(Link{get_sole_record(store_block(block))})), "unsupported_version");
}

TEST_F(HostileManifestTest, RefusesPathTraversal) {
  const std::vector<std::string> names = {"",
                                          ".",
                                          "..",
                                          "../escaped",
                                          source / "escaped",
                                          std::string("a\0b", 3),
                                          std::string(kMaxNameSize + 1, 'n')};
  for (const std::string& name : names) {
    EXPECT_EQ(restore_root(make_directory("root", {make_file(name)})), "invalid_manifest") << name;
  }
  EXPECT_TRUE(std::filesystem::is_empty(source));
  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "escaped"));
}

TEST_F(HostileManifestTest, RefusesDirectoryWithNameOfSymbolicLink) {
  const Entry link{
      .metadata = {.name = "a", .type = EntryType::kSymbolicLink, .link_target = source}};
  EXPECT_EQ(restore_root(make_directory("root", {link, make_directory("a", {make_file("x")})})),
            "invalid_manifest");
  EXPECT_TRUE(std::filesystem::is_empty(source));
}

TEST_F(HostileManifestTest, RefusesExponentialTree) {
  Entry tree = make_file("a");
  for (int level = 0; level < 40; ++level) {
    Entry twin = tree;
    twin.metadata.name = "b";
    tree = make_directory("a", {tree, twin});
  }
  EXPECT_EQ(restore_root(tree), "invalid_manifest");
  tree.spans[0].totals.entry_count = 2;
  EXPECT_EQ(restore_root(tree), "invalid_manifest");
  EXPECT_LE(network.fetch_count, 3);
}

TEST_F(HostileManifestTest, RefusesPaddedIndexAndRecord) {
  for (const size_t size : {kMaxNameSize, size_t{50'000}}) {
    const std::string_view expected = size == kMaxNameSize ? "ok" : "invalid_manifest";
    Entry root = make_directory("root", {make_file("a")});
    root.spans[0].first_name = std::string(size, 'a');
    EXPECT_EQ(restore_root(root), expected);
    root.spans = {{.slice = store_block(encrypt_index_block(secret_key, root.spans)),
                   .totals = root.get_totals()}};
    root.height = 1;
    EXPECT_EQ(restore_root(root), expected);
  }
}

Task<> count_entries(TreeCursor& cursor, size_t& entry_count) {
  while ((co_await cursor.read_next()).value()) ++entry_count;
}

TEST_F(HostileManifestTest, TraversalOfCachedBlocksYieldsToTheLoop) {
  const Entry root = make_directory("root", {make_directory("a", {make_file("b")})});
  ArchiveReader reader(loop, network);
  size_t entry_count = 0;
  TreeCursor first(reader, root);
  loop.run_task(count_entries(first, entry_count));
  ASSERT_EQ(std::exchange(entry_count, 0), 3);
  TreeCursor second(reader, root);
  Task<> traversal = count_entries(second, entry_count);
  traversal.start();
  EXPECT_EQ(entry_count, 1);
}

TEST_F(HostileManifestTest, RefusesIndexThatContainsItself) {
  // The block's key is chosen freely, so a span inside the block can refer to the block.
  const Span cycle{.slice = {.length = 48, .key = secret_key}, .totals = {.size = 1}};
  EncryptedBlock block = encrypt_index_block(secret_key, {&cycle, 1});
  Span exact = cycle;
  exact.slice.length = block.bytes.size();
  block = encrypt_index_block(secret_key, {&exact, 1});
  apply_keystream(block.key, block.bytes, block.bytes.data());
  apply_keystream(secret_key, block.bytes, block.bytes.data());
  block.key = secret_key;
  Entry file = make_file("cycle");
  file.spans = {{.slice = store_block(block), .totals = cycle.totals}};
  for (const uint32_t height : {8U, 1'000'000U}) {
    file.height = height;
    EXPECT_EQ(restore_root(file), "invalid_manifest");
  }
}

TEST_F(HostileManifestTest, RefusesExcessiveDepth) {
  Entry tree = make_file("a");
  for (size_t level = 0; level <= kMaxTreeDepth; ++level) tree = make_directory("a", {tree});
  EXPECT_EQ(restore_root(tree), "invalid_manifest");
}

TEST_F(HostileManifestTest, RefusesFileLargerThanDisk) {
  Entry file = make_file("huge");
  file.height = 4;
  file.spans = {{.totals = {.size = uint64_t{1} << 59}}};
  EXPECT_EQ(restore_root(file), "disk_full");
}

TEST_F(HostileManifestTest, RefusesInconsistentPieces) {
  const Slice piece = store_block({"0123456789", secret_key});
  Entry file = make_file("clip");
  file.spans = {{.slice = piece, .totals = {.size = 11}}};
  EXPECT_EQ(restore_root(file), "invalid_manifest");
  file.spans[0].slice.length = 11;
  EXPECT_EQ(restore_root(file), "invalid_manifest");
  file.spans = {3, {.slice = piece, .totals = {.size = 10}}};
  EXPECT_EQ(restore_root(file), "invalid_manifest");
}

TEST_F(HostileManifestTest, RefusesSetUserIdBit) {
  Entry file = make_file("program");
  file.metadata.mode = 04755;
  EXPECT_EQ(restore_root(file), "invalid_manifest");
}

TEST_F(HostileManifestTest, MalformedEntryHidesNoOtherEntry) {
  const Entry empty_link{.metadata = {.name = "b", .type = EntryType::kSymbolicLink}};
  const Entry card = make_directory("card", {make_file("a"), empty_link, make_file("c")});
  EXPECT_EQ(restore_root(make_directory("root", {card, make_file("later")})), "invalid_manifest");
  EXPECT_EQ(restored.failures.count, 1);
  for (const char* path : {"card/a", "card/c", "later"}) {
    EXPECT_TRUE(std::filesystem::exists(output / path)) << path;
  }
}

TEST_F(HostileManifestTest, ReadsNameThatWasSavedTwice) {
  EXPECT_EQ(restore_root(make_directory("root", {make_file("a"), make_file("a"), make_file("b")})),
            "ok");
  EXPECT_EQ(restored.file_count, 2);
}

TEST_F(HostileManifestTest, ShortensLongNamesToDistinctOnes) {
  const std::string stem(760, 'n');
  const Entry card = make_directory(stem, {make_file(stem + "1.mov"), make_file(stem + "2.mov")});
  EXPECT_EQ(restore_root(make_directory("root", {card})), "ok");
  EXPECT_EQ(restored.file_count, 2);
  ASSERT_EQ(restored.renamed.size(), 3);
  EXPECT_THAT(restored.renamed.back().output_name, testing::EndsWith(".mov"));
}

}  // namespace
}  // namespace larkspur
