// Days on which volunteers switch their machines off at night.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/protocol/price_curve.hpp"
#include "testing/simulator/links.hpp"
#include "testing/simulator/night_meters.hpp"
#include "testing/simulator/repair_bound.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

constexpr size_t kChunkCountPerNode = 100;  // Before replication.
constexpr double kUploadsPerDayPerNode = 1.1;
// With fewer nodes, one departure can exceed what the links carry in 10 minutes.
constexpr size_t kFullNodeCount = 128;
constexpr int kTimeZoneCount = 3;
constexpr double kReplacedSharePerDay = 0.05 / 30;
constexpr Duration kStepDuration = 1min;
// The part of each hour in which goodput is measured.
constexpr Duration kUploadStartOffset = 30min;
constexpr Duration kUploadEndOffset = 34min;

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
    bool measures_goodput = false;  // On the last two days.
    bool is_year_five = false;      // The mean node has 2.4 TB, and weights follow disks and links.
    std::optional<Duration> replacement_time{};  // On the first day, besides the random ones.
  };

  Nights(Simulation& simulation, Options options) : simulation_(simulation), options_(options) {
    if (options.is_year_five) scale_->preloaded_chunk_weight = 3300;
    double band_count = 0;
    for (NodeMachine& node : simulation.nodes) {
      prepare_node(node);
      band_count += static_cast<double>(node.options.replication.position_count);
    }
    scale_->mean_band_count = band_count / static_cast<double>(node_count_);
    for (NodeMachine& node : simulation.nodes) set_capacity(node);
    simulation.start_network(1min);
    simulation.run_for(5min);
    const auto node_count = static_cast<double>(simulation.nodes.size());
    simulation.preload_chunks(simulation.nodes.size() * kChunkCountPerNode);
    const auto& addresses = simulation.checker.get_saved_addresses();
    scale_->preloaded_addresses.insert(addresses.begin(), addresses.end());
    const double upload_rate = kUploadsPerDayPerNode * node_count / to_seconds(24h);
    simulation.workload = {upload_rate, 10 * upload_rate};
    part_time_nodes_ =
        simulation.draw_responsive_nodes(static_cast<size_t>(options.off_share * node_count));
  }

  // Returns the figures of `day`, which counts from 1.
  Json run_day(int day) {
    if (options_.measures_goodput && day == options_.day_count - 1)
      goodput_meter_.emplace(simulation_, *scale_);
    plan_night();
    figures_ = {{"max_activation_s", 0}, {"max_median_price", 0}, {"replaced_share", 0.0}};
    const uint64_t initial_count = count_repaired_replicas();
    for (Duration time{}; time < 24h; time += kStepDuration) {
      run_step();
      if (day == 1 && time == options_.replacement_time) replace_node();
      if (time % 1h == 0s) raise_figure("max_median_price", get_median_price().value);
      if (!goodput_meter_) continue;
      if (time % 1h == kUploadStartOffset) goodput_meter_->start_upload();
      if (time % 1h == kUploadEndOffset)
        figures_["goodput_shares"].push_back(goodput_meter_->finish_upload());
    }
    size_t replica_count = 0;
    for (const NodeMachine& node : simulation_.nodes)
      replica_count += node.host.disk.content.replicas.size();
    const auto chunk_count = static_cast<double>(simulation_.checker.get_saved_addresses().size());
    figures_["copies_per_chunk"] = static_cast<double>(replica_count) / chunk_count;
    figures_["moved_share"] = static_cast<double>(count_repaired_replicas() - initial_count) /
                              chunk_count /
                              static_cast<double>(simulation_.get_parameters().get_copy_count());
    figures_["median_share_price"] = compute_median_share_price().value;
    return figures_;
  }

 private:
  // The last change of the nodes.
  struct Churn {
    std::string_view cause;  // "departure", "return" or "replacement".
    TimePoint time;
  };

  void raise_figure(const std::string& name, int64_t value) {
    figures_[name] = std::max(figures_.value(name, value), value);
  }

  // Counts every transfer of a saved chunk, duplicates included.
  uint64_t count_repaired_replicas() const {
    uint64_t byte_count = 0;
    for (const ChunkAddress& address : simulation_.checker.get_saved_addresses())
      byte_count += simulation_.checker.get_repair_bytes(address);
    return byte_count / kMaxChunkSize;
  }

  void set_capacity(NodeMachine& node) const {
    const size_t share_bytes =
        kChunkCountPerNode * simulation_.get_parameters().get_copy_count() * kMaxChunkSize;
    const double weight =
        static_cast<double>(node.options.replication.position_count) / scale_->mean_band_count;
    node.host.disk.capacity_bytes =
        static_cast<uint64_t>(weight * static_cast<double>(share_bytes) / options_.fullness);
  }

  void prepare_node(NodeMachine& node) {
    node.host.link = draw_test_bed_link(simulation_.get_random());
    if (options_.is_year_five) {
      node.options.replication.position_count = draw_position_count(
          simulation_.get_random(), node.host.link, simulation_.get_parameters());
    }
    if (options_.measures_goodput) {
      node.host.link.congestion_control = sim::CongestionControl::kCubic;
      node.host.link.has_fair_queueing = false;
    }
    scale_repair(node, scale_);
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
      node->is_part_time = true;
      node->is_running() ? node->cut_power() : node->start_process();
      churn_ = {node->is_running() ? "return" : "departure", now};
    }
    const double replacement_rate =
        kReplacedSharePerDay * static_cast<double>(simulation_.nodes.size());
    if (simulation_.get_random().generate_fraction() <
        replacement_rate * to_seconds(kStepDuration) / to_seconds(24h))
      replace_node();
    simulation_.run_for(kStepDuration);

    std::erase_if(start_times_, [&](const auto& entry) {
      const auto& [node, start_time] = entry.second;
      raise_figure("max_activation_s", (now + kStepDuration - start_time) / 1s);
      return !node->is_running() || has_all_bands_active(node);
    });
    std::erase_if(joiners_, has_all_bands_active);
    measure_repair();
  }

  void measure_repair() {
    const Duration bound = missing_replicas_.compute_bound();
    if (bound == 0s) return;
    // The groups are complete at the end of the next step at the earliest.
    const Duration duration = simulation_.world.get_time() + kStepDuration - churn_.time;
    spdlog::info("{} s after a {}, the busiest link needs {} s", duration / 1s, churn_.cause,
                 bound / 1s);
    raise_figure(fmt::format("{}_repair_s", churn_.cause), duration / 1s);
    raise_figure(fmt::format("{}_bound_s", churn_.cause), bound / 1s);
  }

  void replace_node() {
    figures_["replaced_share"] =
        figures_["replaced_share"].get<double>() + 1 / static_cast<double>(node_count_);
    NodeMachine& node = simulation_.draw_responsive_node();
    node.cut_power();
    NodeMachine& joiner = *simulation_.add_nodes(1).front();
    prepare_node(joiner);
    set_capacity(joiner);
    joiner.is_part_time = true;  // Night members do not count on it while it syncs.
    joiner.start_process();
    joiners_.push_back(&joiner);
    std::erase_if(switch_times_, [&](const auto& entry) { return entry.second == &node; });
    std::ranges::replace(part_time_nodes_, &node, &joiner);
    churn_ = {"replacement", simulation_.world.get_time()};
  }

  Amount get_median_price() const {
    return compute_median_price(
        [](const NodeMachine* node) { return node->get_node().get_status().price; });
  }

  Amount compute_median_price(const std::function<Amount(const NodeMachine*)>& get_price) const {
    std::vector<Amount> prices;
    for (const NodeMachine* node : simulation_.list_nodes(&NodeMachine::is_responsive))
      prices.push_back(get_price(node));
    std::ranges::sort(prices);
    return prices[prices.size() / 2];
  }

  // Returns the median price if each node stored only the chunks of which it is a true holder. At
  // the end of a day no node is switched off, so this is the price without nights.
  Amount compute_median_share_price() const {
    std::map<const NodeMachine*, uint64_t> share_bytes;
    for (const ChunkAddress& address : simulation_.checker.get_saved_addresses()) {
      for (const NodeMachine* holder : simulation_.get_truth().get_holders(address))
        share_bytes[holder] += kMaxChunkSize;
    }
    return compute_median_price([&](const NodeMachine* node) {
      return compute_node_price(
          {.stored_bytes = share_bytes[node], .capacity_bytes = node->host.disk.capacity_bytes},
          simulation_.get_parameters());
    });
  }

  Simulation& simulation_;
  size_t node_count_ = simulation_.nodes.size();  // Without the replaced ones.
  Options options_;
  std::shared_ptr<RepairScale> scale_ = std::make_shared<RepairScale>();
  MissingReplicaTracker missing_replicas_{simulation_, *scale_};
  std::optional<GoodputMeter> goodput_meter_;
  NodeList part_time_nodes_;
  NodeList joiners_;  // Until they have first fetched their share, which can take days.
  std::multimap<TimePoint, NodeMachine*> switch_times_;  // When each is switched off or on.
  std::map<size_t, std::pair<const NodeMachine*, TimePoint>> start_times_;  // Until it is active.
  Churn churn_{"departure", {}};
  Json figures_;  // Of the current day.
};

