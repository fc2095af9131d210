#include <gmock/gmock.h>

#include "common/core/async.hpp"
#include "common/dht/find_nodes.hpp"
#include "common/rpc/routing_rpc.hpp"
#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

constexpr size_t kCopyCount = 7;

// With four sections, 250 nodes have partial tables, so that lookups take several hops.
class LookupTest : public RouterFixture {
 protected:
  LookupTest() { world.get_config().parameters.section_depth = 2; }
  void SetUp() override { start_network(250); }

  Member& find_member(const NodeId& id) {
    return *std::ranges::find_if(network.members,
                                 [&](const Member& member) { return member.identity.id == id; });
  }

  std::vector<NodeId> rank_truly(Position target) {
    return network.rank_truly(network.list_true_records(), target, kCopyCount);
  }

  std::vector<NodeId> look_up(Client& client, Position target) {
    const auto ranking = world.run_task(client.finder.find_nearest(target, kCopyCount));
    EXPECT_TRUE(ranking) << ranking.error().message;
    return list_ids(ranking.value_or(std::vector<RecordPtr>()));
  }

  // Makes `liar` claim to be authoritative and list only `records`.
  static void falsify_listings(Member& liar, const std::vector<RecordPtr>& records) {
    liar.running->interceptor =
        [&liar, records](IncomingRequest& incoming) -> std::optional<Task<Result<Message>>> {
      if (incoming.method != Rpc<wire::FindNodesRequest>::kMethod) return std::nullopt;
      const auto request = *parse_message<wire::FindNodesRequest>(incoming.body);
      const std::vector<dht::NodeListing> listings(
          request.targets_size(), {liar.get_router().get_own_record(), records, true});
      return answer_with(Message{dht::encode_listings(request, listings).SerializeAsString(), {}});
    };
  }
};

TEST_F(LookupTest, WarmClientNeedsTwoSmallReplies) {
  Client& client = network.add_client();
  ASSERT_EQ(network.measure_lookup_accuracy(client, 500), 1);
  const uint64_t query_count = client.finder.get_statistics().query_count;
  const TransportStatistics before = client.process.transport.get_statistics();
  EXPECT_EQ(network.measure_lookup_accuracy(client, 500), 1);
  const TransportStatistics after = client.process.transport.get_statistics();
  EXPECT_LE(client.finder.get_statistics().query_count - query_count, 2 * 525);
  EXPECT_LT((after.received_bytes - before.received_bytes) / 500, 2 * 300);
}

TEST_F(LookupTest, ConcurrentLookupsShareCallsAndConnections) {
  constexpr size_t kLookupCount = 1000;
  Client& client = network.add_client();
  ASSERT_EQ(network.measure_lookup_accuracy(client, 500), 1);
  const uint64_t old_call_count = client.finder.get_statistics().call_count;
  std::vector<Position> targets;
  std::vector<Task<Result<std::vector<RecordPtr>>>> lookups;
  while (lookups.size() < kLookupCount) {
    lookups.push_back(
        client.finder.find_nearest(targets.emplace_back(world.get_random()()), kCopyCount));
  }
  const auto results = world.run_task(gather(client.host.loop, std::move(lookups)));
  for (size_t index = 0; index < kLookupCount; ++index) {
    ASSERT_EQ(list_ids(results[index].value()), rank_truly(targets[index]));
  }
  EXPECT_LT(client.finder.get_statistics().call_count - old_call_count, kLookupCount / 8);
  EXPECT_LT(client.process.transport.get_statistics().dial_count, network.members.size() / 2);
}

TEST_F(LookupTest, ListedRouteReplacesACachedOneWithAHigherSequence) {
  const Position target = world.get_random()();
  Member& member = find_member(rank_truly(target).front());
  Client& client = network.add_client();
  const RecordPtr current = member.get_router().get_own_record();
  NodeAnnouncement obsolete = *current;
  obsolete.sequence += uint64_t{1} << 50;
  obsolete.endpoint = sim::get_endpoint(client.host);
  const NetworkContext context = client.process.context;
  client.finder.add_record(
      context.records.verify_record(sign_record(context.get_codec(), member.identity, obsolete))
          .value());
  const auto ranking = world.run_task(client.finder.find_nearest(target, kCopyCount)).value();
  EXPECT_EQ(ranking.front()->endpoint, current->endpoint);
  EXPECT_EQ(client.finder.find_cached(current->id)->endpoint, current->endpoint);
}

