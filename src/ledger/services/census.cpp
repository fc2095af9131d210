#include "ledger/services/census.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "common/core/utf8.hpp"
#include "common/protocol/node_contact.hpp"
#include "common/rpc/inspection_rpc.hpp"
#include "common/rpc/replication_rpc.hpp"
#include "ledger/accounting/node_contacts.hpp"
#include "ledger/accounting/node_versions.hpp"
#include "ledger/accounting/nodes.hpp"
#include "ledger/accounting/payments.hpp"
#include "ledger/services/chunk_health.hpp"
#include "ledger/services/node_alert.hpp"

namespace larkspur::ledger {
namespace {

constexpr size_t kConcurrency = 128;
constexpr CallOptions kCallOptions{.timeout = 5s};
constexpr Duration kMaxWaitDuration = 8s;
// On demand the census contacts at most 100 nodes a second on average, and otherwise 10.
constexpr Duration kMaxAgePerNode = 10ms;
constexpr Duration kIntervalPerNode = 100ms;
constexpr Duration kMinInterval = 10s;
constexpr Duration kIdleInterval = 10min;
// A node appears this long after its registration, and a chunk after its payment.
constexpr Duration kActivityDuration = 30s;
constexpr size_t kPeerCacheSize = 50'000;
constexpr Duration kKnownNodeLifetime = 72h;
constexpr size_t kMaxVersionSize = 32;
// Nodes report their own usage. This bound keeps one false report from overflowing the sums.
constexpr uint64_t kMaxNodeBytes = 256 * kKiB * kGiB;

struct Answers {
  wire::Census census;
  std::vector<RecordPtr> records;
  std::vector<accounting::NodeObservation> observations;
  accounting::ContactMap contacts;
  NodeMap recertified_nodes;
  std::map<NodeId, Amount> prices;
  std::map<NodeId, uint64_t> chunk_counts;
  std::vector<NodeId> upgrading_ids;
  std::set<NodeId> upgraded_ids;
  std::map<AddressRange, int64_t> section_node_counts;
  std::vector<int64_t> band_capacities;
  std::map<AddressRange, wire::SectionCensus> sections;
};

int count_bands(const NodeRecord& record) {
  return (record.active_mask | record.syncing_mask).count_bands();
}

bool is_release_before_protocol_3(std::string_view version) {
  return version.starts_with("0.1.") || version.starts_with("0.2.") || version.starts_with("0.3.");
}

void add_to_section(wire::SectionCensus& section, int64_t band_count, uint64_t uplink_rate) {
  // More than a disk reads, and a bound on the effect of a false report.
  constexpr uint64_t kMaxUplinkRate = 125'000'000;
  section.set_node_count(section.node_count() + 1);
  section.set_band_count(section.band_count() + band_count);
  section.set_squared_band_count(section.squared_band_count() + band_count * band_count);
  if (uplink_rate == 0) return;
  section.set_measured_node_count(section.measured_node_count() + 1);
  section.set_uplink_bytes_per_second(section.uplink_bytes_per_second() +
                                      static_cast<int64_t>(std::min(uplink_rate, kMaxUplinkRate)));
}

void summarize_bands(const NodeSnapshot& snapshot, Answers& answers) {
  wire::Census& census = answers.census;
  for (const NodeSnapshot::DepartedNode& node : snapshot.get_departed_nodes())
    census.set_absent_band_count(census.absent_band_count() + count_bands(*node.record));
  for (const auto& [range, section] : answers.sections) *census.add_sections() = section;
  std::vector<int64_t>& capacities = answers.band_capacities;
  if (capacities.empty()) return;
  const auto median = capacities.begin() + std::ssize(capacities) / 2;
  std::ranges::nth_element(capacities, median);
  census.set_median_band_capacity_bytes(*median);
  census.set_reachable_band_count(std::ssize(capacities));
}

Task<Result<>> inspect_node(const Context& context, NetworkFileExchange& network_files,
                            RecordPtr listed, bool should_pause, Answers& answers) {
  if (should_pause) co_await context.yield_to_payments();
  const Destination destination = get_destination(*listed);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await call_rpc(context.transport, destination,
                                                          wire::GetUsageRequest(), kCallOptions));
  const wire::GetUsageResponse& usage = reply.body;
  const bool is_current = usage.network_sequence() == context.network.sequence ||
                          co_await network_files.exchange_with_node(destination);
  const auto repair = co_await call_rpc(context.transport, destination,
                                        wire::GetRepairStatusRequest(), kCallOptions);
  const auto own_record = context.records.verify_record(usage.record());
  // Only the node's siblings can verify its failure domain.
  const bool is_usable = own_record && (*own_record)->id == listed->id &&
                         get_failure_domain(**own_record) == get_failure_domain(*listed);
  const RecordPtr record = is_usable ? *own_record : listed;
  answers.records.push_back(record);
  answers.prices[record->id] = {usage.price()};
  answers.chunk_counts[record->id] = usage.chunk_count();
  if (usage.protocol_version() >= kProtocolVersion) answers.upgraded_ids.insert(record->id);
  if (usage.has_certificate()) answers.recertified_nodes[record->id] = record;
  const bool is_syncing = record->syncing_mask != 0 || record->state == NodeState::kSyncing ||
                          record->state == NodeState::kProbing;
  answers.observations.push_back({record->id, std::string(get_state_name(record->state)),
                                  escape_text(usage.version().substr(0, kMaxVersionSize)),
                                  is_syncing});
  answers.contacts[record->id] = parse_node_contact(usage.contact()).value_or("");
  const auto clamp = [](uint64_t count) {
    return static_cast<int64_t>(std::min(count, kMaxNodeBytes));
  };
  wire::Census& census = answers.census;
  census.set_reachable_node_count(census.reachable_node_count() + 1);
  ++(*census.mutable_version_node_counts())[parse_release_number(usage.version()) ? usage.version()
                                                                                  : "other"];
  census.set_capacity_bytes(census.capacity_bytes() + clamp(usage.capacity_bytes()));
  census.set_stored_bytes(census.stored_bytes() + clamp(usage.stored_bytes()));
  census.set_stored_chunk_count(census.stored_chunk_count() + clamp(usage.chunk_count()));
  const auto section =
      AddressRange::from_prefix(record->id.get_prefix(), context.get_parameters().section_depth);
  if (const int band_count = count_bands(*record)) {
    add_to_section(answers.sections[section], band_count, usage.uplink_bytes_per_second());
    answers.band_capacities.insert(answers.band_capacities.end(), band_count,
                                   clamp(usage.capacity_bytes()) / band_count);
  }
  const int64_t section_node_count = ++answers.section_node_counts[section];
  census.set_largest_section_node_count(
      std::max(census.largest_section_node_count(), section_node_count));
  if (!is_current) census.set_outdated_node_count(census.outdated_node_count() + 1);
  const bool is_upgrading =
      is_syncing && std::ranges::binary_search(answers.upgrading_ids, record->id);
  if (!repair || repair->body.is_handing_off() || is_upgrading) {
    census.set_handing_off_node_count(census.handing_off_node_count() + 1);
  }
  if (is_splitting(*record, context.get_parameters()) || is_upgrading) {
    census.set_splitting_node_count(census.splitting_node_count() + 1);
  }
  co_return {};
}

// Returns a number that changes with every payment and registration.
Result<int64_t> measure_activity(sql::Connection& connection) {
  ASSIGN_OR_RETURN(const int64_t node_count, accounting::count_nodes(connection));
  ASSIGN_OR_RETURN(const int64_t payment_count, accounting::count_payments(connection));
  return node_count + payment_count;
}

Task<Result<>> update_contacts(const Context& context, accounting::ContactMap reported) {
  const int64_t unix_time_s = context.get_unix_seconds();
  while (true) {
    CO_ASSIGN_OR_RETURN(
        const auto changed,
        co_await context.read_database(accounting::select_changed_contacts, reported, unix_time_s));
    if (changed.empty()) co_return {};
    CO_RETURN_IF_ERROR(
        co_await context.write_database(accounting::store_contacts, changed, unix_time_s));
    for (const auto& [id, contact] : changed) reported.erase(id);
  }
}

SnapshotPtr make_listing(const NodeMap& nodes, const NetworkParameters& parameters) {
  std::vector<RecordPtr> records;
  std::map<NodeId, Amount> prices;
  for (const auto& [id, record] : nodes) {
    records.push_back(record);
    prices.emplace_hint(prices.end(), id, parameters.price_ceiling);
  }
  return std::make_shared<const NodeSnapshot>(std::move(records), nullptr, TimePoint(),
                                              std::set<NodeId>(), std::move(prices));
}

Task<Result<>> wait_for_tasks(TaskScope& scope) {
  co_await scope.wait_for_all();
  co_return {};
}

}  // namespace

