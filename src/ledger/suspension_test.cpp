#include "ledger/network_fixture.hpp"
#include "rpc/chunk_rpc.hpp"
#include "rpc/forwarding_transport.hpp"

namespace larkspur::ledger {
namespace {

// The tests compress one day into this time.
constexpr Duration kDay = 6min;

// Makes a node fail the challenges for the addresses that `is_dropped` selects.
class DroppingTransport final : public ForwardingTransport, RequestHandler {
 public:
  using Selector = std::function<bool(const ChunkAddress&)>;

  DroppingTransport(Transport& inner, Selector is_dropped)
      : ForwardingTransport(inner), is_dropped_(std::move(is_dropped)) {}

  void set_handler(RequestHandler* handler) override {
    node_ = handler;
    ForwardingTransport::set_handler(handler == nullptr ? nullptr : this);
  }

  Task<Result<Message>> handle_request(IncomingRequest& request) override {
    if (request.method == Rpc<wire::ProvePossessionRequest>::kMethod) {
      const auto challenge = parse_message<wire::ProvePossessionRequest>(request.body).value();
      if (is_dropped_(*ChunkAddress::from_bytes(challenge.address()))) {
        co_return make_error(ErrorCode::kUnavailable, "the node has no copy");
      }
    }
    co_return co_await node_->handle_request(request);
  }

 private:
  Selector is_dropped_;
  RequestHandler* node_ = nullptr;
};

class SuspensionTest : public NetworkTest {
 protected:
  SuspensionTest() : NetworkTest(kDay) {
    NetworkParameters& parameters = world.get_config().parameters;
    parameters.standby_refill_delay = kDay / 24;
    parameters.price_floor = parameters.price_ceiling = {5000};
    // About 50 challenges per node and day, as in a large network.
    ledger_options.audit_interval = kDay / 100;
    ledger_options.suspension_grace_period = 2 * kDay;
    start_ledger();
    start_nodes(10);
  }

  void start_standby_dropper() {
    start_nodes(1, [&](NetworkContext context, const NodeIdentity& identity) {
      return std::make_unique<DroppingTransport>(
          context.transport, [&](const ChunkAddress& address) {
            const auto ranking = rank_hosts(address);
            return is_dropping &&
                   std::ranges::find(ranking, identity.id, &NodeRecord::id) >= ranking.begin() + 5;
          });
    });
  }

  std::vector<size_t> list_suspended_indexes() {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < hosts.size(); ++index) {
      if (!get_earnings(hosts[index]).suspension_reason().empty()) indexes.push_back(index);
    }
    return indexes;
  }

  int count_sanctions() { return call(payer, wire::ListRevocationsRequest())->revocations_size(); }

  bool is_dropping = true;
};

TEST_F(SuspensionTest, CheatersAreSuspendedWithinThreeDaysAndEarnNoMore) {
  start_standby_dropper();
  upload_file("clip", 120);
  start_dishonest_node(dishonest::Behavior::kReceiptWithoutStoring);
  start_dishonest_node(dishonest::Behavior::kEndlessBusy);
  world.run_for(2 * kDay);
  EXPECT_THAT(list_suspended_indexes(), testing::IsEmpty());
  // The first day has no audits, since the payments are younger than an epoch.
  world.run_for(2 * kDay);
  EXPECT_THAT(list_suspended_indexes(), testing::ElementsAre(10, 11, 12));
  EXPECT_EQ(get_summary(hosts[10].identity.id).state(), "suspended");

  const int64_t earned_amount = get_earnings(hosts[10]).earned_amount();
  const int64_t honest_amount = get_earnings(hosts[0]).earned_amount();
  world.run_for(3 * kDay);
  EXPECT_EQ(get_earnings(hosts[10]).earned_amount(), earned_amount);
  EXPECT_GT(get_earnings(hosts[0]).earned_amount(), honest_amount);
  EXPECT_EQ(count_sanctions(), 3);

  is_dropping = false;
  world.run_for(3 * kDay);
  EXPECT_THAT(list_suspended_indexes(), testing::ElementsAre(11, 12));
  EXPECT_GT(get_earnings(hosts[10]).earned_amount(), earned_amount);
}

TEST_F(SuspensionTest, NightsOffLongAbsenceAndLostDiskSuspendNobody) {
  upload_file("clip", 120);
  world.run_for(kDay);
  hosts[9].kill_node();
  for (int day = 0; day < 6; ++day) {
    for (size_t index = 1; index < 4; ++index) hosts[index].kill_node();
    world.run_for(kDay / 2);
    if (day == 1) hosts[1].host.disk.content.replicas.clear();
    if (day == 3) hosts[9].start_node();
    for (size_t index = 1; index < 4; ++index) hosts[index].start_node();
    world.run_for(kDay / 2);
  }
  EXPECT_GT(get_earnings(hosts[1]).passed_audit_count(), 0);
  EXPECT_EQ(count_sanctions(), 0);
}

}  // namespace
}  // namespace larkspur::ledger
