#include <gmock/gmock.h>

#include <fstream>

#include "client/mhl/generation_writer.hpp"
#include "testing/support/temporary_directory.hpp"
#include "testing/support/virtual_loop.hpp"

namespace larkspur::mhl {
namespace {

namespace fs = std::filesystem;
using enum CheckResult;
using testing::HasSubstr;

// The expected values are the published test vectors for "abc".
constexpr std::string_view kMd5 = "<md5>900150983CD24FB0D6963F7D28E17F72</md5>";
constexpr std::string_view kSha256 =
    "<sha256>ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad</sha256>";
constexpr std::string_view kCrc32 = "<crc32>352441c2</crc32>";

std::string format_entry(std::string_view path, std::string_view hash = kMd5, int size = 3) {
  return fmt::format("<hash><file>{}</file><size>{}</size>{}<hashdate/></hash>", path, size, hash);
}

class TreeRecordsTest : public testing::Test {
 protected:
  void write_text(const std::string& path, std::string_view text) const {
    fs::create_directories((root / path).parent_path());
    std::ofstream(root / path, std::ios::binary) << text;
  }

  void write_list(const std::string& path, std::string_view entries) const {
    write_text(path, fmt::format("<hashlist version='1.1'><creatorinfo/>{}</hashlist>", entries));
  }

  // Adds a generation that lists "a.mov", with a hash of `chain_format` in the chain file.
  void add_generation(std::string_view hash, HashFormat chain_format = HashFormat::kC4) {
    const std::string name = fmt::format("{:04}.mhl", ++generation_count_);
    const std::string text = fmt::format(
        "<hashlist version='2.0'><hashes><hash><path "
        "size='3'>a.mov</path>{}</hash></hashes></hashlist>",
        hash);
    write_text("ascmhl/" + name, text);
    chain_ += fmt::format("<hashlist><path>{0}</path><{1}>{2}</{1}></hashlist>", name,
                          get_format_name(chain_format), compute_hash(chain_format, text));
    write_text("ascmhl/ascmhl_chain.xml", "<ascmhldirectory>" + chain_ + "</ascmhldirectory>");
  }

  CheckResult check_tree(const std::vector<std::string>& excluded = {}) {
    snapshot = loop.run_task(SourceSnapshot::scan_tree(loop, root, PathPatterns(excluded))).value();
    hasher = std::make_unique<TreeHasher>(loop, snapshot);
    loop.run_task(hasher->read_lists(ListScope::kDrive)).value();
    loop.run_task(hasher->read_files([](uint64_t /*byte_count*/) {})).value();
    findings = {};
    counts = hasher->check_files(findings);
    return findings.get_result();
  }

  CheckResult check_clip(std::string_view content) {
    write_text("a.mov", content);
    return check_tree();
  }

  VirtualLoop loop;
  TemporaryDirectory directory;
  fs::path root = directory.get_path() / "A001";
  SourceSnapshot snapshot;
  std::unique_ptr<TreeHasher> hasher;
  CheckFindings findings;
  MatchCounts counts;

