#include "tests/membership/router_network.hpp"

#include <spdlog/cfg/env.h>

#include <map>
#include <unordered_map>

#include "common/core/async.hpp"
#include "testing/world/logging.hpp"

namespace larkspur::membership_sim {
namespace {

constexpr size_t kConcurrentLookupCount = 16;

sim::WorldOptions add_seed_offset(sim::WorldOptions options) {
  if (const char* offset = std::getenv("LARKSPUR_SEED_OFFSET")) options.seed += std::stoull(offset);
  return options;
}

}  // namespace

RouterProcess::RouterProcess(sim::World& world, sim::Host& host, const NodeIdentity& identity,
                             const RouterOptions& options)
    : process(world, host, identity.key_pair.public_key, options.listen_endpoint.port),
      router(process.context, identity, process.store, server, options) {
  router.add_change_listener([this] { handle_change(); });
  process.transport.set_handler(this);
}

Task<Result<Message>> RouterProcess::handle_request(IncomingRequest& request) {
  auto answer = interceptor ? interceptor(request) : std::nullopt;
  return answer ? *std::move(answer) : server.handle_request(request);
}

void RouterProcess::handle_change() {
  const RecordPtr record = router.get_own_record();
  const BandMask mask = make_position_mask(process.context.get_parameters().position_count);
  if (record->state == NodeState::kSyncing) {
    if (record->syncing_mask == 0) {
      router.publish_positions(NodeState::kSyncing,
                               {0, mask, 0, process.context.get_parameters().section_depth});
    } else if (activates_positions && router.has_complete_view()) {
      router.publish_positions(NodeState::kActive,
                               {mask, 0, 0, process.context.get_parameters().section_depth});
    }
  } else if (record->state != NodeState::kProbing && !final_state_time) {
    final_state_time = process.context.loop.get_time();
  }
}

bool Member::is_dialable() const {
  return running && host.is_online && host.firewall == sim::Firewall::kOpen &&
         (!options.advertised_endpoint || options.advertised_endpoint == sim::get_endpoint(host));
}

bool Member::is_reachable() const {
  return is_dialable() || (running && host.is_online &&
                           running->process.context.get_parameters().allows_relayed_nodes);
}

std::vector<NodeId> list_ids(const std::vector<RecordPtr>& records) {
  std::vector<NodeId> ids;
  ids.reserve(records.size());
  for (const RecordPtr& record : records) ids.push_back(record->id);
  return ids;
}

RouterNetwork::RouterNetwork(const sim::WorldOptions& options) : world(add_seed_offset(options)) {
  world.get_config().parameters.allows_relayed_nodes = false;
  sim::configure_host_logging({});
}

Member& RouterNetwork::add_member(sim::Firewall firewall, sim::Link link) {
  if (members.empty()) spdlog::cfg::load_env_levels();
  Member& member = members.emplace_back(world.add_host(link, firewall), world.issue_identity());
  if (members.size() <= bootstrap_count) {
    world.get_config().bootstrap_endpoints.push_back(sim::get_host_port(member.host));
  }
  return member;
}

Member& RouterNetwork::start_new_member(sim::Firewall firewall, sim::Link link) {
  Member& member = add_member(firewall, link);
  start_member(member);
  return member;
}

void RouterNetwork::start_member(Member& member) {
  member.running.reset();
  member.host.is_online = true;
  member.start_time = world.get_time();
  member.running =
      std::make_unique<RouterProcess>(world, member.host, member.identity, member.options);
}

void RouterNetwork::power_off(Member& member) {
  member.host.is_online = false;
  member.running.reset();
}

Client& RouterNetwork::add_client(sim::Link link, size_t cache_size) {
  return clients.emplace_back(world, link, cache_size);
}

std::vector<RecordPtr> RouterNetwork::list_true_records() const {
  std::vector<RecordPtr> records;
  for (const Member& member : members) {
    if (member.is_reachable()) records.push_back(member.get_router().get_own_record());
  }
  return records;
}

std::vector<NodeId> RouterNetwork::rank_truly(const std::vector<RecordPtr>& true_records,
                                              Position target, size_t count) {
  return list_ids(
      rank_nodes(true_records, target, count, world.get_config().parameters.failure_domain));
}

size_t RouterNetwork::count_holders(const Member& member) const {
  return std::ranges::count_if(members, [&](const Member& holder) {
    return holder.running && holder.get_router().find_peer(member.identity.id);
  });
}

size_t RouterNetwork::count_invalid_entries() const {
  std::unordered_map<NodeId, const Member*> members_by_id;
  for (const Member& member : members) members_by_id[member.identity.id] = &member;
  size_t entry_count = 0;
  for (const Member& member : members) {
    if (!member.running || !member.host.is_online) continue;
    for (const RecordPtr& peer : member.get_router().list_peers()) {
      const Member& listed = *members_by_id.at(peer->id);
      if (!(peer->is_relayed() ? listed.is_reachable() : listed.is_dialable())) ++entry_count;
    }
  }
  return entry_count;
}

bool RouterNetwork::has_final_states() const {
  return std::ranges::all_of(members, [](const Member& member) {
    return !member.running || !member.host.is_online ||
           member.get_router().get_own_record()->state ==
               (member.is_reachable() ? NodeState::kActive : NodeState::kUnreachable);
  });
}

double RouterNetwork::measure_view_accuracy(size_t sample_count) {
  std::map<NodeId, const Member*> members_by_id;
  for (const Member& member : members) members_by_id[member.identity.id] = &member;
  const auto true_records = list_true_records();
  const size_t copy_count = world.get_config().parameters.get_copy_count();
  double exact_count = 0;
  for (size_t sample = 0; sample < sample_count; ++sample) {
    const Position target = world.get_random()();
    const auto expected = rank_truly(true_records, target, copy_count);
    exact_count += std::ranges::all_of(expected, [&](const NodeId& id) {
      const Router& router = members_by_id.at(id)->get_router();
      return list_ids(router.rank_nearest(target, copy_count, PositionSet::kActive)) == expected;
    });
  }
  return exact_count / static_cast<double>(sample_count);
}

double RouterNetwork::measure_lookup_accuracy(Client& client, size_t lookup_count) {
  const auto true_records = list_true_records();
  const size_t copy_count = world.get_config().parameters.get_copy_count();
  double exact_count = 0;
  for (size_t first = 0; first < lookup_count; first += kConcurrentLookupCount) {
    std::vector<Position> targets;
    std::vector<Task<Result<std::vector<RecordPtr>>>> lookups;
    while (targets.size() < std::min(kConcurrentLookupCount, lookup_count - first)) {
      targets.push_back(world.get_random()());
      lookups.push_back(client.finder.find_nearest(targets.back(), copy_count));
    }
    const auto results = world.run_task(gather(client.host.loop, std::move(lookups)));
    for (size_t index = 0; index < targets.size(); ++index) {
      exact_count += results[index] && list_ids(*results[index]) ==
                                           rank_truly(true_records, targets[index], copy_count);
    }
  }
  return exact_count / static_cast<double>(lookup_count);
}

std::string RouterNetwork::describe_members() const {
  std::string text;
  for (const Member& member : members) {
    if (!member.running) continue;
    const Router& router = member.get_router();
    text += fmt::format("{}: {}, {} peers, {} holders {}\n",
                        router.get_own_record()->endpoint.to_text(),
                        get_state_name(router.get_own_record()->state), router.list_peers().size(),
                        count_holders(member), router.get_reachability_reason());
  }
  return text;
}

bool RouterNetwork::wait_until_converged(Duration timeout) {
  constexpr size_t kSampleCount = 500;
  return world.run_until(
      [&] {
        return has_final_states() && count_invalid_entries() == 0 &&
               measure_view_accuracy(kSampleCount) == 1;
      },
      timeout, std::max<Duration>(100ms, timeout / 60));
}

}  // namespace larkspur::membership_sim
