#pragma once

#include "common/rpc/catalog_rpc.hpp"
#include "ledger/accounting/audits.hpp"
#include "ledger/accounting/epochs.hpp"
#include "ledger/services/two_copies_fixture.hpp"

namespace larkspur::ledger {

inline constexpr int kStepCount = 50;
inline constexpr size_t kAccountCount = 3;
inline constexpr int64_t kPrice = 100;

struct ModelAccount {
  std::vector<KeyPair> keys;  // The last one is current.
  int64_t balance = 0;
  int64_t payable_amount = 0;
  bool is_frozen = false;

  std::string get_name() const { return AccountId{keys.front().public_key}.to_text(); }
  void spend_amount(int64_t amount) {
    balance -= amount;
    payable_amount = std::min(payable_amount, std::max<int64_t>(balance, 0));
  }
  void post_amount(int64_t amount) {
    // A credit does not replace the earnings that cover a debt.
    spend_amount(0);
    spend_amount(-amount);
  }
};

// Applies random operations under random faults, and compares each balance and payout with a model
// that shares no code with the ledger tables. Account i gets the earnings of node i.
class ModelTest : public TwoCopiesTest, public testing::WithParamInterface<uint64_t> {
 protected:
  ModelTest() : TwoCopiesTest(GetParam()) {
    // With this escrow, an epoch releases about the price of a chunk.
    EXPECT_THAT(call_until_answered(payer, make_batch(128, {1000, 1000, 1000})), succeeds());
    escrow = 128'000;
    for (size_t index = 0; index < kAccountCount; ++index) {
      accounts.push_back({{nodes[index].key_pair}});
      make_deposit(accounts.back());
    }
  }

  std::string create_name() { return fmt::format("name-{}", ++name_count); }

  void make_deposit(ModelAccount& account) {
    wire::DepositRequest& request = deposits.emplace_back();
    request.set_account(account.get_name());
    request.set_amount(1 + draw_below(300));
    request.set_reference(create_name());
    ASSERT_THAT(call_until_answered(administrator, request), succeeds());
    account.post_amount(request.amount());
  }

  void make_transfer(ModelAccount& source, ModelAccount& destination) {
    wire::TransferRequest request;
    request.set_source_account(source.get_name());
    request.set_destination_account(destination.get_name());
    request.set_amount(1 + draw_below(300));
    request.set_reference(create_name());
    if (request.amount() > source.balance) {
      EXPECT_THAT(call_until_answered(administrator, request),
                  fails_with(ErrorCode::kInsufficientFunds));
      return;
    }
    ASSERT_THAT(call_until_answered(administrator, request), succeeds());
    source.post_amount(-request.amount());
    destination.post_amount(request.amount());
  }

  void upload_chunks(ModelAccount& account) {
    const int64_t chunk_count = std::min(1 + draw_below(4), account.balance / kPrice);
    if (chunk_count <= 0 || account.is_frozen) {
      EXPECT_THAT(call_until_answered(account.keys.back().public_key, make_batch(1)),
                  fails_with(account.is_frozen ? ErrorCode::kAccountFrozen
                                               : ErrorCode::kInsufficientFunds));
      return;
    }
    const wire::PayRequest& batch =
        paid_batches.emplace_back(make_batch(chunk_count, {kPrice, kPrice, kPrice}));
    ASSERT_THAT(call_until_answered(account.keys.back().public_key, batch), succeeds());
    account.post_amount(-chunk_count * kPrice);
    escrow += chunk_count * kPrice;
  }

  // Sends each copy a batch for nearly the whole balance, and repeats neither.
  void spend_at_both_copies(ModelAccount& account) {
    const int64_t chunk_count = account.balance / kPrice;
    if (chunk_count <= 0 || account.is_frozen) return;
    std::vector<wire::PayRequest> batches;
    std::vector<Task<Result<wire::PayResponse>>> calls;
    for (LedgerHost& copy : copies) {
      batches.push_back(make_batch(chunk_count, {kPrice, kPrice, kPrice}));
      calls.push_back(send_request(copy, account.keys.back().public_key, batches.back()));
    }
    const auto responses = run_with_faults(1, gather(caller_host.loop, std::move(calls)));
    // A later commit decides a batch that got no answer.
    ModelAccount other{{nodes.back().key_pair}};
    make_deposit(other);
    for (size_t index = 0; index < batches.size(); ++index) {
      if (!responses[index] && !is_paid(batches[index])) continue;
      paid_batches.push_back(batches[index]);
      account.post_amount(-chunk_count * kPrice);
      escrow += chunk_count * kPrice;
    }
    EXPECT_GE(account.balance, 0);
  }

  bool is_paid(wire::PayRequest batch) {
    for (wire::ChunkPayment& chunk : *batch.mutable_chunks()) chunk.clear_quotes();
    const wire::PayResponse response = call_until_answered(payer, batch).value();
    return std::ranges::all_of(response.results(), &wire::PaymentResult::has_proof);
  }

