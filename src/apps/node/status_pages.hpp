#pragma once

#include "apps/node/history.hpp"
#include "apps/node/port_mapper.hpp"
#include "apps/node/status_server.hpp"
#include "core/task_scope.hpp"
#include "node/node.hpp"

namespace larkspur::node_app {

// Produces the pages of the status server, and records the history that the dashboard plots.
class StatusPages final : public PageSource {
 public:
  // The arguments outlive this object.
  StatusPages(NetworkContext context, Node& node, ChunkStore& chunks, StateStore& state,
              const PortMapper& port_mapper);

  Task<Result<Page>> get_page(PageRequest request) override;

 private:
  NodeStatus get_node_status();
  Duration get_uptime() const { return context_.loop.get_time() - start_time_; }
  Json describe_status();
  Json describe_peers() const;
  Task<Result<Page>> list_chunks(std::string after_text);
  Json describe_history() const;
  HistorySample take_sample() const;
  Task<> record_history();

  NetworkContext context_;
  Node& node_;
  ChunkStore& chunks_;
  StateStore& state_;
  const PortMapper& port_mapper_;
  TimePoint start_time_;
  History history_;
  HistorySample previous_totals_;  // The last sample of the previous process.
  std::optional<Amount> earned_amount_;
  TaskScope tasks_;
};

}  // namespace larkspur::node_app
