// Days on which volunteers switch their machines off at night.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "rpc/chunk_rpc.hpp"
#include "rpc/forwarding_transport.hpp"
#include "testing/simulator/links.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

constexpr size_t kChunkCountPerNode = 100;  // Before replication.
// At year one a node stores 700,000 chunks, and a day adds 0.3% to them. So in repair a preloaded
// and an uploaded chunk each stand for this many.
constexpr double kPreloadedChunkWeight = 1000;
constexpr double kUploadedChunkWeight = 250;
constexpr double kUploadsPerDayPerNode = 1.1;
constexpr double kMeanUplinkBytesPerSecond = 14e6;
constexpr int kTimeZoneCount = 3;
constexpr double kReplacedSharePerDay = 0.05 / 30;
constexpr Duration kStepDuration = 1min;

// Lets a node fetch no faster than its link could carry the chunks that each one stands for.
class ScaledRepairTransport final : public ForwardingTransport {
 public:
  ScaledRepairTransport(NetworkContext context, const sim::Link& link,
                        std::shared_ptr<const std::set<ChunkAddress>> preloaded_addresses)
      : ForwardingTransport(context.transport),
        context_(context),
        chunk_duration_s_(kMaxChunkSize /
                          std::min(link.down_bytes_per_second, kMeanUplinkBytesPerSecond)),
        preloaded_addresses_(std::move(preloaded_addresses)) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (method != Rpc<wire::FetchChunkRequest>::kMethod) {
      return context_.transport.call(std::move(destination), method, std::move(request), options);
    }
    return fetch_when_due(std::move(destination), std::move(request), options);
  }

 private:
  // A refusal lets the node reconsider, as it would between two of the real chunks.
  Task<Result<CallResult>> fetch_when_due(Destination destination, Message request,
                                          CallOptions options) {
    const auto address =
        *ChunkAddress::from_bytes(parse_message<wire::FetchChunkRequest>(request.body)->address());
    const Duration duration = from_seconds(
        chunk_duration_s_ *
        (preloaded_addresses_->contains(address) ? kPreloadedChunkWeight : kUploadedChunkWeight));
    const TimePoint now = context_.loop.get_time();
    if (now - std::exchange(request_time_, now) > kStepDuration) busy_since_ = now;
    const Duration delay = busy_since_ + duration - now;
    if (delay > 0s) {
      co_await sleep_for(context_.loop, std::min(delay, kStepDuration / 2));
      co_return make_error(ErrorCode::kBusy, "the link is occupied");
    }
    busy_since_ += duration;
    co_return co_await context_.transport.call(
        std::move(destination), Rpc<wire::FetchChunkRequest>::kMethod, std::move(request), options);
  }

  NetworkContext context_;
  double chunk_duration_s_;
  std::shared_ptr<const std::set<ChunkAddress>> preloaded_addresses_;
  TimePoint request_time_;
  TimePoint busy_since_;
};

bool has_all_bands_active(const NodeMachine* node) {
  return node->is_running() && node->get_record()->active_mask != 0 &&
         node->get_record()->syncing_mask == 0;
}

class Nights {
 public:
  struct Options {
    int day_count = 5;
    double off_share = 0.3;
    double fullness = 0.45;
  };

  Nights(Simulation& simulation, Options options) : simulation_(simulation), options_(options) {
    for (NodeMachine& node : simulation.nodes) prepare_node(node);
    simulation.start_network(1min);
    simulation.run_for(5min);
    const auto node_count = static_cast<double>(simulation.nodes.size());
    simulation.preload_chunks(simulation.nodes.size() * kChunkCountPerNode);
    const auto& addresses = simulation.checker.get_saved_addresses();
    preloaded_addresses_->insert(addresses.begin(), addresses.end());
    const double upload_rate = kUploadsPerDayPerNode * node_count / to_seconds(24h);
    simulation.workload = {upload_rate, 10 * upload_rate};
    part_time_nodes_ =
        simulation.draw_responsive_nodes(static_cast<size_t>(options.off_share * node_count));
  }

