#include "ledger/proof_codec.hpp"

#include "core/hash.hpp"

namespace larkspur::ledger {

wire::Signed ProofCodec::sign_proof(const accounting::Payment& payment) const {
  wire::PaymentProof proof;
  proof.set_address(payment.address.to_bytes());
  proof.set_price(payment.price.value);
  proof.set_sealed_payer(
      apply_key_stream(payment.payer.key, payment.address, payment.unix_time_s).to_bytes());
  proof.set_unix_time_s(payment.unix_time_s);
  return codec_.sign(key_pair_, proof);
}

Result<accounting::Payment> ProofCodec::verify_proof(const wire::Signed& proof) const {
  ASSIGN_OR_RETURN(const auto body, codec_.verify_from_ledger<wire::PaymentProof>(proof));
  ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(body.address(), "address"));
  ASSIGN_OR_RETURN(const auto sealed, parse_id<PublicKey>(body.sealed_payer(), "sealed_payer"));
  return accounting::Payment{address,
                             {body.price()},
                             {apply_key_stream(sealed, address, body.unix_time_s())},
                             body.unix_time_s()};
}

PublicKey ProofCodec::apply_key_stream(PublicKey payer, const ChunkAddress& address,
                                       int64_t unix_time_s) const {
  // After a restore an address can be paid again, so it is not a nonce without the time.
  const Digest key_stream = compute_hmac(
      key_pair_.seed.get_view(),
      "payer" + address.to_bytes() + encode_big_endian(static_cast<uint64_t>(unix_time_s)));
  std::ranges::transform(payer.bytes, key_stream.bytes, payer.bytes.begin(), std::bit_xor());
  return payer;
}

}  // namespace larkspur::ledger