Census::Census(const Context& context, NodeRegistry& registry, NetworkFileExchange& network_files,
               PeerCacheWriter write_peer_cache)
    : context_(context),
      registry_(registry),
      network_files_(network_files),
      write_peer_cache_(std::move(write_peer_cache)),
      runs_(context.loop),
      probe_writes_(context.loop) {}

std::vector<RecordPtr> Census::list_known_nodes() const {
  std::vector<RecordPtr> records;
  records.reserve(known_nodes_.size());
  for (const auto& [id, entry] : known_nodes_) records.push_back(entry.record);
  return records;
}

std::optional<TimePoint> Census::find_failure_time(const NodeId& id) const {
  const auto found = known_nodes_.find(id);
  return found == known_nodes_.end() ? std::nullopt : found->second.failure_time;
}

bool Census::is_online_since(const NodeId& id, TimePoint time) const {
  const auto found = known_nodes_.find(id);
  return found != known_nodes_.end() && !found->second.failure_time &&
         found->second.online_time <= time && context_.loop.get_time() - time < kKnownNodeLifetime;
}

void Census::record_probe(const NodeId& id, bool has_answered) {
  const auto found = known_nodes_.find(id);
  if (found == known_nodes_.end() || found->second.failure_time.has_value() != has_answered) return;
  found->second.failure_time =
      has_answered ? std::nullopt : std::optional(context_.loop.get_time());
  found->second.online_time = TimePoint::max();
  probe_writes_.spawn(save_probe(id, has_answered));
}

