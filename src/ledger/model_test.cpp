#include "ledger/accounting/audits.hpp"
#include "ledger/accounting/epochs.hpp"
#include "ledger/network_fixture.hpp"
#include "rpc/catalog_rpc.hpp"

namespace larkspur::ledger {
namespace {

constexpr int kStepCount = 150;
constexpr uint64_t kSeedCount = 6;
constexpr size_t kAccountCount = 3;
constexpr int64_t kPrice = 100;

struct ModelAccount {
  std::vector<KeyPair> keys;  // The last one is current.
  int64_t balance = 0;
  int64_t payable_amount = 0;
  int64_t earned_total = 0;
  int64_t payout_total = 0;
  std::vector<int64_t> spent_at_payouts{};
  std::vector<int64_t> postings{};  // Its deposits, transfers and uploads. Debits are negative.
  bool is_frozen = false;

  std::string get_name() const { return AccountId{keys.front().public_key}.to_text(); }
  int64_t get_spent_earnings() const { return earned_total - payout_total - payable_amount; }
  void spend_amount(int64_t amount) {
    balance -= amount;
    payable_amount = std::min(payable_amount, std::max<int64_t>(balance, 0));
  }
  void post_amount(int64_t amount) {
    // A credit does not replace the earnings that cover a debt.
    spend_amount(0);
    spend_amount(-amount);
    postings.push_back(amount);
  }
};

// Applies random operations, and compares each balance and payout with a model that shares no code
// with the books. Account i gets the earnings of node i.
class ModelTest : public NetworkTest, public testing::WithParamInterface<uint64_t> {
 protected:
  struct Copy {
    std::shared_ptr<Database> books;
    std::vector<ModelAccount> accounts;
  };

  // Each value of --gtest_random_seed gives other seeds.
  ModelTest() : NetworkTest(1000h, GetParam() + kSeedCount * GTEST_FLAG_GET(random_seed)) {
    ledger_options.audit_interval = 1000h;
    start_ledger();
    start_nodes(7);
    // With this escrow, an epoch releases about the price of a chunk.
    EXPECT_THAT(call(payer, make_batch(128, {1000, 1000, 1000})), succeeds());
    escrow = 128'000;
    for (size_t index = 0; index < kAccountCount; ++index) {
      accounts.push_back({{hosts[index].identity.key_pair}});
      make_deposit(accounts.back());
    }
    copy_books();
  }

  int64_t draw_below(int64_t limit) {
    return static_cast<int64_t>(world.get_random().generate_below(limit));
  }
  std::string create_name() { return fmt::format("name-{}", ++name_count); }

  void make_deposit(ModelAccount& account) {
    wire::DepositRequest& request = deposits.emplace_back();
    request.set_account(account.get_name());
    request.set_amount(1 + draw_below(300));
    request.set_reference(create_name());
    ASSERT_THAT(call(administrator, request), succeeds());
    account.post_amount(request.amount());
  }

  void make_transfer(ModelAccount& source, ModelAccount& destination) {
    wire::TransferRequest request;
    request.set_source_account(source.get_name());
    request.set_destination_account(destination.get_name());
    request.set_amount(1 + draw_below(300));
    request.set_reference(create_name());
    if (request.amount() > source.balance) {
      EXPECT_THAT(call(administrator, request), fails_with(ErrorCode::kInsufficientFunds));
      return;
    }
    ASSERT_THAT(call(administrator, request), succeeds());
    source.post_amount(-request.amount());
    destination.post_amount(request.amount());
  }

  void upload_chunks(ModelAccount& account) {
    const int64_t chunk_count = std::min(1 + draw_below(4), account.balance / kPrice);
    if (chunk_count <= 0 || account.is_frozen) {
      EXPECT_THAT(call(account.keys.back().public_key, make_batch(1)),
                  fails_with(account.is_frozen ? ErrorCode::kAccountFrozen
                                               : ErrorCode::kInsufficientFunds));
      return;
    }
    user.account_key = account.keys.back();
    upload_file(create_name(), chunk_count);
    account.post_amount(-chunk_count * kPrice);
    escrow += chunk_count * kPrice;
  }

  void close_epoch(size_t index) {
    change_books(
        accounting::record_audit,
        accounting::AuditReport{.price = {kPrice}, .passed_nodes = {hosts[index].identity.id}});
    change_books(accounting::close_epoch_if_due, 0s,
                 to_unix_seconds(ledger_host.loop.get_unix_time()));
    const int64_t amount = (escrow + 999) / 1000;
    escrow -= amount;
    accounts[index].balance += amount;
    accounts[index].payable_amount += amount;
    accounts[index].earned_total += amount;
  }

