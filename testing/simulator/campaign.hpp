#pragma once

#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {

struct CampaignOptions {
  uint64_t first_seed = 0;
  uint64_t seed_count = 10'000;
  size_t process_count = 1;
  bool allows_relayed_nodes = true;
  std::optional<Scenario> scenario;  // By default, select_campaign_scenario chooses by the seed.
};

// Runs each seed in a process of its own, so that an abort or an endless loop fails only that seed.
// Prints each failure and its replay command on stderr, and returns the seeds that failed.
Result<std::vector<uint64_t>> run_campaign(const CampaignOptions& options);

}  // namespace larkspur::simulator
