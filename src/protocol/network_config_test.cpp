#include "protocol/network_config.hpp"

#include <gmock/gmock.h>

#include <regex>

namespace larkspur {
namespace {

using testing::HasSubstr;

NetworkConfig make_config() {
  return {{{1}}, {{2}}, {{"ledger.example.org", 7000}}, {{"::1", 7001}}, {.standby_count = 0}};
}

Result<NetworkConfig> parse_edited(const char* pattern, const char* replacement) {
  return NetworkConfig::from_json(
      std::regex_replace(make_config().to_json(), std::regex(pattern), replacement));
}

TEST(NetworkConfig, ReadsAFileSavedOnWindows) {
  EXPECT_EQ(parse_edited("\n", " \r\n"), make_config());
  EXPECT_EQ(NetworkConfig::from_json("\xEF\xBB\xBF" + make_config().to_json()), make_config());
}

TEST(NetworkConfig, NamesTheInvalidField) {
  EXPECT_THAT(parse_edited("size\": 5", "size\": 0").error().message, HasSubstr("group_size is 0"));
  EXPECT_THAT(parse_edited("org:7000", "org").error().message, HasSubstr("ledger.endpoints"));
  EXPECT_THAT(parse_edited("network_id", "id").error().message, HasSubstr("network_id is missing"));
  EXPECT_EQ(parse_edited("version\": 1", "version\": 2").error().code,
            ErrorCode::kUnsupportedVersion);
  EXPECT_EQ(NetworkConfig::from_json("[1").error().code, ErrorCode::kInvalidNetworkFile);
}

TEST(NetworkParameters, AppliesAssignments) {
  NetworkParameters parameters;
  ASSERT_TRUE(parameters.apply_assignment("failure_domain=node"));
  ASSERT_TRUE(parameters.apply_assignment("epoch_s = 20"));
  EXPECT_EQ(parameters,
            (NetworkParameters{.failure_domain = FailureDomain::kNode, .epoch_duration = 20s}));
  EXPECT_FALSE(parameters.apply_assignment("group_size=five"));
  EXPECT_FALSE(parameters.apply_assignment("size=5"));
}

TEST(AccountId, DetectsATypingError) {
  const AccountId account{{{7}}};
  std::string text = account.to_text();
  EXPECT_EQ(AccountId::from_text(" " + text + "\r\n"), account);
  EXPECT_EQ(AccountId::from_text("<" + text.substr(0, 4) + " \u200b" + text.substr(4) + ">."),
            account);
  text[5] = '9';
  EXPECT_THAT(AccountId::from_text(text).error().message, HasSubstr("checksum"));
}

}  // namespace
}  // namespace larkspur
