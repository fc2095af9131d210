#include "node/membership/admission.hpp"

#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

using AdmissionTest = RouterFixture;

// Without a Router, only the test nominates and evicts peers.
struct Observer {
  Observer(sim::World& world, Member& member)
      : process(world, member.host, member.identity.key_pair.public_key, std::nullopt),
        view(process.context, member.identity, member.options.listen_endpoint) {
    view.reset_table(0);
  }

  sim::Process process;
  RpcServer server;
  membership::LocalView view;
  membership::Pinger pinger{view, server};
  membership::Admission admission{view, pinger};
};

TEST_F(AdmissionTest, WaitForDialsIgnoresALaterNomination) {
  using enum membership::Admission::Source;
  start_network(4);
  const std::vector records = {network.members[1].get_router().get_own_record(),
                               network.members[2].get_router().get_own_record()};
  RouterNetwork::power_off(network.members[1]);
  network.members[2].running.reset();
  Observer observer(world, network.add_member());
  for (const RecordPtr& record : records)
    ASSERT_TRUE(observer.admission.nominate_candidate(record, kListing));
  Task<> wait = observer.admission.wait_for_dials(records);
  wait.start();
  world.run_for(10s);
  RouterNetwork::power_off(network.members[2]);
  ASSERT_TRUE(observer.admission.nominate_candidate(records[1], kSelf));
  ASSERT_TRUE(world.run_until([&] { return wait.is_done(); }, 1min));
  EXPECT_TRUE(observer.admission.find_candidate(records[1]->id.get_prefix()));
}

TEST_F(AdmissionTest, AdmitsANewEndpointIfTheOldOneIsEvictedDuringTheDial) {
  start_network(12);
  Member& moved = network.members[5];
  const RecordPtr old_record = moved.get_router().get_own_record();

  Observer observer(world, network.add_member());
  membership::LocalView& view = observer.view;
  membership::Admission& admission = observer.admission;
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
