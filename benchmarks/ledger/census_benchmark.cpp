#include "benchmarks.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/inspection_rpc.hpp"
#include "ledger/services/copy_counter.hpp"
#include "ledger/services/quoted_batch.hpp"
#include "testing/world/world.hpp"

namespace larkspur::benchmark {
namespace {

using Clock = std::chrono::steady_clock;

// One page of confirm_stored_payments.
constexpr int64_t kPaymentCount = 256 * kKiB;
constexpr int64_t kRankedCount = 16 * kKiB;
constexpr int kSectionDepth = 6;

// Answers that every chunk is stored, after the round trips of a new connection. One node in 32 has
// departed since the census, and times out.
class ModelledNodes final : public ForwardingTransport {
 public:
  explicit ModelledNodes(const NetworkContext& context)
      : ForwardingTransport(context.transport), loop_(context.loop) {}

  Task<Result<CallResult>> call(Destination destination, MethodId /*method*/, Message request,
                                CallOptions options) override {
    ++request_count;
    const bool has_departed = destination.endpoint.port % 32 == 0;
    co_await sleep_for(loop_, has_departed ? options.timeout : Duration(400ms));
    if (has_departed) co_return make_error(ErrorCode::kTimeout, "the node has departed");
    CO_ASSIGN_OR_RETURN(const auto query,
                        parse_message<wire::FindStoredChunksRequest>(request.body));
    wire::FindStoredChunksResponse response;
    response.mutable_is_stored()->Resize(query.addresses_size(), true);
    co_return CallResult{{response.SerializeAsString(), {}}, {}};
  }

  int64_t request_count = 0;

 private:
  EventLoop& loop_;
};

ledger::SnapshotPtr make_snapshot(sim::World& world) {
  std::vector<RecordPtr> records;
  for (size_t index = 0; index < kNodeCount; ++index) {
    const auto record = std::make_shared<NodeRecord>();
    record->id = world.get_random().generate_id<NodeId>();
    record->endpoint = {*IpAddress::from_text(fmt::format("10.{}.{}.1", index / 256, index % 256)),
                        static_cast<uint16_t>(index)};
    record->state = NodeState::kActive;
    record->slot_count = NetworkParameters().slot_count;
    record->set_bands({.active_mask = make_position_mask(64), .section_depth = kSectionDepth});
    records.push_back(record);
  }
  return std::make_shared<const ledger::NodeSnapshot>(std::move(records));
}

}  // namespace

Result<Json> measure_census() {
  sim::World world({.parameters = {.section_depth = kSectionDepth}});
  const ledger::SnapshotPtr snapshot = make_snapshot(world);
  std::vector<ChunkAddress> addresses(kPaymentCount);
  for (ChunkAddress& address : addresses) address = world.get_random().generate_id<ChunkAddress>();
  const NetworkParameters parameters;

  const auto ranking_start_time = Clock::now();
  for (const ChunkAddress& address : std::span(addresses).first(kRankedCount)) {
    const size_t limit = ledger::get_signer_rank_limit(parameters);
    const auto nearest = rank_nodes(snapshot->get_neighbors(address.get_prefix()),
                                    address.get_prefix(), limit, parameters.failure_domain);
    check_invariant(nearest.size() == limit, "a section has enough signers");
  }

  const auto search_start_time = Clock::now();
  sim::Host& host = world.add_host();
  sim::Process process(world, host, world.get_ledger_key_pair().public_key);
  ModelledNodes nodes(process.context);
  const TimePoint virtual_start_time = world.get_time();
  const auto counts =
      world.run_task(ledger::count_copies(world.make_context(host, nodes), snapshot, addresses,
                                          {.max_node_count = parameters.group_size}));
  const int64_t found_count = kPaymentCount - std::ranges::count(counts, 0U);
  // Planning takes no virtual time. It overlaps with the requests, and the slower sets the rate.
  const auto planning_duration = std::chrono::floor<Duration>(Clock::now() - search_start_time);
  const Duration request_duration = world.get_time() - virtual_start_time;
  return Json{
      {"ranking_us_per_payment", (search_start_time - ranking_start_time) / 1us / kRankedCount},
      {"planning_us_per_payment", planning_duration / 1us / kPaymentCount},
      {"request_count", nodes.request_count},
      {"request_duration_s", request_duration / 1s},
      {"confirmed_per_s", found_count * 1s / std::max(planning_duration, request_duration)}};
}

}  // namespace larkspur::benchmark
