#include "client/source_upload/batch_charges.hpp"

namespace larkspur {

Task<Result<std::map<ChunkAddress, Amount>>> fetch_batch_charges(Job& job, std::string batch_id,
                                                                 std::set<ChunkAddress> addresses) {
  // Without quotes, it pays nothing.
  wire::PayRequest request;
  request.set_batch_id(std::move(batch_id));
  for (const ChunkAddress& address : addresses)
    request.add_chunks()->set_address(address.to_bytes());
  CO_ASSIGN_OR_RETURN(const auto response, co_await job.call_ledger(request));
  if (response.results_size() != request.chunks_size()) {
    co_return make_error(ErrorCode::kProtocolError, "the ledger returned {} results for {} chunks",
                         response.results_size(), request.chunks_size());
  }
  std::map<ChunkAddress, Amount> prices;
  int index = 0;
  for (const ChunkAddress& address : addresses) {
    const wire::PaymentResult& result = response.results(index++);
    if (!result.is_charged()) continue;
    CO_ASSIGN_OR_RETURN(prices[address], job.get_session().get_codec().verify_payment_proof(
                                             result.proof(), address));
  }
  co_return prices;
}

}  // namespace larkspur
