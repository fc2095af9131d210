#include "common/rpc/access_rpc.hpp"
#include "common/rpc/ledger_command.hpp"
#include "ledger/services/admin_rules.hpp"
#include "ledger/services/ledger_fixture.hpp"

namespace larkspur::ledger {
namespace {

using testing::ElementsAre;

constexpr wire::AdminRole kMonitor = wire::ADMIN_ROLE_MONITOR;
constexpr wire::AdminRole kTreasurer = wire::ADMIN_ROLE_TREASURER;
constexpr wire::AdminRole kAdministrator = wire::ADMIN_ROLE_ADMINISTRATOR;

using RoleMap = std::map<MethodId, wire::AdminRole>;

template <typename... Requests>
RoleMap assign_role(wire::AdminRole role) {
  return {{Rpc<Requests>::kMethod, role}...};
}

RoleMap list_expected_roles() {
  RoleMap roles =
      assign_role<wire::GetLedgerStatusRequest, wire::ListNodesRequest, wire::ListReplicasRequest,
                  wire::ListAtRiskRequest, wire::CheckBooksRequest>(kMonitor);
  roles.merge(
      assign_role<wire::ListAccountsRequest, wire::DepositRequest, wire::ImportDepositsRequest,
                  wire::ReverseDepositRequest, wire::TransferRequest, wire::LabelAccountRequest,
                  wire::PreviewPayoutRequest, wire::RecordPayoutRequest,
                  wire::ListPayoutItemsRequest, wire::ListAuditLogRequest,
                  wire::WaiveNodePollRequest, wire::ConfirmPayoutExportRequest>(kTreasurer));
  roles.merge(assign_role<
              wire::CreateInvitationsRequest, wire::RevokeInvitationRequest,
              wire::ListInvitationsRequest, wire::RevokeNodeRequest, wire::SetPayoutAccountRequest,
              wire::FreezeAccountRequest, wire::ImportPayoutRequest, wire::RecoverPaymentsRequest,
              wire::FinishRestoreRequest, wire::PublishNetworkRequest, wire::ChangeReplicasRequest,
              wire::AddAdminKeyRequest, wire::RemoveAdminKeyRequest, wire::ListAdminKeysRequest>(
      kAdministrator));
  return roles;
}

class AccessControlTest : public LedgerTest {
 protected:
  Result<wire::AddAdminKeyResponse> add_key(const std::string& name, wire::AdminRole role,
                                            const PublicKey& key) {
    wire::AddAdminKeyRequest request;
    request.set_name(name);
    request.set_role(role);
    request.set_public_key(key.to_bytes());
    return call(administrator, request);
  }

  PublicKey create_key(const std::string& name, wire::AdminRole role) {
    const PublicKey key = world.generate_key_pair().public_key;
    EXPECT_THAT(add_key(name, role, key), succeeds());
    return key;
  }

  Result<wire::RemoveAdminKeyResponse> remove_key(const std::string& name) {
    wire::RemoveAdminKeyRequest request;
    request.set_name(name);
    return call(administrator, request);
  }

  // Returns the message of the error for an empty request, or an empty text.
  std::string try_method(const PublicKey& caller, MethodId method) {
    sim::Process process(world, caller_host, caller, std::nullopt);
    const auto result = world.run_task(
        process.transport.call({sim::get_endpoint(ledger_host), {}}, method, {}, {.timeout = 1h}));
    EXPECT_TRUE(result || result.error().is_answer) << "method " << method;
    return result ? "" : result.error().message;
  }

  Result<wire::DepositResponse> deposit_as(const PublicKey& caller, const std::string& reference) {
    wire::DepositRequest request;
    request.set_account(AccountId{payer}.to_text());
    request.set_amount(500);
    request.set_reference(reference);
    return call(caller, request);
  }

  std::vector<wire::AuditLogEntry> list_entries(const std::string& name) {
    wire::ListAuditLogRequest request;
    request.set_name(name);
    const auto items = call(administrator, request).value().items();
    return {items.begin(), items.end()};
  }

