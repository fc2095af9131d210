#include "ledger/services/network_publisher.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "ledger/accounting/checkpoints.hpp"
#include "ledger/accounting/network_files.hpp"
#include "ledger/accounting/payouts.hpp"
#include "ledger/accounting/restore.hpp"
#include "ledger/services/bootstrap_files.hpp"
#include "ledger/services/command.hpp"
#include "ledger/services/forced_set.hpp"

namespace larkspur::ledger {
namespace {

constexpr Duration kPollInterval = 5s;
constexpr Duration kNodeTimeout = 5s;
// Of the bands of a section. The standbys cover the loss of that many at once.
constexpr double kMaxExcludedBandShare = 0.02;

Result<> replace_endpoints(const google::protobuf::RepeatedPtrField<std::string>& texts,
                           std::vector<HostPort>& endpoints) {
  if (!texts.empty()) endpoints.clear();
  for (const std::string& text : texts) {
    ASSIGN_OR_RETURN(endpoints.emplace_back(), HostPort::from_text(text));
  }
  return {};
}

Result<NetworkConfig> apply_request(const NetworkConfig& current,
                                    const wire::PublishNetworkRequest& request,
                                    int64_t unix_time_s) {
  NetworkConfig changed = current;
  RETURN_IF_ERROR(replace_endpoints(request.ledger_endpoints(), changed.ledger_endpoints));
  RETURN_IF_ERROR(replace_endpoints(request.bootstrap_endpoints(), changed.bootstrap_endpoints));
  for (const std::string& assignment : request.assignments()) {
    RETURN_IF_ERROR(changed.parameters.apply_assignment(assignment));
  }
  if (changed.parameters.has_version_3_ranking() && !current.parameters.has_version_3_ranking()) {
    int64_t& activation_time_s = changed.parameters.protocol_3_unix_time_s;
    if (activation_time_s == 0) activation_time_s = unix_time_s;
    if (activation_time_s > unix_time_s) {
      return make_error(ErrorCode::kInvalidArgument,
                        "extra_standby_count and max_position_count can rise only from "
                        "protocol_3_unix_time_s on, which is in {} s",
                        activation_time_s - unix_time_s);
    }
  }
  RETURN_IF_ERROR(changed.parameters.validate());
  RETURN_IF_ERROR(current.parameters.check_successor(changed.parameters));
  // Nodes keep their bands until they adopt the file, so older programs would rank differently.
  // Unlike check_successor, this holds only between consecutive files, and programs skip some.
  if (current.parameters.has_version_3_ranking() &&
      changed.parameters.protocol_3_unix_time_s != current.parameters.protocol_3_unix_time_s) {
    return make_error(ErrorCode::kInvalidArgument,
                      "protocol_3_unix_time_s cannot change once the ranking depends on it");
  }
  return changed;
}

// For a file that the process has from its directory or a node.
Result<> store_adopted_file(sql::Connection& connection, const NetworkConfig& network) {
  ASSIGN_OR_RETURN(const auto stored, accounting::find_network_file(connection, network.sequence));
  if (!stored && network.sequence == 0) return {};
  RETURN_IF_ERROR(
      accounting::store_network_file(connection, network.sequence, network.signed_json));
  if (stored) return {};
  return accounting::expect_payout_number(connection, get_last_payout_number(network));
}

Result<> store_own_file(sql::Connection& connection, const NetworkConfig& predecessor,
                        uint64_t sequence, const std::string& file,
                        const std::optional<accounting::Command>& command) {
  // The process may just have adopted it, and the successor would hide its payout.
  RETURN_IF_ERROR(store_adopted_file(connection, predecessor));
  RETURN_IF_ERROR(accounting::store_network_file(connection, sequence, file));
  if (!command) return {};
  wire::PublishNetworkResponse response;
  response.set_file(file);
  response.set_is_new(true);
  return accounting::record_command(connection, *command, response.SerializeAsString());
}

}  // namespace

NetworkPublisher::NetworkPublisher(const Context& context, RpcServer& server,
                                   NetworkFileExchange& files, Census& census,
                                   CheckpointImport& checkpoint_import, NodePoll& node_poll)
    : context_(context),
      files_(files),
      census_(census),
      checkpoint_import_(checkpoint_import),
      node_poll_(node_poll) {
  files.serve_requests(server);
  server.add_method(this, &NetworkPublisher::publish_network);
}

Task<> NetworkPublisher::follow_database() {
  while (true) {
    std::ignore = co_await synchronize_with_database();
    std::ignore = co_await publish_forced_set();
    co_await sleep_for(context_.loop, kPollInterval);
  }
}

Task<Result<ledger_log::Term>> NetworkPublisher::wait_until_current() {
  CO_ASSIGN_OR_RETURN(const auto term, co_await context_.log.wait_until_recovered());
  if (term == synchronized_term_) co_return term;
  // A file that this process cannot adopt must not stop it from serving.
  const Result<> result = co_await synchronize_with_database();
  if (!result && is_temporary(result.error().code)) co_return std::unexpected(result.error());
  if (!result)
    spdlog::error("cannot adopt the database's network file: {}", result.error().message);
  synchronized_term_ = term;
  co_return term;
}

Task<Result<wire::PublishNetworkResponse>> NetworkPublisher::publish_network(
    const wire::PublishNetworkRequest& request, IncomingRequest& incoming) {
  const accounting::Command command = identify_command(context_, incoming);
  CO_ASSIGN_OR_RETURN(const auto earlier,
                      co_await context_.read_database(accounting::find_command_response, command));
  if (earlier) co_return parse_message<wire::PublishNetworkResponse>(*earlier);
  CO_RETURN_IF_ERROR(co_await fetch_newest_file(request));
  const Result<> poll = co_await poll_if_restored();
  CO_RETURN_IF_ERROR(co_await synchronize_with_database());
  const NetworkConfig predecessor = context_.network;
  const auto changed = apply_request(predecessor, request, context_.get_unix_seconds());
  if (!changed) co_return make_error(ErrorCode::kInvalidArgument, "{}", changed.error().message);

  wire::PublishNetworkResponse response;
  response.set_is_new(*changed != predecessor || changed->sequence == 0);
  response.set_file(changed->signed_json);
  if (response.is_new()) {
    if (!request.ignores_absent_nodes()) CO_RETURN_IF_ERROR(poll);
    CO_RETURN_IF_ERROR(co_await check_split(changed->parameters.section_depth));
    CO_RETURN_IF_ERROR(co_await check_activation(changed->parameters));
    CO_ASSIGN_OR_RETURN(*response.mutable_file(),
                        co_await publish_successor(predecessor, *changed, command));
  }
  census_.request_run();
  co_return response;
}

Task<Result<>> NetworkPublisher::publish_forced_set() {
  const ledger_log::WriterStatus log = context_.log.get_writer().get_status();
  ForcedSet set{log.forced_term};
  for (const ledger_log::ReplicaStatus& member : log.replicas)
    set.replicas.push_back(member.replica.address);
  if (const auto& file = files_.get_displaced_file(); file && get_forced_log_term(*file) > set.term)
    set = ForcedSet::from_network(*file);
  const auto is_published = [&] {
    return set.term == 0 || set.term <= get_forced_log_term(context_.network);
  };
  if (is_published()) co_return {};
  CO_RETURN_IF_ERROR(co_await fetch_newest_file(wire::PublishNetworkRequest()));
  CO_RETURN_IF_ERROR(co_await synchronize_with_database());
  if (is_published()) co_return {};
  CO_RETURN_IF_ERROR(
      co_await publish_successor(context_.network, set.add_to_network(context_.network)));
  census_.request_run();
  co_return {};
}

Task<Result<>> NetworkPublisher::publish_payout(wire::Payout payout) {
  const Semaphore::Permit lock = co_await payout_mutex_.acquire();
  CO_RETURN_IF_ERROR(co_await synchronize_with_database());
  const NetworkConfig predecessor = context_.network;
  // A restored database may know of a later payout, which the file must still state.
  CO_ASSIGN_OR_RETURN(const int64_t number,
                      co_await context_.read_database(accounting::get_max_known_payout_number));
  const std::tuple key(synchronized_term_, payout.number(), payout.reference());
  if (key == published_payout_ && get_last_payout_number(predecessor) == number) co_return {};
  CO_RETURN_IF_ERROR(
      co_await publish_successor(predecessor, add_last_payout_number(predecessor, number)));
  published_payout_ = key;
  census_.request_run();
  co_return {};
}

Task<Result<std::string>> NetworkPublisher::publish_successor(
    NetworkConfig predecessor, NetworkConfig changed, std::optional<accounting::Command> command) {
  if (context_.network.sequence != predecessor.sequence)
    co_return make_busy_error("the ledger has just adopted another network file");
  std::string file = changed.sign_successor(context_.signatures, context_.key_pair);
  CO_RETURN_IF_ERROR(context_.network.verify_update(file, context_.signatures));
  CO_RETURN_IF_ERROR(co_await context_.write_database(store_own_file, predecessor,
                                                      changed.sequence + 1, file, command));
  CO_RETURN_IF_ERROR(co_await synchronize_with_database());
  co_return file;
}

Task<Result<>> NetworkPublisher::synchronize_with_database() {
  const NetworkConfig& network = context_.network;
  const uint64_t sequence = network.sequence;
  CO_ASSIGN_OR_RETURN(const auto stored, co_await context_.read_database(
                                             accounting::find_network_file, network.sequence));
  if (stored.value_or("") == network.signed_json) co_return {};
  if (stored) {
    // Only a write confirms that the log has the file.
    CO_ASSIGN_OR_RETURN(const auto logged, co_await context_.write_database(
                                               accounting::find_network_file, network.sequence));
    // A concurrent request or exchange may have adopted this file, or a later one.
    if (logged && network.sequence != sequence) co_return co_await synchronize_with_database();
    co_return logged ? files_.adopt_file(*logged) : Result<>();
  }
  co_return co_await context_.write_database(store_adopted_file, network);
}

Task<Result<>> NetworkPublisher::fetch_newest_file(const wire::PublishNetworkRequest& request) {
  std::vector<HostPort> hosts;
  CO_RETURN_IF_ERROR(replace_endpoints(request.bootstrap_endpoints(), hosts));
  std::ranges::copy(context_.network.bootstrap_endpoints, std::back_inserter(hosts));
  const bool has_host_answered = co_await exchange_with_hosts(context_, files_, std::move(hosts));
  const Result<> fetched = co_await run_with_timeout(context_.loop, kNodeTimeout,
                                                     exchange_with_random_group(context_, files_));
  if (fetched || has_host_answered) co_return {};
  CO_ASSIGN_OR_RETURN(const auto state,
                      co_await context_.read_database(accounting::get_restore_state));
  if (state != accounting::RestoreState::kRestored) {
    // The upgrade from release 0.1.0 publishes section_depth before any node starts.
    CO_ASSIGN_OR_RETURN(const bool is_upgrading,
                        co_await context_.read_database(accounting::has_assumed_checkpoints));
    if (is_upgrading) co_return {};
    co_return co_await checkpoint_import_.wait_until_imported(0s);
  }
  co_return make_error(
      ErrorCode::kUnavailable,
      "the restored database may lack a network file, and no node has answered; name "
      "a running one with --bootstrap");
}

Task<Result<>> NetworkPublisher::poll_if_restored() {
  CO_ASSIGN_OR_RETURN(const auto state,
                      co_await context_.read_database(accounting::get_restore_state));
  if (state == accounting::RestoreState::kNone) co_return {};
  co_return co_await node_poll_.poll_majority();
}

Task<Result<>> NetworkPublisher::check_activation(NetworkParameters changed) {
  const NetworkParameters& current = context_.get_parameters();
  if (current.get_min_protocol_version(context_.loop.get_unix_time()) == kProtocolVersion ||
      changed.protocol_3_unix_time_s == 0 ||
      changed.protocol_3_unix_time_s == current.protocol_3_unix_time_s)
    co_return {};
  CO_ASSIGN_OR_RETURN(const wire::Census census, co_await census_.get_fresh_result());
  if (census.max_version_2_band_share() <= kMaxExcludedBandShare) co_return {};
  co_return make_error(
      ErrorCode::kPermissionDenied,
      "this change shuts out programs before release 0.4.0, and {} nodes with up to {:.0f}% of a "
      "section's chunks are not known to have upgraded; `larkspur-ledger nodes` shows "
      "their versions. Have them upgrade and run, or revoke them",
      census.version_2_node_count(), 100 * census.max_version_2_band_share());
}

Task<Result<>> NetworkPublisher::check_split(int new_depth) {
  const int depth = context_.get_parameters().section_depth;
  if (new_depth == depth) co_return {};
  const Result<wire::Census> counted = co_await census_.get_fresh_result();
  // An upgrade from release 0.1.0 sets the first depth while the nodes are stopped.
  CO_ASSIGN_OR_RETURN(const bool has_seen_node,
                      co_await context_.read_database(accounting::has_seen_node));
  if (depth == 0 && !has_seen_node && !counted &&
      counted.error().code == ErrorCode::kNetworkUnreachable)
    co_return {};
  if (new_depth > depth + 1) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "section_depth is {}, and rises by one step at a time", depth);
  }
  CO_ASSIGN_OR_RETURN(const wire::Census census, counted);
  if (census.splitting_node_count() == 0) co_return {};
  co_return make_error(ErrorCode::kPermissionDenied,
                       "{} nodes are still moving to section_depth {}; `larkspur-ledger status` "
                       "shows when all are done",
                       census.splitting_node_count(), depth);
}

}  // namespace larkspur::ledger
