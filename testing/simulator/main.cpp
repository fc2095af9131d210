#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <thread>

#include "common/cli/options.hpp"
#include "common/cli/program.hpp"
#include "testing/simulator/campaign.hpp"
#include "testing/world/logging.hpp"

namespace larkspur::simulator {
namespace {

struct RunArguments {
  std::optional<Scenario> scenario;
  RunOptions options;
  std::set<size_t> logged_host_indexes;
  std::optional<uint64_t> max_memory_bytes;
};

Result<Scenario> parse_scenario(std::string_view name) {
  const std::vector<Scenario> scenarios = list_scenarios();
  const auto scenario = std::ranges::find(scenarios, name, &Scenario::name);
  if (scenario != scenarios.end()) return *scenario;
  return make_error(ErrorCode::kInvalidArgument, "no scenario is named '{}'; see 'list'", name);
}

uint64_t get_peak_memory_bytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss * kKiB;
}

Result<CommandOutput> execute_list() {
  CommandOutput output;
  for (const Scenario& scenario : list_scenarios()) {
    output.json[std::string(scenario.name)] = scenario.description;
    output.text += fmt::format("{}{:24} {}", output.text.empty() ? "" : "\n", scenario.name,
                               scenario.description);
  }
  return output;
}

Result<CommandOutput> execute_run(const RunArguments& arguments) {
  sim::configure_host_logging(arguments.logged_host_indexes);
  const auto start_time = std::chrono::steady_clock::now();
  auto [violations, figures] = run_scenario(*arguments.scenario, arguments.options);
  const uint64_t peak_memory_bytes = get_peak_memory_bytes();
  figures["elapsed_s"] =
      std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  figures["peak_memory_bytes"] = peak_memory_bytes;
  if (peak_memory_bytes > arguments.max_memory_bytes.value_or(peak_memory_bytes)) {
    violations.push_back({Check::kScenario, "the peak memory exceeds --max-memory"});
  }
  figures["violations"] = Json::array();
  for (const auto& [check, message] : violations) {
    figures["violations"].push_back(fmt::format("{}: {}", get_check_name(check), message));
  }
  CommandOutput output{figures, figures.dump(2)};
  if (!violations.empty()) {
    output.error =
        Error{ErrorCode::kInternal,
              fmt::format("seed {} has {} violations", arguments.options.seed, violations.size())};
  }
  return output;
}

Result<CommandOutput> execute_campaign(const CampaignOptions& options) {
  spdlog::set_level(spdlog::level::off);
  ASSIGN_OR_RETURN(const std::vector<uint64_t> failed_seeds, run_campaign(options));
  CommandOutput output{{{"seed_count", options.seed_count}, {"failed_seeds", failed_seeds}},
                       fmt::format("{} of {} seeds passed",
                                   options.seed_count - failed_seeds.size(), options.seed_count)};
  if (!failed_seeds.empty()) {
    output.error = Error{ErrorCode::kInternal, fmt::format("{} seeds failed", failed_seeds.size())};
  }
  return output;
}

void add_relayed_nodes_option(CLI::App& command, bool& allows_relayed_nodes) {
  command.add_option("--relayed-nodes", allows_relayed_nodes,
                     "The network parameter relayed_nodes: on (the default) or off");
}

void add_run_command(Program& program, RunArguments& arguments) {
  CLI::App& command = program.add_command(
      program.get_root(), "run", "Run one scenario with one seed, and print its figures",
      "larkspur-sim run partition --seed 7 --log-level debug --host 3",
      [&arguments] { return execute_run(arguments); });
  add_parsed_option(command, "scenario", arguments.scenario, parse_scenario, "Its name")
      ->required();
  command.add_option("--seed", arguments.options.seed, "Determines the whole run")
      ->capture_default_str();
  command
      .add_option("--nodes", arguments.options.node_count,
                  "The number of nodes; a third are undialable")
      ->check(CLI::Range(18, 100'000));
  command.add_option("--threads", arguments.options.thread_count, "They do not change the result")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  add_relayed_nodes_option(command, arguments.options.allows_relayed_nodes);
  command.add_option("--host", arguments.logged_host_indexes,
                     "Log only the hosts with these indexes");
  add_size_option(command, "--max-memory", arguments.max_memory_bytes,
                  "Fail if the peak resident memory was higher");
}

void add_campaign_command(Program& program, CampaignOptions& options) {
  CLI::App& command = program.add_command(
      program.get_root(), "campaign", "Run a range of seeds, and print how to replay each failure",
      "larkspur-sim campaign --seeds 500", [&options] { return execute_campaign(options); });
  command.add_option("--first-seed", options.first_seed, "The lowest seed")->capture_default_str();
  command.add_option("--seeds", options.seed_count, "The number of seeds")->capture_default_str();
  command.add_option("--jobs", options.process_count, "The number of concurrent processes")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  add_relayed_nodes_option(command, options.allows_relayed_nodes);
  add_parsed_option(command, "--scenario", options.scenario, parse_scenario,
                    "Run only this scenario; by default the seed selects one");
}

}  // namespace
}  // namespace larkspur::simulator

int main(int argument_count, char** arguments) {
  using namespace larkspur::simulator;
  larkspur::Program program(
      "larkspur-sim", "Runs whole Larkspur networks on virtual time, and checks the promises");
  RunArguments run_arguments;
  CampaignOptions campaign_options{.process_count = std::thread::hardware_concurrency()};
  program.add_command(program.get_root(), "list", "List the scenarios", "larkspur-sim list",
                      execute_list);
  add_run_command(program, run_arguments);
  add_campaign_command(program, campaign_options);
  return program.run(argument_count, arguments);
}