  void repeat_deposit() {
    EXPECT_FALSE(call_until_answered(administrator, draw_element(deposits)).value().is_new());
  }

  void close_epoch(size_t index) {
    LedgerHost& writer = heal_faults();
    database = writer.database;
    change_database(accounting::record_audit,
                    accounting::AuditReport{.price = {kPrice}, .passed_nodes = {nodes[index].id}});
    change_database(accounting::close_epoch_if_due, 0s,
                    to_unix_seconds(ledger_host.loop.get_unix_time()));
    // Any write logs those changes.
    const auto deposit = world.run_task(send_request(writer, administrator, deposits.front()));
    ASSERT_THAT(deposit, succeeds()) << deposit.error().message;
    const int64_t amount = (escrow + 999) / 1000;
    escrow -= amount;
    accounts[index].balance += amount;
    accounts[index].payable_amount += amount;
  }

  void pay_out() {
    std::map<std::string, int64_t> expected;
    for (ModelAccount& account : accounts) {
      const int64_t amount = std::min(account.payable_amount, account.balance);
      if (amount <= 0 || account.is_frozen) continue;
      expected[account.get_name()] = amount;
      account.balance -= amount;
      account.payable_amount -= amount;
    }
    wire::RecordPayoutRequest request;
    request.set_reference(create_name());
    ASSERT_THAT(call_until_answered(administrator, request), succeeds());
    wire::ListPayoutItemsRequest list_request;
    list_request.set_reference(request.reference());
    const auto items = call_until_answered(administrator, list_request).value().items();
    std::map<std::string, int64_t> actual;
    for (const wire::PayoutItem& item : items) actual[item.account()] = item.amount();
    EXPECT_EQ(actual, expected);
    if (!actual.empty()) ++payout_count;
  }

  void rotate_key(ModelAccount& account) {
    if (account.is_frozen) return;
    const KeyPair key = world.generate_key_pair();
    wire::KeyAcceptance acceptance;
    acceptance.set_account(account.keys.front().public_key.to_bytes());
    wire::RotateKeyRequest request;
    request.set_public_key(key.public_key.to_bytes());
    *request.mutable_acceptance() = codec.sign(key, acceptance);
    request.set_catalog_value(create_name());
    const auto response = call_until_answered(account.keys.back().public_key, request);
    ASSERT_THAT(response, succeeds());
    account.keys.push_back(key);
  }

  void move_money() {
    const size_t index = draw_below(kAccountCount);
    const int64_t percentile = draw_below(100);
    if (percentile < 20) {
      make_deposit(accounts[index]);
    } else if (percentile < 30) {
      make_transfer(accounts[index], accounts[(index + 1) % kAccountCount]);
    } else if (percentile < 55) {
      upload_chunks(accounts[index]);
    } else if (percentile < 70) {
      spend_at_both_copies(accounts[index]);
    } else {
      close_epoch(index);
    }
  }

  void apply_random_operation() {
    ModelAccount& account = accounts[draw_below(kAccountCount)];
    const int64_t percentile = draw_below(100);
    if (percentile < 65) {
      move_money();
    } else if (percentile < 75) {
      pay_out();
    } else if (percentile < 80) {
      rotate_key(account);
    } else if (percentile < 90) {
      account.is_frozen = draw_below(3) == 0;
      wire::FreezeAccountRequest request;
      request.set_account(account.get_name());
      request.set_is_frozen(account.is_frozen);
      ASSERT_THAT(call_until_answered(administrator, request), succeeds());
    } else {
      repeat_deposit();
    }
  }

  void compare_account(const ModelAccount& account) {
    const auto state =
        call_until_answered(account.keys.back().public_key, wire::OpenAccountRequest());
    ASSERT_THAT(state, succeeds());
    EXPECT_EQ(state->balance(), account.balance);
    EXPECT_EQ(state->is_frozen(), account.is_frozen);
    if (account.keys.size() == 1) return;
    const KeyPair& replaced_key = account.keys[draw_below(std::ssize(account.keys) - 1)];
    EXPECT_THAT(call_until_answered(replaced_key.public_key, wire::OpenAccountRequest()),
                fails_with(ErrorCode::kPermissionDenied));
  }

  void run_steps() {
    for (int step = 0; (step < kStepCount || payout_count == 0) && !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("step {}", step));
      apply_random_operation();
      for (const ModelAccount& account : accounts) compare_account(account);
    }
    for (const wire::PayRequest& batch : paid_batches) EXPECT_TRUE(is_paid(batch));
    const auto check =
        world.run_task(send_request(heal_faults(), administrator, wire::CheckBooksRequest()));
    EXPECT_EQ(check.value().totals().escrow(), escrow);
  }

  std::vector<ModelAccount> accounts;
  int64_t escrow = 0;
  int name_count = 0;
  std::vector<wire::DepositRequest> deposits;
  std::vector<wire::PayRequest> paid_batches;
  int payout_count = 0;
};

}  // namespace larkspur::ledger