 private:
  int generation_count_ = 0;
  std::string chain_;
};

TEST_F(TreeRecordsTest, ChecksEveryHashOfALegacyList) {
  for (const std::string_view hash : std::initializer_list<std::string_view>{
           kMd5, kSha256, "<sha1>a9993e364706816aba3e25717850c26c9cd0d89d</sha1>",
           "<xxhash>852579327</xxhash>", "<xxhash>0852579327</xxhash>", "<xxhash>32D153FF</xxhash>",
           "<xxhash>44bc2cf5ad770999</xxhash>", "<xxhash64be>\n44bc2cf5ad770999\n</xxhash64be>",
           "<xxhash64>990977adf52cbc44</xxhash64>", "<xxHash64>44bc2cf5ad770999</xxHash64>",
           "<xxhash64be>44bc2cf5ad770999</xxhash64be><xxhash64>990977adf52cbc44</xxhash64>",
           "<md5/><crc32>0</crc32><xxh3>78af5f94892f3950</xxh3>"}) {
    SCOPED_TRACE(hash);
    write_list("A001.MHL", format_entry("a.mov", hash));
    EXPECT_EQ(check_clip("abc"), kPassed);
    EXPECT_EQ(counts.verified_count, 1);
    EXPECT_EQ(check_clip("abd"), kFailed);
    EXPECT_EQ(check_clip(""), kFailed);
  }
}

TEST_F(TreeRecordsTest, NullHashConfirmsOnlyTheSize) {
  write_list("A001.mhl", format_entry("a.mov", "<null></null>"));
  EXPECT_EQ(check_clip("xyz"), kPassed);
  EXPECT_THAT(counts, testing::FieldsAre(0, 1));
  EXPECT_EQ(check_clip("ab"), kFailed);
}

TEST_F(TreeRecordsTest, UnusableHashIsNotCheckedUnlessTheSizeDiffers) {
  for (const std::string_view hash : std::initializer_list<std::string_view>{
           kCrc32, "", "<md5/>", "<md5>900150983c</md5>", "<xxh64>not hexadecimal</xxh64>"}) {
    SCOPED_TRACE(hash);
    write_list("A001.mhl", format_entry("a.mov", hash));
    EXPECT_EQ(check_clip("abc"), kNotChecked);
    EXPECT_THAT(counts, testing::FieldsAre(0, 0));
    EXPECT_EQ(check_clip("ab"), kFailed);
  }
}

TEST_F(TreeRecordsTest, WrongSizeBesideTheRightHashIsNoDamage) {
  write_list("A001.mhl", format_entry("a.mov", kMd5, 4));
  EXPECT_EQ(check_clip("abc"), kNotChecked);
  write_list("A001.mhl", format_entry("a.mov", kMd5, 0));
  EXPECT_EQ(check_clip("abc"), kPassed);
}

TEST_F(TreeRecordsTest, UnreadableListIsNotChecked) {
  for (const char* text :
       {"", "<hashlist><hash>", "<html/>", "<hashlist><entry>a.mov</entry></hashlist>",
        "<hashlist version='3.0'/>", "<hashlist/><hashlist/>",
        "<hashlist><hash><name>a.mov</name></hash></hashlist>"}) {
    write_text("A001.mhl", text);
    EXPECT_EQ(check_clip("abc"), kNotChecked) << text;
    EXPECT_EQ(check_tree({"A001.mhl"}), kPassed);
  }
}

TEST_F(TreeRecordsTest, ListOverTheLimitIsRefusedUnread) {
  write_text("A001.mhl", "");
  fs::resize_file(root / "A001.mhl", kMaxDocumentSize + 1);
  EXPECT_EQ(read_document(root / "A001.mhl").error().code, ErrorCode::kNotChecked);
}

TEST_F(TreeRecordsTest, FindsTheFilesOfEveryLayout) {
  // The path of the list, and what it has in place of "Card/Clips/".
  for (const auto& [list_path, prefix] : std::initializer_list<std::pair<std::string, std::string>>{
           {"a.mhl", "Card/Clips/"},
           {"Card/a.mhl", "./Clips/"},
           {"Card/Clips/a.mhl", ""},
           {"Card/a.mhl", ".\\Clips\\"},
           {"Card/a.mhl", "/CLIPS/"},
           {"MHL/a.mhl", "../Card/Clips/"},
           {"Card/a.mhl", "Card/Clips/"},
           {"Card/Reports/a.mhl", "Clips/"},
           {"a.mhl", "Clips/"},
           {"Card/a.mhl", "/Volumes/RAID/Untitled/Clips/"},
           {"a.mhl", R"(D:\Day 1\Card\Clips\)"}}) {
    SCOPED_TRACE(fmt::format("{} {}", list_path, prefix));
    fs::remove_all(root);
    write_list(list_path,
               format_entry(prefix + "a.mov") + format_entry(prefix + "Sce\u0300ne.mov"));
    write_text("Card/Clips/a.mov", "abc");
    write_text("Card/Clips/Sc\u00e8ne.mov", "abc");
    write_text("Another/Clips/a.mov", "other footage");
    EXPECT_EQ(check_tree(), kPassed);
    EXPECT_EQ(counts.verified_count, 2);
    write_text("Card/Clips/a.mov", "ab");
    EXPECT_EQ(check_tree(), kFailed);
    fs::remove(root / "Card/Clips/a.mov");
    ASSERT_EQ(check_tree(), kFailed);
    EXPECT_THAT(findings.differences.listed.front().path, testing::StartsWith("Card/"));
    EXPECT_EQ(check_tree({"a.mov"}), kPassed);
  }
}

TEST_F(TreeRecordsTest, ListOfAnotherCardIsNoDamage) {
  for (const char* path : {"/Volumes/B001/a.mov", "b.mov", "../B001/b.mov"}) {
    write_list("Reports/B001.mhl", format_entry(path));
    EXPECT_EQ(check_clip("other footage"), kNotChecked) << path;
  }
  write_list("Reports/B001.mhl", format_entry("../a.mov") + format_entry("../../b.mov"));
  EXPECT_EQ(check_clip("abc"), kNotChecked);
}

TEST_F(TreeRecordsTest, PathInAnUnsupportedEncodingIsNoDamage) {
  write_text("\u044f.mov", "abc");
  write_list("A001.mhl", format_entry("a.mov") + format_entry("\xff.mov"));
  EXPECT_EQ(check_clip("abc"), kNotChecked);
}

TEST_F(TreeRecordsTest, LaterListHidesNoDifferenceFromAnEarlierOne) {
  write_list("1.mhl", format_entry("a.mov"));
  write_list("2.mhl",
             format_entry("a.mov", "<md5>" + compute_hash(HashFormat::kMd5, "abd") + "</md5>"));
  ASSERT_EQ(check_clip("abd"), kFailed);
  EXPECT_THAT(findings.differences.listed.front().error.message, HasSubstr("1.mhl"));
}

TEST_F(TreeRecordsTest, IgnoresSystemMetadataAndDeletedLists) {
  write_list("A001.mhl",
             format_entry("a.mov") + format_entry(".DS_Store") + format_entry(".fseventsd/log"));
  write_text(".DS_Store", "changed");
  write_text("._A001.mhl", "attributes");
  write_list(".Trashes/501/old.mhl", format_entry("deleted.mov"));
  EXPECT_EQ(check_clip("abc"), kPassed);
}

TEST_F(TreeRecordsTest, DeletedListCoversTheFilesBesideIt) {
  write_list(".Trashes/501/A000/old.mhl", format_entry("b.mov") + format_entry("absent.mov"));
  write_text(".Trashes/501/A000/b.mov", "abc");
  EXPECT_EQ(check_tree(), kPassed);
  write_text(".Trashes/501/A000/b.mov", "ab");
  EXPECT_EQ(check_tree(), kFailed);
}

TEST_F(TreeRecordsTest, ListAboveTheTreeCoversOnlyItsFiles) {
  write_text("a.mov", "abc");
  write_list("../day.mhl", format_entry("a001\\a.mov") + format_entry("A0011/a.mov", kMd5, 9) +
                               format_entry("a.mov", kMd5, 9));
  EXPECT_EQ(check_tree(), kPassed);
  EXPECT_EQ(counts.verified_count, 1);
  EXPECT_EQ(check_clip("abd"), kFailed);
  EXPECT_EQ(check_tree({"day.mhl"}), kPassed);
  root /= "a.mov";
  EXPECT_EQ(check_tree(), kFailed);
  root = root.parent_path();
  fs::remove(root / "a.mov");
  EXPECT_EQ(check_tree(), kFailed);
}

TEST_F(TreeRecordsTest, HistoryAboveTheTreeCoversItsFile) {
  add_generation(kMd5);
  write_text("a.mov", "abd");
  root /= "a.mov";
  EXPECT_EQ(check_tree(), kFailed);
  EXPECT_EQ(check_tree({"ascmhl"}), kPassed);
}

TEST_F(TreeRecordsTest, HistoryAboveTheTreeRequiresTheHistoryBetweenThem) {
  add_generation(kMd5);
  write_text("a.mov", "abc");
  const std::string day = fmt::format(
      "<hashlist version='2.0'><references><hashlistreference><path>A001/ascmhl/0001.mhl</path>"
      "<c4>{}</c4></hashlistreference></references></hashlist>",
      compute_hash(HashFormat::kC4, read_file(root / "ascmhl/0001.mhl", kMiB).value()));
  write_text("../ascmhl/0001.mhl", day);
  write_text("../ascmhl/ascmhl_chain.xml",
             fmt::format("<ascmhldirectory><hashlist><path>0001.mhl</path><c4>{}</c4></hashlist>"
                         "</ascmhldirectory>",
                         compute_hash(HashFormat::kC4, day)));
  write_text("../B001/a.mov", "abc");
  const fs::path card = root;
  const auto check_path = [&](const fs::path& path) {
    root = path;
    return check_tree();
  };
  EXPECT_EQ(check_path(card / "a.mov"), kPassed);
  fs::remove_all(card / "ascmhl");
  EXPECT_EQ(check_path(card / "a.mov"), kNotChecked);
  EXPECT_EQ(check_tree({"ascmhl"}), kPassed);
  EXPECT_EQ(check_path(card.parent_path() / "B001/a.mov"), kPassed);
}

TEST_F(TreeRecordsTest, MalformedListAboveTheTreeCountsUnlessItIsExcluded) {
  write_text("a.mov", "abc");
  for (const char* text : {"<hashlist><hash><file>A001/a", "<hashlist><hash><file>B001/a", ""}) {
    write_text("../day.mhl", text);
    EXPECT_EQ(check_tree(), kNotChecked) << text;
    EXPECT_EQ(check_tree({"day.mhl"}), kPassed) << text;
  }
}

TEST_F(TreeRecordsTest, HistoryWithoutChainAboveTheTreeCountsIfItLacksAGeneration) {
  write_text("a.mov", "abc");
  write_text("../ascmhl/0002_day.mhl", "<hashlist/>");
  EXPECT_EQ(check_tree(), kNotChecked);
  write_text("../ascmhl/0001_day.mhl", "<hashlist/>");
  EXPECT_EQ(check_tree(), kPassed);
  write_text("../ascmhl/0003_day.mhl",
             "<hashlist><references><hashlistreference><path>A001/ascmhl/0001.mhl</path>"
             "</hashlistreference></references></hashlist>");
  root /= "a.mov";
  EXPECT_EQ(check_tree(), kNotChecked);
}

TEST_F(TreeRecordsTest, OnlyAVerificationReplacesAnUnsupportedHash) {
  add_generation(kCrc32);
  EXPECT_EQ(check_clip("ab"), kFailed);
  EXPECT_EQ(check_clip("abc"), kNotChecked);
  add_generation("<xxh64 action='original'>44bc2cf5ad770999</xxh64>");
  EXPECT_EQ(check_tree(), kNotChecked);
  add_generation("<xxh3 action='verified'>78af5f94892f3950</xxh3>");
  EXPECT_EQ(check_tree(), kNotChecked);
  add_generation(
      "<crc32 action='verified'>352441c2</crc32><xxh3 action='verified'>78af5f94892f3950</xxh3>");
  EXPECT_EQ(check_tree(), kPassed);
}

TEST_F(TreeRecordsTest, FileWithOnlyAFailedHashIsNotChecked) {
  add_generation("<xxh64 action='failed'>44bc2cf5ad770999</xxh64>");
  EXPECT_EQ(check_clip("abc"), kNotChecked);
  write_generations(hasher->get_records(), hasher->get_files(), root, 0).value();
  EXPECT_EQ(check_tree(), kNotChecked);
}

TEST_F(TreeRecordsTest, HistoryOutsideTheSchemaIsCheckedAndExtendedWithinIt) {
  add_generation(kSha256, HashFormat::kMd5);
  EXPECT_EQ(check_clip("abd"), kFailed);
  EXPECT_EQ(check_clip("abc"), kPassed);
  const fs::path chain_path = root / "ascmhl/ascmhl_chain.xml";
  const std::string earlier_chain = read_document(chain_path).value();
  const std::string text =
      read_document(
          write_generations(hasher->get_records(), hasher->get_files(), root, 0)->paths.back())
          .value();
  EXPECT_THAT(text, AllOf(HasSubstr("<xxh64 action=\"verified\""), Not(HasSubstr("sha256"))));
  EXPECT_TRUE(extends_chain(read_document(chain_path).value(), earlier_chain));
}

TEST_F(TreeRecordsTest, ChainWithAnotherHashExposesAChangedGeneration) {
  add_generation(kMd5, HashFormat::kMd5);
  write_list("ascmhl/0001.mhl", "");
  EXPECT_EQ(read_history(root).error().code, ErrorCode::kCorruptData);
  write_text(
      "ascmhl/ascmhl_chain.xml",
      fmt::format("<ascmhldirectory><hashlist><path>0001.mhl</path>{}</hashlist></ascmhldirectory>",
                  kCrc32));
  EXPECT_EQ(read_history(root).error().code, ErrorCode::kNotChecked);
}

}  // namespace
}  // namespace larkspur::mhl
