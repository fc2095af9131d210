#include "client/catalog/catalog_index.hpp"

#include <gmock/gmock.h>

#include <random>

namespace larkspur {
namespace {

using testing::ElementsAre;

const Secret kSecret{derive_key({}, "first")};

wire::CatalogEntry make_entry(uint64_t revision, const std::string& link, const std::string& name,
                              const std::string& replaced_link = "") {
  wire::CatalogEntry entry;
  entry.set_revision(revision);
  entry.set_link(link);
  entry.set_name(name);
  entry.set_replaced_link(replaced_link);
  return entry;
}

void add_entry(CatalogIndex& index, const wire::CatalogEntry& entry,
               const Secret& secret = kSecret) {
  const std::string record = encrypt_catalog_entry(secret.derive_catalog_key(), entry);
  ASSERT_TRUE(index.add_records({{compute_chunk_address(record), record}}));
}

std::vector<std::string> describe_uploads(const CatalogIndex& index) {
  std::vector<std::string> descriptions;
  for (const auto& entry : index.list_uploads())
    descriptions.push_back(entry.name() + "=" + entry.link());
  return descriptions;
}

TEST(CatalogIndex, EachVariantOfARecordHasTheSameEntry) {
  const std::array keys{kSecret.derive_variant_key(), kSecret.derive_catalog_key()};
  const auto variants =
      list_record_variants(keys, encrypt_catalog_entry(keys[1], make_entry(1, "a", "film")));
  EXPECT_EQ(std::set(variants.begin(), variants.end()).size(), 8);
  for (const std::string& record : variants) {
    CatalogIndex index(kSecret);
    ASSERT_TRUE(index.add_records({{compute_chunk_address(record), record}}));
    EXPECT_THAT(describe_uploads(index), ElementsAre("film=a"));
    EXPECT_THAT(list_record_variants(keys, record), testing::UnorderedElementsAreArray(variants));
  }
}

TEST(CatalogIndex, ListsBothBranchesOfForkedProjectInAnyOrderOfRecords) {
  std::vector entries = {make_entry(1, "a", "film"), make_entry(2, "b", "film", "a"),
                         make_entry(2, "c", "film", "a"), make_entry(3, "b", "renamed"),
                         make_entry(4, "d", "test")};
  entries.back().set_is_forgotten(true);
  std::array order = {0, 1, 2, 3, 4};
  do {
    CatalogIndex index(kSecret);
    for (const int entry_index : order) add_entry(index, entries[entry_index]);
    EXPECT_THAT(describe_uploads(index), ElementsAre("film=c", "renamed=b"));
    EXPECT_EQ(index.find_link("a").value().link(), "c");
    EXPECT_FALSE(index.find_link("d"));
  } while (std::ranges::next_permutation(order).found);
}

wire::CatalogEntry make_amendment(uint64_t revision, const std::string& link) {
  wire::CatalogEntry entry = make_entry(revision, link, "film");
  entry.set_amendment_revision(revision);
  return entry;
}

TEST(CatalogIndex, AmendmentListsReplacedLinkOnlyAgainstEarlierForget) {
  for (const auto& [forget_revision, expected] :
       std::map<uint64_t, std::vector<std::string>>{{0, {"film=b"}}, {3, {"film=a"}}, {5, {}}}) {
    std::vector entries = {make_entry(1, "a", "film"), make_entry(2, "b", "film", "a"),
                           make_amendment(4, "a"), make_amendment(forget_revision, "b")};
    entries.back().set_is_forgotten(true);
    std::array order = {0, 1, 2, 3};
    do {
      CatalogIndex index(kSecret);
      for (const int entry_index : order) add_entry(index, entries[entry_index]);
      EXPECT_EQ(describe_uploads(index), expected);
      EXPECT_EQ(index.find_link("a").has_value(), !expected.empty());
    } while (std::ranges::next_permutation(order).found);
  }
}

TEST(CatalogIndex, AmendmentThatAnEarlierReleaseHasCopiedListsItsLinkAgain) {
  wire::CatalogEntry copy = make_amendment(2, "a");
  copy.set_revision(4);
  copy.set_name("earlier");
  CatalogIndex index(kSecret);
  for (const auto& entry : {make_entry(1, "a", "film"), make_entry(3, "b", "film", "a"), copy})
    add_entry(index, entry);
  EXPECT_THAT(describe_uploads(index), ElementsAre("earlier=a", "film=b"));
}

TEST(CatalogIndex, AVerdictForADirectoryCoversOnlyEarlierAdditions) {
  CatalogIndex index(kSecret);
  wire::CatalogEntry verified = make_entry(2, "b", "film", "a");
  verified.mutable_verdict()->set_result("safe_to_erase");
  verified.mutable_verdict()->set_path("day1");
  for (const auto& entry : {make_entry(1, "a", "film"), verified, make_entry(3, "c", "film", "b")})
    add_entry(index, entry);
  EXPECT_TRUE(index.was_safe_to_erase("a", "day1/A001"));
  EXPECT_FALSE(index.was_safe_to_erase("a", "day10/A001"));
  EXPECT_FALSE(index.was_safe_to_erase("c", "day1/A002"));
}

TEST(CatalogIndex, FollowsRotationRecordsToEarlierKeys) {
  const Secret second{kSecret.key, derive_key({}, "second")};
  const Secret third{kSecret.key, derive_key({}, "third")};
  wire::CatalogEntry rotation;
  rotation.set_previous_catalog_key(second.derive_catalog_key().to_bytes());
  CatalogIndex owner(third);
  CatalogIndex replaced(second);
  for (CatalogIndex* index : {&owner, &replaced}) {
    add_entry(*index, make_entry(1, "a", "1"));
    add_entry(*index, make_entry(2, "b", "2"), second);
    add_entry(*index, rotation, third);
    add_entry(*index, make_entry(3, "c", "3"), third);
  }
  EXPECT_THAT(describe_uploads(owner), ElementsAre("1=a", "2=b", "3=c"));
  EXPECT_THAT(describe_uploads(replaced), ElementsAre("1=a", "2=b"));
  EXPECT_EQ(replaced.get_undecrypted_count(), 2);
}

TEST(CatalogIndex, MalformedRecordUnderReplacedKeyBlocksNothing) {
  // A link that is not UTF-8 makes its entry malformed.
  const std::string record =
      encrypt_catalog_entry(kSecret.derive_catalog_key(), make_entry(2, "\xff", "junk"));
  EXPECT_FALSE(CatalogIndex(kSecret).add_records({{compute_chunk_address(record), record}}));
  CatalogIndex index({kSecret.key, derive_key({}, "second")});
  EXPECT_TRUE(index.add_records({{compute_chunk_address(record), record}}));
  add_entry(index, make_entry(1, "a", "film"));
  EXPECT_THAT(describe_uploads(index), ElementsAre("film=a"));
  EXPECT_EQ(index.get_undecrypted_count(), 1);
}

TEST(CatalogIndex, FindsNameAsTypedAndRefusesAmbiguousOne) {
  CatalogIndex index(kSecret);
  const auto second_card = make_entry(2, "b", "Untitled");
  for (const auto& entry :
       {make_entry(1, "a", "Untitled"), second_card, make_entry(3, "c", "Sce\u0300ne")}) {
    add_entry(index, entry);
  }
  EXPECT_EQ(index.find_name("SC\u00c8NE\u00a0").value().value().link(), "c");
  EXPECT_FALSE(index.find_name("Untitled 2").value());
  const std::string qualified_name = "Untitled@" + compute_upload_id(second_card);
  EXPECT_THAT(index.find_name("Untitled").error().message, testing::HasSubstr(qualified_name));
  EXPECT_EQ(index.find_name(qualified_name).value().value().link(), "b");
}

TEST(CatalogIndex, IdOfEarlierLinkFindsProject) {
  CatalogIndex index(kSecret);
  const auto first = make_entry(1, "a", "Film");
  for (const auto& entry : {first, make_entry(2, "b", "Film"), make_entry(3, "c", "Film", "a")})
    add_entry(index, entry);
  EXPECT_EQ(index.find_name("Film@" + compute_upload_id(first)).value().value().link(), "c");
  EXPECT_FALSE(index.find_name("Other@" + compute_upload_id(first)).value());
}

TEST(CatalogIndex, StoredRemovalMarkerForgetsNoProject) {
  wire::CatalogEntry marker = make_amendment(2, "a");
  marker.set_is_forgotten(true);
  marker.set_removal_revision(2);
  CatalogIndex index(kSecret);
  for (const auto& entry : {make_entry(1, "a", "film"), marker}) add_entry(index, entry);
  EXPECT_THAT(describe_uploads(index), ElementsAre("film=a"));
}

TEST(CatalogIndex, ProjectKeepsIdThroughRenameAndRelistingOfItsLinks) {
  CatalogIndex index(kSecret);
  add_entry(index, make_entry(1, "a", "film"));
  const ProjectId id = index.find_project_id("a").value();
  // Stored references have this value.
  EXPECT_EQ(id.to_hex(), "3789d8c020d6c411e2885f03b7e12c8e21384ad89f899f5bf2cb9166fa3fb83b");
  for (const auto& entry : {make_entry(2, "b", "film", "a"), make_entry(3, "b", "movie"),
                            make_entry(4, "c", "movie", "b"), make_entry(5, "b", "other"),
                            make_entry(6, "d", "other", "b"), make_entry(7, "e", "movie", "c")}) {
    add_entry(index, entry);
  }
  EXPECT_EQ(index.find_project(id).value().link(), "e");
  EXPECT_EQ(index.find_project_id("e"), id);
  EXPECT_EQ(index.find_project(index.find_project_id("d").value()).value().name(), "other");
}

TEST(CatalogIndex, IdsOutlastReturnOfLostRecords) {
  CatalogIndex index(kSecret);
  add_entry(index, make_entry(2, "b", "film", "a"));
  const ProjectId id = index.find_project_id("b").value();
  for (const auto& entry : {make_entry(4, "d", "film", "b"), make_entry(1, "a", "film"),
                            make_entry(3, "c", "film", "b")}) {
    add_entry(index, entry);
  }
  EXPECT_EQ(index.find_project(id).value().link(), "d");
  EXPECT_EQ(index.find_project(index.find_project_id("c").value()).value().link(), "c");
}

// The entries have any combination of links and kinds, also those that no client writes.
std::vector<wire::CatalogEntry> generate_entries(std::mt19937& random) {
  const auto choose_link = [&] { return std::to_string(random() % 5); };
  std::vector<wire::CatalogEntry> entries;
  for (uint64_t revision = 1; revision < 12; ++revision) {
    const uint32_t kind = random() % 6;
    wire::CatalogEntry& entry = entries.emplace_back(make_entry(revision, choose_link(), "film"));
    if (kind < 2) entry.set_amendment_revision(revision);
    entry.set_is_forgotten(kind == 0);
    while (kind > 2 && (entry.replaced_link().empty() || entry.replaced_link() == entry.link()))
      entry.set_replaced_link(choose_link());
    if (kind == 5) entry.mutable_edit()->set_upload_id(compute_upload_id(entry));
  }
  return entries;
}

TEST(CatalogIndex, EachListedUploadHasOwnIdInAnyOrderOfRecords) {
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    std::vector<wire::CatalogEntry> entries = generate_entries(random);
    CatalogIndex index(kSecret);
    for (const wire::CatalogEntry& entry : entries) add_entry(index, entry);
    std::ranges::shuffle(entries, random);
    CatalogIndex shuffled_index(kSecret);
    for (const wire::CatalogEntry& entry : entries) add_entry(shuffled_index, entry);
    // The cached ids of earlier links must change no result.
    for (const wire::CatalogEntry& upload : index.list_uploads(UploadState::kReplaced))
      index.get_project_id(upload);
    for (const wire::CatalogEntry& upload : index.list_uploads()) {
      const ProjectId id = index.get_project_id(upload);
      ASSERT_EQ(shuffled_index.get_project_id(upload), id) << seed;
      ASSERT_EQ(index.find_project(id).value_or(wire::CatalogEntry()).link(), upload.link())
          << seed;
    }
  }
}

TEST(CatalogIndex, OperationIdThatAnEarlierClientHasCopiedNamesItsFirstEntry) {
  std::array entries{make_entry(2, "b", "film", "a"), make_entry(1, "a", "film")};
  CatalogIndex index(kSecret);
  for (wire::CatalogEntry& entry : entries) {
    entry.set_operation_id(7);
    add_entry(index, entry);
  }
  EXPECT_EQ(index.find_operation(OperationId{7}).value().version.link, "a");
  EXPECT_FALSE(index.find_operation(OperationId{8}));
}

}  // namespace
}  // namespace larkspur