Task<> Census::save_probe(NodeId id, bool has_answered) {
  // After a failed write, the next run records the node's state.
  std::ignore = co_await context_.write_unlogged(accounting::record_probe, id, has_answered,
                                                 context_.get_unix_seconds());
}

Task<Result<>> Census::load_failure_times() {
  if (has_loaded_failure_times_) co_return {};
  CO_ASSIGN_OR_RETURN(const auto times,
                      co_await context_.read_database(accounting::list_failure_times));
  for (const auto& [id, unix_time_s] : times) {
    const auto found = known_nodes_.find(id);
    if (found == known_nodes_.end()) continue;
    const Duration age = std::max<int64_t>(context_.get_unix_seconds() - unix_time_s, 0) * 1s;
    found->second.failure_time = context_.loop.get_time() - age;
  }
  has_loaded_failure_times_ = true;
  co_return {};
}

Task<> Census::run_periodically() {
  const int depth = context_.get_parameters().section_depth;
  for (Position prefix = 0; prefix < Position{1} << depth; ++prefix) {
    for (const RecordPtr& record : context_.finder.list_cached_section(std::rotr(prefix, depth)))
      known_nodes_.try_emplace(record->id, KnownNode{record});
  }
  TimePoint activity_time;
  for (int64_t last_activity = 0;;) {
    const int64_t activity = (co_await context_.read_database(measure_activity)).value_or(0);
    if (std::exchange(last_activity, activity) != activity)
      activity_time = context_.loop.get_time();
    const bool is_idle =
        context_.loop.get_time() >= activity_time + kActivityDuration && !has_seen_change_;
    if (activity > 0 && (!is_idle || context_.loop.get_time() >= last_end_time_ + kIdleInterval)) {
      std::ignore = co_await get_fresh_result();
    }
    const int64_t node_count = latest_ ? latest_->reachable_node_count() : 0;
    co_await sleep_for(context_.loop, std::max(kMinInterval, node_count * kIntervalPerNode));
  }
}

void Census::request_run() {
  is_requested_ = true;
  if (runs_.get_task_count() == 0) runs_.spawn(run_requested());
}

Task<Result<wire::Census>> Census::get_fresh_result() {
  request_run();
  co_await runs_.wait_for_all();
  co_return latest_;
}

