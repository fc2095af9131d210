#include "client/app/account_commands.hpp"

#include <spdlog/spdlog.h>

#include "client/app/path_output.hpp"
#include "common/core/units.hpp"
#include "common/protocol/payment_code.hpp"

namespace larkspur::client_app {
namespace {

template <typename Statement>
Json format_envelope(const StatementCodec& codec, const wire::Signed& envelope) {
  return {{"signed_bytes",
           encode_hex(codec.get_signed_bytes(Statement::default_instance(), envelope.body()))},
          {"signature", encode_hex(envelope.signature())}};
}

template <typename Statement>
Json format_statements(const StatementCodec& codec, const wire::StoredStatements& stored) {
  Json items = Json::array();
  for (const wire::StoredStatement& statement : stored.statements()) {
    const PublicKey key = PublicKey::from_bytes(statement.public_key()).value_or(PublicKey{});
    Json item = {{"node_id", compute_node_id(key, statement.salt()).to_hex()},
                 {"price", statement.price()},
                 {"public_key", key.to_hex()},
                 {"salt", encode_hex(statement.salt())}};
    item.update(format_envelope<Statement>(codec, statement.envelope()));
    items.push_back(std::move(item));
  }
  return items;
}

void add_evidence_item(CommandContext& context, const ChunkEvidence& chunk) {
  const StatementCodec codec(get_ed25519_scheme(), context.job.get_network());
  context.report.add_item(
      {{"address", chunk.address.to_hex()},
       {"price", chunk.price.value},
       {"proof", format_envelope<wire::PaymentProof>(codec, chunk.proof)},
       {"quotes", format_statements<wire::Quote>(codec, chunk.quotes)},
       {"receipts", format_statements<wire::Receipt>(codec, chunk.receipts)}},
      fmt::format("{}  price {}  {} quotes  {} receipts", chunk.address.to_hex(), chunk.price.value,
                  chunk.quotes.statements_size(), chunk.receipts.statements_size()));
}

void report_balance(CommandContext& context, const wire::OpenAccountResponse& state) {
  const std::string account = context.account.get_id().to_text();
  const std::string payment_code = format_payment_code(context.account.get_id());
  const bool is_known = !state.is_state_unknown();
  if (!is_known)
    spdlog::warn("the ledger has not caught up from the nodes, so the balance is unknown");
  if (state.is_restore_pending())
    spdlog::warn("the ledger is being restored, so the balance may lack a recent deposit");
  context.report.get_output() = {
      {{"account", account},
       {"payment_code", payment_code},
       {"balance", is_known ? Json(state.balance()) : Json()},
       {"is_frozen", is_known ? Json(state.is_frozen()) : Json()}},
      fmt::format(
          "Account: {}\nPayment code: {} (the reference for a bank transfer)\nBalance: {}{}\n",
          account, payment_code,
          is_known ? context.job.format_amount({state.balance()}) : "unknown",
          state.is_frozen() ? " (frozen)" : "")};
  if (!state.has_remaining_budget()) return;
  CommandOutput& output = context.report.get_output();
  output.json["remaining_budget"] = state.remaining_budget();
  output.text += fmt::format("Rest of your budget: {}\n",
                             context.job.format_amount({state.remaining_budget()}));
}

}  // namespace

Task<Result<>> run_open_account(CommandContext& context, std::optional<RecoveryKit> recovered) {
  const SetupOutcome outcome =
      co_await context.account.complete_setup(context.job, std::move(recovered));
  if (!outcome.state) co_return outcome.result;
  report_balance(context, *outcome.state);
  const Json upload_count = outcome.upload_count ? Json(*outcome.upload_count) : Json();
  CommandOutput& output = context.report.get_output();
  const std::string kit_path = context.account.get_home().get_recovery_kit_path().string();
  output.json.update({{"upload_count", upload_count}, {"recovery_kit", kit_path}});
  output.text += fmt::format(
      "Uploads: {}\n\nCopy '{}' to a safe place AWAY FROM THIS COMPUTER.\nIt is the only way to "
      "recover your uploads and balance, and anyone who has it can use both.\n",
      upload_count.is_null() ? "unknown" : upload_count.dump(), kit_path);
  co_return outcome.result;
}

Result<CommandOutput> export_key(const AccountOptions& options) {
  RETURN_IF_ERROR(check_own_account(options));
  ASSIGN_OR_RETURN(const Home home, Home::locate(options.home));
  ASSIGN_OR_RETURN(const RecoveryKit kit, home.read_secrets());
  std::string keys = kit.secret.to_recovery_key();
  for (const Secret& other : kit.other_secrets) keys += " " + other.to_pending_key();
  return CommandOutput{{{"recovery_key", keys}}, keys};
}

Task<Result<>> run_balance(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const auto state, co_await Account::fetch_balance(context.job));
  report_balance(context, state);
  co_return {};
}

Task<Result<>> run_history(CommandContext& context) {
  Report& report = context.report;
  for (uint64_t last_id = 0;;) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await Account::fetch_history(context.job, last_id));
    if (last_id == 0) report.begin_list("entries");
    if (page.entries().empty()) co_return {};
    for (const wire::HistoryEntry& entry : page.entries()) {
      const std::string detail = entry.chunk_count() > 0
                                     ? format_count(entry.chunk_count(), "chunk")
                                     : escape_text(entry.reference());
      report.add_item(
          {{"id", entry.id()},
           {"unix_time_s", entry.unix_time_s()},
           {"kind", entry.kind()},
           {"amount", entry.amount()},
           {"reference", entry.reference()},
           {"chunk_count", entry.chunk_count()}},
          fmt::format("{}  {:8}  {:>16}  {}", format_local_time(entry.unix_time_s()), entry.kind(),
                      context.job.format_amount({entry.amount()}), detail));
      last_id = entry.id();
    }
  }
}

Task<Result<>> run_receipts(CommandContext& context, std::string link) {
  bool has_list = false;
  const auto add_items = [&](std::span<const ChunkEvidence> chunks) {
    if (!std::exchange(has_list, true)) context.report.begin_list("chunks");
    for (const ChunkEvidence& chunk : chunks) add_evidence_item(context, chunk);
  };
  co_return co_await context.account.read_receipts(context.job, std::move(link), add_items);
}

}  // namespace larkspur::client_app
