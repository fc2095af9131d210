#include <deque>

#include "common/rpc/catalog_rpc.hpp"
#include "common/rpc/ledger_client.hpp"
#include "common/rpc/team_rpc.hpp"
#include "common/rpc/wallet_rpc.hpp"
#include "ledger/accounting/node_scan.hpp"
#include "ledger/accounting/payments.hpp"
#include "ledger/accounting/teams.hpp"
#include "ledger/services/ledger_fixture.hpp"

namespace larkspur::ledger {
namespace {

using enum ErrorCode;

// `payer` owns a team with 10,000 units, in which `writer` may spend 1,000. A chunk costs 300.
class TeamServiceTest : public LedgerTest {
 protected:
  TeamServiceTest() {
    roster.set_team(team);
    add_member(payer, wire::TEAM_ROLE_OWNER);
    add_member(writer, wire::TEAM_ROLE_WRITER).set_budget(1000);
    EXPECT_THAT(update_roster(), succeeds());
    wire::TransferFundsRequest transfer;
    transfer.set_destination(AccountId{team_key.public_key}.to_text());
    transfer.set_amount(10'000);
    transfer.set_reference("funding");
    EXPECT_THAT(call(payer, transfer), succeeds());
  }

  wire::TeamMember& add_member(const PublicKey& account, wire::TeamRole role) {
    wire::TeamMember& member = *roster.add_members();
    member.set_account(account.to_bytes());
    member.set_role(role);
    return member;
  }

  Result<bool> update_roster() {
    wire::KeyAcceptance acceptance;
    acceptance.set_account(payer.to_bytes());
    wire::UpdateTeamRequest request;
    *request.mutable_roster() = roster;
    *request.mutable_acceptance() = codec.sign(team_key, acceptance);
    ASSIGN_OR_RETURN(const auto response, call(payer, request));
    envelope = response.state().roster();
    roster = parse_message<wire::TeamRoster>(envelope.body()).value();
    return response.is_updated();
  }

  void remove_writer() {
    roster.mutable_members()->RemoveLast();
    EXPECT_THAT(update_roster(), fails_with(kInvalidArgument));
    roster.mutable_earlier_secrets()->append(32, 'k');
    EXPECT_EQ(update_roster(), true);
  }

  template <typename Request>
  Result<ResponseOf<Request>> call_team(const PublicKey& caller, Request request) {
    request.set_team(team);
    return call(caller, request);
  }

  Result<wire::GetTeamResponse> send_roster(const PublicKey& caller, const wire::Signed& known) {
    wire::GetTeamRequest request;
    request.set_team_account(team);
    *request.mutable_roster() = known;
    return call(caller, request);
  }

  PublicKey writer = create_payer(0);
  std::shared_ptr<Database> backup_without_team = copy_database(*database);
  KeyPair team_key = world.generate_key_pair();
  std::string team = team_key.public_key.to_bytes();
  wire::TeamRoster roster;
  wire::Signed envelope;
};

TEST_F(TeamServiceTest, BatchIsSplitByLabelAndLimitedByBudget) {
  wire::PayRequest batch = make_batch(3);
  batch.mutable_chunks(0)->set_label_number(1);
  EXPECT_THAT(call_team(writer, batch), fails_with(kInvalidArgument));
  batch.add_labels("label");
  for (int attempt = 0; attempt < 2; ++attempt)
    EXPECT_TRUE(call_team(writer, batch).value().results(0).is_charged());
  EXPECT_THAT(call_team(writer, make_batch(1)), fails_with(kSpendingLimit));
  EXPECT_EQ(call_team(writer, wire::OpenAccountRequest()).value().remaining_budget(), 100);
  const auto statement = call_team(payer, wire::ListStatementRequest()).value();
  std::map<std::string, int64_t> amounts;
  for (const auto& item : statement.items())
    amounts[item.label() + item.reference()] = item.amount();
  EXPECT_EQ(amounts, (decltype(amounts){{"", -600}, {"funding", 10'000}, {"label", -300}}));
}

TEST_F(TeamServiceTest, SpendingOffsetLastsUntilNextRestore) {
  const AccountId account{team_key.public_key};
  const auto recover_spending = [&] {
    int64_t spent_amount = 0;
    change_database([&](sql::Connection& connection) -> Result<> {
      RETURN_IF_ERROR(accounting::add_recovered_spending(connection, account, {300}));
      ASSIGN_OR_RETURN(const auto spending,
                       accounting::get_spending(connection, account, AccountId{writer}));
      spent_amount = spending.amount();
      return {};
    });
    return spent_amount;
  };
  // The state after the replay of a log in which two payments have expired.
  change_database(&sql::Connection::execute,
                  "UPDATE team_members SET spent_amount = 600 WHERE member = $1",
                  sql::Row{AccountId{writer}.to_text()});
  change_database(accounting::mark_restored);
  change_database(accounting::offset_missing_spending);
  change_database(accounting::mark_payments_recovered, 1, 1);
  change_database(accounting::finish_restore, wire::FinishRestoreRequest(), 1);
  EXPECT_EQ(recover_spending(), 600);
  change_database(accounting::mark_restored);
  EXPECT_EQ(recover_spending(), 900);
}

TEST_F(TeamServiceTest, OutdatedRosterChangesNothing) {
  const wire::TeamRoster earlier_roster = roster;
  const wire::Signed earlier_envelope = envelope;
  remove_writer();
  wire::SyncCatalogRequest append;
  *append.mutable_after() = call_team(payer, wire::SyncCatalogRequest()).value().last();
  append.set_team_ciphertext("ciphertext");
  append.set_roster_version(earlier_roster.version());
  EXPECT_FALSE(call_team(payer, append).value().has_proof());
  append.set_roster_version(roster.version());
  EXPECT_TRUE(call_team(payer, append).value().has_proof());
  roster = earlier_roster;
  EXPECT_EQ(update_roster(), false);
  EXPECT_THAT(send_roster(writer, earlier_envelope), fails_with(kPermissionDenied));
}

TEST_F(TeamServiceTest, MemberQuotaGrowsWithOwnSpending) {
  wire::SyncCatalogRequest append;
  *append.mutable_after() = call_team(payer, wire::SyncCatalogRequest()).value().last();
  append.set_roster_version(roster.version());
  append.set_team_ciphertext(std::string(1900, 'x'));
  const auto fill_quota = [&] {
    for (int record_count = 0;; ++record_count) {
      const auto response = call_team(writer, append);
      if (!response) {
        EXPECT_THAT(response, fails_with(kSpendingLimit));
        return record_count;
      }
      *append.mutable_after() = response->last();
    }
  };
  EXPECT_THAT(fill_quota(), testing::AllOf(testing::Ge(60), testing::Le(64)));
  ASSERT_THAT(call_team(payer, make_batch(2)), succeeds());
  EXPECT_EQ(fill_quota(), 0);
  ASSERT_THAT(call_team(writer, make_batch(2)), succeeds());
  EXPECT_GE(fill_quota(), 1);
}

TEST_F(TeamServiceTest, AttestationNeedsMemberAndEarlierSequence) {
  wire::AttestAbsenceRequest request;
  request.mutable_absence()->set_sequence(roster.version());
  EXPECT_FALSE(call_team(writer, request).value().is_appended());
  EXPECT_THAT(call_team(create_payer(0), request), fails_with(kPermissionDenied));
  EXPECT_THAT(call(writer, request), fails_with(kInvalidArgument));
  request.mutable_absence()->set_sequence(std::numeric_limits<int64_t>::max());
  EXPECT_THAT(call_team(writer, request), fails_with(kInvalidArgument));
}

TEST_F(TeamServiceTest, FreezeOfMemberOrTeamStopsPayments) {
  for (const PublicKey& account : {writer, team_key.public_key}) {
    set_frozen(account, true);
    EXPECT_THAT(call_team(writer, make_batch(1)), fails_with(kAccountFrozen));
    set_frozen(account, false);
    EXPECT_THAT(call_team(writer, make_batch(1)), succeeds());
  }
}

TEST_F(TeamServiceTest, ExistingAccountCannotBecomeTeam) {
  team_key = world.generate_key_pair();
  get_balance(team_key.public_key);
  roster.set_team(team_key.public_key.to_bytes());
  roster.clear_version();
  EXPECT_THAT(update_roster(), fails_with(kAlreadyExists));
}

TEST_F(TeamServiceTest, MemberReturnsTeamThatLedgerHasLost) {
  serve_without_nodes(backup_without_team);
  EXPECT_THAT(send_roster(writer, codec.sign(team_key, roster)), fails_with(kInvalidSignature));
  EXPECT_THAT(send_roster(writer, envelope), succeeds());
  remove_writer();
}

TEST_F(TeamServiceTest, UnfreezeAcceptsRosterWhoseSuccessorNoHomeHas) {
  change_database(accounting::require_roster_version, AccountId{team_key.public_key},
                  roster.version() + 1);
  EXPECT_THAT(call_team(writer, make_batch(1)), fails_with(kUnavailable));
  EXPECT_THAT(send_roster(payer, envelope), fails_with(kNotFound));
  set_frozen(team_key.public_key, false);
  // The lost roster may have removed the writer.
  EXPECT_THAT(call_team(writer, make_batch(1)), fails_with(kUnavailable));
  remove_writer();
  EXPECT_EQ(call(payer, wire::ListTeamsRequest()).value().teams_size(), 1);
}

TEST_F(TeamServiceTest, RepeatedFreezeAndUnfreezeAcceptNoOutdatedRoster) {
  change_database(accounting::require_roster_version, AccountId{team_key.public_key},
                  roster.version() + 1);
  set_frozen(team_key.public_key, true);
  set_frozen(team_key.public_key, false);
  EXPECT_THAT(call_team(payer, make_batch(1)), fails_with(kUnavailable));
}

TEST_F(TeamServiceTest, RestrictionInFrozenTeamHasRecord) {
  set_frozen(team_key.public_key, true);
  roster.mutable_members(1)->set_budget(999);
  EXPECT_EQ(update_roster(), true);
  roster.mutable_members(1)->set_role(wire::TEAM_ROLE_READER);
  EXPECT_EQ(update_roster(), true);
  EXPECT_EQ(call_team(payer, wire::SyncCatalogRequest()).value().records_size(), 2);
}

TEST_F(TeamServiceTest, OutdatedRosterRefusesNoOtherBatchOfItsTransaction) {
  const int64_t unix_time_s = to_unix_seconds(ledger_host.loop.get_unix_time());
  const accounting::PaymentOrder order{compute_chunk_address("content"), Amount{100}};
  std::vector<accounting::PaymentBatch> batches = {
      {{team_key.public_key}, "team", unix_time_s, {order}},
      {{payer}, "own", unix_time_s, {order}}};
  batches[0].member = accounting::Credential{writer, team};
  change_database(&sql::Connection::execute, "UPDATE team_counters SET min_version = $1",
                  sql::Row{roster.version() + 1});
  change_database([&](sql::Connection& connection) -> Result<> {
    ASSIGN_OR_RETURN(const auto outcomes, accounting::charge_batches(connection, batches));
    EXPECT_THAT(outcomes.at(0), fails_with(kUnavailable));
    EXPECT_THAT(outcomes.at(1), succeeds());
    return {};
  });
  EXPECT_EQ(get_balance(payer), kBalance - 10'000 - 100);
}

// Records what concurrent callers are told.
class ConcurrentPayersTest : public TeamServiceTest {
 protected:
  struct Caller {
    PublicKey key;
    bool uses_team = false;
    std::set<std::string> charged_addresses{};
    std::set<ErrorCode> errors{};

    int64_t get_charged_amount() const { return 300 * std::ssize(charged_addresses); }
  };

  Task<> pay_batch(Caller& caller, wire::PayRequest request, Duration delay) {
    co_await sleep_for(caller_host.loop, delay);
    if (caller.uses_team) request.set_team(team);
    sim::Process process(world, world.add_host(), caller.key, std::nullopt);
    LedgerClient client(process.context, process.transport, world.get_config());
    const auto response = co_await client.call(request, 1min);
    if (!response) {
      caller.errors.insert(response.error().code);
      co_return;
    }
    EXPECT_GE(response->balance(), 0);
    for (int index = 0; index < request.chunks_size(); ++index) {
      const wire::PaymentResult& result = response->results(index);
      const std::string& address = request.chunks(index).address();
      const std::string proof = result.proof().SerializeAsString();
      EXPECT_TRUE(result.has_proof());
      EXPECT_EQ(proofs.try_emplace(address, proof).first->second, proof);
      if (result.is_charged()) caller.charged_addresses.insert(address);
    }
  }

  std::map<std::string, std::string> proofs;  // By address.
};

TEST_F(ConcurrentPayersTest, BalancesEqualTheReportedChargesDespiteRestartsAndARemoval) {
  const PublicKey removed_member = create_payer(0);
  add_member(removed_member, wire::TEAM_ROLE_WRITER);
  ASSERT_THAT(update_roster(), succeeds());
  std::array callers = {Caller{writer, true},           Caller{payer, true},
                        Caller{removed_member, true},   Caller{create_payer(2000)},
                        Caller{create_payer(kBalance)}, Caller{create_payer(0), true}};
  std::deque<Task<>> payments;
  for (int round = 0; round < 40; ++round) {
    const wire::PayRequest shared_batch = make_batch(1);
    wire::PayRequest invalid_batch = make_batch(1);
    invalid_batch.mutable_chunks(0)->set_address("short");
    payments.emplace_back(pay_batch(callers[4], invalid_batch, round / 5 * 100ms)).start();
    for (Caller& caller : callers) {
      wire::PayRequest batch = make_batch(round % 2);
      batch.mutable_chunks()->MergeFrom(shared_batch.chunks());
      // The second request is a repetition that overlaps the first.
      for (const Duration delay : {0ms, 3ms})
        payments.emplace_back(pay_batch(caller, batch, round / 5 * 100ms + delay)).start();
    }
  }
  ASSERT_TRUE(world.run_until([&] { return !proofs.empty(); }, 10s));
  start_ledger();
  remove_writer();
  start_ledger();
  ASSERT_TRUE(
      world.run_until([&] { return std::ranges::all_of(payments, &Task<>::is_done); }, 2min));

  size_t charged_count = 0;
  for (const Caller& caller : callers) charged_count += caller.charged_addresses.size();
  // A member who is removed between a charge and its repetition gets no answer for it.
  const int64_t team_balance = call_team(payer, wire::OpenAccountRequest()).value().balance();
  const int64_t unreported_amount = 10'000 - team_balance - callers[0].get_charged_amount() -
                                    callers[1].get_charged_amount() -
                                    callers[2].get_charged_amount();
  const std::string member_name = AccountId{removed_member}.to_text();
  EXPECT_GE(team_balance, 0);
  EXPECT_EQ(
      callers[2].get_charged_amount() + unreported_amount,
      query_integer("SELECT spent_amount FROM team_members WHERE member = '" + member_name + "'"));
  EXPECT_EQ(get_totals().payment_count(), charged_count + unreported_amount / 300);
  EXPECT_LE(callers[0].get_charged_amount(), 1000);
  EXPECT_EQ(call_team(writer, wire::OpenAccountRequest()).value().remaining_budget(),
            1000 - callers[0].get_charged_amount());
  EXPECT_EQ(get_balance(callers[3].key), 2000 - callers[3].get_charged_amount());
  EXPECT_EQ(get_balance(callers[4].key), kBalance - callers[4].get_charged_amount());
  EXPECT_THAT(callers[0].errors, testing::Contains(kSpendingLimit));
  EXPECT_THAT(callers[2].errors, testing::Contains(kPermissionDenied));
  EXPECT_THAT(callers[3].errors, testing::ElementsAre(kInsufficientFunds));
  EXPECT_THAT(callers[4].errors, testing::ElementsAre(kProtocolError));
  EXPECT_THAT(callers[5].errors, testing::ElementsAre(kPermissionDenied));
}

}  // namespace
}  // namespace larkspur::ledger
