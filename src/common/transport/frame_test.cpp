#include "common/transport/frame.hpp"

#include <gtest/gtest.h>

namespace larkspur::transport {
namespace {

std::string encode_frame(const Frame& frame) {
  std::string bytes;
  append_frame(frame, bytes);
  return bytes;
}

Result<std::optional<Frame>> parse_first_frame(std::string_view bytes) {
  return FrameParser().parse_frame(bytes);
}

TEST(FrameTest, EncodingIsFrozenAndParsesFromSingleBytes) {
  const std::vector<std::pair<Frame, std::string_view>> cases = {
      {RequestFrame{1, 20, Priority::kClient, 3, 4, 5}, "0000000001001401000000030000000400000005"},
      {ResponseFrame{2, std::nullopt, 0, 3, 4}, "01000000020000000000000000000300000004"},
      {ResponseFrame{2, ErrorCode::kBusy, 9, 3, 0}, "0100000002000b000000090000000300000000"},
      {CreditFrame{3, 65536}, "030000000300010000"},
      {ResetFrame{4, ResetReason::kRequestLimit}, "040000000403"}};
  FrameParser parser;
  for (const auto& [frame, hex] : cases) {
    const std::string bytes = encode_frame(frame);
    EXPECT_EQ(encode_hex(bytes), hex);
    for (size_t index = 0; index < bytes.size(); ++index) {
      std::string_view input = std::string_view(bytes).substr(index, 1);
      const bool is_last = index + 1 == bytes.size();
      EXPECT_EQ(parser.parse_frame(input).value(), is_last ? std::optional(frame) : std::nullopt);
    }
  }
}

TEST(FrameTest, ReturnsDataInTheReceivedParts) {
  const std::string first = encode_frame(DataFrame{7, "footage"}) + "foot";
  const std::string second = "age" + encode_frame(ResetFrame{7});
  FrameParser parser;
  std::string_view input = first;
  EXPECT_EQ(parser.parse_frame(input).value(), Frame(DataFrame{7, "foot"}));
  EXPECT_EQ(parser.parse_frame(input).value(), std::nullopt);
  input = second;
  EXPECT_EQ(parser.parse_frame(input).value(), Frame(DataFrame{7, "age"}));
  EXPECT_EQ(parser.parse_frame(input).value(), Frame(ResetFrame{7}));
}

TEST(FrameTest, NamesFieldAboveItsLimit) {
  const std::string oversized(kMaxPayloadSize + 1, 'x');
  const std::vector<std::pair<std::string, std::string_view>> cases = {
      {"\x06", "type"},
      {encode_frame(RequestFrame{.priority = Priority{4}}), "priority"},
      {encode_frame(RequestFrame{.body_size = kMaxBodySize + 1}), "body_size"},
      {encode_frame(ResponseFrame{.payload_size = kMaxPayloadSize + 1}), "payload_size"},
      {encode_frame(DataFrame{0, oversized}), "size"},
      {encode_frame(ResetFrame{0, ResetReason{4}}), "reason"}};
  for (const auto& [bytes, field_name] : cases) {
    const auto result = parse_first_frame(bytes);
    ASSERT_FALSE(result) << field_name;
    EXPECT_TRUE(result.error().message.contains(field_name)) << result.error().message;
  }
}

}  // namespace
}  // namespace larkspur::transport
