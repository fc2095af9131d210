#include "client/chunk_transfer/group_view.hpp"

#include <gtest/gtest.h>

namespace larkspur::chunk_transfer {
namespace {

// Node i has rank i for the address.
class GroupViewTest : public testing::Test {
 protected:
  GroupViewTest() {
    for (unsigned char index = 0; index < 7; ++index) {
      NodeRecord record{.id = {{index}}};
      record.set_bands({.active_mask = 1, .section_depth = 8});
      nodes.push_back(std::make_shared<NodeRecord>(record));
    }
    view.set_candidates(nodes);
  }

  void add_quote(size_t index, size_t first_listed_index) {
    VerifiedQuote quote{.node_id = nodes[index]->id, .price = {100}};
    for (const RecordPtr& node : std::span(nodes).subspan(first_listed_index, 5)) {
      quote.group.push_back(node->id);
    }
    view.add_attestation({.signer = nodes[index], .quote = quote});
  }

  void add_receipt(size_t index, Amount price = {100}) {
    view.add_attestation(
        {.signer = nodes[index], .receipt = NodeStatement{.signer = nodes[index], .price = price}});
  }

  NetworkParameters parameters{.failure_domain = FailureDomain::kNode};
  GroupView view{{}, parameters, {}};
  std::vector<RecordPtr> nodes;
};

TEST_F(GroupViewTest, OnlyMembersReceiptsAtThePaidPriceCount) {
  view.set_payment({.price = {100}});
  for (const size_t index : {0, 0, 1, 5, 6}) add_receipt(index);
  add_receipt(2, {101});
  EXPECT_FALSE(view.is_saved());
  add_receipt(4);
  EXPECT_TRUE(view.is_saved());
}

TEST_F(GroupViewTest, ReceiptsWithoutAProofCountForNothing) {
  for (const size_t index : {0, 1, 2}) add_receipt(index);
  EXPECT_FALSE(view.is_saved());
}

TEST_F(GroupViewTest, AFailedNodeIsDroppedOnlyOnceAMajorityOmitsIt) {
  view.add_error(nodes[0]->id, {ErrorCode::kTimeout, ""});
  add_quote(1, 1);
  add_quote(2, 1);
  EXPECT_EQ(view.list_members().front(), nodes[0]);
  add_quote(3, 1);
  EXPECT_EQ(view.list_members().front(), nodes[1]);
}

TEST_F(GroupViewTest, ANodeThatHasNotFailedIsNeverDropped) {
  for (const size_t index : {1, 2, 3, 4, 5}) add_quote(index, 1);
  EXPECT_EQ(view.list_members().front(), nodes[0]);
  EXPECT_FALSE(view.is_confirmed());
}

TEST_F(GroupViewTest, ASlowNodeIsNotDroppedAlthoughAMajorityOmitsIt) {
  for (const size_t index : {1, 2, 3, 4, 5}) add_quote(index, 1);
  for (const Error& error :
       {Error{.code = ErrorCode::kTimeout, .timeout_phase = CallPhase::kHandshake},
        Error{.code = ErrorCode::kTimeout, .timeout_phase = CallPhase::kRequest},
        Error{.code = ErrorCode::kBusy}}) {
    view.add_error(nodes[0]->id, error);
    EXPECT_EQ(view.list_members().front(), nodes[0]);
  }
}

TEST_F(GroupViewTest, ANodeThatALookupPassesOverKeepsItsRankUntilItsDialFails) {
  view.set_payment({.price = {100}});
  view.set_candidates({nodes.begin() + 1, nodes.end()});
  for (const size_t index : {0, 3, 4, 5}) add_receipt(index);
  EXPECT_EQ(view.list_unconfirmed_nodes(), std::vector{nodes[0]});
  EXPECT_EQ(view.list_receipts().size(), 2);
  view.add_error(nodes[0]->id, {ErrorCode::kConnectionFailed, ""});
  EXPECT_TRUE(view.is_saved());
}

TEST_F(GroupViewTest, OnlyAMajorityOfQuotesWithoutDissentConfirmsTheGroup) {
  for (const size_t index : {0, 1}) add_quote(index, 0);
  EXPECT_FALSE(view.is_confirmed());
  add_quote(2, 0);
  EXPECT_TRUE(view.is_confirmed());
  add_quote(3, 1);
  EXPECT_FALSE(view.is_confirmed());
}

TEST_F(GroupViewTest, OnlyAMajorityChoosesTheErrorCode) {
  for (const size_t index : {0, 1}) view.add_error(nodes[index]->id, {ErrorCode::kNetworkFull, ""});
  EXPECT_EQ(view.compute_agreement().error().code, ErrorCode::kUnavailable);
  view.add_error(nodes[2]->id, {ErrorCode::kNetworkFull, ""});
  EXPECT_EQ(view.compute_agreement().error().code, ErrorCode::kNetworkFull);
}

TEST_F(GroupViewTest, AnImplausibleNodeIsNoMember) {
  VerifiedBeacon beacon;
  beacon.body.set_node_count(1000);
  beacon.body.set_position_count(16'000);
  GroupView far_view({{0xff}}, parameters, beacon);
  far_view.set_candidates(nodes);
  EXPECT_TRUE(far_view.list_members().empty());
}

}  // namespace
}  // namespace larkspur::chunk_transfer