TEST_F(LookupTest, SectionListingHasEveryMemberDespiteOneThatHidesThem) {
  const Position target = world.get_random()();
  Member& liar = find_member(rank_truly(target).front());
  liar.running->interceptor = [](IncomingRequest& request) {
    const bool is_listing = request.method == Rpc<wire::ListSectionRequest>::kMethod;
    return is_listing ? std::optional(answer_with(Message())) : std::nullopt;
  };
  AddressRange range;
  const auto listing = world.run_task(network.add_client().finder.find_section(target, &range));
  ASSERT_TRUE(listing);
  EXPECT_EQ(range, AddressRange::from_prefix(target, 2));
  std::vector<RecordPtr> expected = network.list_true_records();
  std::erase_if(expected, [&](const RecordPtr& node) { return get_section(*node) != range; });
  EXPECT_THAT(list_ids(*listing), testing::UnorderedElementsAreArray(list_ids(expected)));
}

TEST_F(LookupTest, NodesAndClientsAgreeWithTheTrueRanking) {
  Client& client = network.add_client({}, 8);
  for (const Member& member : network.members) {
    const Position target = world.get_random()();
    const auto ranking =
        world.run_task(member.get_router().find_nearest(target, kCopyCount, PositionSet::kActive));
    ASSERT_TRUE(ranking);
    EXPECT_EQ(list_ids(*ranking), rank_truly(target));
    EXPECT_EQ(look_up(client, target), rank_truly(target));
  }
  EXPECT_LE(dht::parse_snapshot(client.finder.export_cache())->records_size(), 8);
}

TEST_F(LookupTest, WideLookupFindsTheTwentyNearest) {
  for (int lookup = 0; lookup < 50; ++lookup) {
    const Position target = world.get_random()();
    const auto ranking = world.run_task(network.add_client().finder.find_nearest(target, 20));
    ASSERT_TRUE(ranking);
    EXPECT_EQ(list_ids(*ranking), network.rank_truly(network.list_true_records(), target, 20));
  }
}

TEST_F(LookupTest, SlowOrBlackHoledNearestNodesKeepTheirRankAndCostNoTimeout) {
  for (int lookup = 0; lookup < 20; ++lookup) {
    const Position target = world.get_random()();
    const auto expected = rank_truly(target);
    Client& client = network.add_client();
    ASSERT_TRUE(world.run_task(client.finder.find_nearest(client.process.context.random(), 1)));
    sim::Host& slow = find_member(expected[1]).host;
    slow.link.latency = 500ms;
    world.get_network().set_partition(
        [client_host = &client.host, blocked = &find_member(expected[0]).host](
            const sim::Host& source, const sim::Host& destination) {
          return &source == client_host && &destination == blocked;
        });
    const TimePoint start_time = world.get_time();
    EXPECT_EQ(look_up(client, target), expected);
    EXPECT_LT(world.get_time() - start_time, 3s);
    slow.link = {};
  }
}

TEST_F(LookupTest, NearestNodeCannotHideItsNeighbors) {
  for (int lookup = 0; lookup < 50; ++lookup) {
    const Position target = world.get_random()();
    Member& liar = find_member(rank_truly(target).front());
    if (&liar == &network.members.front()) continue;
    falsify_listings(liar, {});
    EXPECT_EQ(look_up(network.add_client(), target), rank_truly(target));
    liar.running->interceptor = {};
  }
}

TEST_F(LookupTest, LyingBootstrapNodeCannotHideTheNetwork) {
  world.get_config().bootstrap_endpoints.push_back(sim::get_host_port(network.members[1].host));
  falsify_listings(network.members.front(), {});
  for (int lookup = 0; lookup < 20; ++lookup) {
    const Position target = world.get_random()();
    EXPECT_EQ(look_up(network.add_client(), target), rank_truly(target));
  }
}

