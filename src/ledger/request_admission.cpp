#include "ledger/request_admission.hpp"

#include "core/scope_exit.hpp"
#include "ledger/sql/transaction_queue.hpp"

namespace larkspur::ledger {
namespace {

// The rest of each queue remains for the administrator, the audits and the census.
constexpr size_t kSlotCount = sql::TransactionQueue::kMaxQueueLength * 3 / 4;
constexpr size_t kSubnetShareDivisor = 8;
// One key leaves most of its subnet's share to the others.
constexpr size_t kMaxCountPerKey = 64;

}  // namespace

Task<Result<Message>> RequestAdmission::handle_request(IncomingRequest& request) {
  const auto subnet = subnet_counts_.try_emplace(request.peer_endpoint.address.get_subnet()).first;
  const auto key = key_counts_.try_emplace(request.peer_key).first;
  const bool is_admitted = key->second < kMaxCountPerKey &&
                           subnet->second * kSubnetShareDivisor + total_count_ < kSlotCount;
  ++total_count_;
  ++subnet->second;
  ++key->second;
  const ScopeExit release([&] {
    --total_count_;
    if (--subnet->second == 0) subnet_counts_.erase(subnet);
    if (--key->second == 0) key_counts_.erase(key);
  });
  if (!is_admitted)
    co_return make_busy_error("the caller's key or subnet has too many requests in progress");
  co_return co_await inner_.handle_request(request);
}

}  // namespace larkspur::ledger
