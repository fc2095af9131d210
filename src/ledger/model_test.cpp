#include "ledger/accounting/audits.hpp"
#include "ledger/accounting/epochs.hpp"
#include "ledger/network_fixture.hpp"
#include "rpc/catalog_rpc.hpp"

namespace larkspur::ledger {
namespace {

constexpr int kStepCount = 150;
constexpr size_t kAccountCount = 3;
constexpr int64_t kPrice = 100;

struct ModelAccount {
  std::vector<KeyPair> keys;  // The last one is current.
  int64_t balance = 0;
  int64_t payable_amount = 0;
  int64_t earned_total = 0;
  int64_t payout_total = 0;
  int deposit_count = 0;
  bool is_frozen = false;

  std::string get_name() const { return AccountId{keys.front().public_key}.to_text(); }
  void spend_amount(int64_t amount) {
    balance -= amount;
    payable_amount = std::min(payable_amount, std::max<int64_t>(balance, 0));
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

  ModelTest() : NetworkTest(1000h, GetParam()) {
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
    account.spend_amount(0);  // Earnings that cover a debt are spent.
    account.balance += request.amount();
    ++account.deposit_count;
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
    account.spend_amount(chunk_count * kPrice);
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

  // Serves any earlier backup or disk snapshot, and follows the administrator's guide.
  void restore_books() {
    const Copy& copy = copies[draw_below(std::ssize(copies))];
    database = snapshot_database(*copy.books);
    start_ledger();
    for (const wire::DepositRequest& request : deposits)
      ASSERT_THAT(call(administrator, request), succeeds());
    ASSERT_THAT(call(administrator, wire::RecoverPaymentsRequest()), succeeds());
    wire::FinishRestoreRequest request;
    for (const wire::ImportPayoutRequest& file : payouts) {
      ASSERT_THAT(call(administrator, file), succeeds());
      request.set_last_payout_reference(file.payout().reference());
    }
    ASSERT_EQ(call(administrator, request).value().missing_payout_count(), 0);

    // The earnings since the copy return to the escrow, unless a payout proves them.
    for (size_t index = 0; index < accounts.size(); ++index) {
      ModelAccount& account = accounts[index];
      const ModelAccount& old = copy.accounts[index];
      const int64_t paid_amount = account.payout_total - old.payout_total;
      const int64_t proved_amount = std::max<int64_t>(paid_amount - old.payable_amount, 0);
      const int64_t returned_amount = account.earned_total - old.earned_total - proved_amount;
      account.earned_total -= returned_amount;
      ModelAccount replayed = old;
      if (account.deposit_count > old.deposit_count) replayed.spend_amount(0);
      account.payable_amount =
          std::max<int64_t>(replayed.payable_amount + proved_amount - paid_amount, 0);
      account.spend_amount(returned_amount);
      escrow += returned_amount;
    }
  }

  void apply_random_operation() {
    const size_t index = draw_below(kAccountCount);
    ModelAccount& account = accounts[index];
    const int64_t percentile = draw_below(100);
    if (percentile < 15) {
      make_deposit(account);
    } else if (percentile < 40) {
      upload_chunks(account);
    } else if (percentile < 65) {
      close_epoch(index);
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
      // A freeze returns from the nodes, but its end has to be repeated.
      for (const ModelAccount& other : accounts) {
        if (!other.is_frozen) set_frozen(other.keys.front().public_key, false);
      }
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

INSTANTIATE_TEST_SUITE_P(, ModelTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace larkspur::ledger
