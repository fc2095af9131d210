#include "ledger/services/ledger_fixture.hpp"
#include "ledger/services/proof_codec.hpp"

namespace larkspur::ledger {
namespace {

constexpr int64_t kPrice = 300;

// Three requests, each for one variant of the same content.
class PaymentTagTest : public LedgerTest {
 protected:
  PaymentTagTest() {
    for (wire::PayRequest& request : variants) {
      request.mutable_chunks(0)->set_tag(tag);
      request.mutable_chunks(0)->set_base_address(get_address(0));
    }
  }

  std::string get_address(size_t variant) { return variants.at(variant).chunks(0).address(); }

  // Returns the address under which the ledger says that the content is paid.
  std::string pay_variant(size_t variant) {
    const wire::PaymentResult result = call(payer, variants.at(variant)).value().results(0);
    std::string address =
        result.paid_address().empty() ? get_address(variant) : result.paid_address();
    EXPECT_THAT(codec.verify_payment_proof(result.proof(), *ChunkAddress::from_bytes(address)),
                succeeds());
    return address;
  }

  void pay_without_tag(size_t variant) {
    wire::PayRequest request = variants.at(variant);
    request.mutable_chunks(0)->clear_tag();
    request.mutable_chunks(0)->clear_base_address();
    ASSERT_TRUE(call(payer, request).value().results(0).is_charged());
  }

  std::string tag = world.get_random().generate_bytes(32);
  std::array<wire::PayRequest, 3> variants{make_batch(1), make_batch(1), make_batch(1)};
};

class FirstVariantTest : public PaymentTagTest, public testing::WithParamInterface<size_t> {};

TEST_P(FirstVariantTest, DecidesForAllLaterOnes) {
  pay_variant(GetParam());
  for (size_t variant = 0; variant < variants.size(); ++variant) {
    EXPECT_EQ(pay_variant(variant), get_address(GetParam()));
    variants.at(variant).mutable_chunks(0)->clear_quotes();
    EXPECT_EQ(pay_variant(variant), get_address(GetParam()));
  }
  EXPECT_EQ(get_balance(payer), kBalance - kPrice);
}

INSTANTIATE_TEST_SUITE_P(, FirstVariantTest, testing::Values(0, 2));

TEST_F(PaymentTagTest, VariantsInOneBatchAreChargedOnce) {
  wire::PayRequest request = variants[1];
  *request.add_chunks() = variants[0].chunks(0);
  const auto response = call(payer, request).value();
  EXPECT_EQ(response.results(1).paid_address(), get_address(1));
  EXPECT_FALSE(response.results(1).is_charged());
  EXPECT_EQ(response.balance(), kBalance - kPrice);
}

TEST_F(PaymentTagTest, OnlyPayerBindsTagToPaymentWithoutOne) {
  pay_without_tag(1);
  wire::PayRequest foreign = variants[1];
  foreign.mutable_chunks(0)->set_tag(std::string(32, 'x'));
  ASSERT_THAT(call(create_payer(kBalance), foreign), succeeds());
  EXPECT_EQ(pay_variant(1), get_address(1));
  EXPECT_EQ(pay_variant(0), get_address(1));
  EXPECT_EQ(get_balance(payer), kBalance - kPrice);
}

TEST_F(PaymentTagTest, RefusedPaymentBindsNothing) {
  EXPECT_THAT(call(create_payer(kPrice - 1), variants[1]),
              fails_with(ErrorCode::kInsufficientFunds));
  variants[1].mutable_chunks(0)->mutable_quotes()->DeleteSubrange(0, 3);
  EXPECT_FALSE(call(payer, variants[1]).value().results(0).has_proof());
  EXPECT_EQ(pay_variant(2), get_address(2));
}

TEST_F(PaymentTagTest, RestoredDatabaseRecoversTagFromProof) {
  const auto backup = copy_database(*database);
  const wire::Signed proof = call(payer, variants[1]).value().results(0).proof();
  EXPECT_FALSE(proof.body().contains(tag));

  serve_without_nodes(backup);
  const auto payment = ProofCodec(codec, world.get_ledger_key_pair()).verify_proof(proof).value();
  change_database(accounting::recover_payments, std::vector{payment});
  const auto response = call(payer, variants[0]).value();
  EXPECT_EQ(response.results(0).proof().SerializeAsString(), proof.SerializeAsString());
  EXPECT_EQ(response.balance(), kBalance - kPrice);
}

// The variant that a restore forgets, and the one that is paid before the recovery.
class RepaidContentTest : public PaymentTagTest,
                          public testing::WithParamInterface<std::pair<size_t, size_t>> {
 protected:
  accounting::Payment pay_and_restore(size_t variant) {
    const auto backup = copy_database(*database);
    const wire::Signed proof = call(payer, variants.at(variant)).value().results(0).proof();
    serve_without_nodes(backup);
    return ProofCodec(codec, world.get_ledger_key_pair()).verify_proof(proof).value();
  }
};

TEST_P(RepaidContentTest, IsChargedOnceAndKeepsBothProofs) {
  const auto [lost, repaid] = GetParam();
  const std::vector payments{pay_and_restore(lost)};
  EXPECT_EQ(pay_variant(repaid), get_address(repaid));
  for (int run = 0; run < 2; ++run) change_database(accounting::recover_payments, payments);
  for (size_t variant = 0; variant < variants.size(); ++variant) pay_variant(variant);
  EXPECT_EQ(get_balance(payer), kBalance - kPrice);
  for (const size_t variant : {lost, repaid}) {
    wire::PayRequest lookup = make_batch(0);
    lookup.add_chunks()->set_address(get_address(variant));
    EXPECT_TRUE(call(payer, lookup).value().results(0).has_proof());
  }
}

TEST_P(RepaidContentTest, IsChargedOnceAfterSecondRestore) {
  const std::vector payments{pay_and_restore(GetParam().first), pay_and_restore(GetParam().second)};
  change_database(accounting::recover_payments, payments);
  EXPECT_EQ(get_balance(payer), kBalance - kPrice);
}

TEST_P(RepaidContentTest, IsNotRefundedForPaymentOfAnotherAccount) {
  const std::vector payments{pay_and_restore(GetParam().first)};
  ASSERT_THAT(call(create_payer(kBalance), variants.at(GetParam().second)), succeeds());
  change_database(accounting::recover_payments, payments);
  EXPECT_EQ(get_totals().escrow(), 2 * kPrice);
}

INSTANTIATE_TEST_SUITE_P(, RepaidContentTest,
                         testing::Values(std::pair(0UZ, 1UZ), std::pair(1UZ, 0UZ),
                                         std::pair(1UZ, 2UZ)));

}  // namespace
}  // namespace larkspur::ledger
