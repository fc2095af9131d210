#include "ledger/services/roster_copy.hpp"

#include "common/core/hash.hpp"
#include "common/core/keystream.hpp"
#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/team_rpc.hpp"
#include "ledger/services/catalog_proof.hpp"

namespace larkspur::ledger {
namespace {

constexpr CallOptions kFetchOptions{.timeout = 30s,
                                    .priority = Priority::kBackground,
                                    .max_response_payload_size = kMaxPayloadSize};

// Encrypts or decrypts. The nonce depends on the plaintext, so all members store the same chunk.
std::string apply_copy_cipher(const Context& context, std::string_view nonce, std::string bytes) {
  const Digest key =
      compute_hmac(context.key_pair.seed.get_view(), "roster copy key" + std::string(nonce));
  apply_keystream(CipherKey{key.bytes}, bytes, bytes.data());
  return bytes;
}

}  // namespace

Task<Result<>> add_roster_copy(const Context& context, accounting::Credential credential,
                               uint32_t variant, wire::GetTeamResponse& response) {
  if (variant >= kRosterCopyVariantCount) {
    co_return make_error(ErrorCode::kInvalidArgument, "copy_variant is {}, expected less than {}",
                         variant, kRosterCopyVariantCount);
  }
  CO_ASSIGN_OR_RETURN(auto copy,
                      co_await context.read_database(accounting::prepare_roster_copy, credential,
                                                     context.get_parameters().price_floor));
  if (!copy) co_return {};
  const std::string plaintext = copy->envelope.SerializeAsString();
  const std::string nonce =
      compute_hmac(context.key_pair.seed.get_view(), "roster copy nonce" + plaintext).to_bytes();
  response.set_roster_copy(nonce + apply_copy_cipher(context, nonce, plaintext) +
                           static_cast<char>(variant));
  copy->record.address = compute_chunk_address(response.roster_copy());
  *response.mutable_copy_proof() = sign_catalog_proof(context, copy->record);
  co_return {};
}

Task<Result<>> recover_roster(const Context& context, const NodeRecord& node,
                              accounting::OwnedRecord copy) {
  CO_ASSIGN_OR_RETURN(const accounting::StoredRoster stored,
                      co_await context.read_database(accounting::read_roster, copy.owner.account));
  if (stored.roster.version() >= copy.roster_version) co_return {};
  wire::FetchChunkRequest request;
  request.set_address(copy.address.to_bytes());
  const auto reply =
      co_await call_rpc(context.transport, get_destination(node), request, kFetchOptions);
  if (!reply || compute_chunk_address(reply->payload.get_bytes()) != copy.address) co_return {};
  std::string_view bytes = reply->payload.get_bytes();
  bytes.remove_suffix(1);
  CO_ASSIGN_OR_RETURN(const auto envelope, parse_message<wire::Signed>(apply_copy_cipher(
                                               context, bytes.substr(0, Digest::kSize),
                                               std::string(bytes.substr(Digest::kSize)))));
  co_return co_await context.write_database(accounting::adopt_roster, context.get_codec(),
                                            envelope);
}

}  // namespace larkspur::ledger
