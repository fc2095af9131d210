#include "common/protocol/chunk_store.hpp"

#include "common/protocol/signing.hpp"

namespace larkspur {

int64_t get_payment_time(std::string_view proof) {
  const auto envelope = parse_message<wire::Signed>(proof).value_or(wire::Signed());
  const auto body = parse_message<wire::PaymentProof>(envelope.body());
  return body ? std::max<int64_t>(body->unix_time_s(), 0) : 0;
}

}  // namespace larkspur
