#pragma once

#include "common/cli/command_output.hpp"
#include "testing/simulator/checker.hpp"

// A whole network of production nodes, clients and the ledger, with every promise checked.
//
//   Simulation simulation({.world = {.seed = 1}, .dialable_count = 20, .undialable_count = 10});
//   simulation.start_network();
//   simulation.save_chunks(50);
//   simulation.workload = {.uploads_per_second = 1, .reads_per_second = 1};
//   for (NodeMachine* node : simulation.draw_responsive_nodes(5)) node->cut_power();
//   simulation.run_for(60s);
//   simulation.verify_recovery();
//   EXPECT_THAT(simulation.checker.get_violations(), IsEmpty());
namespace larkspur::simulator {

inline constexpr Duration kRepairTimeout = 10min;  // P3.

// Poisson arrivals, each at a random client. The popularity of the saved chunks follows Zipf's law.
struct Workload {
  double uploads_per_second = 0;
  double reads_per_second = 0;
};

class Simulation : public Fleet {
 public:
  explicit Simulation(const FleetOptions& options) : Fleet(options), checker(*this) {}

  // These run the world with the workload, and check all events. Use them instead of World's.
  void run_for(Duration duration);
  // Returns false if `predicate` is still false after `timeout`.
  bool run_until(const std::function<bool()>& predicate, Duration timeout, Duration interval = 1s);

  // Starts the nodes in random order, evenly spread over `duration`.
  void start_nodes(NodeList stopped_nodes, Duration duration = 0s);
  // Starts all nodes within `duration`, and waits until each is active or unreachable.
  void start_network(Duration duration = 10s);
  void wait_for_convergence();

  // Returns a content id that no upload has used.
  uint64_t create_content_id() { return ++content_count_; }
  // Uploads new chunks from the clients in turn, and waits for them.
  void save_chunks(size_t chunk_count);
  // Waits until all uploads are saved and all reads have ended.
  void wait_for_clients();
  // Writes new chunks directly to their groups and standbys, without traffic or payment.
  void preload_chunks(size_t chunk_count);
  // The same for one chunk, which is stored once the world has run.
  void preload_chunk(uint64_t content_id);

  // P3: waits until the chunks that are saved by now are on their whole groups. Returns the time.
  Duration wait_for_repair(Duration timeout = kRepairTimeout);
  // Call after the last fault has ended. Stops the workload, and requires that nodes converge,
  // chunks are repaired, uploads finish, reads and lookups succeed and the accounts are right.
  void verify_recovery();

  // Reports a violation of the scenario's own expectation unless `condition` holds.
  void expect_that(bool condition, const std::string& expectation);
  const GroundTruth& get_truth() const { return checker.get_truth(); }
  const ChunkAddress& draw_saved_address();

  Workload workload;
  Checker checker;
  Json figures = Json::object();  // What the scenario measured.

 private:
  // Describes what is still wrong, or returns nothing.
  using DefectFinder = std::function<std::optional<std::string>()>;

  void wait_for_resolution(Check check, const DefectFinder& find_defect, Duration timeout);
  void issue_workload(Duration duration);
  void verify_corruption_repair();
  void verify_reads();

  uint64_t content_count_ = 0;
  TimePoint next_report_time_;
};

}  // namespace larkspur::simulator
