#include "common/dht/revocation_list.hpp"

namespace larkspur::dht {

wire::ListRevocationsRequest RevocationList::make_request() const {
  wire::ListRevocationsRequest request;
  request.set_after_sequence(envelopes_.size());
  return request;
}

bool RevocationList::extend_list(
    const google::protobuf::RepeatedPtrField<wire::Signed>& envelopes) {
  const size_t old_size = envelopes_.size();
  for (const wire::Signed& envelope : envelopes) {
    const auto revocation = codec_.verify_from_ledger<wire::Revocation>(envelope);
    if (!revocation) break;
    if (sanctions_.apply(*revocation)) envelopes_.push_back(envelope);
  }
  return envelopes_.size() > old_size;
}

Task<Result<>> RevocationList::fetch_from_ledger(LedgerClient& ledger, Duration timeout) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto response, co_await ledger.call(make_request(), timeout));
    if (!extend_list(response.revocations())) co_return {};
  }
}

}  // namespace larkspur::dht
