#include "ledger/services/catalog_service.hpp"

#include "common/core/hash.hpp"
#include "ledger/accounting/catalog.hpp"
#include "ledger/accounting/catalog_leases.hpp"
#include "ledger/accounting/node_scan.hpp"
#include "ledger/services/catalog_proof.hpp"
#include "ledger/services/roster_copy.hpp"

namespace larkspur::ledger {
namespace {

using accounting::OwnedRecord;

constexpr Duration kRecoveryCacheDuration = 1s;

}  // namespace

CatalogService::CatalogService(const Context& context, RpcServer& server) : context_(context) {
  server.add_method(this, &CatalogService::sync_catalog);
  server.add_method(this, &CatalogService::rotate_key);
}

Task<Result<wire::SyncCatalogResponse>> CatalogService::sync_catalog(
    const wire::SyncCatalogRequest& request, IncomingRequest& incoming) {
  // This precedes the transaction, so that a new holder sees all changes of the previous one.
  bool has_lease = true;
  if (request.lease_id() != 0) {
    CO_ASSIGN_OR_RETURN(const auto actor,
                        co_await context_.read_database(
                            accounting::resolve_actor,
                            accounting::Credential::from_request(incoming.peer_key, request)));
    CO_RETURN_IF_ERROR(actor.check_role(wire::TEAM_ROLE_WRITER, "a change of the catalog"));
    const PublicKey catalog_id = actor.is_team() ? actor.account.key : incoming.peer_key;
    CO_ASSIGN_OR_RETURN(
        has_lease, co_await context_.write_unlogged(accounting::update_catalog_lease, catalog_id,
                                                    request.lease_id(), request.releases_lease(),
                                                    context_.get_unix_seconds()));
  }
  // This precedes the transaction too, which so has the records of each node that is scanned.
  CO_ASSIGN_OR_RETURN(const int64_t recovery_unix_time_s, co_await find_incomplete_recovery());
  const Amount floor = context_.get_parameters().price_floor;
  const accounting::TeamSigner signer{context_.get_codec(), context_.key_pair,
                                      context_.get_unix_seconds()};
  auto transaction = request.values().empty() && request.team_ciphertext().empty()
                         ? context_.read_database(accounting::sync_catalog, incoming.peer_key,
                                                  request, signer, floor)
                         : context_.write_database(accounting::sync_catalog, incoming.peer_key,
                                                   request, signer, floor);
  CO_ASSIGN_OR_RETURN(accounting::CatalogSync sync, co_await transaction);
  if (sync.first_record) {
    *sync.response.mutable_proof() = sign_catalog_proof(context_, *sync.first_record);
    sync.response.set_proof_address(sync.first_record->address.to_bytes());
  }
  sync.response.set_is_lease_refused(!has_lease);
  if (recovery_unix_time_s != 0) {
    sync.response.set_untraced_address(
        compute_hmac(context_.key_pair.seed.get_view(),
                     fmt::format("untraced records {}", recovery_unix_time_s))
            .to_bytes());
  }
  co_return std::move(sync.response);
}

Task<Result<int64_t>> CatalogService::find_incomplete_recovery() {
  const TimePoint now = context_.loop.get_time();
  if (now >= cache_expiry_time_) {
    CO_ASSIGN_OR_RETURN(incomplete_recovery_unix_time_s_,
                        co_await context_.read_database(accounting::find_incomplete_recovery,
                                                        context_.get_parameters().get_majority()));
    cache_expiry_time_ = now + kRecoveryCacheDuration;
  }
  co_return incomplete_recovery_unix_time_s_;
}

Task<Result<wire::RotateKeyResponse>> CatalogService::rotate_key(
    const wire::RotateKeyRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto new_key, parse_id<PublicKey>(request.public_key(), "public_key"));
  CO_ASSIGN_OR_RETURN(const auto acceptance, context_.get_codec().verify<wire::KeyAcceptance>(
                                                 new_key, request.acceptance()));
  CO_ASSIGN_OR_RETURN(const auto account, parse_id<PublicKey>(acceptance.account(), "account"));
  CO_ASSIGN_OR_RETURN(const OwnedRecord record,
                      co_await context_.write_database(
                          accounting::rotate_catalog_key, incoming.peer_key, AccountId{account},
                          new_key, request.catalog_value(), context_.get_parameters().price_floor));
  wire::RotateKeyResponse response;
  *response.mutable_proof() = sign_catalog_proof(context_, record);
  co_return response;
}

Task<Result<>> recover_catalog_records(const Context& context, const NodeRecord& node,
                                       google::protobuf::RepeatedPtrField<wire::Signed>& proofs) {
  const auto catalog_proofs =
      std::partition(proofs.begin(), proofs.end(), [](const wire::Signed& envelope) {
        const auto proof = parse_message<wire::PaymentProof>(envelope.body());
        return !proof || proof->sealed_catalog_owner().empty();
      });
  std::vector<OwnedRecord> records;
  for (auto proof = catalog_proofs; proof != proofs.end(); ++proof) {
    CO_ASSIGN_OR_RETURN(records.emplace_back(), verify_catalog_proof(context, *proof));
  }
  proofs.erase(catalog_proofs, proofs.end());
  if (records.empty()) co_return {};
  for (const OwnedRecord& record : records) {
    if (record.is_roster_copy) CO_RETURN_IF_ERROR(co_await recover_roster(context, node, record));
  }
  co_return co_await context.write_database(accounting::recover_catalog_records,
                                            std::move(records));
}

}  // namespace larkspur::ledger
