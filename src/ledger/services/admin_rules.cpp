#include "ledger/services/admin_rules.hpp"

#include <fmt/format.h>

#include "common/core/json.hpp"
#include "common/core/utf8.hpp"
#include "common/rpc/access_rpc.hpp"
#include "common/rpc/admin_rpc.hpp"
#include "common/rpc/ledger_command.hpp"

namespace larkspur::ledger {
namespace {

constexpr wire::AdminRole kMonitor = wire::ADMIN_ROLE_MONITOR;
constexpr wire::AdminRole kTreasurer = wire::ADMIN_ROLE_TREASURER;
constexpr wire::AdminRole kAdministrator = wire::ADMIN_ROLE_ADMINISTRATOR;
constexpr size_t kMaxDetailSize = 1000;

// The request is not validated yet, so its texts can have any size and content.
std::string format_details(Json details) {
  for (Json& value : details) {
    if (value.is_string()) value = escape_text(value.get<std::string>().substr(0, kMaxDetailSize));
  }
  return details.dump();
}

std::string join_texts(const google::protobuf::RepeatedPtrField<std::string>& texts) {
  return fmt::to_string(fmt::join(texts, " "));
}

// Adds those of `options` that are not 0, false or empty.
Json add_options(Json details, const Json& options) {
  for (const auto& [name, value] : options.items()) {
    if (value != 0 && value != false && value != "") details[name] = value;
  }
  return details;
}

struct RuleTable {
  // `describe` returns a flat object, or null for a request that changes nothing.
  template <typename Request>
  void add_change(std::string action, wire::AdminRole min_role, Json (*describe)(const Request&)) {
    const auto describe_change = [describe](const std::string& body) -> std::optional<std::string> {
      const auto request = parse_message<Request>(body);
      const Json details = request ? describe(*request) : Json();
      if (details.is_null()) return std::nullopt;
      return format_details(details);
    };
    const auto is_unchanged = []([[maybe_unused]] const std::string& body) {
      if constexpr (requires(ResponseOf<Request> response) { response.is_new(); }) {
        return !parse_message<ResponseOf<Request>>(body).value().is_new();
      } else {
        return false;
      }
    };
    rules[Rpc<Request>::kMethod] = {std::move(action), min_role, describe_change, is_unchanged};
  }

  template <typename Request>
  void add_read(std::string action, wire::AdminRole min_role) {
    add_change<Request>(std::move(action), min_role, [](const Request&) { return Json(); });
  }

