#include "common/rpc/access_rpc.hpp"
#include "common/rpc/catalog_rpc.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/ledger_client.hpp"
#include "common/rpc/ledger_command.hpp"
#include "common/rpc/team_rpc.hpp"
#include "common/rpc/wallet_rpc.hpp"
#include "ledger/accounting/audits.hpp"
#include "ledger/accounting/epochs.hpp"
#include "ledger/services/ledger_fixture.hpp"

namespace larkspur::ledger {
namespace {

using testing::HasSubstr;

// Delivers every request, and replaces the first `loss_count` responses with a timeout.
class LossyTransport final : public ForwardingTransport {
 public:
  LossyTransport(Transport& inner, int loss_count)
      : ForwardingTransport(inner), transport_(inner), loss_count_(loss_count) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message message,
                                CallOptions options) override {
    auto result = co_await transport_.call(destination, method, std::move(message), options);
    if (!result || loss_count_-- <= 0) co_return result;
    if (!first_response) first_response = result->message.body;
    co_return make_error(ErrorCode::kTimeout, "the response is lost");
  }

  std::optional<std::string> first_response;

 private:
  Transport& transport_;
  int loss_count_;
};

// The parameter tells whether the command loses all answers, or only the first.
class LostAnswerTest : public LedgerTest, public testing::WithParamInterface<bool> {
 protected:
  LostAnswerTest() {
    ledger_options.on_network_update = [this](const NetworkConfig& update) {
      world.get_config() = update;
    };
    start_ledger();
  }

  template <typename Request>
  Result<ResponseOf<Request>> run_command(const PublicKey& caller, const Request& request,
                                          int loss_count = 0) {
    sim::Process process(world, caller_host, caller, std::nullopt);
    LossyTransport transport(process.transport, loss_count);
    LedgerClient client(process.context, transport, world.get_config());
    auto response = world.run_task(client.call(request, 30s));
    first_response = transport.first_response;
    return response;
  }

  template <typename Request>
  void expect_one_effect(const PublicKey& caller, const Request& request) {
    SCOPED_TRACE(request.GetTypeName());
    constexpr std::string_view kEntryQuery = "SELECT COUNT(*) FROM audit_log WHERE outcome = 'ok'";
    const int64_t entry_count = query_integer(kEntryQuery);
    const auto response = run_command(caller, request, GetParam() ? INT_MAX : 1);
    ASSERT_TRUE(first_response);
    EXPECT_EQ(query_integer(kEntryQuery), entry_count + (caller == administrator ? 1 : 0));
    if (GetParam()) {
      ASSERT_THAT(response, fails_with(ErrorCode::kLedgerUnavailable));
      EXPECT_THAT(response.error().message, HasSubstr("the outcome is unknown"));
    } else {
      ASSERT_THAT(response, succeeds());
      if (is_ledger_command(Rpc<Request>::kMethod, request.SerializeAsString()))
        EXPECT_EQ(response->SerializeAsString(), *first_response);
    }

    const int64_t journal_id = query_integer("SELECT last_journal_id FROM books");
    const auto repetition = run_command(caller, request);
    ASSERT_THAT(repetition, succeeds());
    EXPECT_EQ(query_integer("SELECT last_journal_id FROM books"), journal_id);
    if constexpr (requires { repetition->is_new(); }) {
      EXPECT_FALSE(repetition->is_new());
      EXPECT_EQ(query_integer(kEntryQuery), entry_count + (caller == administrator ? 1 : 0));
    }
  }

  wire::RecordPayoutRequest prepare_payout(const std::string& reference) {
    EXPECT_THAT(call(payer, make_batch(128)), succeeds());
    change_database(accounting::record_audit,
                    accounting::AuditReport{.price = {100}, .passed_nodes = {nodes[0].id}});
    change_database(accounting::close_epoch_if_due, 0s,
                    to_unix_seconds(ledger_host.loop.get_unix_time()));
    wire::RecordPayoutRequest request;
    request.set_reference(reference);
    return request;
  }

