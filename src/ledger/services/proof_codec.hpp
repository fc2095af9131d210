#pragma once

#include "common/protocol/signing.hpp"
#include "ledger/accounting/payments.hpp"

namespace larkspur::ledger {

// Converts between a payment and its proof, without loss and deterministically. Copyable and
// thread-safe.
class ProofCodec {
 public:
  ProofCodec(StatementCodec codec, const KeyPair& key_pair) : codec_(codec), key_pair_(key_pair) {}

  wire::Signed sign_proof(const accounting::Payment& payment) const;
  Result<accounting::Payment> verify_proof(const wire::Signed& proof) const;

 private:
  // Encrypts or decrypts the field `label` of the proof of `payment`. Nodes must neither tell which
  // chunks have the same payer nor learn a tag.
  template <typename Id>
  Id apply_key_stream(std::string_view label, Id value, const accounting::Payment& payment) const;

  StatementCodec codec_;
  KeyPair key_pair_;
};

}  // namespace larkspur::ledger
