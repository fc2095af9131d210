#include "common/protocol/sanctions.hpp"

#include <gmock/gmock.h>

namespace larkspur {
namespace {

using testing::ElementsAre;

NodeId make_id(int first_byte) { return {{static_cast<unsigned char>(first_byte)}}; }

bool append_entry(SanctionList& list, int first_byte, int kind, uint64_t step = 1) {
  wire::Revocation entry;
  entry.set_node_id(make_id(first_byte).to_bytes());
  entry.set_sequence(list.get_sequence() + step);
  entry.set_kind(static_cast<wire::SanctionKind>(kind));
  return list.apply(entry);
}

TEST(SanctionListTest, HonorsLowestNumberedOpenSuspensionsOfEachSection) {
  SanctionList list;
  for (const int first_byte : {9, 8, 7, 6, 5, 4, 3, 2, 1, 200}) {
    ASSERT_TRUE(append_entry(list, first_byte, wire::SANCTION_KIND_SUSPENDED));
  }
  EXPECT_THAT(list.list_suspended(0), ElementsAre(make_id(6), make_id(7), make_id(8), make_id(9)));
  EXPECT_TRUE(list.is_suspended(make_id(200), 1));
  EXPECT_FALSE(list.is_suspended(make_id(1), 1));

  append_entry(list, 9, wire::SANCTION_KIND_REINSTATED);
  append_entry(list, 8, wire::SANCTION_KIND_REVOKED);
  EXPECT_THAT(list.list_suspended(0), ElementsAre(make_id(4), make_id(5), make_id(6), make_id(7)));
}

TEST(SanctionListTest, RevocationIsPermanent) {
  SanctionList list;
  append_entry(list, 1, wire::SANCTION_KIND_REVOKED);
  append_entry(list, 1, wire::SANCTION_KIND_REINSTATED);
  EXPECT_TRUE(list.is_revoked(make_id(1)));
}

TEST(SanctionListTest, SkipsUnknownKindButNoSequenceNumber) {
  SanctionList list;
  EXPECT_TRUE(append_entry(list, 1, 77));
  EXPECT_FALSE(append_entry(list, 1, wire::SANCTION_KIND_REVOKED, 2));
  EXPECT_FALSE(append_entry(list, 1, wire::SANCTION_KIND_REVOKED, 0));
  EXPECT_FALSE(list.is_revoked(make_id(1)));
  EXPECT_EQ(list.get_sequence(), 1);
}

}  // namespace
}  // namespace larkspur