// Returns the figures of each day.
Json run_days(Simulation& simulation, Nights::Options options) {
  Nights nights(simulation, options);
  Json& days = simulation.figures["days"];
  for (int day = 1; day <= options.day_count; ++day) {
    days.push_back(nights.run_day(day));
    spdlog::warn("day {}: {}", day, days.back().dump());
  }
  return days;
}

void check_days(Simulation& simulation, const Json& days, Amount max_price) {
  for (size_t day = std::max(days.size() - 2, 1UZ); day < days.size(); ++day) {
    simulation.expect_that(days[day]["max_activation_s"] <= 15min / 1s,
                           "a returning node is active within 15 minutes");
    simulation.expect_that(days[day]["max_median_price"] <= max_price.value,
                           fmt::format("the median price is at most {}", max_price.value));
    simulation.expect_that(days[day]["moved_share"] < days[0]["moved_share"],
                           "the daily repair falls");
    for (const Json& share : days[day].value("goodput_shares", Json::array()))
      simulation.expect_that(share >= 0.85, "goodput is at least 85% at every hour");
  }
  for (size_t day = 0; day < days.size(); ++day) {
    simulation.expect_that(
        day < 2 || days[day].value("return_repair_s", 0) <= kRepairTimeout / 1s,
        "from the third day on, all groups are complete within 10 minutes of a return");
    const double repair_s = days[day].value("departure_repair_s", 0);
    if (repair_s <= to_seconds(kRepairTimeout)) continue;
    check_repair_time(simulation, repair_s - to_seconds(kStepDuration),
                      days[day]["departure_bound_s"]);
    // On the first evening no node has surplus copies yet.
    simulation.expect_that(day == 0 || simulation.nodes.size() < kFullNodeCount,
                           "all groups are complete within 10 minutes of a departure");
  }
  simulation.expect_that(simulation.checker.get_read_statistics().error_counts.empty(),
                         "no read fails");
  simulation.expect_that(simulation.checker.get_upload_statistics().error_counts.empty(),
                         "no upload fails");
}

