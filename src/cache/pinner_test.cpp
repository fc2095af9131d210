#include "cache/pinner.hpp"

#include "archive/archive_fixture.hpp"

namespace larkspur::cache {
namespace {

class PinnerTest : public ArchiveTest {
 protected:
  Link add_clip(const std::string& name) {
    create_file(name, 1000);
    return write_source(source).value();
  }

  TemporaryDirectory home;
  HomeRecords records{home.get_path()};
  CacheSettings settings = records.read_settings({});
  Pinner pinner{loop, network, DiskCache::open(settings).value(), records};
};

TEST_F(PinnerTest, AnOutdatedRecordRevertsNoOtherAdvance) {
  const Link first_link = add_clip("first");
  Progress progress(loop);
  ASSERT_TRUE(loop.run_task(pinner.create_pin({.id = "pin",
                                               .account = "account",
                                               .name = "Harbour",
                                               .location = {first_link, ""},
                                               .offline_link = first_link,
                                               .cache_directory = settings.directory},
                                              progress)));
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

}  // namespace
}  // namespace larkspur::cache
