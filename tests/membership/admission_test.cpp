#include "membership/admission.hpp"

#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

using AdmissionTest = RouterFixture;

TEST_F(AdmissionTest, AdmitsANewEndpointIfTheOldOneIsEvictedDuringTheDial) {
  start_network(12);
  Member& moved = network.members[5];
  const RecordPtr old_record = moved.get_router().get_own_record();

  // Without a Router, only this test nominates and evicts peers.
  Member& observer = network.add_member();
  sim::Process process(world, observer.host, observer.identity.key_pair.public_key, std::nullopt);
  RpcServer server;
  membership::LocalView view(process.context, observer.identity, observer.options.listen_endpoint);
  membership::Pinger pinger(view, server);
  membership::Admission admission(view, pinger);
  view.reset_table(0);
  constexpr auto kSource = membership::Admission::Source::kListing;
  ASSERT_TRUE(admission.nominate_candidate(old_record, kSource));
  ASSERT_TRUE(world.run_until([&] { return view.find_peer(old_record->id) != nullptr; }, 5s));

  world.get_network().assign_new_address(moved.host);
  ASSERT_TRUE(world.run_until(
      [&] { return moved.get_router().get_own_record()->endpoint != old_record->endpoint; }, 40s));
  ASSERT_TRUE(admission.nominate_candidate(moved.get_router().get_own_record(), kSource));
  world.run_for(2ms);
  ASSERT_EQ(view.find_peer(old_record->id), old_record);
  view.evict_peer(old_record, membership::EvictionReason::kDropped,
                  "the old endpoint does not answer");

  ASSERT_TRUE(world.run_until([&] { return view.find_peer(old_record->id) != nullptr; }, 5s));
  EXPECT_EQ(view.find_peer(old_record->id)->endpoint, sim::get_endpoint(moved.host));
}

}  // namespace
}  // namespace larkspur::membership_sim
