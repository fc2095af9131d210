#include "node/membership/router.hpp"

#include <spdlog/spdlog.h>

#include "common/dht/group_finder.hpp"
#include "node/membership/activation_announcer.hpp"
#include "node/membership/admission_probe.hpp"
#include "node/membership/delivery_service.hpp"
#include "node/membership/detour_transport.hpp"
#include "node/membership/lookup_service.hpp"
#include "node/membership/paced_transport.hpp"
#include "node/membership/partition_recovery.hpp"
#include "node/membership/position_announcer.hpp"
#include "node/membership/punch_service.hpp"
#include "node/membership/relay_links.hpp"
#include "node/membership/relay_service.hpp"
#include "node/membership/snapshot_writer.hpp"
#include "node/membership/subnet_check.hpp"
#include "node/membership/witness_service.hpp"

namespace larkspur {

using namespace membership;

// Each member uses only those before it, or a later one through a callback that is set below.
struct Router::Components {
  Components(NetworkContext context, NodeIdentity identity, StateStore& state_store,
             RpcServer& server, const RouterOptions& options)
      : transport(context, identity.key_pair),
        detour_transport(transport, view),
        view({context, context.network, detour_transport, context.records}, std::move(identity),
             options.advertised_endpoint.value_or(options.listen_endpoint)),
        paced_transport(context.loop, detour_transport, view.health),
        lookups(view.context, view.revocations),
        revocations(view, server),
        seeds(view, server),
        self_check(view, seeds, server, options),
        witness(view, self_check, server),
        pinger(view, server),
        position_announcer(view, pinger),
        admission(view, pinger),
        activation_announcer(view, pinger, admission),
        admission_probe(view, pinger),
        subnet_check(view, transport, admission, server),
        gossip(view, admission, server),
        monitor(view, pinger, gossip),
        discovery(view, admission, monitor, lookups, seeds),
        sources(view, pinger, server),
        lookup_service(view, seeds, sources, server),
        recovery(view, pinger, seeds, discovery, server),
        relay_links(view, discovery, seeds),
        relay_service(view, self_check, server),
        delivery_service(view, transport, server),
        punch_service(view.context, std::bind_front(&RelayLinks::is_relay, &relay_links), server),
        snapshot_writer(view, seeds, revocations, self_check, recovery, state_store) {
    connect_table();
    connect_reachability();
    connect_mutual_admission();
  }

  void connect_table();
  void connect_reachability();
  void connect_mutual_admission();
  // Is called for each ping and each answer.
  void handle_message(const RecordPtr& peer, const wire::NodeCondition& condition);
  void update_outbound_state();
  // Brings the own record in line with the self-check and the relays.
  void update_reachability();
  std::string get_reachability_reason() const;
  bool is_revoked() const { return view.revocations.is_revoked(view.get_own_record()->id); }

