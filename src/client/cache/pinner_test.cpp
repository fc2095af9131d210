#include "client/cache/pinner.hpp"

#include "client/archive/archive_fixture.hpp"

namespace larkspur::cache {
namespace {

class PinnerTest : public ArchiveTest {
 protected:
  Link add_clip(const std::string& name) {
    create_file(name, 1000);
    return write_source(source).value();
  }

  void pin_path(const LinkPath& location) {
    Progress progress(loop);
    loop.run_task(pinner.create_pin({.id = "pin",
                                     .account = "account",
                                     .name = "Harbour",
                                     .location = location,
                                     .offline_link = location.link,
                                     .cache_directory = settings.directory},
                                    progress))
        .value();
  }

  // Replaces the chunks of `network` by those that the cache has pinned.
  void keep_pinned_chunks() {
    const auto disk = DiskCache::open(settings).value();
    std::erase_if(network.chunks, [&](const auto& item) { return !disk->is_pinned(item.first); });
  }

  TemporaryDirectory home;
  HomeRecords records{home.get_path()};
  CacheSettings settings = records.read_settings({});
  Pinner pinner{loop, network, DiskCache::open(settings).value(), records};
};

TEST_F(PinnerTest, AnOutdatedRecordRevertsNoOtherAdvance) {
  const Link first_link = add_clip("first");
  pin_path({first_link, ""});
  const PinRecord outdated_pin = records.list_pins().at(0);
  const Link second_link = add_clip("second");
  const Link third_link = add_clip("third");
  ASSERT_TRUE(loop.run_task(pinner.advance_pin(outdated_pin, third_link)));

  const Result<> result = loop.run_task(pinner.advance_pin(outdated_pin, second_link));
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kBusy);
  EXPECT_EQ(records.list_pins().at(0).offline_link, third_link);
  EXPECT_TRUE(has_pinned_chunks(records.list_pins().at(0)));
}

TEST_F(PinnerTest, AdvancePinsNewTailsOfEqualFilesOnly) {
  std::map<std::string, std::string> contents;
  contents["Day1/large"] = create_file("Day1/large", 2 * kMiB + 300'000);
  contents["Day1/small"] = create_file("Day1/small", 300'000);
  contents["Day2/moved"] = create_file("Day1/moved", kMiB + 300'000);
  pin_path({write_source(source).value(), "Day1"});
  // The tail of the first file shifts all packs.
  create_file("Day1/added", 2 * kMiB + 300'000);
  create_file("Day2/other", kMiB + 300'000);
  std::filesystem::rename(source / "Day1/moved", source / "Day2/moved");
  const Link link = write_source(source).value();
  ASSERT_TRUE(loop.run_task(pinner.advance_pin(records.list_pins().at(0), link)));

  keep_pinned_chunks();
  for (const auto& [path, bytes] : contents)
    EXPECT_TRUE(read_range(link, path, 0, bytes.size()) == bytes) << path;
  for (const char* path : {"Day1/added", "Day2/other"})
    EXPECT_EQ(get_outcome(read_range(link, path, 0, 1)), "unavailable") << path;
}

TEST_F(PinnerTest, PinDoesNotAdvanceWithoutNewTail) {
  const Link first_link = add_clip("second");
  pin_path({first_link, ""});
  const Link second_link = add_clip("first");
  const Slice tail = open_entry(second_link, "second").value().spans.at(0).slice;
  remove_redundancy(tail);
  network.chunks.erase(tail.chunk.address);

  EXPECT_EQ(get_outcome(loop.run_task(pinner.advance_pin(records.list_pins().at(0), second_link))),
            "unavailable");
  EXPECT_EQ(records.list_pins().at(0).offline_link, first_link);
}

}  // namespace
}  // namespace larkspur::cache
