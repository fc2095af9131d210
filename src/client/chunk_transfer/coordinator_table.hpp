#pragma once

#include <deque>
#include <list>
#include <map>
#include <unordered_map>

#include "common/rpc/network_context.hpp"
#include "common/rpc/peer_health.hpp"

namespace larkspur::chunk_transfer {

// What the client knows about each node as the coordinator of a transfer: how many bytes it would
// admit, and how long a chunk would take through it. It does no I/O.
class CoordinatorTable {
 public:
  // A node's unsigned claims. An absent value is unknown.
  struct Report {
    std::optional<uint64_t> credit_bytes{};
    std::optional<uint64_t> bytes_per_second{};
  };

  // One chunk at one coordinator, from its offer to the receipts of a majority.
  struct Transfer {
    uint64_t byte_count;
    TimePoint start_time;
    std::optional<TimePoint> handover_time{};  // When the coordinator had all bytes.
  };
  using TransferPointer = std::list<Transfer>::iterator;

  enum class Admission {
    kCredit,   // The node has promised room.
    kProbe,    // It has not, and only an offer that waits in its queue will bring a new report.
    kBlocked,  // A running transfer will bring one.
  };

  struct Estimate {
    double cost_s;  // The expected time to a majority. Infinite while the node asks for a pause.
    Admission admission;
  };

  explicit CoordinatorTable(const NetworkContext& context) : context_(context) {}

  void add_report(const RecordPtr& record, const Report& report);
  Estimate estimate_transfer(const NodeRecord& record, uint64_t byte_count) const;
  // Adds a node that has just coordinated a request, and whose connection can serve its section.
  void add_coordinator(const RecordPtr& record);
  // Both return a rotating sample of the section of `address`. The first has connected nodes. The
  // second has those that are worth the extra copy of a coordinator that is no holder: the fast
  // ones, and while dials are scarce any connected one.
  std::vector<RecordPtr> sample_connected_nodes(Position address);
  std::vector<RecordPtr> sample_outsiders(Position address);
  size_t count_known_nodes() const { return nodes_.size(); }

  // Takes `byte_count` from the node's credit.
  TransferPointer add_transfer(const NodeRecord& record, uint64_t byte_count);
  void remove_transfer(const NodeId& id, TransferPointer transfer);
  void record_success(const NodeId& id, const Transfer& transfer);
  void record_error(const NodeId& id, const Transfer& transfer, const Error& error);
  // For a transfer that would have taken longer than it has run.
  void record_cancellation(const NodeId& id, const Transfer& transfer);

 private:
  // Of a node that has not said otherwise. Every idle node admits more.
  static constexpr uint64_t kDefaultCreditBytes = 2 * kMaxChunkSize;
  static constexpr uint64_t kInitialWindowBytes = 8 * kMaxChunkSize;

  struct Node {
    RecordPtr record;  // Null unless its section lists it.
    std::list<Transfer> transfers;
    uint64_t running_bytes = 0;
    size_t connection_count = 1;  // The most transfers that it has received at once.
    uint64_t credit_bytes = kDefaultCreditBytes;
    TimePoint credit_time;
    // Bounds `running_bytes`, and grows only by saved chunks, so that a false claim attracts few.
    uint64_t window_bytes = kInitialWindowBytes;
    std::optional<uint64_t> bytes_per_second;
    std::optional<double> duration_s;  // The moving average of its transfers.
    TimePoint duration_time;
    PeerHealth health;  // Only for the backoff after kBusy.
  };

  TimePoint get_time() const { return context_.loop.get_time(); }
  uint64_t get_credit(const Node& node) const;
  std::optional<double> get_recent_duration(const Node& node) const;
  double measure_duration(const Transfer& transfer) const;
  void add_duration(Node& node, double duration_s);
  static size_t count_incoming_transfers(const Node& node);
  double compute_dial_scarcity() const;
  double estimate_duration(const Node& node, uint64_t queued_bytes) const;
  std::deque<Node*>& get_section(Position position);
  std::vector<RecordPtr> sample_section(Position address, size_t connected_count,
                                        size_t unconnected_count, uint64_t min_send_rate);

  NetworkContext context_;
  std::unordered_map<NodeId, Node> nodes_;
  std::map<AddressRange, std::deque<Node*>> sections_;  // Their connected and their fast nodes.
  RttEstimator durations_;                              // Over all nodes.
};

}  // namespace larkspur::chunk_transfer