Task<Result<wire::Census>> Census::get_latest_result() {
  const Duration max_age = (latest_ ? latest_->reachable_node_count() : 0) * kMaxAgePerNode;
  if (runs_.get_task_count() == 0 && context_.loop.get_time() >= last_end_time_ + max_age) {
    request_run();
  }
  std::ignore = co_await run_with_timeout(context_.loop, kMaxWaitDuration, wait_for_tasks(runs_));
  co_return latest_;
}

Task<> Census::run_requested() {
  while (std::exchange(is_requested_, false)) {
    has_seen_change_ = true;
    latest_ = co_await run_census();
    listing_ = nullptr;
    last_end_time_ = context_.loop.get_time();
    if (!std::exchange(has_warned_, !latest_) && !latest_) {
      spdlog::warn("cannot reach the nodes, so none is audited: {}", latest_.error().message);
    }
  }
}

Task<Result<wire::Census>> Census::run_census() {
  CO_RETURN_IF_ERROR(co_await load_failure_times());
  Answers answers;
  CO_ASSIGN_OR_RETURN(answers.upgrading_ids,
                      co_await context_.read_database(accounting::list_upgrading_nodes));
  // Read before the contacts, since only a record from after a departure shows a return.
  CO_ASSIGN_OR_RETURN(const auto departed_ids,
                      co_await context_.read_database(accounting::list_departed_nodes));
  const auto inspect = [&](RecordPtr record) {
    // Without either, each payment in progress waits for lookups until this run has ended.
    const bool should_pause = snapshot_ || listing_;
    return inspect_node(context_, network_files_, std::move(record), should_pause, answers);
  };
  // Lookups omit a node that is leaving, and can fail in an outage. The known nodes do not.
  NodeMap nodes;
  for (const auto& [id, node] : known_nodes_) {
    if (!node.failure_time) nodes[id] = node.record;
  }
  const SnapshotPtr previous = snapshot_;
  if (previous) {
    for (const RecordPtr& record : previous->get_records()) nodes[record->id] = record;
  }
  NodeMap listed_nodes;
  const Result<> search = co_await find_all_nodes(context_, listed_nodes);
  if (search && !previous) listing_ = make_listing(listed_nodes, context_.get_parameters());
  for (const auto& [id, record] : listed_nodes) nodes[id] = record;
  std::erase_if(nodes, [&](const auto& entry) { return registry_.is_revoked(entry.first); });
  co_await visit_nodes(context_, registry_, nodes, kConcurrency, inspect);
  NodeMap sources = co_await find_sources(context_, NodeSnapshot(answers.records));
  for (const RecordPtr& record : answers.records) sources.erase(record->id);
  std::erase_if(sources, [&](const auto& entry) {
    const auto& [id, record] = entry;
    return registry_.is_revoked(id) ||
           (nodes.contains(id) && nodes[id]->sequence >= record->sequence);
  });
  co_await visit_nodes(context_, registry_, sources, kConcurrency, inspect);
  CO_RETURN_IF_ERROR(co_await context_.write_unlogged(
      accounting::record_observations, std::move(answers.observations), context_.get_unix_seconds(),
      start_unix_time_s_));
  if (answers.records.empty()) {
    snapshot_ = nullptr;
    CO_RETURN_IF_ERROR(search);
    co_return make_error(ErrorCode::kNetworkUnreachable, "no node has answered");
  }

  store_snapshot(std::move(answers.records), std::move(answers.prices), answers.chunk_counts);
  // Logged writes fail without a majority of the replicas, and the next run repeats them.
  std::ignore = co_await record_returned_nodes(departed_ids);
  std::ignore = co_await update_contacts(context_, std::move(answers.contacts));
  summarize_bands(*snapshot_, answers);
  CO_RETURN_IF_ERROR(co_await count_older_nodes(answers.upgraded_ids, answers.census));
  CO_RETURN_IF_ERROR(co_await exchange_certificates(std::move(answers.recertified_nodes)));
  const size_t confirmed_count =
      (co_await confirm_stored_payments(context_, snapshot_)).value_or(0);
  CO_RETURN_IF_ERROR(co_await sample_copy_counts(context_, snapshot_, answers.census));
  has_seen_change_ = confirmed_count > 0 || !search || !previous ||
                     previous->get_records().size() != snapshot_->get_records().size();
  answers.census.set_unix_time_s(context_.get_unix_seconds());
  co_return answers.census;
}

