#include "membership/seed_list.hpp"

#include "dht/staggered.hpp"

namespace larkspur::membership {
namespace {

constexpr size_t kSampleSize = 12;
constexpr size_t kSourceCount = 6;
constexpr size_t kMaxDialledCount = 256;
constexpr Duration kStaggerDelay = 1s;
constexpr Duration kFetchTimeout = 8s;
constexpr Duration kFailureLifetime = 3min;

}  // namespace

SeedList::SeedList(LocalView& view, RpcServer& server)
    : caller_added(view.context.loop), view_(view) {
  server.add_method(this, &SeedList::list_contacts);
}

SeedList::Contact* SeedList::add_contact(RecordPtr record) {
  if (record->id == view_.get_own_record()->id) return nullptr;
  const auto known = std::ranges::find_if(
      contacts_, [&](const Contact& contact) { return contact.record->id == record->id; });
  if (known != contacts_.end()) {
    if (record->sequence > known->record->sequence || view_.get_time() >= known->retry_time) {
      known->has_failed = record->state == NodeState::kUnreachable;
    }
    if (record->sequence > known->record->sequence) known->record = std::move(record);
    return &*known;
  }
  if (contacts_.size() == kCapacity) {
    const auto failed = std::ranges::find_if(contacts_, &Contact::has_failed);
    contacts_.erase(failed != contacts_.end() ? failed : contacts_.begin());
  }
  const bool is_unreachable = record->state == NodeState::kUnreachable;
  return &contacts_.emplace_back(std::move(record), false, is_unreachable);
}

void SeedList::add_caller(RecordPtr record) {
  const Contact* contact = add_contact(std::move(record));
  if (contact == nullptr) return;
  record_request(contact->record->endpoint.address);
  caller_added.notify_all();
}

void SeedList::record_dial(const IpAddress& address) {
  if (!dialled_addresses_) return;
  dialled_addresses_->insert(address);
  if (dialled_addresses_->size() > kMaxDialledCount) stop_tracking_dials();
}

void SeedList::record_request(const IpAddress& address) {
  has_unsolicited_request_ |= dialled_addresses_ && !dialled_addresses_->contains(address);
}

bool SeedList::is_last_uncontacted(const IpAddress& address) const {
  const Transport& transport = view_.context.transport;
  return !transport.get_last_contact_time(address) &&
         std::ranges::all_of(contacts_, [&](const Contact& contact) {
           const IpAddress& other = contact.record->endpoint.address;
           return contact.has_failed || other == address || transport.get_last_contact_time(other);
         });
}

void SeedList::mark_failed(const NodeId& id) { set_failure(id, kFailureLifetime); }

// A failed contact is kept, because the failure may have been this node's own.
void SeedList::set_failure(const NodeId& id, Duration retry_delay) {
  for (Contact& contact : contacts_) {
    if (contact.record->id != id) continue;
    contact.has_failed = true;
    contact.retry_time = std::max(contact.retry_time, view_.get_time() + retry_delay);
  }
}

std::vector<RecordPtr> SeedList::list_usable_records() const {
  std::vector<RecordPtr> records;
  for (const Contact& contact : contacts_) {
    if (!contact.has_failed) records.push_back(contact.record);
  }
  return records;
}

Task<Result<wire::ListContactsResponse>> SeedList::list_contacts(
    const wire::ListContactsRequest& request, IncomingRequest& incoming) {
  adopt_first_address(request.dialled_address());
  Random& random = view_.context.random;
  auto records = view_.table.get_index().sample_records(random, kSampleSize);
  // The initial nodes of a network have no peers yet, so they are introduced to each other.
  if (records.size() < kSampleSize) {
    CO_ASSIGN_OR_RETURN(
        RecordPtr sender,
        dht::verify_record_of(view_.context, request.sender_record(), incoming.peer_key));
    auto others = list_usable_records();
    std::erase_if(others, [&](const RecordPtr& record) {
      return record->id == sender->id || view_.find_peer(record->id);
    });
    std::ranges::sample(others, std::back_inserter(records),
                        static_cast<int>(kSampleSize - records.size()), random);
    if (sender->endpoint.address == incoming.peer_endpoint.address) add_caller(std::move(sender));
  }
  wire::ListContactsResponse response;
  response.set_responder_record(view_.get_own_record()->encoded);
  response.set_observed_address(incoming.peer_endpoint.address.to_bytes());
  for (const RecordPtr& record : records) response.add_records(record->encoded);
  co_return response;
}

// Nodes that were contacted before come first, so that the others remain usable as witnesses.
std::vector<RecordPtr> SeedList::select_sources() {
  const Transport& transport = view_.context.transport;
  std::vector<Contact> sources = contacts_;
  // InitialNodes depend on a bootstrap node's introductions. All other nodes spare it.
  const bool is_initial_node =
      view_.table.get_peer_count() == 0 && list_usable_records().size() < kSampleSize;
  for (RecordPtr& peer :
       view_.table.get_index().sample_records(view_.context.random, kSampleSize)) {
    sources.push_back({std::move(peer)});
  }
  std::ranges::shuffle(sources, view_.context.random);
  std::ranges::sort(sources, {}, [&](const Contact& contact) {
    // Failed contacts stay in random order, so that repeated fetches try all of them.
    if (contact.has_failed) return std::tuple(true, true, true, true);
    return std::tuple(false, contact.is_bootstrap != is_initial_node,
                      !transport.is_connected(contact.record->key),
                      !transport.get_last_contact_time(contact.record->endpoint.address));
  });
  std::vector<RecordPtr> records;
  for (Contact& source : sources) {
    if (records.size() < kSourceCount) records.push_back(std::move(source.record));
  }
  return records;
}

Task<Result<>> SeedList::fetch_contacts() { return fetch_from_any(select_sources()); }

Task<Result<>> SeedList::visit_bootstrap_node() { return fetch_from_any({}); }

Task<Result<>> SeedList::fetch_from_any(std::vector<RecordPtr> sources) {
  std::vector<Task<bool>> attempts;
  attempts.reserve(sources.size() + view_.context.network.bootstrap_endpoints.size());
  for (RecordPtr& record : sources) attempts.push_back(fetch_from_node(std::move(record)));
  for (HostPort& host : dht::shuffle_bootstrap_hosts(view_.context))
    attempts.push_back(fetch_from_host(std::move(host)));
  last_failure_ = "no other node is known";
  if (co_await dht::run_staggered(view_.context.loop, kStaggerDelay, std::move(attempts))) {
    co_return Result<>();
  }
  co_return make_error(ErrorCode::kNetworkUnreachable, "{}", last_failure_);
}

Task<bool> SeedList::fetch_from_node(RecordPtr record) {
  if (co_await fetch_from(get_destination(*record))) co_return true;
  set_failure(record->id, 0s);
  co_return false;
}

Task<bool> SeedList::fetch_from_host(HostPort host) {
  const auto endpoints = co_await view_.context.transport.resolve_host(std::move(host));
  if (!endpoints) last_failure_ = endpoints.error().message;
  for (const Endpoint& endpoint : endpoints.value_or(std::vector<Endpoint>())) {
    if (endpoint == view_.get_own_record()->endpoint) continue;
    if (co_await fetch_from({endpoint, std::nullopt})) co_return true;
  }
  co_return false;
}

Task<bool> SeedList::fetch_from(Destination destination) {
  record_dial(destination.endpoint.address);
  wire::ListContactsRequest request;
  request.set_sender_record(view_.get_own_record()->encoded);

  request.set_dialled_address(destination.endpoint.address.to_bytes());
  const auto result = co_await view_.context.transport.call(
      destination, Rpc<wire::ListContactsRequest>::kMethod, {request.SerializeAsString(), {}},
      {.timeout = kFetchTimeout});
  if (!result) {
    last_failure_ = result.error().message;
    co_return false;
  }
  const auto response = parse_message<wire::ListContactsResponse>(result->message.body);
  if (!response) co_return false;
  auto responder =
      dht::verify_record_of(view_.context, response->responder_record(), result->peer_key);
  if (!responder) co_return false;
  for (RecordPtr& record : dht::verify_records(view_.context, response->records(), kSampleSize)) {
    add_contact(std::move(record));
  }
  Contact* contact = add_contact(*std::move(responder));
  if (contact == nullptr) co_return false;
  contact->is_bootstrap |= !destination.key;
  contact->has_failed = false;
  // The responder can introduce this node only by a record that has an address.
  if (adopt_first_address(response->observed_address())) co_await fetch_from(destination);
  co_return true;
}

// The address is only a guess, which lets initial nodes reach each other. The self-check confirms
// or replaces it before the record gets positions.
bool SeedList::adopt_first_address(std::string_view address_bytes) {
  const Endpoint endpoint = view_.get_own_record()->endpoint;
  const auto address = IpAddress::from_bytes(address_bytes);
  if (!endpoint.address.is_unspecified() || !address || address->is_unspecified()) return false;
  view_.own.set_endpoint({*address, endpoint.port});
  return true;
}

}  // namespace larkspur::membership