  std::vector<std::string> list_outcomes(const std::string& name) {
    std::vector<std::string> outcomes;
    for (const wire::AuditLogEntry& entry : list_entries(name))
      outcomes.push_back(entry.action() + ": " + entry.outcome());
    return outcomes;
  }

  PublicKey treasurer = create_key("treasurer-1", kTreasurer);
  PublicKey monitor = create_key("monitor-1", kMonitor);
};

TEST_F(AccessControlTest, EveryRequestIsServedOnlyToItsRoles) {
  const PublicKey removed = create_key("treasurer-2", kTreasurer);
  ASSERT_THAT(remove_key("treasurer-2"), succeeds());
  const std::map<PublicKey, wire::AdminRole> callers = {
      {administrator, kAdministrator},
      {treasurer, kTreasurer},
      {monitor, kMonitor},
      {removed, wire::ADMIN_ROLE_NONE},
      {payer, wire::ADMIN_ROLE_NONE},
      {nodes[0].key_pair.public_key, wire::ADMIN_ROLE_NONE}};
  const auto is_refusal =
      testing::ContainsRegex("needs the role|has removed the key|needs the administrator's key");
  const RoleMap expected_roles = list_expected_roles();
  for (MethodId method = kFirstAdminMethod; method <= kLastAdminMethod; ++method) {
    SCOPED_TRACE(fmt::format("method {}", method));
    const bool is_served = !try_method(administrator, method).contains("is not served here");
    ASSERT_EQ(is_served, expected_roles.contains(method)) << "list_expected_roles is outdated";
    if (!is_served) continue;
    EXPECT_FALSE(get_admin_rule(method).action.starts_with("method ")) << "it has no rule";
    for (const auto& [key, role] : callers) {
      const std::string message = try_method(key, method);
      EXPECT_EQ(testing::Value(message, is_refusal), role < expected_roles.at(method))
          << get_role_name(role) << ": " << message;
    }
  }
}

TEST_F(AccessControlTest, OnlyTheAdministratorTransfersFromFrozenAccount) {
  set_frozen(payer, true);
  wire::TransferRequest request;
  request.set_source_account(AccountId{payer}.to_text());
  request.set_destination_account(AccountId{nodes[0].key_pair.public_key}.to_text());
  request.set_amount(5);
  request.set_reference("rescue");
  EXPECT_THAT(call(treasurer, request), fails_with(ErrorCode::kAccountFrozen));
  EXPECT_EQ(get_balance(payer), kBalance);
  EXPECT_TRUE(call(administrator, request).value().is_new());
}

TEST_F(AccessControlTest, RetryOfRecordedDepositIsNotLoggedAsSecondOne) {
  ASSERT_THAT(deposit_as(treasurer, "bank"), succeeds());
  ASSERT_THAT(deposit_as(treasurer, "bank"), succeeds());
  // As if the ledger had been killed during the repetition.
  change_database(&sql::Connection::execute,
                  "UPDATE audit_log SET outcome = 'unknown' WHERE outcome = 'unchanged'",
                  sql::Row());
  ASSERT_THAT(deposit_as(treasurer, "bank"), succeeds());
  EXPECT_THAT(list_outcomes("treasurer-1"),
              testing::ElementsAre("deposit: ok", "deposit: unchanged"));
}

TEST_F(AccessControlTest, RefusedRequestsChangeNothingAndAreRecordedOnceAnHour) {
  for (const char* reference : {"first", "second"})
    EXPECT_THAT(deposit_as(monitor, reference), fails_with(ErrorCode::kPermissionDenied));
  EXPECT_EQ(get_balance(payer), kBalance);
  EXPECT_THAT(list_outcomes("monitor-1"), ElementsAre("deposit: permission_denied"));
}

TEST_F(AccessControlTest, AuditLogHasEachChangeWithItsOutcomeAndNoRead) {
  ASSERT_THAT(deposit_as(treasurer, "bank-1"), succeeds());
  ASSERT_THAT(deposit_as(treasurer, "bank-1"), succeeds());
  ASSERT_THAT(call(treasurer, wire::ListAccountsRequest()), succeeds());
  ASSERT_THAT(deposit_as(treasurer, std::string(100'000, '\0')),
              fails_with(ErrorCode::kInvalidArgument));
  EXPECT_THAT(list_outcomes("treasurer-1"),
              ElementsAre("deposit: ok", "deposit: unchanged", "deposit: invalid_argument"));
  const auto entries = list_entries("treasurer-1");
  EXPECT_THAT(entries.front().details(),
              testing::HasSubstr(R"("amount":500,"reference":"bank-1")"));
  EXPECT_EQ(entries.front().source_address(), caller_host.address.to_text());
  EXPECT_LT(entries.back().details().size(), 16 * kKiB);
}

TEST_F(AccessControlTest, RetryAfterAnOutageContinuesItsEntry) {
  set_ledger_isolated(true);
  ASSERT_THAT(deposit_as(treasurer, "bank-1"), fails_with(ErrorCode::kUnavailable));
  set_ledger_isolated(false);
  world.run_for(1min);
  ASSERT_THAT(deposit_as(treasurer, "bank-1"), succeeds());
  EXPECT_THAT(list_outcomes("treasurer-1"), ElementsAre("deposit: ok"));
}

TEST_F(AccessControlTest, OlderBackupNeitherRevivesAKeyNorLosesEntries) {
  const auto backup = copy_database(*database);
  ASSERT_THAT(deposit_as(treasurer, "bank-1"), succeeds());
  ASSERT_THAT(remove_key("treasurer-1"), succeeds());
  const PublicKey successor = create_key("treasurer-2", kTreasurer);
  serve_database(backup);
  EXPECT_THAT(deposit_as(treasurer, "bank-2"), fails_with(ErrorCode::kPermissionDenied));
  EXPECT_THAT(deposit_as(successor, "bank-3"), succeeds());
  EXPECT_THAT(list_outcomes("treasurer-1"), ElementsAre("deposit: ok"));
}

TEST_F(AccessControlTest, NameHasOneValidKeyAndRemovedKeyStaysInvalid) {
  const PublicKey new_key = world.generate_key_pair().public_key;
  EXPECT_FALSE(add_key("monitor-1", kMonitor, monitor).value().is_new());
  EXPECT_THAT(add_key("monitor-1", kTreasurer, monitor), fails_with(ErrorCode::kAlreadyExists));
  EXPECT_THAT(add_key("monitor-1", kMonitor, new_key), fails_with(ErrorCode::kAlreadyExists));
  EXPECT_THAT(add_key("other", kAdministrator, new_key), fails_with(ErrorCode::kInvalidArgument));
  EXPECT_THAT(add_key("administrator", kMonitor, new_key), fails_with(ErrorCode::kInvalidArgument));
  EXPECT_THAT(add_key("other", kMonitor, administrator), fails_with(ErrorCode::kInvalidArgument));
  EXPECT_THAT(remove_key("other"), fails_with(ErrorCode::kNotFound));
  EXPECT_TRUE(remove_key("monitor-1").value().is_new());
  EXPECT_FALSE(remove_key("monitor-1").value().is_new());
  EXPECT_THAT(add_key("monitor-1", kMonitor, monitor), fails_with(ErrorCode::kAlreadyExists));
  EXPECT_THAT(add_key("monitor-1", kMonitor, new_key), succeeds());
}

TEST_F(AccessControlTest, MonitorReadsTheStatusWithoutQuorum) {
  set_ledger_isolated(true);
  world.run_for(1min);
  const auto status = call(monitor, wire::GetLedgerStatusRequest(), {.timeout = 1min});
  ASSERT_THAT(status, succeeds());
  EXPECT_NE(status->log().state(), "writing");
}

}  // namespace
}  // namespace larkspur::ledger
