#include "node/membership/seed_list.hpp"

#include "common/core/hedge.hpp"
#include "common/rpc/address_scope.hpp"

namespace larkspur::membership {
namespace {

constexpr size_t kSampleSize = 12;
constexpr size_t kPeerSampleSize = 8;
constexpr size_t kSourceCount = 6;
constexpr size_t kSparedWitnessCount = 3;

bool is_undialable(const NodeRecord& record) {
  return record.state == NodeState::kUnreachable || record.is_relayed();
}

}  // namespace

SeedList::SeedList(LocalView& view, RpcServer& server)
    : caller_added(view.context.loop),
      view_(view),
      guesses_address_(view.get_own_record()->endpoint.address.is_unspecified()) {
  server.add_method(this, &SeedList::list_contacts);
}

SeedList::Contact* SeedList::add_contact(RecordPtr record) {
  if (record->id == view_.get_own_record()->id || view_.revocations.is_revoked(record->id))
    return nullptr;
  const auto known = std::ranges::find_if(
      contacts_, [&](const Contact& contact) { return contact.record->id == record->id; });
  if (known != contacts_.end()) {
    if (record->sequence > known->record->sequence || view_.get_time() >= known->retry_time) {
      known->has_failed = is_undialable(*record);
    }
    if (record->sequence > known->record->sequence) known->record = std::move(record);
    return &*known;
  }
  if (contacts_.size() == kCapacity) {
    const auto failed = std::ranges::find_if(contacts_, &Contact::has_failed);
    contacts_.erase(failed != contacts_.end() ? failed : contacts_.begin());
  }
  const bool is_unreachable = is_undialable(*record);
  return &contacts_.emplace_back(std::move(record), false, is_unreachable);
}

void SeedList::add_caller(RecordPtr record) {
  const Contact* contact = add_contact(std::move(record));
  if (contact == nullptr) return;
  if (!contact->record->is_relayed()) record_request(contact->record->endpoint.address);
  caller_added.notify_all();
}

std::optional<TimePoint> SeedList::get_contact_time(const IpAddress& address) const {
  const auto contact_time = view_.context.transport.get_last_contact_time(address);
  const auto dial = dial_times_.find(address);
  return dial == dial_times_.end() ? contact_time : std::max(contact_time, {dial->second});
}

// A member contacts its section, which lies in its own half of the id space, so that half is last.
uint64_t SeedList::get_witness_rank(const NodeRecord& record) const {
  const uint64_t distance = record.id.get_prefix() ^ view_.get_own_record()->id.get_prefix();
  return (~distance >> 63 << 63) | SeededRandom(distance)() >> 1;
}

void SeedList::expire_dials(Duration max_age, Duration max_failed_age) {
  std::erase_if(dial_times_, [&](const auto& dial) {
    const auto& [address, time] = dial;
    const bool has_failed = view_.context.transport.get_last_contact_time(address) < time;
    return view_.get_time() - time > (has_failed ? max_failed_age : max_age);
  });
}

size_t SeedList::count_other_uncontacted(const IpAddress& address) const {
  return std::ranges::count_if(contacts_, [&](const Contact& contact) {
    const IpAddress& other = contact.record->endpoint.address;
    return !contact.has_failed && other != address && !get_contact_time(other);
  });
}

void SeedList::mark_failed(const NodeId& id) { set_failure(id, kMaxGracePeriod); }

// A failed contact is kept, because the failure may have been this node's own.
void SeedList::set_failure(const NodeId& id, Duration retry_delay) {
  for (Contact& contact : contacts_) {
    if (contact.record->id != id) continue;
    contact.has_failed = true;
    contact.retry_time = std::max(contact.retry_time, view_.get_time() + retry_delay);
  }
}

void SeedList::remove_revoked_contacts() {
  std::erase_if(contacts_, [&](const Contact& contact) {
    return view_.revocations.is_revoked(contact.record->id);
  });
}

std::vector<RecordPtr> SeedList::list_records() const {
  std::vector<RecordPtr> records(contacts_.size());
  std::ranges::transform(contacts_, records.begin(), &Contact::record);
  return records;
}

std::vector<RecordPtr> SeedList::list_usable_records() const {
  std::vector<RecordPtr> records;
  for (const Contact& contact : contacts_) {
    if (!contact.has_failed) records.push_back(contact.record);
  }
  return records;
}

std::vector<RoundCandidate> SeedList::list_round_candidates() const {
  std::vector<RoundCandidate> candidates;
  // An open connection saves a handshake, and the bootstrap nodes must not serve every joiner.
  const auto add_candidate = [&](const RecordPtr& record, bool is_bootstrap) {
    if (record->is_relayed() || std::ranges::count(candidates, record, &RoundCandidate::record) > 0)
      return;
    const uint64_t server_rank =
        view_.context.transport.is_connected(record->key) ? 0 : get_call_rank(*record) | 1;
    candidates.push_back(
        {record, get_contact_time(record->endpoint.address), get_witness_rank(*record),
         is_bootstrap && contacts_.size() > kMaxWitnessCount + 3 ? UINT64_MAX : server_rank,
         view_.unproven_peers.contains(record->id.get_prefix())});
  };
  for (const Contact& contact : contacts_) {
    const RecordPtr peer = view_.find_peer(contact.record->id);
    if (!contact.has_failed) add_candidate(peer ? peer : contact.record, contact.is_bootstrap);
  }
  Random& random = view_.context.random;
  for (const RecordPtr& peer : view_.table.get_index().sample_dialable(random, kPeerSampleSize))
    add_candidate(peer, false);
  const AddressRange siblings = view_.table.get_sibling_range();
  for (const uint64_t id_prefix : view_.table.get_index().get_id_prefixes({})) {
    // A peer in a bucket is a server with connections to the witnesses of its section.
    if (view_.is_reserved_witness(id_prefix) || !siblings.contains(id_prefix))
      add_candidate(view_.find_peer(id_prefix), false);
  }
  std::ranges::shuffle(candidates, random);
  return candidates;
}

Task<Result<wire::ListContactsResponse>> SeedList::list_contacts(
    const wire::ListContactsRequest& request, IncomingRequest& incoming) {
  adopt_dialled_address(request, incoming);
  Random& random = view_.context.random;
  auto records = view_.table.get_index().sample_dialable(random, kSampleSize);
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
std::vector<RecordPtr> SeedList::select_sources(bool uses_v4, bool spares_witnesses) {
  const Transport& transport = view_.context.transport;
  std::vector<Contact> sources = contacts_;
  // Initial nodes depend on a bootstrap node's introductions. All other nodes spare it.
  const bool is_initial_node =
      view_.table.get_peer_count() == 0 && list_usable_records().size() < kSampleSize;
  for (RecordPtr& peer :
       view_.table.get_index().sample_dialable(view_.context.random, kSampleSize)) {
    sources.push_back({std::move(peer)});
  }
  if (spares_witnesses) {
    const auto get_rank = [&](const Contact& contact) { return get_call_rank(*contact.record); };
    // A witness that is marked as failed may only be cut off.
    std::erase_if(sources, [&](const Contact& contact) {
      return contact.has_failed && get_rank(contact) > 0;
    });
    std::ranges::sort(sources, {}, get_rank);
    const size_t uncontacted_count = std::ranges::count_if(sources, get_rank);
    sources.resize(sources.size() - std::min(uncontacted_count, kSparedWitnessCount));
  }
  std::ranges::shuffle(sources, view_.context.random);
  // A transport thread must not change the order during the sort.
  std::set<PublicKey> connected_keys;
  for (const Contact& contact : sources) {
    if (transport.is_connected(contact.record->key)) connected_keys.insert(contact.record->key);
  }
  std::ranges::sort(sources, {}, [&](const Contact& contact) {
    // Failed contacts stay in random order, so that repeated fetches try all of them.
    if (contact.has_failed) return std::tuple(true, true, true, true, true, uint64_t{0});
    // A sibling lists mostly siblings, which a member has contacted and cannot use as witnesses.
    return std::tuple(false, contact.record->endpoint.address.is_v4() != uses_v4,
                      contact.is_bootstrap != is_initial_node,
                      !connected_keys.contains(contact.record->key),
                      view_.table.is_sibling(*contact.record), get_call_rank(*contact.record));
  });
  std::vector<RecordPtr> records;
  for (Contact& source : sources) {
    const bool is_new = std::ranges::count(records, source.record->id, &NodeRecord::id) == 0;
    if (is_new && records.size() < kSourceCount) records.push_back(std::move(source.record));
  }
  return records;
}

Task<Result<>> SeedList::fetch_contacts(bool spares_witnesses) {
  return fetch_from_any(select_sources(true, spares_witnesses));
}

Task<Result<>> SeedList::visit_bootstrap_node() { return fetch_from_any({}); }

Task<bool> SeedList::confirm_own_address(IpAddress address) {
  std::vector<RecordPtr> sources = select_sources(address.is_v4(), false);
  size_t missing_count = std::min<size_t>(sources.size(), 2);
  std::vector<Task<Result<>>> attempts;
  attempts.reserve(sources.size());
  for (RecordPtr& source : sources)
    attempts.push_back(count_observer(std::move(source), address, missing_count));
  if (attempts.empty()) co_return false;
  co_return (co_await run_hedged(view_.context.loop, kSeedHedgeDelay, std::move(attempts)))
      .has_value();
}

Task<Result<>> SeedList::count_observer(RecordPtr record, IpAddress address,
                                        size_t& missing_count) {
  CO_ASSIGN_OR_RETURN(const IpAddress observed, co_await fetch_from_node(std::move(record)));
  if (observed == address && --missing_count == 0) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "too few nodes see this one at {}",
                       address.to_text());
}

// IPv4 comes first, because the node advertises the address that it is seen at, and not every peer
// can dial IPv6.
Task<Result<>> SeedList::fetch_from_any(std::vector<RecordPtr> sources) {
  std::vector<Task<Result<IpAddress>>> attempts;
  attempts.reserve(sources.size() + 2 * view_.context.network.bootstrap_endpoints.size());
  for (RecordPtr& record : sources) attempts.push_back(fetch_from_node(std::move(record)));
  for (const bool uses_v4 : {true, false}) {
    for (HostPort& host : dht::shuffle_bootstrap_hosts(view_.context)) {
      attempts.push_back(fetch_from_host(std::move(host), uses_v4));
    }
  }
  last_failure_ = "no other node is known";
  if (!attempts.empty()) {
    if (co_await run_hedged(view_.context.loop, kSeedHedgeDelay, std::move(attempts))) co_return {};
  }
  co_return make_error(ErrorCode::kNetworkUnreachable, "{}", last_failure_);
}

Task<Result<IpAddress>> SeedList::fetch_from_node(RecordPtr record) {
  auto observed = co_await fetch_from(get_destination(*record));
  if (!observed) set_failure(record->id, 0s);
  co_return observed;
}

Task<Result<IpAddress>> SeedList::fetch_from_host(HostPort host, bool uses_v4) {
  const auto endpoints = co_await view_.context.transport.resolve_host(host);
  if (!endpoints) last_failure_ = endpoints.error().message;
  for (const Endpoint& endpoint : endpoints.value_or(std::vector<Endpoint>())) {
    if (endpoint == view_.get_own_record()->endpoint || endpoint.address.is_v4() != uses_v4)
      continue;
    Destination destination{endpoint, std::nullopt};
    if (auto observed = co_await fetch_from(std::move(destination))) co_return observed;
  }
  co_return make_error(ErrorCode::kNetworkUnreachable, "{} did not answer", host.to_text());
}

Task<Result<IpAddress>> SeedList::fetch_from(Destination destination, bool may_repeat) {
  wire::ListContactsRequest request;
  request.set_sender_record(view_.get_own_record()->encoded);
  request.set_dialled_address(destination.endpoint.address.to_bytes());
  Transport& transport = view_.context.transport;
  const bool is_dial = !transport.get_last_contact_time(destination.endpoint.address);
  const TimePoint start_time = view_.get_time();
  Message message{request.SerializeAsString(), {}};
  const auto result = co_await transport.call(destination, Rpc<wire::ListContactsRequest>::kMethod,
                                              std::move(message), {.timeout = kProbeTimeout});
  if (!result) {
    last_failure_ = result.error().message;
    co_return std::unexpected(result.error());
  }
  if (is_dial)
    view_.health.record_dial(destination.endpoint.address, view_.get_time() - start_time);
  CO_ASSIGN_OR_RETURN(const auto response,
                      parse_message<wire::ListContactsResponse>(result->message.body));
  CO_ASSIGN_OR_RETURN(
      RecordPtr responder,
      dht::verify_record_of(view_.context, response.responder_record(), result->peer_key));
  for (RecordPtr& record : dht::verify_records(view_.context, response.records(), kSampleSize)) {
    add_contact(std::move(record));
  }
  Contact* contact = add_contact(std::move(responder));
  if (contact == nullptr)
    co_return make_error(ErrorCode::kWrongPeer, "the responder is this node, or is revoked");
  contact->is_bootstrap |= !destination.key;
  contact->has_failed = contact->record->is_relayed();
  if (!destination.key &&
      contact->record->endpoint.address.is_v4() != destination.endpoint.address.is_v4())
    on_other_address_family(contact->record);
  const IpAddress observed =
      IpAddress::from_bytes(response.observed_address()).value_or(IpAddress());
  // The responder introduces this node only by a record with the address that it sees.
  if (may_repeat && guess_own_address(observed, destination.endpoint.address))
    std::ignore = co_await fetch_from(destination, false);
  co_return observed;
}

// A caller need not be a node that this one has chosen, so it can supply only the first guess. A
// bootstrap node also calls itself, at whatever address its host's own name has there.
void SeedList::adopt_dialled_address(const wire::ListContactsRequest& request,
                                     const IncomingRequest& incoming) {
  const RecordPtr own_record = view_.get_own_record();
  const auto address = IpAddress::from_bytes(request.dialled_address());
  if (address && own_record->endpoint.address.is_unspecified() &&
      incoming.peer_key != own_record->key &&
      view_.identify_node(request.sender_record(), incoming.peer_key)) {
    guess_own_address(*address, incoming.peer_endpoint.address);
  }
}

// The guess lets initial nodes reach each other. The self-check confirms or replaces it before the
// record gets positions.
bool SeedList::guess_own_address(const IpAddress& address, const IpAddress& reporter_address) {
  const RecordPtr own_record = view_.get_own_record();
  const IpAddress& old_address = own_record->endpoint.address;
  if (!guesses_address_ || own_record->state != NodeState::kProbing || address.is_unspecified() ||
      address == old_address || is_rewritten_source(address, reporter_address) ||
      (old_address.is_v4() && !old_address.is_unspecified() && !address.is_v4())) {
    return false;
  }
  view_.own.set_route({address, own_record->endpoint.port}, {});
  return true;
}

}  // namespace larkspur::membership
