#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/core/condition.hpp"
#include "node/membership/local_view.hpp"
#include "node/membership/round_plan.hpp"

namespace larkspur::membership {

// A few unverified nodes, in any state, through which this node joins and checks its reachability.
// Lookups never return them.
class SeedList {
 public:
  static constexpr size_t kCapacity = 48;

  struct Contact {
    RecordPtr record;
    bool is_bootstrap = false;
    bool has_failed = false;
    TimePoint retry_time{};  // Until then, only a newer record clears `has_failed`.
  };

  SeedList(LocalView& view, RpcServer& server);

  // Returns the contact, or null for this node's own record and a revoked node's.
  Contact* add_contact(RecordPtr record);
  // Adds a node that has sent a request, and notifies `caller_added`.
  void add_caller(RecordPtr record);
  // Marks a dial-back server or witness that did not answer. Other nodes may list a dead contact
  // for long, so that does not clear the mark at once.
  void mark_failed(const NodeId& id);
  const std::vector<Contact>& get_contacts() const { return contacts_; }
  std::vector<RecordPtr> list_records() const;
  std::vector<RecordPtr> list_usable_records() const;
  // Returns the usable contacts and a sample of the table, in random order.
  std::vector<RoundCandidate> list_round_candidates() const;
  void remove_revoked_contacts();

  // Returns when this process last sent a packet to `address`, if within a NAT's timeout.
  std::optional<TimePoint> get_contact_time(const IpAddress& address) const;
  // Uncontacted nodes become witnesses in this order, which is the same after a restart.
  uint64_t get_witness_rank(const NodeRecord& record) const;
  // The order in which to call nodes: 0 for contacted ones, and the first witnesses last.
  uint64_t get_call_rank(const NodeRecord& record) const {
    return get_contact_time(record.endpoint.address) ? 0 : ~get_witness_rank(record) | 1;
  }

  // The transport logs established connections of both directions. This log has only the node's own
  // calls, which open a NAT mapping even if they fail.
  void record_dial(const IpAddress& address) { dial_times_[address] = view_.get_time(); }
  bool has_dialled(const IpAddress& address) const { return dial_times_.contains(address); }
  // The transport's log lacks a dial that has failed, so that one has its own maximum age.
  void expire_dials(Duration max_age, Duration max_failed_age);
  void record_request(const IpAddress& address) {
    has_unsolicited_request_ |= !has_dialled(address);
  }
  // Returns whether a request came from an address that this node had not dialled.
  bool has_unsolicited_request() const { return has_unsolicited_request_; }
  // Counts the usable contacts at uncontacted addresses other than `address`.
  size_t count_other_uncontacted(const IpAddress& address) const;

  // Asks a peer, a contact or a bootstrap node for more contacts. Fails if none answers.
  // With `spares_witnesses`, a few uncontacted nodes stay so even if no other node answers.
  Task<Result<>> fetch_contacts(bool spares_witnesses = false);
  // Asks a bootstrap node, which thereby learns of this node if it has lost its own contacts.
  Task<Result<>> visit_bootstrap_node();
  // Returns whether two nodes see this one at `address`, or the only other node does.
  Task<bool> confirm_own_address(IpAddress address);

  Condition caller_added;
  // Is called with a bootstrap node that has answered in another address family than its record
  // has.
  std::function<void(RecordPtr)> on_other_address_family = [](const RecordPtr&) {};

 private:
  Task<Result<wire::ListContactsResponse>> list_contacts(const wire::ListContactsRequest& request,
                                                         IncomingRequest& incoming);
  void set_failure(const NodeId& id, Duration retry_delay);
  std::vector<RecordPtr> select_sources(bool uses_v4, bool spares_witnesses);
  // Tries `sources` and then the bootstrap nodes.
  Task<Result<>> fetch_from_any(std::vector<RecordPtr> sources);
  // These return the address at which the responder sees this node.
  Task<Result<IpAddress>> fetch_from_node(RecordPtr record);
  Task<Result<IpAddress>> fetch_from_host(HostPort host, bool uses_v4);
  Task<Result<IpAddress>> fetch_from(Destination destination, bool may_repeat = true);
  Task<Result<>> count_observer(RecordPtr record, IpAddress address, size_t& missing_count);
  void adopt_dialled_address(const wire::ListContactsRequest& request,
                             const IncomingRequest& incoming);
  // Returns whether the own record has taken `address`, which the node at `reporter_address` sees.
  bool guess_own_address(const IpAddress& address, const IpAddress& reporter_address);

  LocalView& view_;
  bool guesses_address_;           // Whether the configured address is a wildcard.
  std::vector<Contact> contacts_;  // Oldest first.
  std::map<IpAddress, TimePoint> dial_times_;
  bool has_unsolicited_request_ = false;
  std::string last_failure_;
};

}  // namespace larkspur::membership
