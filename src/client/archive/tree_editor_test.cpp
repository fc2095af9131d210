#include "client/archive/tree_editor.hpp"

#include "client/archive/archive_fixture.hpp"

namespace larkspur {
namespace {

class TreeEditorTest : public ArchiveTest {
 protected:
  void set_file(const std::string& path, const std::string& content) {
    const EditedEntry file{.entry = {.metadata = {.mode = 0644}},
                           .content = Payload::copy_from(content)};
    loop.run_task(editor->set_entry(split_path(path), file)).value();
    expected_files[path] = content;
  }

  // Returns the number of new chunks.
  size_t commit_changes() {
    const size_t chunk_count = network.chunks.size();
    link = loop.run_task(editor->write_tree({loop, network, secret_key})).value();
    const Entry root = open_entry(link).value();
    EXPECT_EQ(root.get_totals().size, editor->get_root().compute_size());
    editor.emplace(reader, EditedEntry::from_stored(root));
    return network.chunks.size() - chunk_count;
  }

  std::map<std::string, std::string> read_files() {
    std::map<std::string, std::string> files;
    TreeCursor cursor(reader, open_entry(link).value());
    while (const auto item = loop.run_task(cursor.read_next()).value()) {
      if (item->entry.metadata.type != EntryType::kFile) continue;
      RangeReader range(reader, item->entry, 0, item->entry.get_totals().size);
      files[item->path] = loop.run_task(range.read_next(1)).value().get_bytes();
    }
    return files;
  }

  ArchiveReader reader{loop, network};
  std::optional<TreeEditor> editor{std::in_place, reader, EditedEntry::make_directory("root")};
  std::map<std::string, std::string> expected_files;
  Link link;
};

// The long names give the directories several index blocks.
TEST_F(TreeEditorTest, MatchesModelUnderRandomChanges) {
  for (int round = 0; round < 12; ++round) {
    for (int index = 0; index < (round % 3 == 0 ? 3000 : 20); ++index) {
      const std::string path = fmt::format("{}{:x<900}", random.generate_below(4) == 0 ? "d/" : "",
                                           random.generate_below(9000));
      if (expected_files.contains(path) && random.generate_below(2) == 0) {
        loop.run_task(editor->take_entry(split_path(path))).value();
        expected_files.erase(path);
      } else {
        set_file(path, random.generate_bytes(random.generate_below(20)));
      }
    }
    commit_changes();
    if (round % 3 == 2) ASSERT_TRUE(read_files() == expected_files) << "round " << round;
  }
  const Entry root = open_entry(link).value();
  EXPECT_GE(root.height, 1);
  EXPECT_GT(root.spans.size(), 1);
}

TEST_F(TreeEditorTest, CostOfChangesDoesNotGrowWithDirectory) {
  const auto add_files = [&](int file_count) {
    for (int index = 0; index < file_count; ++index)
      set_file(encode_hex(random.generate_bytes(16)), random.generate_bytes(10));
    return commit_changes();
  };
  EXPECT_GT(add_files(20'000), 16);
  // A pack, its parity, a manifest chunk and its mirror.
  EXPECT_EQ(add_files(40), 4);
}

TEST_F(TreeEditorTest, RefusesPathThroughFile) {
  set_file("clip", "bytes");
  EXPECT_EQ(get_outcome(loop.run_task(editor->ensure_directory(split_path("clip/below")))),
            "already_exists");
  commit_changes();
  EXPECT_EQ(read_files(), expected_files);
}

}  // namespace
}  // namespace larkspur
