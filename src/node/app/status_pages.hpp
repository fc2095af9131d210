#pragma once

#include "node/app/departure_reporter.hpp"
#include "node/app/history_recorder.hpp"
#include "node/app/port_mapper.hpp"
#include "node/app/status_report.hpp"
#include "node/app/status_server.hpp"
#include "node/app/traffic_meter.hpp"
#include "node/services/node.hpp"

namespace larkspur::node_app {

// Produces the pages of the status server.
class StatusPages final : public PageSource {
 public:
  // These outlive the StatusPages.
  struct Sources {
    const NodeConfig& config;
    Node& node;
    ChunkStore& chunks;
    const PortMapper& port_mapper;
    EarningsCache& earnings;
    const HistoryRecorder& history;
    const TrafficMeter& traffic;
    DepartureReporter& departure;
  };

  StatusPages(NetworkContext context, Sources sources)
      : status_requested(context.loop),
        context_(context),
        sources_(sources),
        start_time_(context.loop.get_time()) {}

  Task<Result<Page>> get_page(http::Request request) override;

  Condition status_requested;

 private:
  Task<Result<ProcessStatus>> get_process_status(const http::Request& request,
                                                 Duration ledger_timeout);
  Json describe_peers() const;
  Task<Result<Page>> list_chunks(std::string after_text);

  NetworkContext context_;
  Sources sources_;
  TimePoint start_time_;
};

}  // namespace larkspur::node_app
