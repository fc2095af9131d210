#pragma once

#include "ledger/accounting/payments.hpp"
#include "protocol/signing.hpp"

namespace larkspur::ledger {

// Converts between a payment and its proof, without loss and deterministically. Copyable and
// thread-safe.
class ProofCodec {
 public:
  ProofCodec(StatementCodec codec, const KeyPair& key_pair) : codec_(codec), key_pair_(key_pair) {}

  wire::Signed sign_proof(const accounting::Payment& payment) const;
  Result<accounting::Payment> verify_proof(const wire::Signed& proof) const;

 private:
  // Encrypts or decrypts, so that nodes cannot tell which chunks have the same payer.
  PublicKey apply_key_stream(PublicKey payer, const ChunkAddress& address,
                             int64_t unix_time_s) const;

  StatementCodec codec_;
  KeyPair key_pair_;
};

}  // namespace larkspur::ledger
