#include "ledger/services/request_admission.hpp"

#include "common/core/scope_exit.hpp"
#include "common/rpc/ledger_rpc.hpp"
#include "ledger/sql/transaction_queue.hpp"

namespace larkspur::ledger {
namespace {

// The rest of each queue remains for the administrator, the audits and the census.
constexpr size_t kSlotCount = sql::TransactionQueue::kMaxQueueLength * 3 / 4;
constexpr size_t kReservedSlotCount = sql::TransactionQueue::kMaxQueueLength / 8;
constexpr size_t kSubnetShareDivisor = 8;
// One key leaves most of its subnet's share to the others.
constexpr size_t kMaxCountPerKey = 64;
constexpr Duration kKeyLoadInterval = 30s;

Result<std::set<PublicKey>> list_known_keys(sql::Connection& connection) {
  ASSIGN_OR_RETURN(const auto key_rows,
                   connection.query_rows(
                       "SELECT public_key FROM nodes UNION ALL "
                       "SELECT public_key FROM admin_keys WHERE removal_unix_time_s = 0 UNION ALL "
                       "SELECT public_key FROM account_keys "
                       "WHERE account IN (SELECT account FROM accounts WHERE balance > 0)"));
  ASSIGN_OR_RETURN(const auto account_rows,
                   connection.query_rows("SELECT account FROM accounts WHERE balance > 0"));
  std::set<PublicKey> keys;
  for (const sql::Row& row : key_rows) keys.insert(row[0].get_id<PublicKey>());
  for (const sql::Row& row : account_rows) {
    // The id of an internal account is no key.
    if (const auto account = AccountId::from_text(row[0].get_text())) keys.insert(account->key);
  }
  return keys;
}

}  // namespace

bool RequestAdmission::SlotPool::has_room(const IpAddress& subnet, size_t slot_count) const {
  const auto entry = subnet_counts.find(subnet);
  const size_t subnet_count = entry == subnet_counts.end() ? 0 : entry->second;
  return subnet_count * kSubnetShareDivisor + total_count < slot_count;
}

RequestAdmission::SlotPool* RequestAdmission::select_pool(const PublicKey& key,
                                                          const IpAddress& subnet) {
  const auto entry = key_counts_.find(key);
  if (entry != key_counts_.end() && entry->second >= kMaxCountPerKey) return nullptr;
  if (common_pool_.has_room(subnet, kSlotCount)) return &common_pool_;
  if (key_loads_.get_task_count() == 0) key_loads_.spawn(load_known_keys());
  return known_keys_.contains(key) && reserved_pool_.has_room(subnet, kReservedSlotCount)
             ? &reserved_pool_
             : nullptr;
}

Task<> RequestAdmission::load_known_keys() {
  // After a failure, which the queue logs, the earlier keys stay in use.
  if (auto keys = co_await context_.log.get_queue().scan(list_known_keys))
    known_keys_ = *std::move(keys);
  co_await sleep_for(context_.loop, kKeyLoadInterval);
}

Task<Result<Message>> RequestAdmission::handle_request(IncomingRequest& request) {
  if (request.method == Rpc<wire::PayRequest>::kMethod)
    CO_RETURN_IF_ERROR(context_.admission->check_backlog());
  const PublicKey key = request.peer_key;
  const IpAddress subnet = request.peer_endpoint.address.get_subnet();
  SlotPool* pool = select_pool(key, subnet);
  if (pool == nullptr)
    co_return make_busy_error("the caller's key or subnet has too many requests in progress");
  ++pool->total_count;
  ++pool->subnet_counts[subnet];
  ++key_counts_[key];
  const ScopeExit release([&] {
    --pool->total_count;
    if (--pool->subnet_counts[subnet] == 0) pool->subnet_counts.erase(subnet);
    if (--key_counts_[key] == 0) key_counts_.erase(key);
  });
  co_return co_await inner_.handle_request(request);
}

}  // namespace larkspur::ledger
