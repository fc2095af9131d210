#include "ledger/services/proof_codec.hpp"

#include "common/core/hash.hpp"

namespace larkspur::ledger {

template <typename Id>
Id ProofCodec::apply_key_stream(std::string_view label, Id value,
                                const accounting::Payment& payment) const {
  // After a restore an address can be paid again, so it is not a nonce without the time.
  const Digest key_stream = compute_hmac(
      key_pair_.seed.get_view(), std::string(label) + payment.address.to_bytes() +
                                     encode_big_endian(static_cast<uint64_t>(payment.unix_time_s)));
  std::ranges::transform(value.bytes, key_stream.bytes, value.bytes.begin(), std::bit_xor());
  return value;
}

wire::Signed ProofCodec::sign_proof(const accounting::Payment& payment) const {
  wire::PaymentProof proof;
  proof.set_address(payment.address.to_bytes());
  proof.set_price(payment.price.value);
  proof.set_sealed_payer(apply_key_stream("payer", payment.payer.key, payment).to_bytes());
  proof.set_unix_time_s(payment.unix_time_s);
  if (payment.tag) proof.set_sealed_tag(apply_key_stream("tag", *payment.tag, payment).to_bytes());
  if (payment.base_address) {
    proof.set_sealed_base_address(
        apply_key_stream("base", *payment.base_address, payment).to_bytes());
  }
  return codec_.sign(key_pair_, proof);
}

Result<accounting::Payment> ProofCodec::verify_proof(const wire::Signed& proof) const {
  ASSIGN_OR_RETURN(const auto body, codec_.verify_from_ledger<wire::PaymentProof>(proof));
  accounting::Payment payment{.price = {body.price()}, .unix_time_s = body.unix_time_s()};
  ASSIGN_OR_RETURN(payment.address, parse_id<ChunkAddress>(body.address(), "address"));
  ASSIGN_OR_RETURN(const auto payer, parse_id<PublicKey>(body.sealed_payer(), "sealed_payer"));
  payment.payer = {apply_key_stream("payer", payer, payment)};
  if (const auto tag = accounting::PaymentTag::from_bytes(body.sealed_tag())) {
    payment.tag = apply_key_stream("tag", *tag, payment);
  }
  if (const auto base_address = ChunkAddress::from_bytes(body.sealed_base_address())) {
    payment.base_address = apply_key_stream("base", *base_address, payment);
  }
  return payment;
}

}  // namespace larkspur::ledger
