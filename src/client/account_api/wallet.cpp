
#include "client/account_api/account.hpp"
#include "client/archive/chunk_list.hpp"

namespace larkspur {
namespace {

constexpr size_t kEvidenceBatchSize = 256;

}  // namespace

Task<Result<wire::OpenAccountResponse>> Account::fetch_balance(Job& job) {
  return job.call_ledger(wire::OpenAccountRequest());
}

Task<Result<wire::ListHistoryResponse>> Account::fetch_history(Job& job, uint64_t after_id) {
  // Unlike ListHistory, OpenAccount fails if a restored ledger lacks the rotation to this key.
  if (after_id == 0 && job.get_secret().rotated_key)
    CO_RETURN_IF_ERROR(co_await fetch_balance(job));
  wire::ListHistoryRequest request;
  request.set_after_id(after_id);
  co_return co_await job.call_ledger(request);
}

Task<Result<>> Account::read_receipts(
    Job& job, std::string upload, std::function<void(std::span<const ChunkEvidence>)> on_batch) {
  CO_ASSIGN_OR_RETURN(LinkPath location, co_await resolve_location(job, std::move(upload)));
  CO_ASSIGN_OR_RETURN(const ChunkList chunks,
                      co_await list_chunks(job.get_loop(), job, std::move(location)));
  uint64_t found_count = 0;
  for (std::span remainder(chunks.addresses); !remainder.empty();) {
    const auto batch = remainder.first(std::min(kEvidenceBatchSize, remainder.size()));
    remainder = remainder.subspan(batch.size());
    CO_ASSIGN_OR_RETURN(const auto found,
                        co_await read_evidence(job.get_state(), {batch.begin(), batch.end()}));
    on_batch(found);
    found_count += found.size();
  }
  if (chunks.manifest_error) co_return std::unexpected(*chunks.manifest_error);
  if (found_count == chunks.addresses.size()) co_return {};
  co_return make_error(ErrorCode::kNotFound,
                       "this home has no receipts for {} of {} chunks; `larkspur put` of the same "
                       "source under the same secret collects them at no cost",
                       chunks.addresses.size() - found_count, chunks.addresses.size());
}

}  // namespace larkspur
