#include "node/services/attester.hpp"

#include "common/protocol/agreement.hpp"

namespace larkspur::node {
namespace {

wire::Attestation make_empty_attestation(const ServiceContext& context) {
  wire::Attestation attestation;
  attestation.set_record(context.membership.get_own_record()->encoded);
  context.advertise_credit(attestation);
  return attestation;
}

}  // namespace

Task<Result<wire::Attestation>> Attester::create_attestation(AttestationQuery query) {
  const Result<std::string> encoded_proof =
      co_await context_.replicator.verify_stored_chunk(query.address);
  if (!encoded_proof) {
    // A disk that cannot answer now could not store the chunk either.
    const ErrorCode code = encoded_proof.error().code;
    if (code == ErrorCode::kBusy || code == ErrorCode::kTimeout) {
      co_return std::unexpected(encoded_proof.error());
    }
    co_return sign_quote(query);
  }
  CO_ASSIGN_OR_RETURN(auto proof, parse_message<wire::Signed>(*encoded_proof));
  CO_ASSIGN_OR_RETURN(const auto payment, parse_message<wire::PaymentProof>(proof.body()));
  CO_ASSIGN_OR_RETURN(wire::Attestation attestation, sign_receipt(query, {payment.price()}));
  *attestation.mutable_proof() = std::move(proof);
  co_return attestation;
}

Result<wire::Attestation> Attester::sign_receipt(const AttestationQuery& query, Amount price) {
  RETURN_IF_ERROR(check_attestation(query.address, query.beacon));
  wire::Receipt receipt;
  receipt.set_address(query.address.to_bytes());
  receipt.set_nonce(query.nonce);
  receipt.set_node_id(context_.identity.id.to_bytes());
  receipt.set_price(price.value);

  ++context_.statistics.receipt_count;
  wire::Attestation attestation = make_empty_attestation(context_);
  *attestation.mutable_receipt() = context_.get_codec().sign(context_.identity.key_pair, receipt);
  return attestation;
}

Result<wire::Attestation> Attester::sign_quote(const AttestationQuery& query) {
  const Result<> space = context_.replicator.check_free_space();
  const bool is_refusal =
      !space && query.accepts_refusal && space.error().code == ErrorCode::kNetworkFull;
  ASSIGN_OR_RETURN(const AttestationInputs inputs,
                   check_attestation(query.address, query.beacon, is_refusal));
  if (!space && !is_refusal) return std::unexpected(space.error());
  wire::Quote quote;
  quote.set_address(query.address.to_bytes());
  quote.set_node_id(context_.identity.id.to_bytes());
  quote.set_is_refusal(is_refusal);
  quote.set_price(
      (space ? context_.replicator.get_price() : context_.get_parameters().price_ceiling).value);
  quote.set_expiry_unix_time_s(inputs.ledger_unix_time_s + kQuoteLifetime / 1s);
  for (const RecordPtr& member : inputs.members) quote.add_group(member->id.to_bytes());

  ++context_.statistics.quote_count;
  wire::Attestation attestation = make_empty_attestation(context_);
  *attestation.mutable_quote() = context_.get_codec().sign(context_.identity.key_pair, quote);
  return attestation;
}

Result<Attester::AttestationInputs> Attester::check_attestation(const ChunkAddress& address,
                                                                const wire::Signed& envelope,
                                                                bool is_refusal) {
  ASSIGN_OR_RETURN(const wire::Beacon beacon, verify_beacon(envelope));
  ASSIGN_OR_RETURN(Placement placement, context_.replicator.check_attestation(address, is_refusal));
  const auto distance = compute_distance(*context_.membership.get_own_record(),
                                         address.get_prefix(), PositionSet::kActive);
  if (!distance || !is_plausible_distance(*distance, beacon)) {
    return make_error(ErrorCode::kImplausibleGroup,
                      "this node is too far from chunk {} for a network of {} positions",
                      address.to_hex(), beacon.position_count());
  }
  return AttestationInputs{std::move(placement.members), beacon.unix_time_s()};
}

Result<wire::Beacon> Attester::verify_beacon(const wire::Signed& envelope) {
  if (verified_beacon_ && verified_beacon_->body() == envelope.body()) {
    return parse_message<wire::Beacon>(envelope.body());
  }
  ASSIGN_OR_RETURN(auto beacon, context_.get_codec().verify_from_ledger<wire::Beacon>(envelope));
  verified_beacon_ = envelope;
  return beacon;
}

}  // namespace larkspur::node
