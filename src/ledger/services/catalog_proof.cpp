#include "ledger/services/catalog_proof.hpp"

#include "common/core/hash.hpp"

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

}  // namespace

wire::Signed sign_catalog_proof(const Context& context, const OwnedRecord& record) {
  wire::AccountKey owner;
  owner.set_account(record.owner.account.key.to_bytes());
  owner.set_public_key(record.owner.public_key.to_bytes());
  owner.set_generation(record.owner.generation);
  owner.set_roster_version(record.roster_version);
  owner.set_record_sequence(record.sequence);
  if (record.member) owner.set_member(record.member->key.to_bytes());
  owner.set_is_roster_copy(record.is_roster_copy);
  const std::string nonce = context.random.generate_bytes(kNonceSize);
  wire::PaymentProof proof;
  proof.set_address(record.address.to_bytes());
  proof.set_unix_time_s(context.get_unix_seconds());
  proof.set_sealed_catalog_owner(nonce +
                                 apply_key_stream(context, nonce, owner.SerializeAsString()));
  return context.get_codec().sign(context.key_pair, proof);
}

Result<OwnedRecord> verify_catalog_proof(const Context& context, const wire::Signed& envelope) {
  ASSIGN_OR_RETURN(const auto proof,
                   context.get_codec().verify_from_ledger<wire::PaymentProof>(envelope));
  const std::string nonce = proof.sealed_catalog_owner().substr(0, kNonceSize);
  ASSIGN_OR_RETURN(const auto owner,
                   parse_message<wire::AccountKey>(apply_key_stream(
                       context, nonce, proof.sealed_catalog_owner().substr(nonce.size()))));
  OwnedRecord record{.owner = {.generation = owner.generation()},
                     .roster_version = owner.roster_version(),
                     .sequence = owner.record_sequence(),
                     .is_roster_copy = owner.is_roster_copy()};
  if (const auto member_key = PublicKey::from_bytes(owner.member())) record.member = {*member_key};
  ASSIGN_OR_RETURN(record.owner.account.key, parse_id<PublicKey>(owner.account(), "account"));
  ASSIGN_OR_RETURN(record.owner.public_key, parse_id<PublicKey>(owner.public_key(), "public_key"));
  ASSIGN_OR_RETURN(record.address, parse_id<ChunkAddress>(proof.address(), "address"));
  return record;
}

}  // namespace larkspur::ledger
