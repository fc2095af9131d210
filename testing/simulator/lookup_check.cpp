#include "testing/simulator/lookup_check.hpp"

#include <algorithm>

#include "common/dht/group_finder.hpp"
#include "testing/simulator/links.hpp"

namespace larkspur::simulator {
namespace {

struct Lookup {
  Position target;
  Result<std::vector<RecordPtr>> group;
};

struct LookupClient {
  LookupClient(sim::World& world, const RecordPtr& known_record, std::vector<Position> all_targets)
      : process(world,
                world.add_host(draw_client_link(world.get_random()), sim::Firewall::kStatefulNat),
                world.generate_key_pair().public_key, std::nullopt),
        finder(process.context),
        targets(std::move(all_targets)),
        task(run_lookups()) {
    if (known_record) finder.add_record(known_record);
    task.start();
  }

  Task<> run_lookups() {
    for (const Position target : targets) {
      auto group =
          co_await finder.find_nearest(target, process.context.get_parameters().group_size);
      lookups.push_back({target, std::move(group)});
    }
  }

  sim::Process process;
  GroupFinder finder;
  std::vector<Position> targets;
  std::vector<Lookup> lookups;
  size_t checked_count = 0;
  // The true group of the first unchecked lookup, if that was running at the last poll.
  std::optional<NodeList> earlier_group;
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
  while (clients.size() < finder_count) {
    std::vector<Position> targets(lookup_count);
    for (Position& target : targets) target = simulation.get_random()();
    clients.emplace_back(simulation.world, known_record, std::move(targets));
  }

  // A result must equal the true group at one of the two polls around the end of its lookup.
  LookupResults results{.lookup_count = finder_count * lookup_count};
  const auto check_new_results = [&](LookupClient& client) {
    for (; client.checked_count < client.lookups.size(); ++client.checked_count) {
      const Lookup& lookup = client.lookups[client.checked_count];
      const auto earlier = std::exchange(client.earlier_group, std::nullopt);
      const bool was_exact = earlier && !find_mismatch(lookup, *earlier);
      count_result(lookup, was_exact ? *earlier : rank_true_group(lookup.target), "a client",
                   results);
    }
    if (client.checked_count == lookup_count) return true;
    client.earlier_group = rank_true_group(client.targets[client.checked_count]);
    return false;
  };
  simulation.run_until(
      [&] {
        return std::cmp_equal(std::ranges::count_if(clients, check_new_results), finder_count);
      },
      kCallTimeout, 100ms);
  for (const LookupClient& client : clients)
    results.query_count += client.finder.get_statistics().query_count;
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
