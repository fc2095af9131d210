#include "membership/router.hpp"

#include "dht/group_finder.hpp"
#include "membership/liveness.hpp"
#include "membership/lookup_service.hpp"
#include "membership/partition_recovery.hpp"
#include "membership/self_check.hpp"
#include "membership/snapshot_writer.hpp"
#include "membership/witness_service.hpp"

namespace larkspur {

// Each member uses only those before it, or a later one through a callback that is set below.
struct Router::Components {
  Components(NetworkContext context, NodeIdentity identity, StateStore& state_store,
             RpcServer& server, const RouterOptions& options)
      : view(context, std::move(identity),
             options.advertised_endpoint.value_or(options.listen_endpoint)),
        lookups(context),
        revocations(view, server),
        contacts(view, server),
        dial_back(view, contacts, server),
        self_check(view, contacts, dial_back, options),
        witness(view, self_check, server),
        pinger(view, revocations, server),
        admission(view, pinger, revocations),
        liveness(view, pinger),
        discovery(view, admission, lookups, contacts),
        lookup_service(view, discovery, contacts, server),
        recovery(view, pinger, contacts, discovery),
        snapshot_writer(view, contacts, revocations, state_store,
                        [this] { self_check.restart_checks(); }) {
    view.own.on_change = [this] { view.changes.report_own_change(); };
    view.changes.add_listener([this] {
      if (revocations.is_revoked(view.get_own_record()->id)) self_check.withdraw_revoked_node();
    });
    view.health.on_reconnect = [this] {
      discovery.invalidate_view();
      liveness.reset_acknowledgements();
      self_check.expedite_check();
    };
    pinger.on_candidate = [this](RecordPtr record) {
      if (view.table.get_peer_count() == 0) contacts.add_caller(record);
      admission.nominate_candidate(std::move(record), membership::Admission::Source::kSelf);
    };
    pinger.on_address_change = [this] { self_check.expedite_check(); };
  }

  membership::LocalView view;
  dht::LookupRunner lookups;
  membership::Revocations revocations;
  membership::SeedList contacts;
  membership::DialBack dial_back;
  membership::SelfCheck self_check;
  membership::WitnessService witness;
  membership::Pinger pinger;
  membership::Admission admission;
  membership::Liveness liveness;
  membership::Discovery discovery;
  membership::LookupService lookup_service;
  membership::PartitionRecovery recovery;
  membership::SnapshotWriter snapshot_writer;
};

Router::Router(NetworkContext context, NodeIdentity identity, StateStore& state_store,
               RpcServer& server, RouterOptions options)
    : components_(std::make_unique<Components>(context, std::move(identity), state_store, server,
                                               options)) {}

Router::~Router() = default;

RecordPtr Router::get_own_record() const { return components_->view.get_own_record(); }

Reachability Router::get_reachability() const { return components_->self_check.get_reachability(); }

std::string Router::get_reachability_reason() const { return components_->self_check.get_reason(); }

void Router::publish_positions(NodeState state, const Bands& bands) {
  if (get_reachability() != Reachability::kReachable) return;
  components_->view.own.set_positions(state, bands);
  // A node that withdraws all positions keeps its table, which it needs to hand off its chunks.
  const RecordPtr record = get_own_record();
  if (!dht::has_positions(*record)) return;
  std::vector<Position> positions = record->active_positions;
  positions.insert(positions.end(), record->syncing_positions.begin(),
                   record->syncing_positions.end());
  components_->discovery.set_own_positions(positions);
}

bool Router::has_complete_view() const { return components_->discovery.has_complete_view(); }

std::vector<RecordPtr> Router::rank_nearest(Position target, size_t count, PositionSet set) const {
  const membership::LocalView& view = components_->view;
  return view.table.get_index().rank_records(
      {target, count, set, view.context.get_parameters().failure_domain}, view.get_own_record());
}

RecordPtr Router::find_peer(const NodeId& id) const { return components_->view.find_peer(id); }

std::vector<RecordPtr> Router::list_peers() const {
  return components_->view.table.get_index().list_records();
}

void Router::set_co_holders(std::vector<NodeId> ids) {
  components_->liveness.set_co_holders(std::move(ids));
}

void Router::report_failure(const NodeId& id) { components_->liveness.report_failure(id); }

void Router::nominate_candidate(RecordPtr record) {
  components_->admission.nominate_candidate(std::move(record));
}

void Router::add_change_listener(std::function<void()> listener) {
  components_->view.changes.add_listener(std::move(listener));
}

void Router::set_advertised_endpoint(std::optional<Endpoint> endpoint) {
  components_->self_check.set_advertised_endpoint(endpoint);
}

void Router::recheck_reachability() { components_->self_check.restart_checks(); }

Task<Result<std::vector<RecordPtr>>> Router::find_nearest(Position target, size_t count,
                                                          PositionSet set) {
  check_invariant(count >= 1 && count <= kMaxLookupCount, "count is 1 to kMaxLookupCount");
  const FailureDomain failure_domain = components_->view.context.get_parameters().failure_domain;
  CO_ASSIGN_OR_RETURN(const dht::LookupState state, co_await components_->discovery.run_lookup(
                                                        {target, count, set, failure_domain}));
  co_return state.get_ranking();
}

RoutingStatistics Router::get_statistics() const {
  const membership::LocalView& view = components_->view;
  return {view.table.get_peer_count(), view.admission_count, view.eviction_count,
          components_->lookups.get_lookup_count(), components_->lookups.get_query_count()};
}

}  // namespace larkspur
