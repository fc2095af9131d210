#include <gmock/gmock.h>

#include "common/cli/key_file.hpp"
#include "common/cli/options.hpp"
#include "common/cli/program.hpp"
#include "common/core/file.hpp"
#include "common/core/random.hpp"

namespace larkspur {
namespace {

using testing::HasSubstr;

class ProgramTest : public testing::Test {
 protected:
  ProgramTest() {
    CLI::App& group = program.add_command(program.get_root(), "group", "", "tool group run", {});
    CLI::App& command = program.add_command(group, "run", "", "tool group run --size 1M",
                                            [this] { return result; });
    add_size_option(command, "--size", size, "");
  }

  int run_program(std::vector<const char*> arguments) {
    arguments.insert(arguments.begin(), "tool");
    testing::internal::CaptureStdout();
    const int exit_status = program.run(static_cast<int>(arguments.size()), arguments.data());
    output = testing::internal::GetCapturedStdout();
    return exit_status;
  }

  Program program{"tool", "A tool"};
  Result<CommandOutput> result = CommandOutput{{{"count", 1}}, "one"};
  std::optional<uint64_t> size;
  std::string output;
};

TEST_F(ProgramTest, PrintsTextByDefault) {
  EXPECT_EQ(run_program({"group", "run", "--size", "2K"}), 0);
  EXPECT_EQ(output, "one\n");
  EXPECT_EQ(size, 2048);
}

TEST_F(ProgramTest, AcceptsJsonFlagAfterSubcommands) {
  EXPECT_EQ(run_program({"group", "run", "--json"}), 0);
  EXPECT_EQ(output, "{\"count\":1}\n");
}

TEST_F(ProgramTest, PrintsUsageErrorAsJson) {
  EXPECT_EQ(run_program({"group", "run", "--size", "many", "--json"}), 2);
  EXPECT_EQ(Json::parse(output)["error"]["code"], "invalid_argument");
}

TEST_F(ProgramTest, ListsSubcommandsIfOneIsMissing) {
  EXPECT_EQ(run_program({"group", "--json"}), 2);
  EXPECT_THAT(output, HasSubstr("group requires a subcommand (run)"));
}

TEST_F(ProgramTest, AcceptsHelpAsFirstWord) {
  EXPECT_EQ(run_program({"help", "group", "run"}), 0);
  EXPECT_THAT(output, HasSubstr("tool group run --size 1M"));
}

TEST_F(ProgramTest, PrintsTemporaryErrorWithInvalidUtf8) {
  result = make_error(ErrorCode::kOverloaded, "file {}", "\xff");
  EXPECT_EQ(run_program({"--json", "group", "run"}), 75);
  EXPECT_EQ(Json::parse(output)["error"]["message"], "file \uFFFD");
}

TEST_F(ProgramTest, PrintsResultsWithFailure) {
  result->error = Error{ErrorCode::kNotFound, "missing"};
  EXPECT_EQ(run_program({"--json", "group", "run"}), 1);
  EXPECT_EQ(Json::parse(output)["count"], 1);
  EXPECT_EQ(Json::parse(output)["error"]["code"], "not_found");
}

TEST_F(ProgramTest, PrintsExampleInHelp) {
  EXPECT_EQ(run_program({"group", "run", "--help"}), 0);
  EXPECT_THAT(output, HasSubstr("tool group run --size 1M"));
}

TEST(OptionsTest, ParsesOnlyDecimalIntegers) {
  EXPECT_EQ(parse_decimal(" 010 "), 10);
  for (const char* text : {"", "-1", "1.5", "1,000", "0x10", "9223372036854775808"}) {
    EXPECT_FALSE(parse_decimal(text)) << text;
  }
}

TEST(KeyFileTest, ReadsOnlyIntactFileOfSameKind) {
  SystemRandom random;
  const auto seed = random.generate_id<KeySeed>();
  const std::filesystem::path path = testing::TempDir() + encode_hex(random.generate_bytes(8));
  ASSERT_TRUE(write_key_file(path, "node", seed));
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0600});
  EXPECT_EQ(write_key_file(path, "node", seed).error().code, ErrorCode::kAlreadyExists);
  EXPECT_EQ(read_key_file(path, "ledger").error().code, ErrorCode::kCorruptData);

  std::string text(trim_text(*read_file(path, kKiB)));
  ASSERT_TRUE(write_file(path, "\xEF\xBB\xBF " + text + "\r\n", Overwrite::kYes));
  EXPECT_EQ(read_key_file(path, "node"), seed);
  text.back() ^= 1;
  ASSERT_TRUE(write_file(path, text, Overwrite::kYes));
  EXPECT_EQ(read_key_file(path, "node").error().code, ErrorCode::kCorruptData);
  ASSERT_TRUE(write_file(path, "larkspur-node-key 2 x", Overwrite::kYes));
  EXPECT_EQ(read_key_file(path, "node").error().code, ErrorCode::kUnsupportedVersion);
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace larkspur
