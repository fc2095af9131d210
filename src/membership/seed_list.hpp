#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/condition.hpp"
#include "membership/local_view.hpp"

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
    bool is_planned = false;
  };

  SeedList(LocalView& view, RpcServer& server);

  // Returns the contact, or null for this node's own record.
  Contact* add_contact(RecordPtr record);
  // Adds a node that has sent a request, and notifies `caller_added`.
  void add_caller(RecordPtr record);
  // Marks a dial-back server or witness that did not answer. Other nodes may list a dead contact
  // for long, so that does not clear the mark at once.
  void mark_failed(const NodeId& id);
  const std::vector<Contact>& get_contacts() const { return contacts_; }
  std::vector<RecordPtr> list_usable_records() const;

  // Returns when this process last contacted `address`, or an earlier one may have.
  std::optional<TimePoint> get_contact_time(const IpAddress& address) const;
  void add_earlier_contact(const IpAddress& address);
  // Notes that the self-check is about to contact `address`.
  void plan_contact(const IpAddress& address);
  // Returns the contacts' addresses that are contacted, or will soon be.
  std::set<IpAddress> list_contacted_addresses() const;

  // The transport counts an inbound connection as contact too. These tell the directions apart
  // until the node makes its first lookup.
  void record_dial(const IpAddress& address);
  void record_request(const IpAddress& address);
  void stop_tracking_dials() { dialled_addresses_.reset(); }
  // Returns whether a request came from an address that this node had not dialled.
  bool has_unsolicited_request() const { return has_unsolicited_request_; }
  // Returns whether no other usable contact is at an uncontacted address.
  bool is_last_uncontacted(const IpAddress& address) const;

  // Asks a peer, a contact or a bootstrap node for more contacts. Fails if none answers.
  Task<Result<>> fetch_contacts();
  // Asks a bootstrap node, which thereby learns of this node if it has lost its own contacts.
  Task<Result<>> visit_bootstrap_node();
  // Returns whether two nodes see this one at `address`, or the only other node does.
  Task<bool> confirm_own_address(IpAddress address);

  Condition caller_added;

 private:
  Task<Result<wire::ListContactsResponse>> list_contacts(const wire::ListContactsRequest& request,
                                                         IncomingRequest& incoming);
  void set_failure(const NodeId& id, Duration retry_delay);
  std::vector<RecordPtr> select_sources(bool uses_v4 = true);
  // Tries `sources` and then the bootstrap nodes.
  Task<Result<>> fetch_from_any(std::vector<RecordPtr> sources);
  // These return the address at which the responder sees this node.
  Task<Result<IpAddress>> fetch_from_node(RecordPtr record);
  Task<Result<IpAddress>> fetch_from_host(HostPort host, bool uses_v4);
  Task<Result<IpAddress>> fetch_from(Destination destination);
  Task<Result<>> count_observer(RecordPtr record, IpAddress address, size_t& missing_count);
  // Returns false, and changes nothing, unless the own record still has a wildcard address.
  bool adopt_first_address(std::string_view address_bytes);

  LocalView& view_;
  std::vector<Contact> contacts_;  // Oldest first.
  std::optional<std::set<IpAddress>> dialled_addresses_{std::in_place};
  bool has_unsolicited_request_ = false;
  std::map<IpAddress, TimePoint> earlier_contact_times_;
  std::string last_failure_;
};

}  // namespace larkspur::membership
