#include "common/protocol/signing.hpp"

namespace larkspur {

wire::Signed StatementCodec::sign(const KeyPair& key_pair,
                                  const google::protobuf::MessageLite& statement) const {
  wire::Signed envelope;
  envelope.set_body(statement.SerializeAsString());
  envelope.set_signature(
      scheme_->sign_message(key_pair, get_signed_bytes(statement, envelope.body())));
  return envelope;
}

Result<Amount> StatementCodec::verify_payment_proof(const wire::Signed& proof,
                                                    const ChunkAddress& address) const {
  const auto statement = verify_from_ledger<wire::PaymentProof>(proof);
  if (statement && statement->address() == address.get_view()) return Amount{statement->price()};
  return make_error(ErrorCode::kInvalidProof, "the payment proof is not the ledger's for chunk {}",
                    address.to_hex());
}

std::string StatementCodec::get_signed_bytes(const google::protobuf::MessageLite& prototype,
                                             std::string_view body) const {
  std::string bytes = prototype.GetTypeName();
  bytes.push_back('\0');
  bytes.append(network_id_.get_view()).append(body);
  return bytes;
}

Result<> StatementCodec::verify_envelope(const PublicKey& signer,
                                         const google::protobuf::MessageLite& prototype,
                                         const wire::Signed& envelope) const {
  // Unsigned extra fields would let a relay inflate a statement that others store and forward.
  constexpr size_t kMaxFramingSize = 8;
  if (envelope.ByteSizeLong() <=
          envelope.body().size() + envelope.signature().size() + kMaxFramingSize &&
      scheme_->verify_signature(signer, get_signed_bytes(prototype, envelope.body()),
                                envelope.signature())) {
    return {};
  }
  return make_error(ErrorCode::kInvalidSignature, "{} is not signed by key {}",
                    prototype.GetTypeName(), signer.to_hex());
}

}  // namespace larkspur