  PeerTransport transport;
  DetourTransport detour_transport;
  LocalView view;
  PacedTransport paced_transport;
  dht::LookupRunner lookups;
  Revocations revocations;
  SeedList seeds;
  SelfCheck self_check;
  WitnessService witness;
  Pinger pinger;
  PositionAnnouncer position_announcer;
  Admission admission;
  ActivationAnnouncer activation_announcer;
  AdmissionProbe admission_probe;
  SubnetCheck subnet_check;
  Gossip gossip;
  Monitor monitor;
  Discovery discovery;
  SourceDirectory sources;
  LookupService lookup_service;
  PartitionRecovery recovery;
  RelayLinks relay_links;
  RelayService relay_service;
  DeliveryService delivery_service;
  PunchService punch_service;
  SnapshotWriter snapshot_writer;
  Reachability reachability = Reachability::kProbing;
  std::vector<RecordPtr> last_section_listing;
  RecordPtr other_family_bootstrap_node;
};

void Router::Components::connect_table() {
  // A call then tries one relay at a time, so the failure detector must require a second probe.
  transport.is_congested = [this] {
    return view.health.is_delayed() || view.health.is_overload_widespread() ||
           (paced_transport.is_pacing() && view.health.is_overload_shared());
  };
  view.on_news = [this](RecordPtr record) { gossip.spread_record(std::move(record)); };

  view.on_admission = [this](const RecordPtr& record) { monitor.handle_admission(record); };
  view.on_readmission = std::bind_front(&Discovery::handle_readmission, &discovery);
  view.on_eviction = [this](RecordPtr record) {
    if (has_relay(*view.get_own_record(), record->key)) {
      relay_links.expedite_renewal();
    }
    gossip.record_eviction(record);
    recovery.record_eviction(std::move(record));
  };
  // A sibling that cannot dial out is unable to announce its return.
  view.on_withdrawal = [this](RecordPtr record) {
    revocations.record_withdrawal(record);
    if (view.table.is_sibling(*record)) recovery.record_eviction(std::move(record));
  };
  view.own.on_change = [this] {
    if (!position_announcer.announce_record()) gossip.spread_record(view.get_own_record());
    view.changes.report_own_change();
  };
  monitor.find_new_route = std::bind_front(&Admission::find_candidate, &admission);
  gossip.list_receivers = [this] { return monitor.list_subjects(); };
  gossip.on_report = [this](uint64_t id_prefix) {
    monitor.handle_report(id_prefix);
    if (id_prefix != view.get_own_record()->id.get_prefix()) return;
    self_check.expedite_check();
    relay_links.expedite_renewal();
  };
  pinger.on_candidate = [this](RecordPtr record) {
    if (view.table.get_peer_count() == 0) seeds.add_caller(record);
    self_check.record_caller(*record);
    view.report_sibling(record);
    admission.nominate_candidate(std::move(record), Admission::Source::kSelf);
  };
  pinger.on_message = std::bind_front(&Components::handle_message, this);
  pinger.verify_subnet = std::bind_front(&SubnetCheck::verify_subnet, &subnet_check);
  pinger.on_subject_depth = [this](int depth) { discovery.record_subject_depth(depth); };
  pinger.on_table_mismatch = [this](RecordPtr peer) { discovery.compare_tables(std::move(peer)); };
}

void Router::Components::handle_message(const RecordPtr& peer,
                                        const wire::NodeCondition& condition) {
  revocations.observe_count(peer, condition.revocation_count());
  const uint64_t id_prefix = peer->id.get_prefix();
  view.overloaded_peers.erase_key(id_prefix);
  if (condition.is_overloaded()) view.overloaded_peers.insert_key(id_prefix);
  view.unproven_peers.erase_key(id_prefix);
  if (condition.lacks_dialability_proof()) view.unproven_peers.insert_key(id_prefix);
  if (view.find_peer(peer->id)) {
    view.health.record_peer_condition(id_prefix, condition.is_overloaded());
    if (condition.is_starved()) view.health.record_starvation();
  }
  view.undialable_peers.record_ping(*peer, condition.has_is_self_check_stale()
                                               ? std::optional(condition.is_self_check_stale())
                                               : std::nullopt);
  if (view.is_outbound_blocked || !view.find_peer(peer->id)) update_outbound_state();
  monitor.record_message(id_prefix);
  const auto activating_mask =
      BandMask::decode(condition.activating_mask(), condition.high_activating_mask());
  view.record_activation(peer, activating_mask.value_or(0));
  discovery.record_dense_depth(*peer, condition);
  witness.record_nat_state(*peer, condition.nat_verdict());
}

void Router::Components::connect_reachability() {
  const auto update_relays = [this] {
    if (is_revoked()) self_check.stop_checks();
    relay_links.set_enabled(view.context.get_parameters().allows_relayed_nodes && !is_revoked() &&
                            self_check.get_state().may_use_relays(view.get_time()));
    update_reachability();
  };
  // A round's own task must not stop the checks, so the listener handles a revocation.
  self_check.on_round = [this, update_relays] {
    snapshot_writer.save_changed_nat_state();
    if (!is_revoked()) update_relays();
  };
  view.changes.add_listener([this, update_relays] {
    if (is_revoked()) update_relays();
    seeds.remove_revoked_contacts();
  });
  transport.is_revoked = std::bind_front(&Revocations::is_revoked_key, &revocations);
  transport.list_known_records = [this] { return seeds.list_records(); };
  transport.on_call = [this](const IpAddress& address) { seeds.record_dial(address); };
  delivery_service.is_relay = std::bind_front(&RelayLinks::is_relay, &relay_links);
  // The same outage may have hit all relays, which must be replaced before this node is evicted.
  monitor.on_lost_subject = [this] {
    if (!view.health.is_overload_shared()) relay_links.expedite_renewal();
  };
  // Nobody pings a node without positions, so these may be the only members that it hears from.
  relay_service.on_reservation = [this](RecordPtr record) {
    if (!view.get_own_record()->has_positions())
      admission.nominate_candidate(std::move(record), Admission::Source::kListing);
  };
  relay_links.on_renewal = [this] { update_reachability(); };
  view.health.on_reconnect = [this] {
    discovery.invalidate_view();
    self_check.expedite_check();
    relay_links.expedite_renewal();
  };
  pinger.on_observed_address = [this](const IpAddress& address) {
    relay_links.record_observed_address(address);
    const std::optional<Endpoint> endpoint = self_check.get_endpoint();
    if (endpoint && endpoint->address != address && endpoint->address.is_v4() == address.is_v4()) {
      self_check.expedite_check();
    }
  };
}

void Router::Components::connect_mutual_admission() {
  pinger.on_admission_status = std::bind_front(&AdmissionProbe::record_answer, &admission_probe);
  pinger.on_probe_request = [this](uint64_t id_prefix) {
    monitor.raise_suspicion(id_prefix);
    // A monitor sends it once its probe through the relays is late.
    if (view.find_peer(id_prefix) && !view.health.is_overload_shared())
      relay_links.expedite_renewal();
  };
  pinger.has_detour = [this](const PublicKey& key) {
    return detour_transport.has_detour(key) || transport.is_dial_back_waived(key);
  };
  admission.on_undialable_candidate =
      std::bind_front(&DetourTransport::permit_detour, &detour_transport);
  monitor.on_undialable_peer = admission.on_undialable_candidate;
  admission.on_failed_dial_backs = std::bind_front(&PeerTransport::waive_dial_back, &transport);
  admission.prepare_dial = std::bind_front(&SelfCheck::use_newcomer_as_witness, &self_check);
  self_check.on_partial_pass = [this] { admission_probe.suggest_probe(); };
  admission_probe.on_rejection = [this](const std::vector<RecordPtr>& siblings) {
    if (!self_check.get_state().is_dialable()) return;
    self_check.add_failed_witnesses(siblings);
    self_check.expedite_check();
  };
  // A node with only one address family can reach a bootstrap node by name, and yet not by its
  // record. No member that it cannot dial would ever call it.
  seeds.on_other_address_family = [this](RecordPtr bootstrap_node) {
    // Each visit goes to a random one, so the evidence of all is kept under one record.
    RecordPtr& record = other_family_bootstrap_node;
    if (!record || record->id == bootstrap_node->id || record->is_relayed() ||
        !view.needs_dial(*record))
      record = std::move(bootstrap_node);
    view.undialable_peers.record_message(record->key, true);
    admission.nominate_candidate(record, Admission::Source::kListing);
    update_outbound_state();
  };
}

void Router::Components::update_outbound_state() {
  const UndialablePeers& peers = view.undialable_peers;
  const bool is_blocked = peers.is_outbound_blocked(true, view.is_outbound_blocked) ||
                          (!view.get_own_record()->endpoint.address.is_v4() &&
                           peers.is_outbound_blocked(false, view.is_outbound_blocked));
  if (std::exchange(view.is_outbound_blocked, is_blocked) == is_blocked) return;
  if (is_blocked) spdlog::warn("this node cannot dial most nodes that call it");
  discovery.invalidate_view();
  view.changes.report_own_change();
}

void Router::Components::update_reachability() {
  const std::optional<Endpoint> endpoint = is_revoked() ? std::nullopt : self_check.get_endpoint();
  transport.set_dial_back_port(endpoint ? std::optional(endpoint->port) : std::nullopt);
  const RelayRoute& route = relay_links.get_route();
  const RecordPtr old_record = view.get_own_record();
  if (endpoint || !route.relays.empty()) {
    view.own.set_route(
        endpoint.value_or(Endpoint{relay_links.get_address(), old_record->endpoint.port}), route);
    const bool was_reachable =
        std::exchange(reachability, Reachability::kReachable) == Reachability::kReachable;
    if (!was_reachable) view.own.set_positions(NodeState::kSyncing, {});
    if (was_reachable && view.get_own_record() == old_record) return;
    if (endpoint) return spdlog::info("other nodes can dial this node at {}", endpoint->to_text());
    return spdlog::info("other nodes reach this node through {} relays", route.relays.size());
  }
  // A joining node stays in the state kProbing until it has also tried relays.
  const Dialability& state = self_check.get_state();
  const bool may_find_relays =
      view.context.get_parameters().allows_relayed_nodes &&
      (!state.may_use_relays(view.get_time()) || relay_links.is_searching());
  if (reachability == Reachability::kUnreachable ||
      (reachability == Reachability::kProbing && !is_revoked() &&
       (state.is_probing() || may_find_relays))) {
    return;
  }
  reachability = Reachability::kUnreachable;
  spdlog::warn("this node is unreachable: {}", get_reachability_reason());
  view.own.set_positions(NodeState::kUnreachable, {});
  view.own.set_route(old_record->endpoint, {});
}

std::string Router::Components::get_reachability_reason() const {
  if (is_revoked()) {
    return "the ledger has revoked this node's certificate; ask the network's administrator";
  }
  const bool lacks_relays = reachability == Reachability::kUnreachable &&
                            view.context.get_parameters().allows_relayed_nodes;
  return (lacks_relays ? "no relay works, and " : "") + self_check.get_reason();
}

Router::Router(NetworkContext context, NodeIdentity identity, StateStore& state_store,
               RpcServer& server, RouterOptions options)
    : components_(std::make_unique<Components>(context, std::move(identity), state_store, server,
                                               options)) {}

Router::~Router() = default;

NetworkContext Router::get_context() const {
  const NetworkContext& context = components_->view.context;
  return {context, context.network, components_->paced_transport, context.records};
}

RecordPtr Router::get_own_record() const { return components_->view.get_own_record(); }

Reachability Router::get_reachability() const { return components_->reachability; }

std::string Router::get_reachability_reason() const {
  return components_->get_reachability_reason();
}

Result<> Router::check_mutual_admission() const {
  if (components_->view.is_outbound_blocked) {
    return make_error(ErrorCode::kSyncing,
                      "this node cannot dial most other nodes, although they run; allow outbound "
                      "TCP connections to all ports, and give the host an IPv4 route");
  }
  if (!components_->admission_probe.is_rejected()) return {};
  return make_error(ErrorCode::kSyncing,
                    "many nodes of the section cannot reach this node, and have not admitted it; "
                    "check that no firewall filters by address, and that all its connections "
                    "leave through one provider");
}

void Router::publish_positions(NodeState state, const Bands& bands) {
  if (get_reachability() != Reachability::kReachable) return;
  const bool was_member = get_own_record()->has_positions();
  components_->view.own.set_positions(state, bands);
  // A node that withdraws all positions keeps its table, which it needs to hand off its chunks.
  if (!was_member && get_own_record()->has_positions()) components_->discovery.join_section();
}

BandMask Router::announce_activation(BandMask mask) {
  return components_->activation_announcer.announce_activation(mask);
}

void Router::renew_record() {
  components_->view.own.exceed_sequence(get_own_record()->sequence + 1);
}

bool Router::has_complete_view() const { return components_->view.has_complete_view(); }

AddressRange Router::get_known_range() const { return components_->view.get_known_range(); }

std::vector<RecordPtr> Router::rank_nearest(Position target, size_t count, PositionSet set) const {
  return components_->view.rank_members(
      {target, count, set, get_context().get_parameters().failure_domain});
}

bool Router::may_be_outranked(Position target) const {
  return components_->view.may_be_outranked(target);
}

Task<Result<std::vector<RecordPtr>>> Router::find_nearest(Position target, size_t count,
                                                          PositionSet set) {
  check_invariant(count >= 1 && count <= kMaxLookupCount, "count is 1 to kMaxLookupCount");
  const FailureDomain failure_domain = get_context().get_parameters().failure_domain;
  CO_ASSIGN_OR_RETURN(const dht::LookupState state, co_await components_->discovery.run_lookup(
                                                        {target, count, set, failure_domain}));
  co_return state.get_ranking();
}

Task<Result<std::vector<RecordPtr>>> Router::find_section(Position target) {
  std::vector<RecordPtr> known_records = components_->view.list_members(get_known_range());
  if (known_records.empty()) known_records = components_->last_section_listing;
  CO_ASSIGN_OR_RETURN(dht::SectionListing listing, co_await components_->discovery.list_section(
                                                       target, std::move(known_records)));
  components_->last_section_listing = listing.records;
  co_return std::move(listing.records);
}

Task<Result<std::vector<RecordPtr>>> Router::find_directories(AddressRange section) {
  constexpr auto kSet = PositionSet::kActiveAndSyncing;
  if (has_complete_view() && get_known_range().contains(section.first))
    co_return rank_nearest(section.first, dht::kDirectoryCount, kSet);
  const auto ranked = co_await find_nearest(section.first, dht::kDirectoryCount, kSet);
  std::vector<RecordPtr> unranked = components_->lookups.list_unranked_responders();
  if ((ranked && !ranked->empty()) || unranked.empty()) co_return ranked;
  co_return unranked;
}

void Router::start_table() {
  if (get_reachability() == Reachability::kReachable && components_->view.get_table_version() == 0)
    components_->discovery.join_section();
}

RecordPtr Router::find_peer(const NodeId& id) const { return components_->view.find_peer(id); }

std::vector<RecordPtr> Router::list_peers() const {
  return dht::copy_records(components_->view.table.get_index().get_records());
}

std::vector<RecordPtr> Router::list_undialable_callers() const {
  const LocalView& view = components_->view;
  if (!view.is_outbound_blocked) return {};
  std::vector<RecordPtr> callers = view.undialable_peers.list_live_peers();
  std::erase_if(callers,
                [&](const RecordPtr& caller) { return view.revocations.is_revoked(caller->id); });
  return callers;
}

std::vector<NodeId> Router::list_suspended() const {
  return components_->view.revocations.get_sanctions().list_suspended(
      get_context().get_parameters().section_depth);
}

std::vector<NodeId> Router::list_withdrawn() const { return components_->view.list_withdrawn(); }

Task<> Router::announce_shutdown() { return components_->gossip.announce_shutdown(); }

void Router::report_failure(const NodeId& id) {
  components_->monitor.raise_suspicion(id.get_prefix());
}

void Router::report_caller(const PublicKey& key) {
  LocalView& view = components_->view;
  RecordPtr caller = view.undialable_peers.record_message(key);
  if (!caller) return;
  components_->admission.nominate_candidate(std::move(caller),
                                            Admission::Source::kUnverifiedReport);
  components_->update_outbound_state();
  if (view.is_outbound_blocked) view.changes.report_table_change();
}

void Router::nominate_candidate(RecordPtr record) {
  components_->admission.nominate_candidate(std::move(record),
                                            Admission::Source::kUnverifiedReport);
}

void Router::add_change_listener(std::function<void()> listener) {
  components_->view.changes.add_listener(std::move(listener));
}

void Router::set_advertised_endpoint(std::optional<Endpoint> endpoint) {
  components_->self_check.set_advertised_endpoint(endpoint);
}

void Router::recheck_reachability() { components_->self_check.restart_checks(); }

void Router::set_transit_reserver(TransitReserver reserver) {
  components_->relay_service.reserve_transit = std::move(reserver);
}

AddressRange Router::get_sibling_range() const {
  return components_->view.table.get_sibling_range();
}

RoutingStatistics Router::get_statistics() const {
  const LocalView& view = components_->view;
  return {view.table.get_peer_count(),
          view.admission_count,
          view.eviction_count,
          components_->lookups.get_lookup_count(),
          components_->lookups.get_query_count(),
          components_->relay_service.count_reservations(),
          components_->relay_service.get_relayed_payload_bytes()};
}

}  // namespace larkspur