Task<Result<>> Census::record_returned_nodes(std::vector<NodeId> departed_ids) {
  for (const NodeId& id : departed_ids) {
    const RecordPtr record = snapshot_->find_record(id);
    if (!record || !record->has_positions()) continue;
    CO_RETURN_IF_ERROR(co_await context_.write_database(accounting::record_departure, id, false));
  }
  co_return {};
}

Task<Result<>> Census::exchange_certificates(NodeMap nodes) {
  CO_ASSIGN_OR_RETURN(const auto ids,
                      co_await context_.read_database(accounting::list_recertified_nodes));
  for (const NodeId& id : ids) {
    if (RecordPtr record = snapshot_->find_record(id)) nodes[id] = std::move(record);
  }
  co_await visit_nodes(context_, registry_, nodes, kConcurrency,
                       std::bind_front(&NodeRegistry::exchange_certificate, &registry_));
  co_return {};
}

// The database also has the nodes that have been off since before this process started.
Task<Result<>> Census::count_older_nodes(const std::set<NodeId>& upgraded_ids,
                                         wire::Census& census) {
  CO_ASSIGN_OR_RETURN(
      const auto versions,
      co_await context_.read_database(accounting::list_node_versions,
                                      context_.get_unix_seconds() - kKnownNodeLifetime / 1s));
  std::map<AddressRange, std::pair<double, double>> band_counts;  // The older ones, and all.
  for (const auto& [id, version] : versions) {
    const auto known = known_nodes_.find(id);
    const int band_count = known != known_nodes_.end()
                               ? count_bands(*known->second.record)
                               : static_cast<int>(context_.get_parameters().position_count);
    if (band_count == 0 || registry_.is_revoked(id)) continue;
    auto& [older_count, total_count] = band_counts[AddressRange::from_prefix(
        id.get_prefix(), context_.get_parameters().section_depth)];
    total_count += band_count;
    if (upgraded_ids.contains(id) || !is_release_before_protocol_3(version)) continue;
    older_count += band_count;
    census.set_version_2_node_count(census.version_2_node_count() + 1);
  }
  for (const auto& [section, counts] : band_counts) {
    census.set_max_version_2_band_share(
        std::max(census.max_version_2_band_share(), counts.first / counts.second));
  }
  co_return {};
}

void Census::store_snapshot(std::vector<RecordPtr> records, std::map<NodeId, Amount> prices,
                            const std::map<NodeId, uint64_t>& chunk_counts) {
  GroupFinder sample(context_, kPeerCacheSize);
  const TimePoint now = context_.loop.get_time();
  for (auto& [id, node] : known_nodes_) {
    if (node.failure_time) node.online_time = TimePoint::max();
    node.failure_time = node.failure_time.value_or(now);
  }
  for (const RecordPtr& record : records) {
    KnownNode& node = known_nodes_[record->id];
    node = {.record = record, .online_time = std::min(node.online_time, now)};
  }
  std::erase_if(known_nodes_, [&](const auto& entry) {
    return now - entry.second.failure_time.value_or(now) > kKnownNodeLifetime ||
           registry_.is_revoked(entry.first);
  });
  for (const RecordPtr& record : list_known_nodes()) {
    if (context_.random.generate_below(known_nodes_.size()) < kPeerCacheSize)
      sample.add_record(record);
  }
  if (write_peer_cache_) {
    context_.loop.offload_work(WorkKind::kBlockingIo,
                               std::bind_front(write_peer_cache_, sample.export_cache()), [] {});
  }
  std::set<NodeId> suspended_ids;
  for (const RecordPtr& record : records) {
    if (registry_.get_sanctions().has_open_suspension(record->id)) suspended_ids.insert(record->id);
  }
  snapshot_ = std::make_shared<const NodeSnapshot>(
      std::move(records), snapshot_.get(), context_.loop.get_time(), std::move(suspended_ids),
      std::move(prices), chunk_counts);
}

}  // namespace larkspur::ledger
