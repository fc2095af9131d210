#pragma once

#include "common/rpc/rpc.hpp"
#include "wire/admin.pb.h"

namespace larkspur {

// The most invitations or payout items in one request.
inline constexpr size_t kMaxAdminBatchSize = 1000;

inline constexpr MethodId kFirstAdminMethod = 80;
inline constexpr MethodId kLastAdminMethod = 119;

// Each of these needs a rule in ledger/admin_rules.cpp.
constexpr bool is_admin_method(MethodId method) {
  return method >= kFirstAdminMethod && method <= kLastAdminMethod;
}

LARKSPUR_DEFINE_RPC(CreateInvitations, 80);
LARKSPUR_DEFINE_RPC(RevokeInvitation, 81);
LARKSPUR_DEFINE_RPC(ListInvitations, 82);
LARKSPUR_DEFINE_RPC(RevokeNode, 83);
LARKSPUR_DEFINE_RPC(ListNodes, 84);
LARKSPUR_DEFINE_RPC(Deposit, 85);
LARKSPUR_DEFINE_RPC(ReverseDeposit, 86);
LARKSPUR_DEFINE_RPC(FreezeAccount, 87);
LARKSPUR_DEFINE_RPC(ListAccounts, 88);
LARKSPUR_DEFINE_RPC(RecordPayout, 89);
LARKSPUR_DEFINE_RPC(ListPayoutItems, 90);
LARKSPUR_DEFINE_RPC(ImportPayout, 91);
LARKSPUR_DEFINE_RPC(RecoverPayments, 92);
LARKSPUR_DEFINE_RPC(FinishRestore, 93);
LARKSPUR_DEFINE_RPC(CheckBooks, 94);
LARKSPUR_DEFINE_RPC(GetLedgerStatus, 95);
LARKSPUR_DEFINE_RPC(ImportDeposits, 96);
LARKSPUR_DEFINE_RPC(Transfer, 97);
LARKSPUR_DEFINE_RPC(LabelAccount, 98);
LARKSPUR_DEFINE_RPC(SetPayoutAccount, 99);
LARKSPUR_DEFINE_RPC(PreviewPayout, 100);
LARKSPUR_DEFINE_RPC(ListAtRisk, 101);
LARKSPUR_DEFINE_RPC(PublishNetwork, 102);
LARKSPUR_DEFINE_RPC(ListReplicas, 103);
LARKSPUR_DEFINE_RPC(ChangeReplicas, 104);

}  // namespace larkspur