  // Returns the figures of the day.
  Json run_day() {
    plan_night();
    const uint64_t initial_bytes = simulation_.checker.get_repair_traffic().sent_bytes;
    max_activation_delay_ = max_repair_delay_ = 0s;
    Amount max_price;
    for (Duration time{}; time < 24h; time += kStepDuration) {
      run_step();
      if (time % 1h == 0s) max_price = std::max(max_price, get_median_price());
    }
    size_t replica_count = 0;
    for (const NodeMachine& node : simulation_.nodes)
      replica_count += node.host.disk.content.replicas.size();
    const auto chunk_count = static_cast<double>(simulation_.checker.get_saved_addresses().size());
    const auto moved_count =
        static_cast<double>(simulation_.checker.get_repair_traffic().sent_bytes - initial_bytes) /
        kMaxChunkSize;
    return {{"moved_share", moved_count / chunk_count /
                                static_cast<double>(simulation_.get_parameters().get_copy_count())},
            {"copies_per_chunk", static_cast<double>(replica_count) / chunk_count},
            {"max_median_price", max_price.value},
            {"max_activation_s", max_activation_delay_ / 1s},
            {"max_repair_s", max_repair_delay_ / 1s}};
  }

 private:
  void prepare_node(NodeMachine& node) {
    node.host.link = draw_test_bed_link(simulation_.get_random());
    const size_t share_bytes =
        kChunkCountPerNode * simulation_.get_parameters().get_copy_count() * kMaxChunkSize;
    node.host.disk.capacity_bytes =
        static_cast<uint64_t>(static_cast<double>(share_bytes) / options_.fullness);
    node.wrap_transport([link = node.host.link, addresses = preloaded_addresses_](
                            NetworkContext context, const NodeIdentity&) {
      return std::make_unique<ScaledRepairTransport>(context, link, addresses);
    });
  }

  // The evenings of the time zones are 3 hours apart and last for one, so their nights overlap.
  void plan_night() {
    Random& random = simulation_.get_random();
    for (int index = 0; index < std::ssize(part_time_nodes_); ++index) {
      const TimePoint stop_time = simulation_.world.get_time() + (index % kTimeZoneCount) * 3h +
                                  from_seconds(3600 * random.generate_fraction());
      switch_times_.emplace(stop_time, part_time_nodes_[index]);
      switch_times_.emplace(stop_time + draw_duration(random, 8h, 12h), part_time_nodes_[index]);
    }
  }

  void run_step() {
    const TimePoint now = simulation_.world.get_time();
    while (!switch_times_.empty() && switch_times_.begin()->first <= now) {
      NodeMachine* node = switch_times_.extract(switch_times_.begin()).mapped();
      if (!node->is_running() && std::ranges::count(joiners_, node) == 0)
        start_times_[node->host.index] = {node, now};
      node->is_running() ? node->cut_power() : node->start_process();
      churn_time_ = now;
    }
    const double replacement_rate =
        kReplacedSharePerDay * static_cast<double>(simulation_.nodes.size());
    if (simulation_.get_random().generate_fraction() <
        replacement_rate * to_seconds(kStepDuration) / to_seconds(24h))
      replace_node();
    simulation_.run_for(kStepDuration);

    std::erase_if(start_times_, [&](const auto& entry) {
      const auto& [node, start_time] = entry.second;
      max_activation_delay_ = std::max(max_activation_delay_, now + kStepDuration - start_time);
      return !node->is_running() || has_all_bands_active(node);
    });
    std::erase_if(joiners_, has_all_bands_active);
    // The groups are inspected from when the promise is due until they are complete.
    if (!churn_time_ || (now + kStepDuration - *churn_time_) % kRepairTimeout >= kStepDuration)
      return;
    max_repair_delay_ = std::max(max_repair_delay_, now + kStepDuration - *churn_time_);
    if (!simulation_.checker.find_missing_replica(preloaded_addresses_->size()))
      churn_time_.reset();
  }