  std::map<MethodId, AdminRule> rules;
};

Json describe_import(const wire::ImportDepositsRequest& request) {
  if (request.is_dry_run() || request.deposits().empty()) return nullptr;
  __int128 total_amount = 0;
  std::vector<std::string_view> references;
  for (const wire::DepositRequest& deposit : request.deposits()) {
    // A refused negative row must not hide a credited one.
    total_amount += std::max<int64_t>(deposit.amount(), 0);
    references.emplace_back(deposit.reference());
  }
  const auto count_decisions = [&](wire::DepositStatus status) {
    return std::ranges::count(request.deposits(), status, &wire::DepositRequest::decided_status);
  };
  return add_options(
      {{"row_count", request.deposits_size()},
       {"total_amount", static_cast<int64_t>(std::min<__int128>(total_amount, INT64_MAX))},
       {"references", fmt::to_string(fmt::join(references, " "))}},
      {{"is_repeated", request.deposits(0).is_repeated()},
       {"new_row_count", count_decisions(wire::DEPOSIT_STATUS_NEW)},
       {"recorded_row_count", count_decisions(wire::DEPOSIT_STATUS_RECORDED)}});
}

void add_monitor_rules(RuleTable& table) {
  table.add_read<wire::GetLedgerStatusRequest>("status", kMonitor);
  table.add_read<wire::ListNodesRequest>("nodes", kMonitor);
  table.add_read<wire::ListReplicasRequest>("replica list", kMonitor);
  table.add_read<wire::ListAtRiskRequest>("at-risk", kMonitor);
  table.add_read<wire::CheckBooksRequest>("check", kMonitor);
}

void add_treasurer_rules(RuleTable& table) {
  table.add_read<wire::ListAccountsRequest>("accounts", kTreasurer);
  table.add_read<wire::ListPayoutItemsRequest>("payout", kTreasurer);
  table.add_read<wire::PreviewPayoutRequest>("payout", kTreasurer);
  // It completes the command whose RecordPayoutRequest has an entry.
  table.add_read<wire::ConfirmPayoutExportRequest>("payout", kTreasurer);
  table.add_change<wire::WaiveNodePollRequest>(
      "ignore-absent-nodes", kTreasurer, [](const auto& request) {
        return Json{{"includes_witnesses", request.includes_witnesses()}};
      });
  table.add_read<wire::ListAuditLogRequest>("audit-log", kTreasurer);
  table.add_change<wire::ImportDepositsRequest>("deposit", kTreasurer, describe_import);
  table.add_change<wire::DepositRequest>("deposit", kTreasurer, [](const auto& request) {
    return add_options({{"account", request.account()},
                        {"amount", request.amount()},
                        {"reference", request.reference()}},
                       {{"is_repeated", request.is_repeated()},
                        {"undoes_reversal", request.undoes_reversal()},
                        {"number", request.undone_number()}});
  });
  table.add_change<wire::ReverseDepositRequest>("reverse", kTreasurer, [](const auto& request) {
    return add_options({{"reference", request.reference()}, {"number", request.number()}},
                       {{"account", request.account()}, {"amount", request.amount()}});
  });
  table.add_change<wire::TransferRequest>("transfer", kTreasurer, [](const auto& request) {
    return add_options({{"source_account", request.source_account()},
                        {"destination_account", request.destination_account()},
                        {"amount", request.amount()},
                        {"reference", request.reference()}},
                       {{"is_repeated", request.is_repeated()}});
  });
  table.add_change<wire::LabelAccountRequest>("label", kTreasurer, [](const auto& request) {
    return Json{{"account", request.account()}, {"label", request.label()}};
  });
  table.add_change<wire::RecordPayoutRequest>("payout", kTreasurer, [](const auto& request) {
    return Json{{"reference", request.reference()},
                {"min_amount", request.min_amount()},
                {"ignores_absent_nodes", request.ignores_absent_nodes()}};
  });
}

void add_network_rules(RuleTable& table) {
  table.add_read<wire::ListInvitationsRequest>("invitations", kAdministrator);
  table.add_change<wire::CreateInvitationsRequest>(
      "invite", kAdministrator, [](const auto& request) {
        return Json{{"count", request.ids_size()},
                    {"use_count", request.use_count()},
                    {"note", request.note()},
                    {"lifetime_s", request.lifetime_s()},
                    {"position_limit", request.position_limit()}};
      });
  table.add_change<wire::RevokeInvitationRequest>(
      "revoke-invitation", kAdministrator,
      [](const auto& request) { return Json{{"id", request.id()}}; });
  table.add_change<wire::RevokeNodeRequest>("revoke-node", kAdministrator, [](const auto& request) {
    return Json{{"node_id", encode_hex(request.node_id())}, {"is_forced", request.is_forced()}};
  });
  table.add_change<wire::SetPayoutAccountRequest>(
      "set-payout-account", kAdministrator, [](const auto& request) {
        return Json{{"node_id", encode_hex(request.node_id())}, {"account", request.account()}};
      });
  table.add_change<wire::PublishNetworkRequest>("publish", kAdministrator, [](const auto& request) {
    return Json{{"parameters", join_texts(request.assignments())},
                {"endpoints", join_texts(request.ledger_endpoints())},
                {"bootstrap", join_texts(request.bootstrap_endpoints())}};
  });
  table.add_change<wire::ChangeReplicasRequest>("replica", kAdministrator, [](const auto& request) {
    return Json{{"added", request.added_address()},
                {"removed", request.removed_replica()},
                {"forced", join_texts(request.forced_addresses())}};
  });
}

void add_recovery_rules(RuleTable& table) {
  table.add_change<wire::ImportPayoutRequest>("reconcile", kAdministrator, [](const auto& request) {
    return Json{{"imported_payout", request.payout().reference()},
                {"row_count", request.items_size()}};
  });
  table.add_change<wire::RecoverPaymentsRequest>(
      "reconcile", kAdministrator, [](const auto& request) {
        return Json{{"ignores_absent_nodes", request.ignores_absent_nodes()}};
      });
  table.add_change<wire::FinishRestoreRequest>(
      "reconcile", kAdministrator, [](const auto& request) {
        return Json{{"last_payout", request.last_payout_reference()},
                    {"discards_missing_payouts", request.discards_missing_payouts()}};
      });
}

void add_credential_rules(RuleTable& table) {
  // It decides which secret controls an account, and so its footage.
  table.add_change<wire::FreezeAccountRequest>("freeze", kAdministrator, [](const auto& request) {
    return Json{{"account", request.account()},
                {"is_frozen", request.is_frozen()},
                {"new_key", request.new_key()}};
  });
  table.add_read<wire::ListAdminKeysRequest>("admin list", kAdministrator);
  table.add_change<wire::AddAdminKeyRequest>("admin add", kAdministrator, [](const auto& request) {
    return Json{{"name", request.name()},
                {"role", get_role_name(request.role())},
                {"public_key", encode_hex(request.public_key())}};
  });
  table.add_change<wire::RemoveAdminKeyRequest>(
      "admin remove", kAdministrator,
      [](const auto& request) { return Json{{"name", request.name()}}; });
}

RuleTable make_rule_table() {
  RuleTable table;
  add_monitor_rules(table);
  add_treasurer_rules(table);
  add_network_rules(table);
  add_recovery_rules(table);
  add_credential_rules(table);
  return table;
}

}  // namespace

AdminRule get_admin_rule(MethodId method) {
  static const RuleTable table = make_rule_table();
  if (const auto found = table.rules.find(method); found != table.rules.end()) return found->second;
  return {fmt::format("method {}", method), kAdministrator, [](const std::string&) { return "{}"; },
          [](const std::string&) { return false; }};
}

std::string_view get_role_name(wire::AdminRole role) {
  if (role == kMonitor) return "monitor";
  if (role == kTreasurer) return "treasurer";
  return role == kAdministrator ? "administrator" : "none";
}

}  // namespace larkspur::ledger
