#include "ledger/services/node_registry.hpp"

#include "common/rpc/inspection_rpc.hpp"
#include "ledger/accounting/epochs.hpp"
#include "ledger/accounting/invitations.hpp"
#include "ledger/accounting/nodes.hpp"
#include "ledger/accounting/sanctions.hpp"

namespace larkspur::ledger {
namespace {

constexpr Duration kRevocationPollInterval = 5s;
constexpr CallOptions kExchangeOptions{.timeout = 5s};

// Encrypts or decrypts, so that nobody can tell which nodes share an invitation. 0 stays 0.
uint64_t seal_invitation_prefix(const Context& context, const PublicKey& key, uint64_t value) {
  if (value == 0) return 0;
  return value ^
         compute_hmac(context.key_pair.seed.get_view(), "invitation" + key.to_bytes()).get_prefix();
}

Result<accounting::Registration> verify_registration(const Context& context,
                                                     const wire::Signed& envelope) {
  ASSIGN_OR_RETURN(const auto certificate, verify_certificate(context.get_codec(), envelope));
  ASSIGN_OR_RETURN(const auto body, parse_message<wire::Certificate>(envelope.body()));
  return accounting::Registration{
      certificate.id,
      certificate.key,
      certificate.payout_account,
      certificate.position_limit,
      "",
      body.sequence(),
      seal_invitation_prefix(context, certificate.key, body.sealed_invitation())};
}

}  // namespace

NodeRegistry::NodeRegistry(const Context& context, RpcServer& server)
    : context_(context), registrations_(context) {
  server.add_method(this, &NodeRegistry::register_node);
  server.add_method(this, &NodeRegistry::get_earnings);
  server.add_method(this, &NodeRegistry::report_departure);
  server.add_method(this, &NodeRegistry::list_revocations);
}

Task<Result<SignerMap>> NodeRegistry::find_signers(std::vector<NodeId> ids) {
  std::vector<NodeId> uncached_ids;
  std::ranges::copy_if(ids, std::back_inserter(uncached_ids),
                       [&](const NodeId& id) { return !signers_.contains(id); });
  if (!uncached_ids.empty()) {
    CO_ASSIGN_OR_RETURN(
        const auto registrations,
        co_await context_.read_database(accounting::find_registrations, std::move(uncached_ids)));
    for (const accounting::Registration& node : registrations) signers_[node.id] = node;
  }
  const NetworkParameters& parameters = context_.get_parameters();
  SignerMap signers;
  for (const NodeId& id : ids) {
    const auto signer = signers_.find(id);
    if (signer == signers_.end() || !may_attest(id)) continue;
    NodeRecord& record =
        signers[id] = {.id = id, .key = signer->second.key, .slot_count = parameters.slot_count};
    const size_t band_count =
        std::min(count_allowed_bands(signer->second.position_limit), parameters.max_position_count);
    record.set_bands(
        {.active_mask = make_position_mask(band_count), .section_depth = parameters.section_depth});
  }
  co_return signers;
}

Task<Result<>> NodeRegistry::adopt_certificates(std::vector<RecordPtr> records) {
  std::vector<NodeId> ids;
  ids.reserve(records.size());
  for (const RecordPtr& record : records) ids.push_back(record->id);
  // Not from `signers_`, which outlives the rows that a database loses.
  CO_ASSIGN_OR_RETURN(
      auto known, co_await context_.read_database(accounting::find_registrations, std::move(ids)));
  std::ranges::sort(known, {}, &accounting::Registration::id);
  std::vector<accounting::Registration> unknown;
  for (const RecordPtr& record : records) {
    if (std::ranges::binary_search(known, record->id, {}, &accounting::Registration::id)) continue;
    CO_ASSIGN_OR_RETURN(const auto certificate, extract_certificate(*record));
    CO_ASSIGN_OR_RETURN(unknown.emplace_back(), verify_registration(context_, certificate));
  }
  if (unknown.empty()) co_return {};
  co_return co_await context_.write_database(accounting::recover_registrations, std::move(unknown),
                                             context_.get_unix_seconds());
}

Task<Result<>> NodeRegistry::exchange_certificate(RecordPtr node) {
  CO_ASSIGN_OR_RETURN(
      const auto registrations,
      co_await context_.write_database(accounting::find_registrations, std::vector{node->id}));
  if (registrations.empty()) {
    co_return make_error(ErrorCode::kNotFound, "node {} is not registered", node->id.to_hex());
  }
  const accounting::Registration& recorded = registrations.front();
  wire::GetUsageRequest request;
  if (recorded.certificate_sequence > 0)
    *request.mutable_certificate() = sign_certificate(recorded);
  CO_ASSIGN_OR_RETURN(
      const auto reply,
      co_await call_rpc(context_.transport, get_destination(*node), request, kExchangeOptions));
  if (!reply.body.has_certificate()) co_return {};
  CO_ASSIGN_OR_RETURN(const auto stored, verify_registration(context_, reply.body.certificate()));
  if (stored.certificate_sequence <= recorded.certificate_sequence) co_return {};
  co_return co_await context_.write_database(accounting::recover_payout_account, stored);
}

Task<Result<>> NodeRegistry::adopt_revocations(RecordPtr node) {
  CO_RETURN_IF_ERROR(co_await load_revocations());
  wire::ListRevocationsRequest request;
  do {
    request.set_after_sequence(revocations_.size());
    CO_ASSIGN_OR_RETURN(const auto reply,
                        co_await call_rpc(context_.transport, get_destination(*node), request));
    std::vector<wire::Revocation> revocations;
    for (const wire::Signed& envelope : reply.body.revocations()) {
      CO_ASSIGN_OR_RETURN(revocations.emplace_back(),
                          context_.get_codec().verify_from_ledger<wire::Revocation>(envelope));
    }
    if (revocations.empty()) break;
    CO_RETURN_IF_ERROR(
        co_await context_.write_database(accounting::recover_sanctions, std::move(revocations)));
    CO_RETURN_IF_ERROR(co_await load_revocations());
  } while (revocations_.size() > request.after_sequence());
  co_return {};
}

Task<Result<>> NodeRegistry::load_revocations() {
  const size_t known_count = revocations_.size();
  CO_ASSIGN_OR_RETURN(auto entries,
                      co_await context_.read_database(accounting::list_sanctions,
                                                      std::max<size_t>(known_count, 1) - 1));
  // The database has lost entries that this process has signed.
  if (entries.empty() && known_count > 0) {
    for (const wire::Signed& envelope : revocations_) {
      CO_ASSIGN_OR_RETURN(entries.emplace_back(), parse_message<wire::Revocation>(envelope.body()));
    }
    co_return co_await context_.write_database(accounting::recover_sanctions, std::move(entries));
  }
  if (entries.empty() || entries.back().sequence() == known_count) co_return {};
  CO_ASSIGN_OR_RETURN(entries,
                      co_await context_.write_database(accounting::list_sanctions, known_count));
  for (const wire::Revocation& entry : entries) {
    // A concurrent call may have added some of them.
    if (!sanctions_.apply(entry)) continue;
    revocations_.push_back(context_.get_codec().sign(context_.key_pair, entry));
  }
  co_return {};
}

Task<> NodeRegistry::follow_revocations() {
  while (true) {
    std::ignore = co_await load_revocations();
    co_await sleep_for(context_.loop, kRevocationPollInterval);
  }
}

Task<Result<wire::RegisterNodeResponse>> NodeRegistry::register_node(
    const wire::RegisterNodeRequest& request, IncomingRequest& incoming) {
  CO_RETURN_IF_ERROR(registrations_.admit_request(incoming.peer_endpoint.address));
  CO_ASSIGN_OR_RETURN(const auto account_key,
                      parse_id<PublicKey>(request.payout_account(), "payout_account"));
  std::string installation_id = request.installation_id();
  if (!installation_id.empty()) {
    CO_RETURN_IF_ERROR(parse_id<Digest>(installation_id, "installation_id"));
    // Bytes 8 to 15 depend only on settings, which other machines can share.
    const Digest hash =
        compute_sha256({installation_id.substr(8, 8), incoming.peer_endpoint.address.to_text()});
    installation_id.replace(8, 8, hash.get_view().substr(0, 8));
  }
  const PublicKey key = incoming.peer_key;
  accounting::Registration registration{
      compute_node_id(key, derive_salt(key)),
      key,
      {account_key},
      static_cast<uint32_t>(context_.get_parameters().max_position_count),
      installation_id};
  registration.is_implicit = request.is_implicit();
  if (request.position_count() > 0) registration.position_limit = request.position_count();
  CO_ASSIGN_OR_RETURN(registration,
                      co_await context_.write_database(
                          accounting::register_node, registration,
                          accounting::compute_invitation_id(request.invitation_token()),
                          context_.get_parameters(), context_.get_unix_seconds()));
  wire::RegisterNodeResponse response;
  *response.mutable_certificate() = sign_certificate(registration);
  co_return response;
}

wire::Signed NodeRegistry::sign_certificate(const accounting::Registration& registration) const {
  wire::Certificate certificate;
  certificate.set_public_key(registration.key.to_bytes());
  certificate.set_salt(derive_salt(registration.key));
  certificate.set_payout_account(registration.payout_account.key.to_bytes());
  certificate.set_position_limit(registration.position_limit);
  certificate.set_sequence(registration.certificate_sequence);
  certificate.set_sealed_invitation(
      seal_invitation_prefix(context_, registration.key, registration.invitation_prefix));
  return context_.get_codec().sign(context_.key_pair, certificate);
}

Task<Result<wire::GetEarningsResponse>> NodeRegistry::get_earnings(
    const wire::GetEarningsRequest& request, IncomingRequest& incoming) {
  const NodeId id = compute_node_id(incoming.peer_key, derive_salt(incoming.peer_key));
  CO_ASSIGN_OR_RETURN(auto response, co_await context_.read_database(accounting::get_earnings, id));
  response.set_is_revoked(is_revoked(id));
  if (context_.log.has_quorum()) {
    response.set_is_log_replica(std::ranges::any_of(
        context_.log.get_writer().get_status().replicas,
        [&](const auto& status) { return status.replica.key == incoming.peer_key; }));
  }
  constexpr uint32_t kMaxPaddingSize = 500 * kKiB;
  if (!is_revoked(id) && !response.payout_account().empty())
    response.mutable_padding()->resize(std::min(request.response_padding_size(), kMaxPaddingSize));
  co_return response;
}

Task<Result<wire::ReportDepartureResponse>> NodeRegistry::report_departure(
    const wire::ReportDepartureRequest& request, IncomingRequest& incoming) {
  const NodeId id = compute_node_id(incoming.peer_key, derive_salt(incoming.peer_key));
  CO_RETURN_IF_ERROR(
      co_await context_.write_database(accounting::record_departure, id, !request.has_returned()));
  co_return wire::ReportDepartureResponse();
}

Task<Result<wire::ListRevocationsResponse>> NodeRegistry::list_revocations(
    const wire::ListRevocationsRequest& request, IncomingRequest& /*incoming*/) {
  wire::ListRevocationsResponse response;
  for (uint64_t index = request.after_sequence();
       index < revocations_.size() && response.revocations_size() < accounting::kPageSize;
       ++index) {
    *response.add_revocations() = revocations_[index];
  }
  co_return response;
}

std::string NodeRegistry::derive_salt(const PublicKey& key) const {
  return compute_hmac(context_.key_pair.seed.get_view(), "salt" + key.to_bytes()).to_bytes();
}

}  // namespace larkspur::ledger
