#pragma once

#include <map>
#include <set>

#include "apps/client/account_entries.hpp"
#include "apps/client/upload_log.hpp"

namespace larkspur::client_app {

// The account's abandoned addresses. They are kept at the ledger, so that a retry without local
// state picks the same variants and pays once.
class AbandonedAddresses {
 public:
  static Task<Result<AbandonedAddresses>> load(Session& session);

  bool contains(const ChunkAddress& address) const;
  Task<Result<>> add_address(ChunkAddress address);

 private:
  AbandonedAddresses(Session& session, AccountEntries entries)
      : session_(&session), entries_(std::move(entries)) {}

  std::string compute_entry_key(const ChunkAddress& address) const;

  Session* session_;
  AccountEntries entries_;
};

// What saving and counting chunks have in common.
class AccountSink : public ChunkSink {
 public:
  AccountSink(Session& session, AbandonedAddresses& abandoned)
      : session_(session), abandoned_(abandoned) {}

  Task<Semaphore::Permit> reserve_chunk() final {
    return session_.get_client().acquire_upload_permit(kMaxChunkSize);
  }
  Task<Result<>> abandon_address(ChunkAddress address) final {
    return abandoned_.add_address(address);
  }
  bool is_abandoned(const ChunkAddress& address) const final {
    return abandoned_.contains(address);
  }

 protected:
  Session& get_session() const { return session_; }

 private:
  Session& session_;
  AbandonedAddresses& abandoned_;
};

// Saves each distinct chunk once, and returns when its receipts are durable in the home.
class SavingSink final : public AccountSink {
 public:
  SavingSink(Session& session, AbandonedAddresses& abandoned, const UploadLog& log);
  ~SavingSink() override { get_session().set_payment_observer({}); }

  Task<Result<>> store_chunk(ChunkAddress address, Payload chunk,
                             std::function<void()> on_paid) override;

  uint64_t get_chunk_count() const { return saved_addresses_.size(); }
  // Returns the sum of the saved chunks' prices, whichever run paid them.
  Amount get_cost() const { return cost_; }
  // Returns what was paid for chunks that are not saved yet.
  Amount get_prepaid_amount() const;

 private:
  Task<Result<Amount>> save_chunk(ChunkAddress address, Payload chunk);

  const UploadLog& log_;
  std::set<ChunkAddress> saved_addresses_;
  std::map<ChunkAddress, SharedResult<void>> running_saves_;
  std::map<ChunkAddress, std::function<void()>> payment_callbacks_;
  std::map<ChunkAddress, Amount> prepaid_chunks_;
  Amount cost_;
};

// Stores nothing, and counts the distinct chunks and those that nobody has paid for.
class CountingSink final : public AccountSink {
 public:
  // store_chunk fails with kInsufficientFunds once more than `max_unpaid_count` are unpaid.
  CountingSink(Session& session, AbandonedAddresses& abandoned, uint64_t max_unpaid_count)
      : AccountSink(session, abandoned), max_unpaid_count_(max_unpaid_count) {}

  Task<Result<>> store_chunk(ChunkAddress address, Payload chunk,
                             std::function<void()> on_paid) override;
  // Asks the ledger about the chunks that were added since the last call.
  Task<Result<>> count_batch();

  uint64_t get_chunk_count() const { return addresses_.size(); }
  uint64_t get_unpaid_count() const { return unpaid_count_; }

 private:
  uint64_t max_unpaid_count_;
  std::set<ChunkAddress> addresses_;
  std::vector<ChunkAddress> batch_;
  uint64_t unpaid_count_ = 0;
};

}  // namespace larkspur::client_app
