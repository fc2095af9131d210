#include "testing/simulator/simulation.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "testing/simulator/lookup_check.hpp"

namespace larkspur::simulator {
namespace {

constexpr Duration kStepDuration = 1s;

// Returns the arrival times of a Poisson process within `duration`.
std::vector<Duration> draw_arrivals(Random& random, double rate_per_second, Duration duration) {
  std::vector<Duration> arrivals;
  for (double time_s = 0; rate_per_second > 0;) {
    time_s -= std::log1p(-random.generate_fraction()) / rate_per_second;
    if (time_s >= to_seconds(duration)) break;
    arrivals.push_back(from_seconds(time_s));
  }
  return arrivals;
}

// Returns an index below `count`. The probability of index i is about proportional to 1 / (i + 1).
size_t draw_zipf_index(Random& random, size_t count) {
  const double rank = std::pow(static_cast<double>(count + 1), random.generate_fraction());
  return std::min(static_cast<size_t>(rank), count) - 1;
}

}  // namespace

void Simulation::run_for(Duration duration) {
  const TimePoint end_time = world.get_time() + duration;
  checker.check_events();
  while (world.get_time() < end_time) {
    const Duration step = std::min(kStepDuration, end_time - world.get_time());
    issue_workload(step);
    world.run_for(step);
    checker.check_events();
    if (world.get_time() < next_report_time_) continue;
    next_report_time_ = world.get_time() + 1min;
    spdlog::info("{} chunks are saved", checker.get_saved_addresses().size());
  }
}

bool Simulation::run_until(const std::function<bool()>& predicate, Duration timeout,
                           Duration interval) {
  const TimePoint deadline = world.get_time() + timeout;
  checker.check_events();
  while (!predicate()) {
    if (world.get_time() >= deadline) return false;
    run_for(std::min(interval, deadline - world.get_time()));
  }
  return true;
}

void Simulation::start_nodes(NodeList stopped_nodes, Duration duration) {
  constexpr Duration kMinInterval = 100ms;
  std::ranges::shuffle(stopped_nodes, get_random());
  Duration pending_time{};
  for (NodeMachine* node : stopped_nodes) {
    node->start_process();
    pending_time += duration / std::ssize(stopped_nodes);
    if (pending_time >= kMinInterval) run_for(std::exchange(pending_time, 0s));
  }
}

void Simulation::start_network(Duration duration) {
  for (NodeMachine* node : list_bootstrap_nodes()) node->start_process();
  start_nodes(list_nodes(std::not_fn(&NodeMachine::is_running)), duration);
  wait_for_convergence();
}

void Simulation::wait_for_convergence() {
  wait_for_resolution(
      Check::kConvergence, [&] { return checker.find_unconverged_node(); }, kRepairTimeout);
}

void Simulation::save_chunks(size_t chunk_count) {
  for (size_t index = 0; index < chunk_count; ++index) {
    clients[index % clients.size()].start_upload(create_content_id());
  }
  wait_for_clients();
}

void Simulation::preload_chunks(size_t chunk_count) {
  checker.check_events();
  for (size_t index = 0; index < chunk_count; ++index) preload_chunk(create_content_id());
  world.run_for(kStepDuration);
}

void Simulation::preload_chunk(uint64_t content_id) {
  const Payload payload = make_chunk(content_id);
  const ChunkAddress address = compute_chunk_address(payload.get_bytes());
  const std::string proof =
      world.issue_payment_proof(address, get_parameters().price_floor).SerializeAsString();
  for (NodeMachine* holder : get_truth().get_holders(address)) {
    holder->get_process().store.put_chunk(address, {payload, proof}).start();
  }
  checker.add_saved_chunk(address);
}

Duration Simulation::wait_for_repair(Duration timeout) {
  const TimePoint start_time = world.get_time();
  const size_t chunk_count = checker.get_saved_addresses().size();
  wait_for_resolution(
      Check::kRepair, [&] { return checker.find_missing_replica(chunk_count); }, timeout);
  return world.get_time() - start_time;
}

void Simulation::verify_recovery() {
  spdlog::info("the faults have ended");
  workload = {};
  const TimePoint repair_deadline = world.get_time() + kRepairTimeout;
  run_for(kViewDelay);
  // A node that becomes active changes groups, so P3 must hold once all have converged.
  wait_for_resolution(
      Check::kConvergence, [&] { return checker.find_unconverged_node(); },
      repair_deadline - world.get_time());
  wait_for_repair(repair_deadline - world.get_time());
  wait_for_clients();
  wait_for_repair();
  verify_corruption_repair();
  verify_reads();
  check_lookups(*this, measure_lookups(*this, 2, 10));
  check_lookups(*this, measure_member_views(*this, 50));
  checker.check_payments();
  checker.check_paid_variants(content_count_);
}

void Simulation::expect_that(bool condition, const std::string& expectation) {
  if (!condition) checker.add_violation(Check::kScenario, "expected that " + expectation);
}

const ChunkAddress& Simulation::draw_saved_address() {
  const auto& addresses = checker.get_saved_addresses();
  check_invariant(!addresses.empty(), "a chunk is saved");
  return addresses[get_random().generate_below(addresses.size())];
}

void Simulation::wait_for_resolution(Check check, const DefectFinder& find_defect,
                                     Duration timeout) {
  if (!run_until(std::not_fn(find_defect), timeout)) checker.add_violation(check, *find_defect());
}

void Simulation::issue_workload(Duration duration) {
  Random& random = get_random();
  for (const Duration delay : draw_arrivals(random, workload.uploads_per_second, duration)) {
    clients[random.generate_below(clients.size())].start_upload(create_content_id(), delay);
  }
  const auto& addresses = checker.get_saved_addresses();
  if (addresses.empty()) return;
  for (const Duration delay : draw_arrivals(random, workload.reads_per_second, duration)) {
    const ChunkAddress& address = addresses[draw_zipf_index(random, addresses.size())];
    clients[random.generate_below(clients.size())].start_read(address, delay);
  }
}

void Simulation::wait_for_clients() {
  const auto find_busy_client = [&]() -> std::optional<std::string> {
    for (const ClientMachine& client : clients) {
      if (client.get_task_count() == 0) continue;
      return fmt::format("host {} has {} unfinished operations on a healthy network",
                         client.host.index, client.get_task_count());
    }
    return std::nullopt;
  };
  wait_for_resolution(Check::kNoHang, find_busy_client, kCallTimeout);
}

void Simulation::verify_corruption_repair() {
  const std::vector<ChunkAddress> addresses = checker.list_corrupt_chunks();
  if (addresses.empty()) return;
  for (const ChunkAddress& address : addresses) clients.front().start_probe(address);
  wait_for_clients();
  wait_for_repair();
  for (const ChunkAddress& address : checker.list_corrupt_chunks()) {
    checker.add_violation(
        Check::kRepair,
        fmt::format("a replica of chunk {} is still corrupt after a probe", address.to_hex()));
  }
}

void Simulation::verify_reads() {
  constexpr size_t kMaxReadCountPerClient = 100;
  std::vector<ChunkAddress> addresses = checker.get_saved_addresses();
  std::erase_if(addresses,
                [&](const ChunkAddress& address) { return get_truth().is_lost(address); });
  std::ranges::shuffle(addresses, get_random());
  addresses.resize(std::min(addresses.size(), kMaxReadCountPerClient * clients.size()));

  const size_t earlier_count = checker.get_read_statistics().durations.size();
  for (ClientMachine& client : clients) {
    client.kill_process();
    client.start_process();
  }
  for (size_t index = 0; index < addresses.size(); ++index) {
    clients[index % clients.size()].start_read(addresses[index]);
  }
  wait_for_clients();
  const size_t read_count = checker.get_read_statistics().durations.size() - earlier_count;
  if (read_count == addresses.size()) return;
  checker.add_violation(Check::kSaved, fmt::format("only {} of {} saved chunks can be read",
                                                   read_count, addresses.size()));
}

}  // namespace larkspur::simulator
