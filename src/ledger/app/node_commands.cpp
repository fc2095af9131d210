#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "common/core/unicode.hpp"
#include "ledger/accounting/invitations.hpp"
#include "ledger/accounting/text.hpp"
#include "ledger/app/admin_client.hpp"
#include "ledger/app/commands.hpp"
#include "ledger/app/formatting.hpp"

namespace larkspur::ledger_app {
namespace {

constexpr int64_t kMaxInvitationCount = 100'000;

struct InviteOptions {
  int64_t count = 1;
  int64_t use_count = 1;
  Duration lifetime = accounting::kDefaultInvitationLifetime;
  std::string note;
  uint32_t position_limit = kNoPositionLimit;
};

struct NodeOptions {
  NodeId id;
  std::string account;
  bool is_forced = false;
};

struct RevokeOptions {
  std::string subject;
};

Result<CommandOutput> run_invite(const AdminOptions& admin, const InviteOptions& options) {
  if (options.count < 1 || options.count > kMaxInvitationCount) {
    return make_error(ErrorCode::kInvalidArgument, "--count {} is not between 1 and {}",
                      options.count, kMaxInvitationCount);
  }
  RETURN_IF_ERROR(accounting::validate_text(options.note, "--note"));
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  wire::CreateInvitationsRequest request;
  request.set_use_count(options.use_count);
  request.set_lifetime_s(options.lifetime / 1s);
  request.set_note(options.note);
  request.set_position_limit(options.position_limit);
  SystemRandom random;
  std::vector<std::string> tokens;
  wire::CreateInvitationsResponse response;
  while (std::ssize(tokens) < options.count) {
    tokens.push_back(accounting::generate_invitation_token(random));
    request.add_ids(accounting::compute_invitation_id(tokens.back()));
    if (tokens.size() % kMaxAdminBatchSize == 0 || std::ssize(tokens) == options.count) {
      ASSIGN_OR_RETURN(response, client->call(request));
      request.clear_ids();
    }
  }
  return CommandOutput{
      {{"tokens", tokens}, {"expiry", format_unix_time(response.expiry_unix_time_s())}},
      fmt::to_string(fmt::join(tokens, "\n"))};
}

Result<CommandOutput> run_invitations(const AdminOptions& admin, const NoOptions& /*options*/) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  const auto advance = [](auto& request, const auto& item) { request.set_after_id(item.id()); };
  ASSIGN_OR_RETURN(const auto items, client->list_items(wire::ListInvitationsRequest(), advance));
  Json rows = Json::array();
  for (const wire::InvitationSummary& item : items) {
    rows.push_back({{"id", item.id()},
                    {"remaining_use_count", item.remaining_use_count()},
                    {"expiry", format_unix_time(item.expiry_unix_time_s())},
                    {"is_revoked", item.is_revoked()},
                    {"is_suspended", item.is_suspended()},
                    {"position_limit", item.position_limit()},
                    {"note", item.note()}});
  }
  return make_table_output("invitations", rows);
}

Result<CommandOutput> run_revoke_invitation(const AdminOptions& admin,
                                            const RevokeOptions& options) {
  const std::string subject = clean_pasted_token(options.subject);
  RETURN_IF_ERROR(accounting::validate_text(subject, "INVITATION"));
  wire::RevokeInvitationRequest request;
  request.set_id(subject.starts_with(accounting::kTokenPrefix)
                     ? accounting::compute_invitation_id(subject)
                     : subject);
  RETURN_IF_ERROR(call_ledger(admin, request));
  return make_record_output({{"id", request.id()}, {"is_revoked", true}});
}

Result<CommandOutput> run_revoke_node(const AdminOptions& admin, const NodeOptions& options) {
  wire::RevokeNodeRequest request;
  request.set_is_forced(options.is_forced);
  request.set_node_id(options.id.to_bytes());
  ASSIGN_OR_RETURN(const auto response, call_ledger(admin, request));
  if (!response.replica_address().empty()) {
    spdlog::warn("the node still counts as a log replica; run `larkspur-ledger replica remove {}`",
                 response.replica_address());
  }
  return make_record_output(
      {{"node_id", options.id.to_hex()}, {"is_revoked", true}, {"sequence", response.sequence()}});
}

Result<CommandOutput> run_set_payout_account(const AdminOptions& admin,
                                             const NodeOptions& options) {
  wire::SetPayoutAccountRequest request;
  request.set_node_id(options.id.to_bytes());
  request.set_account(options.account);
  ASSIGN_OR_RETURN(const auto response, call_ledger(admin, request));
  return make_record_output({{"node_id", options.id.to_hex()},
                             {"payout_account", response.account()},
                             {"is_stored_on_node", response.is_stored_on_node()}});
}

AddedCommand<NodeOptions> add_node_argument(AddedCommand<NodeOptions> added) {
  const auto parse_node_id = [](std::string_view text) -> Result<NodeId> {
    if (const auto id = NodeId::from_hex(clean_pasted_token(text))) return *id;
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not 64 hexadecimal digits", text);
  };
  add_parsed_option(added.command, "NODE_ID", added.options.id, parse_node_id, "The node's id")
      ->required();
  return added;
}

void add_invite_command(CommandLine& command_line) {
  auto [command, options] =
      command_line.add_command("invite", "Issue invitation tokens, with which nodes register",
                               "--count 20 --expires-in 14d --note 'spring drive'", run_invite);
  add_integer_option(command, "--count", options.count, "The number of tokens (default: 1)");
  add_integer_option(command, "--uses", options.use_count,
                     "The number of nodes that each token registers (default: 1)");
  add_duration_option(command, "--expires-in", options.lifetime,
                      "The lifetime of the tokens (default: 30d)");
  command
      .add_option(
          "--positions", options.position_limit,
          "The most positions of each of these nodes (default: 64, which stands for no limit)")
      ->check(CLI::Range(1, kMaxPositionCount));
  command.add_option("--note", options.note, "A text that `invitations` shows");
}

}  // namespace

void add_node_commands(CommandLine& command_line) {
  add_invite_command(command_line);
  command_line.add_command("invitations", "List the invitations", "--json", run_invitations);
  auto [revoke_invitation, invitation] =
      command_line.add_command("revoke-invitation", "Stop a token from registering more nodes",
                               "lsi_5f0c...", run_revoke_invitation);
  revoke_invitation.add_option("INVITATION", invitation.subject, "The token or its id")->required();

  add_nodes_command(command_line);
  const auto [revoke_node, revocation] = add_node_argument(command_line.add_command(
      "revoke-node", "Exclude a node from the network, permanently", "9a41...", run_revoke_node));
  revoke_node.add_flag("--force", revocation.is_forced,
                       "Do not check whether the node has the only copy of a chunk");
  const auto [command, options] = add_node_argument(command_line.add_command(
      "set-payout-account", "Credit a node's future earnings to another account", "9a41... 3b6a...",
      run_set_payout_account));
  add_account_argument(command, "ACCOUNT", options.account)->required();
}

}  // namespace larkspur::ledger_app
