#include "client/verify/manifest_source.hpp"

namespace larkspur {
namespace {

constexpr Duration kProbeInterval = 500ms;

}  // namespace

Task<Result<bool>> is_chunk_lost(Job& job, ChunkAddress address) {
  CO_ASSIGN_OR_RETURN(const ChunkProbe probe, co_await job.get_client().probe_chunk(
                                                  address, {}, [](const Error&) { return false; }));
  const bool is_lost = probe.holders.empty();
  co_return is_lost;
}

Task<Result<Payload>> ManifestSource::fetch_chunk(ChunkAddress address) {
  return race(job_.get_loop(), job_.fetch_chunk(address), wait_for_loss(address));
}

Task<Result<Payload>> ManifestSource::wait_for_loss(ChunkAddress address) {
  for (Duration delay = kProbeInterval;; delay *= 2) {
    co_await sleep_for(job_.get_loop(), delay);
    // The probe of a chunk that is only slow would download it again.
    if (co_await job_.get_client().is_chunk_claimed(address)) continue;
    if (co_await is_chunk_lost(job_, address) == true)
      co_return make_error(ErrorCode::kUnavailable, "no node has chunk {}", address.to_hex());
  }
}

}  // namespace larkspur
