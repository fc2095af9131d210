#include "client/chunk_transfer/chunk_upload.hpp"

#include <gtest/gtest.h>

#include "testing/support/virtual_loop.hpp"

namespace larkspur::chunk_transfer {
namespace {

class ChunkUploadTest : public testing::Test {
 protected:
  ChunkUploadTest() {
    options.on_final_address = [this](const ChunkReference& reference, Amount) {
      final_references.push_back(reference);
    };
  }

  ChunkReference get_reference(uint8_t variant) const {
    return {compute_chunk_address(apply_variant(payload, variant).get_bytes()), variant};
  }

  ChunkUpload start_upload(bool may_pay = true) {
    return {{parameters, options, retry, may_pay}, get_reference(0).address, payload};
  }

  static void fail_round(ChunkUpload& upload, ErrorCode code) {
    upload.handle_quotes(make_error(code, "no price"), false);
    upload.handle_payment(PaymentOutcome{make_error(ErrorCode::kNotFound, "unpaid")});
  }

  void report_payment(ChunkUpload& upload, uint8_t variant) const {
    upload.handle_quotes(Agreement{}, false);
    upload.handle_payment(
        PaymentOutcome{Payment{.price = {100}}, false, get_reference(variant).address});
  }

  static ErrorCode get_error_code(const ChunkUpload& upload) {
    return std::get<ChunkUpload::Failed>(upload.get_state()).error.code;
  }

  VirtualLoop loop;
  SeededRandom random{1};
  DelayLog delays{loop};
  RetryBudget retry{delays, random, 90s};
  NetworkParameters parameters;
  SaveOptions options;
  Payload payload = Payload::copy_from("content");
  std::vector<ChunkReference> final_references;
};

TEST_F(ChunkUploadTest, AdoptsTheVariantThatTheLedgerNames) {
  ChunkUpload upload = start_upload();
  report_payment(upload, 5);
  EXPECT_TRUE(std::get<ChunkUpload::Delivering>(upload.get_state()).is_view_stale);
  EXPECT_EQ(final_references, std::vector{get_reference(5)});
  EXPECT_EQ(compute_chunk_address(upload.get_content().get_payload().get_bytes()),
            upload.get_view().get_address());
}

TEST_F(ChunkUploadTest, EndsAtAVariantThatAnEarlierRunSaved) {
  options.find_saved_chunk = [&](const ChunkAddress& address) {
    return address == get_reference(2).address ? std::optional(Amount{136}) : std::nullopt;
  };
  ChunkUpload upload = start_upload();
  report_payment(upload, 2);
  EXPECT_EQ(std::get<ChunkUpload::Saved>(upload.get_state()).chunk.price, Amount{136});
}

TEST_F(ChunkUploadTest, SkipsAbandonedVariantsAndAsksTheLedgerDespiteAProof) {
  options.variants.is_abandoned = [&](const ChunkAddress& address) {
    return address == get_reference(0).address;
  };
  ChunkUpload upload = start_upload();
  EXPECT_EQ(upload.get_content().get_reference(), get_reference(1));
  upload.get_view().set_payment({.price = {100}});
  upload.handle_quotes(Agreement{}, false);
  EXPECT_TRUE(std::holds_alternative<ChunkUpload::Paying>(upload.get_state()));
  EXPECT_TRUE(final_references.empty());
}

TEST_F(ChunkUploadTest, FailsOnceEveryVariantIsTooExpensive) {
  ChunkUpload upload = start_upload();
  for (uint8_t variant = 0; variant < kVariantCount; ++variant) {
    ASSERT_EQ(upload.get_content().get_reference(), get_reference(variant));
    fail_round(upload, ErrorCode::kPriceTooHigh);
    upload.handle_comparison({});
  }
  EXPECT_EQ(get_error_code(upload), ErrorCode::kNoAgreement);
}

TEST_F(ChunkUploadTest, FailsWithNetworkFullIfMostGroupsAreFull) {
  ChunkUpload upload = start_upload();
  for (uint8_t variant = 0; variant < kVariantCount; ++variant) {
    fail_round(upload, variant < 200 ? ErrorCode::kNetworkFull : ErrorCode::kPriceTooHigh);
    upload.handle_comparison({});
  }
  EXPECT_EQ(get_error_code(upload), ErrorCode::kNetworkFull);
}

TEST_F(ChunkUploadTest, ANetworkWideFaultUsesNoVariantAndEndsAtTheDeadline) {
  ChunkUpload upload = start_upload();
  while (std::holds_alternative<ChunkUpload::Quoting>(upload.get_state())) {
    loop.run_for(upload.take_retry_delay());
    fail_round(upload, ErrorCode::kBusy);
    if (std::holds_alternative<ChunkUpload::ComparingGroups>(upload.get_state())) {
      upload.handle_comparison(make_error(ErrorCode::kOverloaded, "busy"));
    }
  }
  EXPECT_EQ(get_error_code(upload), ErrorCode::kOverloaded);
  EXPECT_EQ(upload.get_content().get_reference().variant, 0);
  EXPECT_NEAR(to_seconds(loop.get_time().time_since_epoch()), 90, 4);
}

TEST_F(ChunkUploadTest, OffersNoQuotesUnlessItMayPay) {
  ChunkUpload upload = start_upload(false);
  upload.handle_quotes(Agreement{}, false);
  EXPECT_FALSE(std::get<ChunkUpload::Paying>(upload.get_state()).agreement);
  upload.handle_payment(PaymentOutcome{make_error(ErrorCode::kNotFound, "unpaid")});
  EXPECT_EQ(get_error_code(upload), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace larkspur::chunk_transfer
