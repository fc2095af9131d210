#include "ledger/accounting/audits.hpp"
#include "ledger/accounting/epochs.hpp"
#include "ledger/services/network_fixture.hpp"

namespace larkspur::ledger {
namespace {

constexpr size_t kAccountCount = 3;
constexpr int kRestoreCount = 6;
constexpr int kOperationCount = 12;
constexpr int64_t kPrice = 100;
constexpr uint64_t kSeedCount = 6;

using Amounts = std::array<int64_t, kAccountCount>;

// Loses the database and the whole log after random operations, and follows the administrator's
// guide. Account i gets the earnings of node i.
class LostLogTest : public NetworkTest, public testing::WithParamInterface<uint64_t> {
 protected:
  // Each value of --gtest_random_seed gives other seeds.
  LostLogTest() : NetworkTest(1000h, GetParam() + kSeedCount * GTEST_FLAG_GET(random_seed)) {
    ledger_options.audit_interval = 1000h;
    ledger_options.on_network_update = [this](const NetworkConfig& update) {
      world.get_config() = update;
    };
    start_ledger();
    start_nodes(7);
    // With this escrow, an epoch releases about the price of a chunk.
    EXPECT_THAT(call(payer, make_batch(128, {1000, 1000, 1000})), succeeds());
    for (size_t index = 0; index < kAccountCount; ++index) make_deposit(index);
  }

  int64_t draw_below(int64_t limit) {
    return static_cast<int64_t>(world.get_random().generate_below(limit));
  }
  const KeyPair& get_key_pair(size_t index) { return hosts[index].identity.key_pair; }
  std::string get_name(size_t index) { return AccountId{get_key_pair(index).public_key}.to_text(); }
  std::string create_reference() { return fmt::format("reference-{}", ++reference_count); }

  void send_command(auto request, int64_t max_amount) {
    request.set_amount(1 + draw_below(max_amount));
    request.set_reference(create_reference());
    EXPECT_THAT(call(administrator, request), succeeds());
    request.set_is_repeated(true);
    repetitions.emplace_back(
        [this, request] { EXPECT_THAT(call(administrator, request), succeeds()); });
  }

  void make_deposit(size_t index) {
    wire::DepositRequest request;
    request.set_account(get_name(index));
    send_command(request, 3 * kPrice);
  }

  void close_epoch(size_t index) {
    change_database(
        accounting::record_audit,
        accounting::AuditReport{.price = {kPrice}, .passed_nodes = {hosts[index].identity.id}});
    change_database(accounting::close_epoch_if_due, 0s,
                    to_unix_seconds(ledger_host.loop.get_unix_time()));
  }

  void record_payout() {
    wire::RecordPayoutRequest request;
    request.set_reference(create_reference());
    wire::ImportPayoutRequest file;
    *file.mutable_payout() = call(administrator, request).value().payout();
    wire::ListPayoutItemsRequest list_request;
    list_request.set_reference(request.reference());
    *file.mutable_items() = call(administrator, list_request).value().items();
    if (!file.items().empty()) payout_files.push_back(file);
    add_items(file.items(), paid_amounts);
  }

  void apply_random_operation() {
    const size_t index = draw_below(kAccountCount);
    const int64_t balance = get_balance(get_key_pair(index).public_key);
    const int64_t percentile = draw_below(100);
    if (percentile < 8) {
      record_payout();
    } else if (percentile < 30 || balance < kPrice) {
      make_deposit(index);
    } else if (percentile < 50) {
      wire::TransferRequest request;
      request.set_source_account(get_name(index));
      request.set_destination_account(get_name((index + 1) % kAccountCount));
      send_command(request, balance);
    } else {
      user.account_key = get_key_pair(index);
      upload_file(create_reference(), 1 + draw_below(balance / kPrice));
    }
  }

  void restore_without_log(std::shared_ptr<Database> backup) {
    serve_without_log(std::move(backup));
    ASSERT_THAT(call(administrator, wire::RecoverPaymentsRequest()), succeeds());
    ASSERT_TRUE(get_status().books().is_restore_pending());
    for (const auto& repeat_command : repetitions) repeat_command();
    wire::FinishRestoreRequest request;
    for (const wire::ImportPayoutRequest& file : payout_files) {
      ASSERT_THAT(call(administrator, file), succeeds());
      request.set_last_payout_reference(file.payout().reference());
    }
    ASSERT_THAT(call(administrator, request), succeeds());
  }

