#include "client/home/team.hpp"

#include <gtest/gtest.h>

namespace larkspur {
namespace {

class RosterTest : public testing::Test {
 protected:
  static Result<Team> open_roster(const wire::TeamRoster& roster, const Secret& secret) {
    wire::Signed envelope;
    envelope.set_body(roster.SerializeAsString());
    return Team::from_roster(envelope, secret);
  }

  SeededRandom random{1};
  Secret owner{random.generate_id<CipherKey>()};
  wire::TeamRoster original = Team::create("Film", owner.derive_account_id(), random)->get_roster();
};

TEST_F(RosterTest, MemberThatLedgerAddsGetsNoSecret) {
  const Secret attacker{random.generate_id<CipherKey>()};
  wire::TeamMember member = original.members(0);
  member.set_account(attacker.derive_account_id().key.to_bytes());
  *original.add_members() = member;
  Team team = open_roster(original, owner).value();
  EXPECT_EQ(team.rotate_secret(random), std::vector{attacker.derive_account_id()});
  EXPECT_FALSE(open_roster(team.get_roster(), attacker));
  EXPECT_EQ(open_roster(team.get_roster(), owner).value().get_secrets().list_secrets(),
            team.get_secrets().list_secrets());
}

TEST_F(RosterTest, SecretsThatLedgerChoosesAreRefused) {
  wire::TeamRoster forged = Team::create("Film", owner.derive_account_id(), random)->get_roster();
  forged.set_team(original.team());
  EXPECT_FALSE(open_roster(forged, owner));
}

}  // namespace
}  // namespace larkspur