TEST_F(LookupTest, BusyNeighborhoodGivesTheTrueRankingOrAnError) {
  for (int lookup = 0; lookup < 20; ++lookup) {
    const Position target = world.get_random()();
    const auto busy_ids = network.rank_truly(network.list_true_records(), target, 40);
    for (const NodeId& id : busy_ids) {
      find_member(id).running->interceptor = [](IncomingRequest&) {
        return answer_with(make_error(ErrorCode::kBusy, "overloaded"));
      };
    }
    const auto ranking =
        world.run_task(network.add_client().finder.find_nearest(target, kCopyCount));
    if (ranking) {
      EXPECT_EQ(list_ids(*ranking), rank_truly(target));
    } else {
      EXPECT_EQ(ranking.error().code, ErrorCode::kOverloaded);
    }
    for (const NodeId& id : busy_ids) find_member(id).running->interceptor = {};
  }
}

TEST_F(LookupTest, LiarsCannotAddDeadNodes) {
  std::vector<RecordPtr> dead_records;
  for (size_t index = 1; index < network.members.size(); index += 5) {
    dead_records.push_back(network.members[index].get_router().get_own_record());
    RouterNetwork::power_off(network.members[index]);
  }
  world.run_for(120s);
  ASSERT_EQ(network.measure_view_accuracy(500), 1);
  for (int lookup = 0; lookup < 50; ++lookup) {
    const Position target = world.get_random()();
    Member& liar = find_member(rank_truly(target).front());
    if (&liar == &network.members.front()) continue;
    falsify_listings(liar, rank_nodes(dead_records, target, kCopyCount, FailureDomain::kNode));
    EXPECT_EQ(look_up(network.add_client(), target), rank_truly(target));
    liar.running->interceptor = {};
  }
  EXPECT_TRUE(network.wait_until_converged(3min));
}

TEST_F(LookupTest, NodeThatNoNeighborListsIsDroppedAtEveryRank) {
  constexpr size_t kCount = 16;
  // Only the clients can reach this node.
  Member& outsider = network.members[9];
  const RecordPtr record = outsider.get_router().get_own_record();
  std::vector<RecordPtr> records = network.list_true_records();
  falsify_listings(outsider, {});
  world.get_network().set_partition([&](const sim::Host& source, const sim::Host& target) {
    return (&source == &outsider.host || &target == &outsider.host) &&
           std::max(source.index, target.index) < network.members.size();
  });
  world.run_for(3min);
  for (int lookup = 0; lookup < 5;) {
    const Position target = world.get_random()();
    const auto ranking = network.rank_truly(records, target, kCount);
    if (std::find(ranking.begin() + 10, ranking.end(), record->id) == ranking.end()) continue;
    ++lookup;
    Client& client = network.add_client();
    client.finder.add_record(record);
    const auto found = world.run_task(client.finder.find_nearest(target, kCount));
    ASSERT_TRUE(found);
    EXPECT_THAT(list_ids(*found), testing::Not(testing::Contains(record->id)));
  }
}

TEST_F(LookupTest, StaleImportedCacheWorksWithoutTheBootstrapNode) {
  Client& first = network.add_client();
  ASSERT_EQ(network.measure_lookup_accuracy(first, 200), 1);
  for (size_t index = 0; index < network.members.size(); ++index) {
    if (index % 3 != 2) RouterNetwork::power_off(network.members[index]);
  }
  ASSERT_TRUE(network.wait_until_converged(180s));

  Client& second = network.add_client();
  ASSERT_TRUE(second.finder.import_cache(first.finder.export_cache()));
  EXPECT_EQ(list_ids(second.finder.rank_cached(1, kCopyCount)),
            list_ids(first.finder.rank_cached(1, kCopyCount)));
  EXPECT_EQ(network.measure_lookup_accuracy(second, 200), 1);
}

TEST_F(LookupTest, ReportedNodeLeavesTheCacheButKeepsItsRank) {
  Client& client = network.add_client();
  ASSERT_EQ(network.measure_lookup_accuracy(client, 300), 1);
  const auto expected = rank_truly(42);
  client.finder.report_failure(expected.front());
  EXPECT_EQ(client.finder.find_cached(expected.front()), nullptr);
  EXPECT_EQ(look_up(client, 42), expected);
}

using SmallNetworkLookupTest = RouterFixture;

