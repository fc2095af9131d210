#include "common/protocol/network_config.hpp"

#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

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
  EXPECT_EQ(parse_edited("version\": 2", "version\": 4").error().code,
            ErrorCode::kUnsupportedVersion);
  EXPECT_EQ(NetworkConfig::from_json("[1").error().code, ErrorCode::kInvalidNetworkFile);
}

class PublishedFileTest : public testing::Test {
 protected:
  PublishedFileTest() { initial.ledger_key = key_pair.public_key; }

  std::string get_refusal(const NetworkConfig& current, const std::string& text) {
    const auto update = current.verify_update(text, scheme);
    return update ? "" : update.error().message;
  }

  const SignatureScheme& scheme = get_ed25519_scheme();
  KeyPair key_pair = scheme.derive_key_pair({{3}});
  NetworkConfig initial = make_config();
};

TEST_F(PublishedFileTest, NewRankingRefusesOlderProgramsWhateverTheClockSays) {
  EXPECT_THAT(initial.to_json(), testing::Not(HasSubstr("extra_standby_count")));
  EXPECT_EQ(initial.parameters.get_min_protocol_version(UnixTime(2000s)), 2);
  NetworkConfig changed = initial;
  changed.parameters.extra_standby_count = 1;
  EXPECT_THAT(changed.parameters.validate().error().message,
              HasSubstr("protocol_3_unix_time_s is 0"));
  changed.parameters.protocol_3_unix_time_s = 1000;
  const NetworkConfig first =
      initial.verify_update(changed.sign_successor(scheme, key_pair), scheme).value();
  EXPECT_EQ(first.parameters.get_copy_count(), initial.parameters.get_copy_count() + 1);
  EXPECT_EQ(first.parameters.get_min_protocol_version(UnixTime()), 3);
  EXPECT_THAT(first.to_json(), HasSubstr("\"format_version\": 3"));
  changed = first;
  changed.parameters = initial.parameters;
  // Only `publish` refuses this step, since a program may have skipped the files between the two.
  EXPECT_EQ(get_refusal(first, changed.sign_successor(scheme, key_pair)), "");
}

TEST_F(PublishedFileTest, OnlyNewerFileOfSameLedgerIsAdopted) {
  const std::string text = initial.sign_successor(scheme, key_pair);
  const NetworkConfig first =
      initial.verify_update(std::regex_replace(text, std::regex("\n *"), "\r\n"), scheme).value();
  EXPECT_EQ(first.to_json(), text);
  EXPECT_THAT(get_refusal(first, text), HasSubstr("not newer"));
  EXPECT_THAT(get_refusal(first, initial.to_json()), HasSubstr("not newer"));
  EXPECT_THAT(get_refusal(initial, std::regex_replace(text, std::regex(":7000"), ":7009")),
              HasSubstr("forged"));

  const KeyPair other_key_pair = scheme.derive_key_pair({{4}});
  NetworkConfig forged = first;
  EXPECT_THAT(get_refusal(first, forged.sign_successor(scheme, other_key_pair)),
              HasSubstr("forged"));
  forged.ledger_key = other_key_pair.public_key;
  EXPECT_THAT(get_refusal(first, forged.sign_successor(scheme, other_key_pair)),
              HasSubstr("another"));
}

TEST_F(PublishedFileTest, LedgerCannotChangeWhatCountsAsSaved) {
  NetworkConfig changed = initial;
  changed.parameters.group_size = 3;
  EXPECT_THAT(get_refusal(initial, changed.sign_successor(scheme, key_pair)),
              HasSubstr("cannot change"));
}

TEST_F(PublishedFileTest, UnknownParameterIsToleratedAndPassedOn) {
  NetworkConfig newer_release = initial;
  newer_release.signed_json = R"({"parameters": {"future": [1, 2]}})";
  const auto adopted =
      initial.verify_update(newer_release.sign_successor(scheme, key_pair), scheme).value();
  EXPECT_THAT(initial.verify_update(adopted.to_json(), scheme).value().to_json(),
              HasSubstr("future"));
}

TEST_F(PublishedFileTest, UnsignedFileIsNeitherLoggedNorParsedIfLarge) {
  const std::string text = std::regex_replace(initial.to_json(), std::regex("epoch_s"),
                                              "text of an unauthenticated peer");
  const auto log = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(1);
  const auto previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", log));
  EXPECT_THAT(get_refusal(initial, text), HasSubstr("not newer"));
  spdlog::set_default_logger(previous_logger);
  EXPECT_THAT(log->last_formatted(), testing::IsEmpty());
  EXPECT_THAT(get_refusal(initial, text + std::string(100'000, ' ')), HasSubstr("the limit is"));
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
