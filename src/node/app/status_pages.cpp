#include "node/app/status_pages.hpp"

#include "common/cli/options.hpp"
#include "common/http/syntax.hpp"
#include "common/platform/server_process.hpp"
#include "ledger/log/sqlite_log_store.hpp"
#include "node/app/dashboard_assets.hpp"
#include "node/app/health.hpp"

namespace larkspur::node_app {
namespace {

constexpr size_t kChunkPageSize = 2000;
// Bounds the load on the ledger from nodes whose metrics are scraped.
constexpr Duration kMaxEarningsAge = 15min;
// A node that has become a log replica since such an answer still knows that from the appends.
constexpr Duration kMaxReplicaAnswerAge = 1min;
// The default timeout of a Kubernetes probe is 1 s.
constexpr Duration kProbeLedgerTimeout = 500ms;

Page make_json_page(const Json& json) { return {"application/json", format_json(json) + "\n"}; }

// Positions are padded to the length of an address, so that the two can be compared. They can take
// megabytes, so a program that polls gives omit=positions.
Json add_positions(Json json, const NodeRecord& record, const http::Request& request) {
  if (http::find_parameter(request.query, "omit") == "positions") return json;
  Json& positions = json["positions"] = Json::array();
  for (const Position position : list_active_positions(record))
    positions.push_back(fmt::format("{:016x}{}", position, std::string(48, '0')));
  return json;
}

Page make_health_page(const ReportedStatus& status) {
  const std::optional<Finding> outage = find_outage(status);
  if (!outage) return {"text/plain; charset=utf-8", "ok\n"};
  return {"text/plain; charset=utf-8", fmt::format("{}: {}\n", outage->check, outage->message),
          503};
}

}  // namespace

Task<Result<Page>> StatusPages::get_page(http::Request request) {
  if (request.path == "/status" || request.path == "/metrics") {
    status_requested.notify_all();
    CO_ASSIGN_OR_RETURN(const ProcessStatus process,
                        co_await get_process_status(request, EarningsCache::kDefaultTimeout));
    co_await sources_.departure.wait_for_report();
    const NodeStatus status = sources_.node.get_status();
    if (request.path == "/status")
      co_return make_json_page(
          add_positions(format_status(status, process), *status.record, request));
    co_return Page{"text/plain; version=0.0.4", format_metrics(status, process)};
  }
  if (request.path == "/healthz") {
    CO_ASSIGN_OR_RETURN(const ProcessStatus process,
                        co_await get_process_status(request, kProbeLedgerTimeout));
    co_return make_health_page(
        *ReportedStatus::from_json(format_status(sources_.node.get_status(), process)));
  }
  if (request.path == "/peers") co_return make_json_page(describe_peers());
  if (request.path == "/history") co_return make_json_page(sources_.history.to_json());
  if (request.path == "/chunks") {
    co_return co_await list_chunks(http::find_parameter(request.query, "after").value_or(""));
  }
  for (const Asset& asset : kDashboardAssets) {
    if (request.path == asset.path) {
      co_return Page{std::string(asset.content_type), std::string(asset.content)};
    }
  }
  co_return make_error(
      ErrorCode::kNotFound,
      "the paths are /, /status, /peers, /chunks, /history, /healthz and /metrics");
}

// The parameter max_age lowers the age, in seconds, that the ledger's figures may have.
Task<Result<ProcessStatus>> StatusPages::get_process_status(const http::Request& request,
                                                            Duration ledger_timeout) {
  Duration max_age = std::min<Duration>(context_.get_parameters().epoch_duration, kMaxEarningsAge);
  const uint64_t log_bytes = ledger_log::get_log_file_size(sources_.config.data_directory);
  if (log_bytes > 0) max_age = std::min(max_age, kMaxReplicaAnswerAge);
  if (const auto text = http::find_parameter(request.query, "max_age")) {
    CO_ASSIGN_OR_RETURN(const int64_t seconds, parse_decimal(*text));
    max_age = std::max<int64_t>(1, std::min<int64_t>(seconds, max_age / 1s)) * 1s;
  }
  const std::optional<Earnings> earnings =
      co_await sources_.earnings.get_earnings(max_age, ledger_timeout);
  co_return ProcessStatus{.uptime = context_.loop.get_time() - start_time_,
                          .port_mapping = sources_.port_mapper.get_description(),
                          .configured_capacity_bytes = *sources_.config.capacity_bytes,
                          .log_bytes = log_bytes,
                          .uplink = sources_.config.uplink,
                          .monthly_traffic_bytes = sources_.traffic.get_used_bytes(),
                          .monthly_traffic_limit = sources_.config.monthly_traffic_limit,
                          .is_paced = sources_.traffic.is_pacing(),
                          .has_bbr = platform::has_bbr(),
                          .currency = context_.get_parameters().currency,
                          .earnings = earnings};
}

Json StatusPages::describe_peers() const {
  Json peers = Json::array();
  const AddressRange siblings = sources_.node.get_sibling_range();
  for (const RecordPtr& peer : sources_.node.list_peers()) {
    peers.push_back({{"node_id", peer->id.to_hex()},
                     {"endpoint", peer->endpoint.to_text()},
                     {"reachability", get_reachability_name(*peer)},
                     {"is_sibling", siblings.contains(peer->id.get_prefix())},
                     {"state", get_state_name(peer->state)}});
  }
  return {{"peers", std::move(peers)}};
}

Task<Result<Page>> StatusPages::list_chunks(std::string after_text) {
  const auto after = ChunkAddress::from_hex(after_text);
  if (!after && !after_text.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "after is not 64 hexadecimal digits");
  }
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await sources_.chunks.list_chunks({}, after, kChunkPageSize));
  Json addresses = Json::array();
  for (const ChunkEntry& entry : entries) addresses.push_back(entry.address.to_hex());
  co_return make_json_page({{"addresses", std::move(addresses)}});
}

}  // namespace larkspur::node_app
