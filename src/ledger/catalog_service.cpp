#include "ledger/catalog_service.hpp"

#include "core/hash.hpp"
#include "ledger/accounting/catalog.hpp"
#include "ledger/accounting/catalog_leases.hpp"

namespace larkspur::ledger {
namespace {

using accounting::OwnedRecord;

constexpr size_t kNonceSize = 16;

// Encrypts or decrypts, so that nodes cannot tell which records have the same owner.
std::string apply_key_stream(const Context& context, const std::string& nonce, std::string bytes) {
  std::string key_stream;
  while (key_stream.size() < bytes.size()) {
    key_stream += compute_hmac(context.key_pair.seed.get_view(),
                               fmt::format("catalog owner{}{}", nonce, key_stream.size()))
                      .get_view();
  }
  std::ranges::transform(bytes, key_stream, bytes.begin(), std::bit_xor<char>());
  return bytes;
}

wire::Signed sign_proof(const Context& context, const OwnedRecord& record) {
  wire::AccountKey owner;
  owner.set_account(record.owner.account.key.to_bytes());
  owner.set_public_key(record.owner.public_key.to_bytes());
  owner.set_generation(record.owner.generation);
  owner.set_roster_version(record.roster_version);
  owner.set_record_sequence(record.sequence);
  const std::string nonce = context.random.generate_bytes(kNonceSize);
  wire::PaymentProof proof;
  proof.set_address(record.address.to_bytes());
  proof.set_unix_time_s(context.get_unix_seconds());
  proof.set_sealed_catalog_owner(nonce +
                                 apply_key_stream(context, nonce, owner.SerializeAsString()));
  return context.get_codec().sign(context.key_pair, proof);
}

Result<OwnedRecord> verify_proof(const Context& context, const wire::Signed& envelope) {
  ASSIGN_OR_RETURN(const auto proof,
                   context.get_codec().verify_from_ledger<wire::PaymentProof>(envelope));
  const std::string nonce = proof.sealed_catalog_owner().substr(0, kNonceSize);
  ASSIGN_OR_RETURN(const auto owner,
                   parse_message<wire::AccountKey>(apply_key_stream(
                       context, nonce, proof.sealed_catalog_owner().substr(nonce.size()))));
  OwnedRecord record{.owner = {.generation = owner.generation()},
                     .roster_version = owner.roster_version(),
                     .sequence = owner.record_sequence()};
  ASSIGN_OR_RETURN(record.owner.account.key, parse_id<PublicKey>(owner.account(), "account"));
  ASSIGN_OR_RETURN(record.owner.public_key, parse_id<PublicKey>(owner.public_key(), "public_key"));
  ASSIGN_OR_RETURN(record.address, parse_id<ChunkAddress>(proof.address(), "address"));
  return record;
}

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
    *sync.response.mutable_proof() = sign_proof(context_, *sync.first_record);
    sync.response.set_proof_address(sync.first_record->address.to_bytes());
  }
  sync.response.set_is_lease_refused(!has_lease);
  co_return std::move(sync.response);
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
  *response.mutable_proof() = sign_proof(context_, record);
  co_return response;
}

Task<Result<>> recover_catalog_records(const Context& context,
                                       google::protobuf::RepeatedPtrField<wire::Signed>& proofs) {
  const auto catalog_proofs =
      std::partition(proofs.begin(), proofs.end(), [](const wire::Signed& envelope) {
        const auto proof = parse_message<wire::PaymentProof>(envelope.body());
        return !proof || proof->sealed_catalog_owner().empty();
      });
  std::vector<OwnedRecord> records;
  for (auto proof = catalog_proofs; proof != proofs.end(); ++proof) {
    CO_ASSIGN_OR_RETURN(records.emplace_back(), verify_proof(context, *proof));
  }
  proofs.erase(catalog_proofs, proofs.end());
  if (records.empty()) co_return {};
  co_return co_await context.write_database(accounting::recover_catalog_records,
                                            std::move(records));
}

}  // namespace larkspur::ledger