  void replace_node() {
    NodeMachine& node = simulation_.draw_responsive_node();
    node.cut_power();
    NodeMachine& joiner = *simulation_.add_nodes(1).front();
    prepare_node(joiner);
    joiner.start_process();
    joiners_.push_back(&joiner);
    std::erase_if(switch_times_, [&](const auto& entry) { return entry.second == &node; });
    std::ranges::replace(part_time_nodes_, &node, &joiner);
    churn_time_ = simulation_.world.get_time();
  }

  Amount get_median_price() {
    std::vector<Amount> prices;
    for (const NodeMachine* node : simulation_.list_nodes(&NodeMachine::is_responsive))
      prices.push_back(node->get_node().get_status().price);
    std::ranges::sort(prices);
    return prices[prices.size() / 2];
  }

  Simulation& simulation_;
  Options options_;
  std::shared_ptr<std::set<ChunkAddress>> preloaded_addresses_ =
      std::make_shared<std::set<ChunkAddress>>();
  NodeList part_time_nodes_;
  NodeList joiners_;  // Until they have first fetched their share, which can take days.
  std::multimap<TimePoint, NodeMachine*> switch_times_;  // When each is switched off or on.
  std::map<size_t, std::pair<const NodeMachine*, TimePoint>> start_times_;  // Until it is active.
  std::optional<TimePoint> churn_time_;  // Of the last change, until all groups are complete.
  Duration max_activation_delay_{};
  Duration max_repair_delay_{};
};

// Returns the figures of each day.
Json run_days(Simulation& simulation, Nights::Options options) {
  Nights nights(simulation, options);
  Json& days = simulation.figures["days"];
  for (int day = 1; day <= options.day_count; ++day) {
    days.push_back(nights.run_day());
    spdlog::warn("day {}: {}", day, days.back().dump());
  }
  return days;
}

template <int DayCount>
void run_nights(Simulation& simulation) {
  const Json days = run_days(simulation, {.day_count = DayCount});
  for (size_t day = std::max(DayCount - 2, 1); day < days.size(); ++day) {
    simulation.expect_that(days[day]["max_activation_s"] <= 15min / 1s,
                           "a returning node is active within 15 minutes");
    simulation.expect_that(
        days[day]["max_median_price"] == simulation.get_parameters().price_floor.value,
        "the price stays at its floor");
    simulation.expect_that(days[day]["moved_share"] < days[0]["moved_share"],
                           "the daily repair falls");
  }
  simulation.expect_that(simulation.checker.get_upload_statistics().error_counts.empty(),
                         "no upload fails");
}

void run_degraded_nights(Simulation& simulation, Nights::Options options) {
  const Json days = run_days(simulation, options);
  simulation.expect_that(
      days.back()["moved_share"] < 1.1 * days.front()["moved_share"].get<double>(),
      "the daily repair does not grow");
  simulation.start_nodes(simulation.list_nodes(std::not_fn(&NodeMachine::is_running)));
  simulation.expect_that(
      simulation.run_until([&] { return !simulation.checker.find_unconverged_node(); }, 72h, 10min),
      "all nodes become active");
  simulation.verify_recovery();
}

void use_dialable_nodes(FleetOptions& options, Random& /*random*/) { options.undialable_count = 0; }

constexpr auto kScenarios = std::to_array<Scenario>({
    {"nights",
     "five days with 30% of the nodes off each night, at year one's ratio of bytes to links",
     run_nights<5>, 128, 128, use_dialable_nodes},
    {"nights-short", "the same for two days on 14 nodes", run_nights<2>, 14, 14,
     use_dialable_nodes},
    {"nights-most", "three days with 90% of the nodes off each night",
     [](Simulation& simulation) {
       run_degraded_nights(simulation, {.day_count = 3, .off_share = 0.9});
     },
     128, 128, use_dialable_nodes},
    {"nights-full", "three days with disks that are 80% full",
     [](Simulation& simulation) {
       run_degraded_nights(simulation, {.day_count = 3, .fullness = 0.8});
     },
     128, 128, use_dialable_nodes},
});

}  // namespace

std::span<const Scenario> list_night_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