template <int DayCount, bool MeasuresGoodput = false>
void run_nights(Simulation& simulation) {
  const Json days =
      run_days(simulation, {.day_count = DayCount, .measures_goodput = MeasuresGoodput});
  check_days(simulation, days, simulation.get_parameters().price_floor);
}

// Returns the price of a node that stores the mean share of all chunks that `options` plan.
Amount compute_planned_price(const Nights::Options& options, const NetworkParameters& parameters) {
  const double growth = kUploadsPerDayPerNode * options.day_count / kChunkCountPerNode;
  const auto stored_bytes = static_cast<uint64_t>(options.fullness * (1 + growth) * kGiB);
  return compute_node_price({.stored_bytes = stored_bytes, .capacity_bytes = kGiB}, parameters);
}

void run_two_weeks(Simulation& simulation) {
  const Nights::Options options = {.day_count = 14};
  // The uploads alone fill the disks to 52%, where the price has its first step.
  const Amount max_price = compute_planned_price(options, simulation.get_parameters());
  const Json days = run_days(simulation, options);
  check_days(simulation, days, max_price);
  double mean_moved_share = 0;
  // A replacement moves a node's share twice: to its substitutes, and to the joiner. What a day
  // has not moved of that may follow on the next one.
  double pending_share = 2 * days[6]["replaced_share"].get<double>();
  for (size_t day = 7; day < days.size(); ++day) {
    const double moved_share = days[day]["moved_share"];
    const double forced_share = 2 * days[day]["replaced_share"].get<double>();
    pending_share = std::min(forced_share, pending_share + forced_share + 0.02 - moved_share);
    simulation.expect_that(
        pending_share >= 0,
        fmt::format("the repair of day {} is under 2%, apart from replacements", day + 1));
    const int64_t share_price = days[day]["median_share_price"];
    simulation.expect_that(days[day]["max_median_price"] <= std::min(share_price, max_price.value),
                           fmt::format("the nights do not raise the price of day {}", day + 1));
    mean_moved_share += moved_share / 7;
  }
  simulation.figures["second_week_moved_share"] = mean_moved_share;
  simulation.expect_that(mean_moved_share < 0.02,
                         "the daily repair is under 2% in the second week");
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
     run_nights<5, true>, 86, 86},
    {"nights-long", "the same for 14 days, without the hourly upload", run_two_weeks, 86, 86},
    {"nights-year-five",
     "four such days with the stores and weights of year five, and eight copies",
     [](Simulation& simulation) {
       const Json days =
           run_days(simulation, {.day_count = 4, .fullness = 0.35, .is_year_five = true});
       check_days(simulation, days, simulation.get_parameters().price_floor);
     },
     86, 86,
     [](FleetOptions& options, Random& /*random*/) {
       options.world.parameters.extra_standby_count = 1;
       options.world.parameters.max_position_count = kMaxPositionCount;
     }},
    {"nights-replacement",
     "two days of nights-long, with a joiner that syncs during the second night",
     [](Simulation& simulation) {
       const Json days = run_days(simulation, {.day_count = 2, .replacement_time = 23h});
       check_days(simulation, days, simulation.get_parameters().price_floor);
     },
     20, 20},
    {"nights-short", "nights for two days on 14 nodes", run_nights<2>, 14, 14, use_dialable_nodes},
    {"nights-most", "three days with 90% of the nodes off each night",
     [](Simulation& simulation) {
       run_degraded_nights(simulation, {.day_count = 3, .off_share = 0.9});
     },
     86, 86},
    {"nights-full", "three days with disks that are 80% full",
     [](Simulation& simulation) {
       run_degraded_nights(simulation, {.day_count = 3, .fullness = 0.8});
     },
     86, 86},
});

}  // namespace

std::span<const Scenario> list_night_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
