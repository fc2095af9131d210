#include "testing/simulator/figures.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace larkspur::simulator {
namespace {

double round_figure(double value) { return std::round(value * 1000) / 1000; }

Json summarize_calls(const CallStatistics& statistics) {
  std::vector<double> durations_s;
  std::ranges::transform(statistics.durations, std::back_inserter(durations_s), to_seconds);
  Json error_counts = Json::object();
  for (const auto& [code, count] : statistics.error_counts) {
    error_counts[std::string(get_error_name(code))] = count;
  }
  return {{"success_count", durations_s.size()},
          {"error_counts", error_counts},
          {"duration_s", summarize_values(durations_s)}};
}

// Sums the status counters of the running nodes, as an operator of a real network would.
Json sum_transfer_counters(Simulation& simulation) {
  std::map<std::string, uint64_t> sums;
  for (const NodeMachine* node : simulation.list_nodes(&NodeMachine::is_running)) {
    const NodeStatus status = node->get_node().get_status();
    sums["repair_served_bytes"] += status.replication.counters.served_bytes;
    sums["repair_stored_bytes"] += status.replication.counters.repaired_bytes;
    sums["reconciliation_count"] += status.replication.counters.reconciliation_count;
    sums["reconciliation_bytes"] += status.replication.counters.reconciliation_bytes;
    sums["duplicate_bytes"] += status.replication.counters.duplicate_bytes;
    sums["late_upload_bytes"] += status.replication.counters.late_upload_bytes;
    sums["failed_forward_count"] += status.chunk_service.failed_forward_count;
  }
  return sums;
}

}  // namespace

Json summarize_values(std::vector<double> values) {
  if (values.empty()) return nullptr;
  std::ranges::sort(values);
  const double sum = std::reduce(values.begin(), values.end());
  return {{"mean", round_figure(sum / static_cast<double>(values.size()))},
          {"p50", round_figure(values[values.size() / 2])},
          {"p99", round_figure(values[values.size() * 99 / 100])},
          {"max", round_figure(values.back())}};
}

Json summarize_run(Simulation& simulation) {
  const Checker& checker = simulation.checker;
  const RepairTraffic& traffic = checker.get_repair_traffic();
  return {{"saved_chunk_count", checker.get_saved_addresses().size()},
          {"lost_chunk_count", checker.get_truth().get_lost_count()},
          {"uploads", summarize_calls(checker.get_upload_statistics())},
          {"reads", summarize_calls(checker.get_read_statistics())},
          {"repair_traffic",
           {{"sent_bytes", traffic.sent_bytes},
            {"missing_bytes", traffic.missing_bytes},
            {"removed_bytes", traffic.removed_bytes}}},
          {"node_counters", sum_transfer_counters(simulation)},
          {"trace_digest", fmt::format("{:016x}", simulation.world.get_trace_digest())}};
}

Json measure_node_load(Simulation& simulation, Duration duration) {
  const NodeList nodes = simulation.list_nodes(&NodeMachine::is_running);
  std::vector<TransportStatistics> initial_statistics;
  for (const NodeMachine* node : nodes) {
    initial_statistics.push_back(node->get_process().transport.get_statistics());
  }
  simulation.run_for(duration);

  std::map<std::string, std::map<std::string, std::vector<double>>> samples;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const TransportStatistics& before = initial_statistics[index];
    const TransportStatistics after = nodes[index]->get_process().transport.get_statistics();
    const auto add_sample = [&](const char* name, uint64_t count, double divisor = 1) {
      samples[nodes[index]->is_dialable() ? "dialable" : "undialable"][name].push_back(
          static_cast<double>(count) / divisor);
    };
    const double duration_s = to_seconds(duration);
    add_sample("sent_bytes_per_s", after.sent_bytes - before.sent_bytes, duration_s);
    add_sample("received_bytes_per_s", after.received_bytes - before.received_bytes, duration_s);
    add_sample("dials_per_s", after.dial_count - before.dial_count, duration_s);
    add_sample("outbound_connection_count", after.connection_count);
    add_sample("peer_count", nodes[index]->get_node().list_peers().size());
  }
  Json figures;
  for (const auto& [node_kind, series] : samples) {
    for (const auto& [name, values] : series) figures[node_kind][name] = summarize_values(values);
  }
  return figures;
}

}  // namespace larkspur::simulator
