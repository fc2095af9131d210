#pragma once

#include "common/core/result.hpp"
#include "common/core/signature.hpp"
#include "common/protocol/network_config.hpp"
#include "wire/signed.pb.h"

namespace larkspur {

// Parses a message or statement without verifying any signature.
template <typename Message>
Result<Message> parse_message(std::string_view bytes) {
  Message message;
  if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return message;
  return make_error(ErrorCode::kProtocolError, "malformed {}", message.GetTypeName());
}

// Signs and verifies the statements of one network. A signature covers the statement's type and the
// network id, so it is valid for no other type or network. Copyable and thread-safe.
class StatementCodec {
 public:
  StatementCodec(const SignatureScheme& scheme, const NetworkConfig& network)
      : scheme_(&scheme), network_id_(network.id), ledger_key_(network.ledger_key) {}

  wire::Signed sign(const KeyPair& key_pair, const google::protobuf::MessageLite& statement) const;

  template <typename Statement>
  Result<Statement> verify(const PublicKey& signer, const wire::Signed& envelope) const {
    RETURN_IF_ERROR(verify_envelope(signer, Statement::default_instance(), envelope));
    return parse_message<Statement>(envelope.body());
  }

  template <typename Statement>
  Result<Statement> verify_from_ledger(const wire::Signed& envelope) const {
    return verify<Statement>(ledger_key_, envelope);
  }

  // Returns the price paid, or kInvalidProof unless the ledger signed `proof` for `address`.
  Result<Amount> verify_payment_proof(const wire::Signed& proof, const ChunkAddress& address) const;

  // Returns the exact bytes that the signature of a statement of the type of `prototype` covers.
  std::string get_signed_bytes(const google::protobuf::MessageLite& prototype,
                               std::string_view body) const;

 private:
  Result<> verify_envelope(const PublicKey& signer, const google::protobuf::MessageLite& prototype,
                           const wire::Signed& envelope) const;

  const SignatureScheme* scheme_;
  NetworkId network_id_;
  PublicKey ledger_key_;
};

}  // namespace larkspur
