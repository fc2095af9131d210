#include "client/s3/object_listing.hpp"

#include "client/archive/archive_fixture.hpp"
#include "client/s3/commit_queue.hpp"

namespace larkspur::s3 {
namespace {

using ListingTest = ArchiveTest;

// The alphabet has characters on both sides of the slash.
std::string generate_text(Random& random, size_t max_size) {
  constexpr std::string_view kAlphabet = "-./0a\xc3";
  std::string text(random.generate_below(max_size + 1), ' ');
  for (char& character : text) character = kAlphabet[random.generate_below(kAlphabet.size())];
  return text;
}

std::vector<std::string> list_expected_keys(const std::set<std::string>& keys,
                                            const ListingRange& range) {
  std::set<std::string> items;
  for (std::string key : keys) {
    if (!key.starts_with(range.prefix)) continue;
    const size_t index = key.find(range.delimiter, range.prefix.size());
    if (!range.delimiter.empty() && index != key.npos) key.resize(index + range.delimiter.size());
    if (key > range.after_key) items.insert(key);
  }
  return {items.begin(), items.end()};
}

TEST_F(ListingTest, PagesMatchSortedKeys) {
  ArchiveReader reader(loop, network);
  TreeEditor editor(reader, EditedEntry::make_directory("bucket"));
  std::set<std::string> keys;
  while (keys.size() < 600) {
    const std::string text = generate_text(random, 7) + (keys.size() < 300 ? "/a" : "a");
    const auto key = ObjectKey::from_text(text);
    const ObjectChange change{key.value_or(ObjectKey()), EditedEntry()};
    if (!key || !loop.run_task(check_change(editor, change))) continue;
    loop.run_task(editor.set_entry(key->names, {})).value();
    keys.insert(text);
  }
  const Entry root =
      open_entry(loop.run_task(editor.write_tree({loop, network, secret_key})).value()).value();

  for (int index = 0; index < 600; ++index) {
    ListingRange range{generate_text(random, 3), index % 2 == 0 ? generate_text(random, 2) : "",
                       generate_text(random, 4), 1 + random.generate_below(20)};
    const std::vector<std::string> expected = list_expected_keys(keys, range);
    std::vector<std::string> listed;
    for (bool is_truncated = true; is_truncated;) {
      const ListingPage page = loop.run_task(list_objects(reader, root, range)).value();
      for (const auto& item : page.items) listed.push_back(range.after_key = item.key);
      is_truncated = page.is_truncated;
      ASSERT_EQ(is_truncated, listed.size() < expected.size());
    }
    ASSERT_EQ(listed, expected);
  }
}

}  // namespace
}  // namespace larkspur::s3