TEST_F(SmallNetworkLookupTest, FailsWithANamedErrorAndRecovers) {
  network.bootstrap_count = 3;
  start_network(6);
  Client& client = network.add_client();
  ASSERT_TRUE(world.run_task(client.finder.find_nearest(client.process.context.random(), 1)));
  const auto get_error_code = [&] {
    const TimePoint start_time = world.get_time();
    const auto result = world.run_task(client.finder.find_nearest(1, kCopyCount));
    EXPECT_LE(world.get_time() - start_time, 31s);
    return result ? std::nullopt : std::optional(result.error().code);
  };

  client.host.is_online = false;
  EXPECT_EQ(get_error_code(), ErrorCode::kNetworkUnreachable);
  client.host.is_online = true;
  EXPECT_EQ(network.measure_lookup_accuracy(client, 20), 1);

  for (Member& member : network.members) {
    member.running->interceptor = [](IncomingRequest&) {
      return answer_with(make_error(ErrorCode::kBusy, "overloaded"));
    };
  }
  EXPECT_EQ(get_error_code(), ErrorCode::kOverloaded);
}

TEST_F(SmallNetworkLookupTest, ImportRefusesDamagedAndNewerCaches) {
  GroupFinder& finder = network.add_client().finder;
  EXPECT_EQ(finder.import_cache("\xff damaged").error().code, ErrorCode::kCorruptData);
  wire::RoutingSnapshot snapshot;
  snapshot.set_version(3);
  EXPECT_EQ(finder.import_cache(snapshot.SerializeAsString()).error().code,
            ErrorCode::kUnsupportedVersion);
}

TEST_F(SmallNetworkLookupTest, ImportVerifiesTheRecordsOfACacheWithAWrongChecksum) {
  start_network(6);
  Client& first = network.add_client();
  ASSERT_EQ(network.measure_lookup_accuracy(first, 1), 1);
  wire::RoutingSnapshot snapshot = *dht::parse_snapshot(first.finder.export_cache());
  snapshot.mutable_records(0)->back() ^= 1;
  GroupFinder& finder = network.add_client().finder;
  ASSERT_TRUE(finder.import_cache(snapshot.SerializeAsString()));
  EXPECT_EQ(finder.list_cached_section(0).size(), 5);
}

TEST_F(SmallNetworkLookupTest, PartlyDecodedCacheKeepsEveryRecordInOrder) {
  world.get_config().parameters.section_depth = 6;
  Client& client = network.add_client();
  const NetworkContext& context = client.process.context;
  std::vector<RecordPtr> records;
  while (records.size() < 2000) {
    records.push_back(*context.records.verify_record(
        sign_record(context.get_codec(), world.issue_identity(),
                    {.state = NodeState::kActive, .active_mask = 1, .section_depth = 6})));
    if (records.size() > 1) client.finder.add_record(records.back());
  }
  GroupFinder& imported = network.add_client().finder;
  ASSERT_TRUE(imported.import_cache(client.finder.export_cache()));
  for (GroupFinder* finder : {&client.finder, &imported}) {
    finder->add_record(records[0]);
    for (size_t index = 1; index < 20; ++index) finder->report_failure(records[index]->id);
  }
  for (const Position target : {Position{0}, world.get_random()(), UINT64_MAX}) {
    EXPECT_EQ(list_ids(imported.list_cached_section(target)),
              list_ids(client.finder.list_cached_section(target)));
  }
  EXPECT_TRUE(imported.export_cache() == client.finder.export_cache());
}

TEST_F(SmallNetworkLookupTest, NodeRefusesOversizedQueriesAndCallersWithoutACertificate) {
  start_network(4);
  Client& client = network.add_client();
  const RecordPtr target = network.members[1].get_router().get_own_record();
  const auto get_error_code = [&](const auto& request) {
    return world.run_task(call_rpc(client.process.transport, get_destination(*target), request))
        .error()
        .code;
  };
  wire::FindNodesRequest query;
  query.set_count(1000);
  EXPECT_EQ(get_error_code(query), ErrorCode::kInvalidArgument);
  wire::DialNodeRequest dial;
  dial.set_sender_record(network.members[2].get_router().get_own_record()->encoded);
  EXPECT_EQ(get_error_code(dial), ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace larkspur::membership_sim
