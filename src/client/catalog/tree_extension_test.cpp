#include "client/catalog/tree_extension.hpp"

#include "client/archive/archive_fixture.hpp"
#include "client/archive/same_content.hpp"
#include "client/archive/tree_editor.hpp"

namespace larkspur {
namespace {

class TreeExtensionTest : public ArchiveTest {
 protected:
  TreeExtensionTest() {
    for (const char* name : {"a.mov", "b.mov", "c.mov"}) create_file(name, 1000);
    const Link link = write_source(source).value();
    for (const char* name : {"a.mov", "b.mov", "c.mov"}) files.push_back(*open_entry(link, name));
  }

  Span store_block(const std::vector<Entry>& entries) {
    const EncryptedBlock block = encrypt_entry_block(secret_key, entries);
    const ChunkReference chunk{compute_chunk_address(block.bytes)};
    network.chunks[chunk.address] = Payload::copy_from(block.bytes);
    return {{chunk, 0, static_cast<uint32_t>(block.bytes.size()), block.key, chunk},
            sum_totals(entries),
            entries.front().metadata.name};
  }

  static Entry make_directory(std::string name, std::vector<Span> spans) {
    return {.metadata = {.name = std::move(name), .type = EntryType::kDirectory},
            .spans = std::move(spans)};
  }

  Link store_project(std::vector<Span> spans, const std::string& card_name = "A001") {
    const Span card = store_block({make_directory(card_name, std::move(spans))});
    return {get_sole_record(store_block({make_directory("Film", {card})}).slice)};
  }

  Result<bool> compare_links(const Link& earlier_link, const Link& link) {
    ArchiveReader reader(loop, network);
    return loop.run_task(is_tree_extension(reader, earlier_link, reader, link));
  }

  // The earlier project has the first two files.
  Result<bool> is_extension(const Link& link) {
    return compare_links(store_project({store_block({files[0], files[1]})}), link);
  }

  std::vector<Entry> files;
};

TEST_F(TreeExtensionTest, AcceptsOnlyAdditions) {
  EXPECT_EQ(is_extension(store_project({store_block(files)})), true);
  EXPECT_EQ(is_extension(store_project({store_block(files)}, "Moved")), false);
  const std::vector<std::function<void(Entry&)>> changes = {
      [](Entry& file) { file.metadata.name = "b.mov.old"; },
      [](Entry& file) { file.metadata.mode = 0; },
      [](Entry& file) { file.spans[0].slice.key = {}; },
      [](Entry& file) { file.spans[0].slice.chunk.variant = 1; },
      [](Entry& file) { file.spans[0].slice.stripe.reset(); },
      [&](Entry& file) { file = make_directory("b.mov", {store_block({file})}); }};
  for (const auto& apply_change : changes) {
    std::vector<Entry> changed = files;
    apply_change(changed[1]);
    EXPECT_EQ(is_extension(store_project({store_block(changed)})), false)
        << &apply_change - changes.data();
  }
}

TEST_F(TreeExtensionTest, RefusesIndexThatHidesNameFromLookups) {
  std::vector spans{store_block({files[0], files[1]}), store_block({files[2]})};
  EXPECT_EQ(is_extension(store_project(spans)), true);
  spans[1].first_name = "b";
  ASSERT_EQ(get_outcome(open_entry(store_project(spans), "A001/b.mov")), "not_found");
  EXPECT_EQ(is_extension(store_project(spans)), false);
}

TEST_F(TreeExtensionTest, ReadsOnlyEndsOfSharedBlocks) {
  const auto store_name = [&](const std::string& name) {
    return store_block({{.metadata = {.name = name}}});
  };
  std::vector<Span> spans;
  for (const char name : std::string("bcdefg")) spans.push_back(store_name({name}));
  const Link earlier_link = store_project(spans);
  for (ptrdiff_t index = 0; index < std::ssize(spans); ++index) {
    std::vector changed = spans;
    changed.erase(changed.begin() + index);
    EXPECT_EQ(compare_links(earlier_link, store_project(changed)), false) << index;
    changed = spans;
    changed.insert(changed.begin() + index, store_name("z"))->first_name = "a";
    EXPECT_EQ(compare_links(earlier_link, store_project(changed)), false) << index;
  }
  for (const Span& span : std::span(spans).subspan(1, 4))
    network.chunks.erase(span.slice.chunk.address);
  spans.push_back(store_name("h"));
  EXPECT_EQ(compare_links(earlier_link, store_project(spans)), true);
}

TEST_F(TreeExtensionTest, AcceptsAdditionsToIndexedDirectory) {
  ArchiveReader reader(loop, network);
  std::optional<Link> link;
  for (const int count : {30'000, 1, 5, 500}) {
    TreeEditor editor(reader, link ? EditedEntry::from_stored(*open_entry(*link))
                                   : EditedEntry::make_directory("Film"));
    for (int index = 0; index < count; ++index) {
      const std::vector path{encode_hex(random.generate_bytes(100))};
      ASSERT_TRUE(loop.run_task(editor.set_entry(path, EditedEntry::from_stored(files[0]))));
    }
    const auto earlier_link =
        std::exchange(link, loop.run_task(editor.write_tree({loop, network, secret_key})).value());
    ASSERT_GT(open_entry(*link)->height, 0);
    if (earlier_link) EXPECT_EQ(compare_links(*earlier_link, *link), true);
  }
}

TEST_F(TreeExtensionTest, ForgedCopyDoesNotPassForLaterCard) {
  const Entry card = make_directory("A001", {store_block(files)});
  files[1].spans[0].slice.offset = 0;
  ArchiveReader reader(loop, network);
  EXPECT_EQ(
      loop.run_task(has_same_content(reader, make_directory("A001", {store_block(files)}), card)),
      false);
}

TEST_F(TreeExtensionTest, FailsWhileChangedDirectoryIsAbsent) {
  const Span span = store_block(files);
  network.chunks.erase(span.slice.chunk.address);
  EXPECT_EQ(get_outcome(is_extension(store_project({span}))), "unavailable");
}

TEST_F(TreeExtensionTest, AcceptsOnlyGrowthOfMhlChain) {
  std::string lists;
  std::vector<Span> versions;
  for (const int number : {1, 2}) {
    lists += fmt::format(
        R"(<hashlist sequencenr="{0}"><path>000{0}.mhl</path><md5>{0:032}</md5></hashlist>)",
        number);
    std::ofstream(source / "ascmhl_chain.xml")
        << "<ascmhldirectory>" << lists << "</ascmhldirectory>";
    versions.push_back(store_block({*open_entry(*write_source(source), "ascmhl_chain.xml")}));
  }
  const auto compare_versions = [&](size_t earlier_index, const char* directory_name) {
    return compare_links(store_project({versions[earlier_index]}, directory_name),
                         store_project({versions[1 - earlier_index]}, directory_name));
  };
  EXPECT_EQ(compare_versions(0, "ascmhl"), true);
  EXPECT_EQ(compare_versions(1, "ascmhl"), false);
  EXPECT_EQ(compare_versions(0, "other"), false);
}

}  // namespace
}  // namespace larkspur
