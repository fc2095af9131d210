#include "testing/simulator/lookup_check.hpp"

#include <algorithm>
#include <map>

#include "dht/group_finder.hpp"
#include "testing/simulator/links.hpp"

namespace larkspur::simulator {
namespace {

struct Lookup {
  Position target;
  Result<std::vector<RecordPtr>> group;
};

struct LookupClient {
  LookupClient(sim::World& world, const RecordPtr& known_record, std::vector<Position> targets)
      : process(world,
                world.add_host(draw_client_link(world.get_random()), sim::Firewall::kStatefulNat),
                world.generate_key_pair().public_key, std::nullopt),
        finder(process.context),
        task(run_lookups(std::move(targets))) {
    if (known_record) finder.add_record(known_record);
    task.start();
  }

  Task<> run_lookups(std::vector<Position> targets) {
    for (const Position target : targets) {
      auto group =
          co_await finder.find_nearest(target, process.context.get_parameters().group_size);
      lookups.push_back({target, std::move(group)});
    }
  }

  sim::Process process;
  GroupFinder finder;
  std::vector<Lookup> lookups;
  Task<> task;
};

std::optional<std::string> find_mismatch(const Lookup& lookup, const NodeList& true_group) {
  if (!lookup.group) return lookup.group.error().message;
  std::string actual;
  for (const RecordPtr& record : *lookup.group)
    actual += fmt::format(" {:.8}", record->id.to_hex());
  const std::string expected = describe_nodes(true_group);
  if (actual == expected) return std::nullopt;
  return fmt::format("target {:016x} returned{}, expected{}", lookup.target, actual, expected);
}

void count_result(const Lookup& lookup, const NodeList& true_group, std::string_view source,
                  LookupResults& results) {
  const auto mismatch = find_mismatch(lookup, true_group);
  if (!mismatch) {
    ++results.exact_count;
  } else if (results.first_mismatch.empty()) {
    results.first_mismatch = fmt::format("for {}, {}", source, *mismatch);
  }
}

}  // namespace

LookupResults measure_lookups(Simulation& simulation, size_t finder_count, size_t lookup_count) {
  std::deque<LookupClient> clients;
  const RecordPtr known_record =
      simulation.has_responsive_bootstrap_node()
          ? nullptr
          : simulation.draw_responsive_nodes(1, &NodeMachine::is_dialable).at(0)->get_record();
  const auto rank_true_group = [&](Position target) {
    return simulation.get_truth().rank_responsive(target, simulation.get_parameters().group_size);
  };
  std::map<Position, NodeList> initial_groups;
  while (clients.size() < finder_count) {
    std::vector<Position> targets(lookup_count);
    for (Position& target : targets) {
      target = simulation.get_random()();
      initial_groups[target] = rank_true_group(target);
    }
    clients.emplace_back(simulation.world, known_record, std::move(targets));
  }
  const auto is_done = [](const LookupClient& client) { return client.task.is_done(); };
  simulation.run_until([&] { return std::ranges::all_of(clients, is_done); }, kCallTimeout);

  LookupResults results{.lookup_count = finder_count * lookup_count};
  for (const LookupClient& client : clients) {
    results.query_count += client.finder.get_statistics().query_count;
    for (const Lookup& lookup : client.lookups) {
      // A node can activate a position between a lookup's end and that of the last one.
      const NodeList& initial_group = initial_groups.at(lookup.target);
      count_result(
          lookup,
          find_mismatch(lookup, initial_group) ? rank_true_group(lookup.target) : initial_group,
          "a client", results);
    }
  }
  return results;
}

LookupResults measure_member_views(Simulation& simulation, size_t address_count) {
  const size_t group_size = simulation.get_parameters().group_size;
  LookupResults results;
  for (size_t index = 0; index < address_count; ++index) {
    const Position target = simulation.get_random()();
    const NodeList group = simulation.get_truth().rank_responsive(target, group_size);
    for (const NodeMachine* member : group) {
      ++results.lookup_count;
      count_result({target, member->get_node().get_membership().rank_nearest(target, group_size,
                                                                             PositionSet::kActive)},
                   group, "the table of " + member->get_name(), results);
    }
  }
  return results;
}

void check_lookups(Simulation& simulation, const LookupResults& results) {
  if (results.exact_count * 1000 >= results.lookup_count * 999) return;
  simulation.checker.add_violation(
      Check::kLookups, fmt::format("{} of {} lookups were exact: {}", results.exact_count,
                                   results.lookup_count, results.first_mismatch));
}

}  // namespace larkspur::simulator