  void add_items(const auto& items, Amounts& amounts) {
    for (const wire::PayoutItem& item : items) {
      for (size_t index = 0; index < kAccountCount; ++index) {
        if (item.account() == get_name(index)) amounts[index] += item.amount();
      }
    }
  }

  Amounts get_payable_amounts() {
    Amounts amounts{};
    add_items(call(administrator, wire::PreviewPayoutRequest()).value().items(), amounts);
    return amounts;
  }

  Amounts get_balances() {
    Amounts balances{};
    for (size_t index = 0; index < kAccountCount; ++index)
      balances[index] = get_balance(get_key_pair(index).public_key);
    return balances;
  }

  int reference_count = 0;
  std::vector<std::function<void()>> repetitions;
  std::vector<wire::ImportPayoutRequest> payout_files;
  Amounts paid_amounts{};  // Since the last backup.
};

// No epoch closes after the backup, since its earnings would return to the escrow.
TEST_P(LostLogTest, RestoreKeepsBalancesAndPaysOutNoDeposit) {
  for (int restore_index = 0; restore_index < kRestoreCount && !HasFailure(); ++restore_index) {
    SCOPED_TRACE(fmt::format("restore {}", restore_index));
    for (int step = 0; step < kOperationCount; ++step) {
      close_epoch(draw_below(kAccountCount));
      apply_random_operation();
    }
    const auto backup = copy_database(*database);
    const Amounts backup_earnings = get_payable_amounts();
    paid_amounts = {};
    for (int64_t count = draw_below(kOperationCount); count > 0; --count) apply_random_operation();
    const Amounts expected_balances = get_balances();
    const Amounts min_amounts = get_payable_amounts();
    const std::string expected_totals = get_totals().SerializeAsString();

    ASSERT_NO_FATAL_FAILURE(restore_without_log(backup));
    EXPECT_EQ(get_balances(), expected_balances);
    EXPECT_EQ(get_totals().SerializeAsString(), expected_totals);
    // A repeated deposit precedes all recovered payments, so those may spend fewer earnings.
    const Amounts amounts = get_payable_amounts();
    for (size_t index = 0; index < kAccountCount; ++index) {
      EXPECT_GE(amounts[index], min_amounts[index]);
      EXPECT_LE(amounts[index], backup_earnings[index] - paid_amounts[index]);
    }
  }
}

// The earnings since the backup return to the escrow, unless a payout proves them.
TEST_P(LostLogTest, RestoreKeepsExactlyTheEarningsThatPayoutsProve) {
  for (int restore_index = 0; restore_index < kRestoreCount && !HasFailure(); ++restore_index) {
    SCOPED_TRACE(fmt::format("restore {}", restore_index));
    // A payout's file does not prove the earnings that only cover a debt of the backup.
    for (size_t index = 0; index < kAccountCount; ++index) {
      while (get_balances()[index] < 0) make_deposit(index);
    }
    const auto backup = copy_database(*database);
    paid_amounts = {};
    Amounts earned_amounts = get_payable_amounts();
    Amounts unproved_amounts{};
    for (int step = 0; step < kOperationCount; ++step) {
      const size_t earner_index = draw_below(kAccountCount);
      const int64_t amount = (get_totals().escrow() + 999) / 1000;
      close_epoch(earner_index);
      earned_amounts[earner_index] += amount;
      unproved_amounts[earner_index] += amount;
      const Amounts earlier_amounts = paid_amounts;
      apply_random_operation();
      for (size_t index = 0; index < kAccountCount; ++index) {
        if (paid_amounts[index] > earlier_amounts[index]) unproved_amounts[index] = 0;
      }
    }
    Amounts expected_balances = get_balances();
    int64_t expected_escrow = get_totals().escrow();

    ASSERT_NO_FATAL_FAILURE(restore_without_log(backup));
    for (size_t index = 0; index < kAccountCount; ++index) {
      expected_balances[index] -= unproved_amounts[index];
      expected_escrow += unproved_amounts[index];
      EXPECT_LE(get_payable_amounts()[index],
                earned_amounts[index] - unproved_amounts[index] - paid_amounts[index]);
    }
    EXPECT_EQ(get_balances(), expected_balances);
    EXPECT_EQ(get_totals().escrow(), expected_escrow);
  }
}

INSTANTIATE_TEST_SUITE_P(, LostLogTest, testing::Range<uint64_t>(1, kSeedCount + 1));

}  // namespace
}  // namespace larkspur::ledger
