#include "apps/node/status_pages.hpp"

#include <spdlog/spdlog.h>

#include "apps/node/dashboard_assets.hpp"
#include "apps/node/status_report.hpp"

namespace larkspur::node_app {
namespace {

constexpr size_t kChunkPageSize = 2000;
constexpr Duration kSampleInterval = 30s;
constexpr Duration kSaveInterval = 1h;

Page make_json_page(const Json& json) { return {"application/json", format_json(json) + "\n"}; }

}  // namespace

StatusPages::StatusPages(NetworkContext context, Node& node, ChunkStore& chunks, StateStore& state,
                         const PortMapper& port_mapper)
    : context_(context),
      node_(node),
      chunks_(chunks),
      state_(state),
      port_mapper_(port_mapper),
      start_time_(context.loop.get_time()),
      tasks_(context.loop) {
  tasks_.spawn(record_history());
}

Task<Result<Page>> StatusPages::get_page(PageRequest request) {
  if (request.path == "/status") co_return make_json_page(describe_status());
  if (request.path == "/peers") co_return make_json_page(describe_peers());
  if (request.path == "/chunks") co_return co_await list_chunks(request.after);
  if (request.path == "/history") co_return make_json_page(describe_history());
  if (request.path == "/metrics") {
    co_return Page{"text/plain; version=0.0.4", format_metrics(get_node_status(), get_uptime())};
  }
  for (const Asset& asset : kDashboardAssets) {
    if (request.path == asset.path) {
      co_return Page{std::string(asset.content_type), std::string(asset.content)};
    }
  }
  co_return make_error(ErrorCode::kNotFound,
                       "the paths are /, /status, /peers, /chunks, /history and /metrics");
}

NodeStatus StatusPages::get_node_status() {
  NodeStatus status = node_.get_status();
  if (status.earnings) earned_amount_ = status.earnings->earned_amount;
  return status;
}

Json StatusPages::describe_status() {
  return format_status(get_node_status(), get_uptime(), port_mapper_.get_description());
}

Json StatusPages::describe_peers() const {
  Json peers = Json::array();
  for (const RecordPtr& peer : node_.list_peers()) {
    peers.push_back({{"node_id", peer->id.to_hex()},
                     {"endpoint", peer->endpoint.to_text()},
                     {"state", get_state_name(peer->state)}});
  }
  return {{"peers", std::move(peers)}};
}

Task<Result<Page>> StatusPages::list_chunks(std::string after_text) {
  const auto after = ChunkAddress::from_hex(after_text);
  if (!after && !after_text.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "after is not 64 hexadecimal digits");
  }
  CO_ASSIGN_OR_RETURN(const auto entries, co_await chunks_.list_chunks({}, after, kChunkPageSize));
  Json addresses = Json::array();
  for (const ChunkEntry& entry : entries) addresses.push_back(entry.address.to_hex());
  co_return make_json_page({{"addresses", std::move(addresses)}});
}

Json StatusPages::describe_history() const {
  History history = history_;
  history.add_sample(take_sample());
  return history.to_json();
}

HistorySample StatusPages::take_sample() const {
  const TransportStatistics traffic = context_.transport.get_statistics();
  return {to_unix_seconds(context_.loop.get_unix_time()), chunks_.get_usage().stored_bytes,
          previous_totals_.sent_bytes + traffic.sent_bytes,
          previous_totals_.received_bytes + traffic.received_bytes,
          earned_amount_ ? earned_amount_->value : previous_totals_.earned_amount};
}

// Node::get_status calls the ledger, so this uses it only twice per kSaveInterval: once to request
// the earnings, and one sample later to read them.
Task<> StatusPages::record_history() {
  history_ = History::from_json((co_await state_.load_value(kHistoryName)).value_or(""));
  if (!history_.get_samples().empty()) previous_totals_ = history_.get_samples().back();
  constexpr int64_t kSamplesPerSave = kSaveInterval / kSampleInterval;
  for (int64_t index = 0;; index = (index + 1) % kSamplesPerSave) {
    if (index >= kSamplesPerSave - 2) get_node_status();
    history_.add_sample(take_sample());
    if (index == kSamplesPerSave - 1) {
      const auto saved = co_await state_.save_value(kHistoryName, format_json(history_.to_json()));
      if (!saved) spdlog::warn("cannot save the history: {}", saved.error().message);
    }
    co_await sleep_for(context_.loop, context_.random.add_jitter(kSampleInterval));
  }
}

}  // namespace larkspur::node_app
