#include "client/source_upload/evidence_dictionary.hpp"

#include <gtest/gtest.h>

namespace larkspur {
namespace {

TEST(EvidenceDictionary, RestoresExactBytesAndDetectsDamage) {
  auto database = sqlite::Database::open(":memory:").value();
  ASSERT_TRUE(
      database.apply_migrations({"CREATE TABLE dictionary (id INTEGER PRIMARY KEY, word)"}));
  const ChunkAddress address = compute_chunk_address("chunk");
  const std::set<std::string> words = {"", "abcdef", "abc", "defghi"};
  std::string stored;
  for (const size_t literal_size : {0, 1, 255, 256, 510, 1000}) {
    const std::string literal(literal_size, '\0');
    const std::string bytes =
        fmt::format("{0}abcdefghi{0}{1}defghi{0}", literal, address.get_view());
    stored = compress_evidence(database, address, bytes, words).value();
    EXPECT_FALSE(stored.contains(address.get_view()));
    EXPECT_EQ(expand_evidence(database, address, stored), bytes);
    EXPECT_FALSE(expand_evidence(database, address, stored.substr(0, stored.size() - 1)));
  }
  ASSERT_TRUE(database.execute("DELETE FROM dictionary"));
  EXPECT_FALSE(expand_evidence(database, address, stored));
  EXPECT_EQ(expand_evidence(database, address, "version 1"), "version 1");
}

}  // namespace
}  // namespace larkspur
