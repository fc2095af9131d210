#include "common/rpc/ledger_command.hpp"

#include "common/rpc/access_rpc.hpp"
#include "common/rpc/admin_rpc.hpp"
#include "common/rpc/catalog_rpc.hpp"
#include "common/rpc/ledger_rpc.hpp"
#include "common/rpc/team_rpc.hpp"
#include "common/rpc/wallet_rpc.hpp"

namespace larkspur {
namespace {

bool has_reference(MethodId method) {
  return is_any_of<wire::DepositRequest, wire::ReverseDepositRequest, wire::TransferRequest,
                   wire::TransferFundsRequest, wire::RecordPayoutRequest>(method);
}

}  // namespace

bool is_ledger_command(MethodId method, const std::string& body) {
  if (is_any_of<wire::ImportDepositsRequest>(method)) {
    const auto request = parse_message<wire::ImportDepositsRequest>(body);
    return request && !request->is_dry_run() && !request->deposits().empty();
  }
  return has_reference(method) ||
         is_any_of<wire::CreateInvitationsRequest, wire::RevokeInvitationRequest,
                   wire::RevokeNodeRequest, wire::SetPayoutAccountRequest,
                   wire::FreezeAccountRequest, wire::LabelAccountRequest, wire::ImportPayoutRequest,
                   wire::RecoverPaymentsRequest, wire::FinishRestoreRequest,
                   wire::PublishNetworkRequest, wire::ChangeReplicasRequest,
                   wire::AddAdminKeyRequest, wire::RemoveAdminKeyRequest>(method);
}

bool is_ledger_change(MethodId method, const std::string& body) {
  if (is_any_of<wire::SyncCatalogRequest>(method)) {
    const auto request = parse_message<wire::SyncCatalogRequest>(body);
    return request && (!request->values().empty() || !request->team_ciphertext().empty());
  }
  return is_ledger_command(method, body) ||
         is_any_of<wire::RotateKeyRequest, wire::UpdateTeamRequest, wire::PutEntryRequest>(method);
}

std::string make_command_suffix(Random& random) {
  wire::CommandSuffix suffix;
  suffix.set_command_id(random() | 1);
  return suffix.SerializeAsString();
}

std::string describe_unknown_outcome(MethodId method, const std::string& body) {
  std::string text = "the outcome is unknown: the change may have taken effect, or may still do so";
  if (!is_ledger_command(method, body)) return text;
  if (is_any_of<wire::CreateInvitationsRequest>(method))
    return text + ". Nobody has these tokens, so create new ones; `invitations` lists all";
  return fmt::format("{}. Repeat the same command{}, which has its effect only once", text,
                     has_reference(method) ? ", with the same --reference" : "");
}

}  // namespace larkspur