  void pay_out() {
    std::map<std::string, int64_t> expected;
    for (ModelAccount& account : accounts) {
      const int64_t amount = std::min(account.payable_amount, account.balance);
      if (amount <= 0 || account.is_frozen) continue;
      expected[account.get_name()] = amount;
      account.balance -= amount;
      account.payable_amount -= amount;
      account.payout_total += amount;
      account.spent_at_payouts.push_back(account.get_spent_earnings());
    }
    wire::RecordPayoutRequest request;
    request.set_reference(create_name());
    wire::ImportPayoutRequest file;
    *file.mutable_payout() = call(administrator, request).value().payout();
    wire::ListPayoutItemsRequest list_request;
    list_request.set_reference(request.reference());
    *file.mutable_items() = call(administrator, list_request).value().items();
    std::map<std::string, int64_t> actual;
    for (const wire::PayoutItem& item : file.items()) actual[item.account()] = item.amount();
    EXPECT_EQ(actual, expected);
    if (!actual.empty()) payouts.push_back(file);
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
    const auto response = call(account.keys.back().public_key, request);
    ASSERT_THAT(response, succeeds());
    account.keys.push_back(key);
    for (size_t index = 0; index < 3; ++index) {
      ASSERT_TRUE(world.run_task(hosts[index].get_process().store.put_chunk(
          compute_chunk_address(request.catalog_value()),
          {Payload::copy_from(request.catalog_value()), response->proof().SerializeAsString()})));
    }
  }

  void copy_books() {
    copies.push_back(
        {draw_below(2) == 0 ? copy_database(*database) : snapshot_database(*database), accounts});
  }

  // The earnings since `copy` return to the escrow, unless a payout proves them. All else stays.
  void forget_earnings(const Copy& copy) {
    for (size_t index = 0; index < accounts.size(); ++index) {
      ModelAccount& account = accounts[index];
      const ModelAccount& old = copy.accounts[index];
      const int64_t paid_amount = account.payout_total - old.payout_total;
      int64_t spent_amount = 0;
      for (const int64_t total :
           std::span(account.spent_at_payouts).subspan(old.spent_at_payouts.size()))
        spent_amount = std::max(spent_amount, total - old.get_spent_earnings());
      const int64_t proved_amount =
          std::max<int64_t>(paid_amount + spent_amount - old.payable_amount, 0);
      escrow += account.earned_total - old.earned_total - proved_amount;
      account.earned_total = old.earned_total + proved_amount;
      account.balance = old.balance + proved_amount - paid_amount;
      account.payable_amount = old.payable_amount + proved_amount - paid_amount - spent_amount;
      const auto postings = std::exchange(account.postings, old.postings);
      for (const int64_t amount : std::span(postings).subspan(old.postings.size()))
        account.post_amount(amount);
    }
  }

  // Serves any earlier backup or disk snapshot, and follows the administrator's guide.
  void restore_books() {
    const Copy& copy = copies[draw_below(std::ssize(copies))];
    database = snapshot_database(*copy.books);
    start_ledger();
    forget_earnings(copy);
    if (draw_below(2) == 0) {
      for (const wire::DepositRequest& request : deposits)
        ASSERT_THAT(call(administrator, request), succeeds());
    }
    ASSERT_THAT(call(administrator, wire::RecoverPaymentsRequest()), succeeds());
    wire::FinishRestoreRequest request;
    for (const wire::ImportPayoutRequest& file : payouts) {
      ASSERT_THAT(call(administrator, file), succeeds());
      request.set_last_payout_reference(file.payout().reference());
    }
    for (int64_t count = draw_below(4); count > 0; --count) move_money();
    const bool is_pending = get_status().books().is_restore_pending();
    ASSERT_EQ(call(administrator, request).value().missing_payout_count(), 0);
    if (!is_pending) return;
    for (ModelAccount& account : accounts) account.spend_amount(0);
  }

  void move_money() {
    const size_t index = draw_below(kAccountCount);
    const int64_t percentile = draw_below(100);
    if (percentile < 20) {
      make_deposit(accounts[index]);
    } else if (percentile < 30) {
      make_transfer(accounts[index], accounts[(index + 1) % kAccountCount]);
    } else if (percentile < 65) {
      upload_chunks(accounts[index]);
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
    } else if (percentile < 88) {
      account.is_frozen = draw_below(3) == 0;
      set_frozen(account.keys.front().public_key, account.is_frozen);
    } else if (percentile < 94) {
      copy_books();
    } else {
      restore_books();
    }
  }

  void compare_books() {
    for (const ModelAccount& account : accounts) {
      const auto state = call(account.keys.back().public_key, wire::OpenAccountRequest());
      ASSERT_THAT(state, succeeds());
      EXPECT_EQ(state->balance(), account.balance);
      EXPECT_EQ(state->is_frozen(), account.is_frozen);
      for (size_t index = 0; index + 1 < account.keys.size(); ++index) {
        EXPECT_THAT(call(account.keys[index].public_key, wire::OpenAccountRequest()),
                    fails_with(ErrorCode::kPermissionDenied));
      }
    }
    EXPECT_EQ(get_totals().escrow(), escrow);
  }

  std::vector<ModelAccount> accounts;
  int64_t escrow = 0;
  int name_count = 0;
  std::vector<wire::DepositRequest> deposits;
  std::vector<wire::ImportPayoutRequest> payouts;
  std::vector<Copy> copies;
};

TEST_P(ModelTest, BalancesAndPayoutsMatchModel) {
  for (int step = 0; step < kStepCount && !HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step {}", step));
    apply_random_operation();
    compare_books();
  }
  EXPECT_FALSE(payouts.empty());
}

INSTANTIATE_TEST_SUITE_P(, ModelTest, testing::Range<uint64_t>(1, kSeedCount + 1));

}  // namespace
}  // namespace larkspur::ledger