  std::string account = AccountId{payer}.to_text();
  std::string other_account = AccountId{nodes[0].key_pair.public_key}.to_text();
  std::optional<std::string> first_response;
};

TEST_P(LostAnswerTest, MoneyMovesOnce) {
  wire::ImportDepositsRequest import;
  wire::DepositRequest& row = *import.add_deposits();
  row.set_account(account);
  row.set_amount(50);
  row.set_reference("bank-1");
  expect_one_effect(administrator, row);
  row.set_amount(60);
  row.set_reference("bank-2");
  row.set_alternative_reference("row:2");
  expect_one_effect(administrator, import);
  wire::ReverseDepositRequest reversal;
  reversal.set_reference("bank-1");
  expect_one_effect(administrator, reversal);
  wire::TransferRequest transfer;
  transfer.set_source_account(account);
  transfer.set_destination_account(other_account);
  transfer.set_amount(7);
  transfer.set_reference("gift");
  expect_one_effect(administrator, transfer);
  wire::TransferFundsRequest own_transfer;
  own_transfer.set_destination(other_account);
  own_transfer.set_amount(3);
  own_transfer.set_reference("invoice");
  expect_one_effect(payer, own_transfer);
  EXPECT_EQ(get_balance(payer), kBalance + 50);
  expect_one_effect(administrator, prepare_payout("january"));
}

TEST_P(LostAnswerTest, NetworkChangesOnce) {
  wire::CreateInvitationsRequest invitation;
  invitation.add_ids(std::string(32, 'a'));
  invitation.set_use_count(1);
  invitation.set_lifetime_s(3600);
  expect_one_effect(administrator, invitation);
  wire::RevokeInvitationRequest revocation;
  revocation.set_id(invitation.ids(0));
  expect_one_effect(administrator, revocation);
  wire::RevokeNodeRequest node_revocation;
  node_revocation.set_node_id(nodes[1].id.to_bytes());
  expect_one_effect(administrator, node_revocation);
  wire::SetPayoutAccountRequest redirection;
  redirection.set_node_id(nodes[0].id.to_bytes());
  redirection.set_account(account);
  expect_one_effect(administrator, redirection);
  wire::PublishNetworkRequest publication;
  publication.add_assignments("price_floor=101");
  expect_one_effect(administrator, publication);
}

TEST_P(LostAnswerTest, AccountsAndKeysChangeOnce) {
  wire::SyncCatalogRequest append;
  append.add_values("record");
  expect_one_effect(payer, append);
  EXPECT_EQ(query_integer("SELECT COUNT(*) FROM catalog_records"), 1);
  wire::LabelAccountRequest label;
  label.set_account(account);
  label.set_label("Harbour Films");
  expect_one_effect(administrator, label);
  wire::FreezeAccountRequest freeze;
  freeze.set_account(other_account);
  freeze.set_is_frozen(true);
  expect_one_effect(administrator, freeze);
  wire::AddAdminKeyRequest addition;
  addition.set_name("treasurer");
  addition.set_role(wire::ADMIN_ROLE_TREASURER);
  addition.set_public_key(world.generate_key_pair().public_key.to_bytes());
  expect_one_effect(administrator, addition);
  wire::RemoveAdminKeyRequest removal;
  removal.set_name("treasurer");
  expect_one_effect(administrator, removal);

  const KeyPair key = world.generate_key_pair();
  wire::KeyAcceptance acceptance;
  acceptance.set_account(payer.to_bytes());
  wire::RotateKeyRequest rotation;
  rotation.set_public_key(key.public_key.to_bytes());
  *rotation.mutable_acceptance() = codec.sign(key, acceptance);
  rotation.set_catalog_value("rotation");
  expect_one_effect(payer, rotation);
}

TEST_P(LostAnswerTest, TeamsAndEntriesChangeOnce) {
  const KeyPair team_key = world.generate_key_pair();
  wire::KeyAcceptance acceptance;
  acceptance.set_account(payer.to_bytes());
  wire::UpdateTeamRequest creation;
  *creation.mutable_acceptance() = codec.sign(team_key, acceptance);
  creation.mutable_roster()->set_team(team_key.public_key.to_bytes());
  wire::TeamMember& owner = *creation.mutable_roster()->add_members();
  owner.set_account(payer.to_bytes());
  owner.set_role(wire::TEAM_ROLE_OWNER);
  std::ignore = run_command(payer, creation, INT_MAX);
  const auto first = parse_message<wire::UpdateTeamResponse>(first_response.value()).value();
  expect_one_effect(payer, creation);
  EXPECT_EQ(call(payer, creation).value().state().roster().body(), first.state().roster().body());

  wire::PutEntryRequest entry;
  entry.set_collection(wire::COLLECTION_VARIANTS);
  entry.set_key(std::string(32, 'k'));
  entry.set_value("value");
  expect_one_effect(payer, entry);
  EXPECT_EQ(query_integer("SELECT COUNT(*) FROM account_entries"), 1);
}

TEST_P(LostAnswerTest, PaymentIsChargedOnce) {
  const wire::PayRequest batch = make_batch(2);
  EXPECT_EQ(run_command(payer, batch, GetParam() ? INT_MAX : 1).has_value(), !GetParam());
  const std::string expected_response = first_response.value();
  EXPECT_EQ(run_command(payer, batch).value().SerializeAsString(), expected_response);
  EXPECT_EQ(get_balance(payer), kBalance - 600);
}

TEST_P(LostAnswerTest, ReplicaSetChangesOnce) {
  replicas.emplace_back(world);
  wire::ChangeReplicasRequest addition;
  addition.set_added_address(replicas.get_addresses().back().to_text());
  wire::ChangeReplicasRequest removal;
  removal.set_removed_replica(addition.added_address());
  for (const auto& [request, expected_count] : {std::pair(addition, 4), std::pair(removal, 3)}) {
    const auto response = run_command(administrator, request, GetParam() ? INT_MAX : 1);
    ASSERT_EQ(response.has_value(), !GetParam());
    if (!response) EXPECT_THAT(response.error().message, HasSubstr("the outcome is unknown"));
    EXPECT_EQ(run_command(administrator, request).value().log().replicas_size(), expected_count);
  }
}

TEST_P(LostAnswerTest, ReconciliationRecordsPayoutOnce) {
  const auto january = prepare_payout("january");
  const auto backup = copy_database(*database);
  wire::ImportPayoutRequest import;
  *import.mutable_payout() = call(administrator, january).value().payout();
  wire::ListPayoutItemsRequest listing;
  listing.set_reference("january");
  *import.mutable_items() = call(administrator, listing).value().items();
  serve_without_nodes(backup);
  const auto expect_unknown_outcome = [&](const auto& request) {
    const auto response = run_command(administrator, request, GetParam() ? INT_MAX : 1);
    ASSERT_EQ(response.has_value(), !GetParam());
    if (response) EXPECT_EQ(response->SerializeAsString(), first_response);
    if (!response) EXPECT_THAT(response.error().message, HasSubstr("the outcome is unknown"));
  };
  expect_unknown_outcome(import);
  EXPECT_EQ(run_command(administrator, import).value().imported_amount(), 0);
  wire::FinishRestoreRequest finish;
  finish.set_last_payout_reference("january");
  expect_unknown_outcome(finish);
  EXPECT_FALSE(run_command(administrator, finish).value().has_finished());
  EXPECT_EQ(get_totals().payouts(), import.payout().total_amount());
  EXPECT_EQ(query_integer("SELECT COUNT(*) FROM books WHERE restore_state = 'none'"), 1);
}

TEST_P(LostAnswerTest, PayoutWithoutExportBlocksTheNextOne) {
  const auto january = prepare_payout("january");
  std::ignore = run_command(administrator, january, GetParam() ? INT_MAX : 1);
  const auto february = prepare_payout("february");
  const auto refusal = run_command(administrator, february);
  ASSERT_THAT(refusal, fails_with(ErrorCode::kPermissionDenied));
  EXPECT_THAT(refusal.error().message, HasSubstr("--reference january"));
  wire::ConfirmPayoutExportRequest confirmation;
  confirmation.set_number(run_command(administrator, january).value().payout().number());
  ASSERT_THAT(run_command(administrator, confirmation), succeeds());
  EXPECT_EQ(run_command(administrator, february).value().payout().number(), 2);
}

TEST_F(LedgerTest, SenderAndAdministratorMakeEqualTransferOnce) {
  const std::string recipient = AccountId{nodes[0].key_pair.public_key}.to_text();
  const auto transfer = [&](bool is_own, const std::string& reference, int64_t amount) {
    wire::TransferFundsRequest own;
    own.set_destination(recipient);
    own.set_amount(amount);
    own.set_reference(reference);
    wire::TransferRequest other;
    other.set_source_account(AccountId{payer}.to_text());
    other.set_destination_account(recipient);
    other.set_amount(amount);
    other.set_reference(reference);
    return is_own ? call(payer, own).value().is_new() : call(administrator, other).value().is_new();
  };
  for (const bool is_own : {false, true}) {
    const std::string reference = fmt::format("week-{}", is_own);
    EXPECT_TRUE(transfer(is_own, reference, 10));
    EXPECT_FALSE(transfer(!is_own, reference, 10));
    EXPECT_TRUE(transfer(!is_own, reference, 1)) << "another amount is another transfer";
  }
  EXPECT_EQ(get_balance(payer), kBalance - 22);
}

INSTANTIATE_TEST_SUITE_P(, LostAnswerTest, testing::Bool());

}  // namespace
}  // namespace larkspur::ledger
