// The bytes that a release wrote for stored_samples.hpp still decode to those values. The values
// have no equality, so their present encodings are compared. It runs in the root of the repository.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "common/core/file.hpp"
#include "stored_samples.hpp"

namespace larkspur {
namespace {

std::string read_sample(const std::string& name) {
  const auto samples =
      nlohmann::json::parse(read_file("tests/fixtures/0.4.0-samples.json", kMiB).value());
  return decode_hex(samples.at(name).get<std::string>()).value();
}

TEST(FormatSamples, SlotSummaries) {
  const auto snapshot = placement::decode_snapshot(read_sample("slots"), {});
  ASSERT_TRUE(snapshot) << snapshot.error().message;
  EXPECT_EQ(encode_snapshot(*snapshot), encode_snapshot(make_slot_sample(snapshot->view)));
}

TEST(FormatSamples, SourceRecord) {
  const Result<SourceRecord> record = decode_source_record(read_sample("source_record"));
  ASSERT_TRUE(record) << record.error().message;
  EXPECT_EQ(encode_source_record(*record), encode_source_record(make_source_sample()));
}

TEST(FormatSamples, SavedStripe) {
  const std::optional<SavedStripe> stripe = decode_saved_stripe(read_sample("stripe"));
  ASSERT_TRUE(stripe);
  EXPECT_EQ(encode_saved_stripe(*stripe), encode_saved_stripe(make_stripe_sample()));
}

}  // namespace
}  // namespace larkspur
