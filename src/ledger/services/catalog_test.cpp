#include "common/rpc/catalog_rpc.hpp"
#include "ledger/services/ledger_fixture.hpp"

namespace larkspur::ledger {
namespace {

class CatalogTest : public LedgerTest {
 protected:
  Result<wire::SyncCatalogResponse> sync_catalog(const PublicKey& caller,
                                                 const std::vector<std::string>& values,
                                                 const wire::CatalogCursor& after = {},
                                                 bool is_conditional = false) {
    wire::SyncCatalogRequest request;
    *request.mutable_after() = after;
    request.mutable_values()->Add(values.begin(), values.end());
    request.set_is_conditional(is_conditional);
    return call(caller, request);
  }

  Result<wire::RotateKeyResponse> rotate_key(const PublicKey& caller, const KeyPair& new_key,
                                             const std::string& value_suffix = "") {
    wire::KeyAcceptance acceptance;
    acceptance.set_account(payer.to_bytes());
    wire::RotateKeyRequest request;
    request.set_public_key(new_key.public_key.to_bytes());
    *request.mutable_acceptance() = codec.sign(new_key, acceptance);
    request.set_catalog_value(new_key.public_key.to_bytes() + value_suffix);
    return call(caller, request);
  }

  Result<wire::FreezeAccountResponse> assign_key(const PublicKey& new_key) {
    wire::FreezeAccountRequest request;
    request.set_account(AccountId{payer}.to_text());
    request.set_new_key(AccountId{new_key}.to_text());
    return call(administrator, request);
  }
};

TEST_F(CatalogTest, ConditionalAppendFailsBehindUnseenRecord) {
  const auto first = sync_catalog(payer, {"first"}, {}, true).value();
  EXPECT_EQ(codec.verify_payment_proof(first.proof(), compute_chunk_address("first")), Amount{0});
  EXPECT_TRUE(sync_catalog(payer, {"first"}, {}, true)->has_proof());

  const auto conflict = sync_catalog(payer, {"second"}, {}, true).value();
  EXPECT_FALSE(conflict.has_proof());
  ASSERT_EQ(conflict.records_size(), 1);
  const auto retry = sync_catalog(payer, {"second"}, conflict.last(), true).value();
  EXPECT_TRUE(retry.has_proof());
  ASSERT_EQ(retry.records_size(), 1);
  EXPECT_EQ(retry.records(0).value(), "second");
}

TEST_F(CatalogTest, CursorOfForkedLogIsResetDespiteEqualLastRecord) {
  const auto backup = copy_database(*database);
  const auto cursor = sync_catalog(payer, {"lost", "last"})->last();
  EXPECT_FALSE(sync_catalog(payer, {}, cursor)->is_reset());
  serve_without_nodes(backup);
  ASSERT_THAT(sync_catalog(payer, {"other", "last"}), succeeds());
  const auto page = sync_catalog(payer, {}, cursor).value();
  EXPECT_TRUE(page.is_reset());
  EXPECT_EQ(page.records_size(), 2);
}

TEST_F(CatalogTest, ListsLargestRecordsInPages) {
  for (int batch_index = 0; batch_index < 2; ++batch_index) {
    std::vector<std::string> values(kMaxCatalogBatchSize);
    for (std::string& value : values)
      value = world.get_random().generate_bytes(kMaxCatalogValueSize);
    ASSERT_THAT(sync_catalog(payer, values), succeeds());
  }
  const auto first = sync_catalog(payer, {}).value();
  const auto second = sync_catalog(payer, {}, first.last()).value();
  EXPECT_TRUE(first.has_more());
  EXPECT_FALSE(second.has_more());
  EXPECT_EQ(first.records_size() + second.records_size(), 2 * kMaxCatalogBatchSize);
}

TEST_F(CatalogTest, SignsNoProofForLargeRecordOrUnfundedAccount) {
  EXPECT_THAT(sync_catalog(payer, {std::string(kMaxCatalogValueSize + 1, 'x')}),
              fails_with(ErrorCode::kInvalidArgument));
  EXPECT_THAT(sync_catalog(create_payer(0), {"x"}), fails_with(ErrorCode::kInsufficientFunds));
}

TEST_F(CatalogTest, OnlyNewestKeyActsForAccount) {
  const KeyPair second = world.generate_key_pair();
  const KeyPair third = world.generate_key_pair();
  ASSERT_THAT(rotate_key(payer, second), succeeds());
  EXPECT_THAT(rotate_key(payer, second), succeeds());
  ASSERT_THAT(rotate_key(second.public_key, third), succeeds());

  const auto is_denied = fails_with(ErrorCode::kPermissionDenied);
  for (const PublicKey& replaced : {payer, second.public_key}) {
    EXPECT_THAT(call(replaced, make_batch(1)), is_denied);
    EXPECT_THAT(call(replaced, wire::OpenAccountRequest()), is_denied);
    EXPECT_THAT(call(replaced, wire::ListHistoryRequest()), is_denied);
    EXPECT_THAT(call(replaced, wire::ListEntriesRequest()), is_denied);
    EXPECT_THAT(call(replaced, wire::PutEntryRequest()), is_denied);
    EXPECT_THAT(sync_catalog(replaced, {}), is_denied);
    EXPECT_THAT(rotate_key(replaced, world.generate_key_pair()), is_denied);
  }
  EXPECT_EQ(call(third.public_key, make_batch(1))->balance(), kBalance - 300);
  EXPECT_EQ(sync_catalog(third.public_key, {})->records_size(), 2);
}

TEST_F(CatalogTest, RotationTakesNeitherAnotherAccountNorItsKey) {
  const KeyPair other = world.generate_key_pair();
  EXPECT_EQ(get_balance(other.public_key), 0);
  EXPECT_THAT(rotate_key(payer, other), fails_with(ErrorCode::kAlreadyExists));
  EXPECT_THAT(rotate_key(other.public_key, world.generate_key_pair()),
              fails_with(ErrorCode::kPermissionDenied));
  EXPECT_EQ(get_balance(payer), kBalance);
}

TEST_F(CatalogTest, RepeatedRotationChargesAnotherValueLikeAnyRecord) {
  const KeyPair second = world.generate_key_pair();
  ASSERT_THAT(rotate_key(payer, second), succeeds());
  set_frozen(payer, true);
  EXPECT_THAT(rotate_key(payer, second), succeeds());
  EXPECT_THAT(rotate_key(payer, second, "other"), fails_with(ErrorCode::kAccountFrozen));
  EXPECT_EQ(sync_catalog(second.public_key, {})->records_size(), 1);
}

TEST_F(CatalogTest, AssignedKeyGetsFourShortRecordsWithoutQuota) {
  const KeyPair owner = world.generate_key_pair();
  ASSERT_THAT(assign_key(owner.public_key), succeeds());
  const auto exhaust_quota = [](sql::Connection& connection) {
    return connection.execute("UPDATE accounts SET entry_bytes = 1000000000000000");
  };
  database->run_transaction(sql::Access::kWrite, exhaust_quota).value();
  const auto is_refused = fails_with(ErrorCode::kInsufficientFunds);
  EXPECT_THAT(sync_catalog(owner.public_key, {std::string(129, 'x')}), is_refused);
  EXPECT_THAT(sync_catalog(owner.public_key, {"1", "2", "3", "4"}), succeeds());
  EXPECT_THAT(sync_catalog(owner.public_key, {"5"}), is_refused);
}

TEST_F(CatalogTest, FrozenAccountTakesOnlyAssignedKey) {
  const KeyPair owner = world.generate_key_pair();
  set_frozen(payer, true);
  EXPECT_THAT(rotate_key(payer, owner), fails_with(ErrorCode::kAccountFrozen));
  EXPECT_THAT(assign_key(payer), fails_with(ErrorCode::kAlreadyExists));
  ASSERT_THAT(assign_key(owner.public_key), succeeds());
  EXPECT_THAT(assign_key(owner.public_key), succeeds());
  EXPECT_THAT(rotate_key(payer, world.generate_key_pair()),
              fails_with(ErrorCode::kPermissionDenied));
  EXPECT_THAT(rotate_key(payer, owner), succeeds());
  EXPECT_EQ(sync_catalog(owner.public_key, {})->records_size(), 1);
  EXPECT_THAT(call(owner.public_key, make_batch(1)), succeeds());
}

TEST_F(CatalogTest, AssignedKeyUndoesRotationsOfAttacker) {
  const KeyPair attacker = world.generate_key_pair();
  const KeyPair owner = world.generate_key_pair();
  ASSERT_THAT(rotate_key(payer, attacker), succeeds());
  ASSERT_THAT(assign_key(owner.public_key), succeeds());
  EXPECT_THAT(rotate_key(payer, owner), succeeds());
  EXPECT_THAT(rotate_key(payer, attacker), fails_with(ErrorCode::kPermissionDenied));
  EXPECT_THAT(sync_catalog(attacker.public_key, {}), fails_with(ErrorCode::kPermissionDenied));
  EXPECT_THAT(assign_key(attacker.public_key), fails_with(ErrorCode::kAlreadyExists));
  EXPECT_EQ(get_balance(owner.public_key), kBalance);
}

TEST_F(CatalogTest, LeaseExcludesOtherWritersUntilItsReleaseOrExpiry) {
  const auto request_lease = [&](uint64_t id, bool releases_lease = false) {
    wire::SyncCatalogRequest request;
    request.set_lease_id(id);
    request.set_releases_lease(releases_lease);
    return !call(payer, request).value().is_lease_refused();
  };
  EXPECT_TRUE(request_lease(1));
  request_lease(2, true);
  for (int renewal_count = 0; renewal_count < 3; ++renewal_count) {
    world.run_for(kCatalogLeaseDuration / 2);
    EXPECT_FALSE(request_lease(2));
    EXPECT_TRUE(request_lease(1));
  }
  request_lease(1, true);
  EXPECT_TRUE(request_lease(2));
  world.run_for(kCatalogLeaseDuration);
  EXPECT_TRUE(request_lease(3));
}

// Each writer that wrongly has the lease pays for a project manifest that is then replaced.
TEST_F(CatalogTest, LeaseExcludesWritersOfAnotherLedgerProcess) {
  wire::SyncCatalogRequest request;
  request.set_lease_id(1);
  ASSERT_FALSE(call(payer, request).value().is_lease_refused());
  start_ledger();
  request.set_lease_id(2);
  EXPECT_TRUE(call(payer, request).value().is_lease_refused());
}

}  // namespace
}  // namespace larkspur::ledger
