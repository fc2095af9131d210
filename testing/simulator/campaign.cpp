#include "testing/simulator/campaign.hpp"

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

namespace larkspur::simulator {
namespace {

constexpr rlim_t kMaxCpuSecondsPerSeed = 300;

Scenario get_scenario(const CampaignOptions& options, uint64_t seed) {
  return options.scenario.value_or(select_campaign_scenario(seed));
}

[[noreturn]] void run_child(const CampaignOptions& options, uint64_t seed) {
  const Scenario scenario = get_scenario(options, seed);
  const rlimit limit{kMaxCpuSecondsPerSeed, kMaxCpuSecondsPerSeed};
  check_invariant(setrlimit(RLIMIT_CPU, &limit) == 0, "the CPU limit can be lowered");
  const Violations violations =
      run_scenario(scenario, {.seed = seed, .allows_relayed_nodes = options.allows_relayed_nodes})
          .violations;
  if (!violations.empty()) {
    fmt::print(stderr, "seed {}, {}: {}: {}\n", seed, scenario.name,
               get_check_name(violations.front().check), violations.front().message);
  }
  std::exit(violations.empty() ? EXIT_SUCCESS : EXIT_FAILURE);
}

void print_failure(const CampaignOptions& options, uint64_t seed, int wait_status) {
  fmt::print(stderr, "seed {} {}; replay: larkspur-sim run {} --seed {}{} --log-level debug\n",
             seed,
             WIFSIGNALED(wait_status) ? fmt::format("ended by signal {}", WTERMSIG(wait_status))
                                      : "failed",
             get_scenario(options, seed).name, seed,
             options.allows_relayed_nodes ? "" : " --relayed-nodes off");
}

}  // namespace

Result<std::vector<uint64_t>> run_campaign(const CampaignOptions& options) {
  const uint64_t end_seed = options.first_seed + options.seed_count;
  std::vector<uint64_t> failed_seeds;
  std::map<pid_t, uint64_t> seeds_by_process;
  for (uint64_t seed = options.first_seed; seed < end_seed || !seeds_by_process.empty();) {
    if (seed < end_seed && seeds_by_process.size() < options.process_count) {
      const pid_t child = fork();
      if (child < 0) return make_system_error(errno, "fork");
      if (child == 0) run_child(options, seed);
      seeds_by_process[child] = seed++;
      continue;
    }
    int wait_status = 0;
    const pid_t child = wait(&wait_status);
    if (child < 0) return make_system_error(errno, "wait");
    const uint64_t ended_seed = seeds_by_process.extract(child).mapped();
    if (wait_status == 0) continue;
    print_failure(options, ended_seed, wait_status);
    failed_seeds.push_back(ended_seed);
  }
  std::ranges::sort(failed_seeds);
  return failed_seeds;
}

}  // namespace larkspur::simulator
