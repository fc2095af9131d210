#include "apps/client/account_commands.hpp"

#include <spdlog/spdlog.h>

#include "apps/client/key_rotation.hpp"
#include "archive/chunk_list.hpp"
#include "catalog/location.hpp"
#include "core/units.hpp"
#include "home/state_owner.hpp"
#include "home/upload_log.hpp"
#include "protocol/payment_code.hpp"
#include "session/path_output.hpp"
#include "session/secret_status.hpp"

namespace larkspur::client_app {
namespace {

constexpr size_t kEvidenceBatchSize = 256;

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

void add_evidence_item(Session& session, const ChunkEvidence& chunk) {
  const StatementCodec codec(get_ed25519_scheme(), session.get_network());
  session.get_report().add_item(
      {{"address", chunk.address.to_hex()},
       {"price", chunk.price.value},
       {"proof", format_envelope<wire::PaymentProof>(codec, chunk.proof)},
       {"quotes", format_statements<wire::Quote>(codec, chunk.quotes)},
       {"receipts", format_statements<wire::Receipt>(codec, chunk.receipts)}},
      fmt::format("{}  price {}  {} quotes  {} receipts", chunk.address.to_hex(), chunk.price.value,
                  chunk.quotes.statements_size(), chunk.receipts.statements_size()));
}

void report_balance(Session& session, const wire::OpenAccountResponse& state) {
  const std::string account = session.get_account().to_text();
  const std::string payment_code = format_payment_code(session.get_account());
  const bool is_known = !state.is_state_unknown();
  if (!is_known)
    spdlog::warn("the ledger has not caught up from the nodes, so the balance is unknown");
  if (state.is_restore_pending())
    spdlog::warn("the ledger is being restored, so the balance may lack a recent deposit");
  session.get_report().get_output() = {
      {{"account", account},
       {"payment_code", payment_code},
       {"balance", is_known ? Json(state.balance()) : Json()},
       {"is_frozen", is_known ? Json(state.is_frozen()) : Json()}},
      fmt::format(
          "Account: {}\nPayment code: {} (the reference for a bank transfer)\nBalance: {}{}\n",
          account, payment_code, is_known ? session.format_amount({state.balance()}) : "unknown",
          state.is_frozen() ? " (frozen)" : "")};
}

Task<Result<>> report_account(Session& session, bool is_recovery) {
  CO_ASSIGN_OR_RETURN(const Home home, Home::locate(session.get_options().home));
  wire::OpenAccountRequest request;
  request.set_accepts_unknown_state(!is_recovery);
  CO_ASSIGN_OR_RETURN(const auto state, co_await session.call_ledger(request));
  report_balance(session, state);
  Json upload_count;
  if (!state.is_state_unknown()) {
    CO_ASSIGN_OR_RETURN(const Catalog catalog, co_await Catalog::open_synchronized(session));
    if (catalog.check_listing()) upload_count = catalog.get_index().list_uploads().size();
  }
  CommandOutput& output = session.get_report().get_output();
  const std::string kit_path = home.get_recovery_kit_path().string();
  output.json.update({{"upload_count", upload_count}, {"recovery_kit", kit_path}});
  output.text += fmt::format(
      "Uploads: {}\n\nCopy '{}' to a safe place AWAY FROM THIS COMPUTER.\nIt is the only way to "
      "recover your uploads and balance, and anyone who has it can use both.\n",
      upload_count.is_null() ? "unknown" : upload_count.dump(), kit_path);
  co_return {};
}

}  // namespace

Result<std::optional<RecoveryKit>> initialize_home(const SessionOptions& options,
                                                   const std::filesystem::path& recovery_key_file) {
  if (options.network_file.empty() && (recovery_key_file.empty() || recovery_key_file == "-")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "init requires --network FILE, or a recovery kit as --recovery-key FILE");
  }
  std::optional<RecoveryKit> kit;
  if (!recovery_key_file.empty()) {
    ASSIGN_OR_RETURN(kit, RecoveryKit::from_file(recovery_key_file));
  }
  ASSIGN_OR_RETURN(const NetworkConfig network,
                   options.network_file.empty() ? read_recovery_kit_network(recovery_key_file)
                                                : NetworkConfig::from_file(options.network_file));
  ASSIGN_OR_RETURN(const Home home, Home::locate(options.home));
  RETURN_IF_ERROR(home.initialize(network, kit));
  ASSIGN_OR_RETURN(const RecoveryKit secrets, home.read_secrets());
  RETURN_IF_ERROR(StateDatabase::rename_if_corrupt(home.get_state_path(),
                                                   std::bind_front(claim_state, secrets)));
  return kit;
}

Task<Result<>> run_open_account(Session& session, std::optional<RecoveryKit> recovered) {
  const bool is_recovery = recovered.has_value();
  if (session.get_other_secrets().empty()) co_return co_await report_account(session, is_recovery);
  CO_ASSIGN_OR_RETURN(const Home home, Home::locate(session.get_options().home));
  CO_ASSIGN_OR_RETURN(SecretLock lock, home.lock_secrets());
  CO_RETURN_IF_ERROR(co_await adopt_current_secret(session, home, lock));
  CO_ASSIGN_OR_RETURN(const Secret secret, home.read_secret());
  lock.reset();
  CO_RETURN_IF_ERROR(co_await run_with_current_secret(
      session, [is_recovery](Session& current) { return report_account(current, is_recovery); }));
  if (recovered && !recovered->contains_secret(secret)) {
    co_return make_error(
        ErrorCode::kAlreadyExists,
        "the ledger accepts the secret of this home, and not this recovery key, "
        "which the home keeps only to read its uploads; keep a copy of '{}' instead",
        home.get_recovery_kit_path().string());
  }
  const Secret expected_secret = recovered ? recovered->secret : session.get_secret();
  if (secret == expected_secret) co_return {};
  if (co_await fetch_secret_status(session, expected_secret) == SecretStatus::kUnknown) {
    spdlog::warn(
        "a restore of the ledger has undone `larkspur key rotate`, so an earlier recovery "
        "kit WORKS AGAIN; repeat that command");
  }
  co_return {};
}

Result<CommandOutput> export_key(const SessionOptions& options) {
  ASSIGN_OR_RETURN(const Home home, Home::locate(options.home));
  ASSIGN_OR_RETURN(const RecoveryKit kit, home.read_secrets());
  std::string keys = kit.secret.to_recovery_key();
  for (const Secret& other : kit.other_secrets) keys += " " + other.to_pending_key();
  return CommandOutput{{{"recovery_key", keys}}, keys};
}

Task<Result<>> run_balance(Session& session) {
  CO_ASSIGN_OR_RETURN(const auto state, co_await session.call_ledger(wire::OpenAccountRequest()));
  report_balance(session, state);
  co_return {};
}

Task<Result<>> run_history(Session& session) {
  // Unlike ListHistory, OpenAccount fails if a restored ledger lacks the rotation to this key.
  if (session.get_secret().rotated_key)
    CO_RETURN_IF_ERROR(co_await session.call_ledger(wire::OpenAccountRequest()));
  Report& report = session.get_report();
  report.begin_list("entries");
  wire::ListHistoryRequest request;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await session.call_ledger(request));
    if (page.entries().empty()) co_return {};
    for (const wire::HistoryEntry& entry : page.entries()) {
      const std::string detail = entry.chunk_count() > 0
                                     ? format_count(entry.chunk_count(), "chunk")
                                     : escape_text(entry.reference());
      report.add_item({{"id", entry.id()},
                       {"unix_time_s", entry.unix_time_s()},
                       {"kind", entry.kind()},
                       {"amount", entry.amount()},
                       {"reference", entry.reference()},
                       {"chunk_count", entry.chunk_count()}},
                      fmt::format("{}  {:8}  {:>16}  {}", format_local_time(entry.unix_time_s()),
                                  entry.kind(), session.format_amount({entry.amount()}), detail));
      request.set_after_id(entry.id());
    }
  }
}

Task<Result<>> run_receipts(Session& session, std::string link) {
  CO_ASSIGN_OR_RETURN(LinkPath location, co_await resolve_location(session, link));
  CO_ASSIGN_OR_RETURN(const ChunkList chunks,
                      co_await list_chunks(session.get_loop(), session, std::move(location)));
  session.get_report().begin_list("chunks");
  uint64_t found_count = 0;
  for (std::span remainder(chunks.addresses); !remainder.empty();) {
    const auto batch = remainder.first(std::min(kEvidenceBatchSize, remainder.size()));
    remainder = remainder.subspan(batch.size());
    CO_ASSIGN_OR_RETURN(const auto found,
                        co_await read_evidence(session.get_state(), {batch.begin(), batch.end()}));
    for (const ChunkEvidence& chunk : found) add_evidence_item(session, chunk);
    found_count += found.size();
  }
  if (chunks.manifest_error) co_return std::unexpected(*chunks.manifest_error);
  if (found_count == chunks.addresses.size()) co_return {};
  co_return make_error(ErrorCode::kNotFound,
                       "this home has no receipts for {} of {} chunks; `larkspur put` of the same "
                       "source under the same secret collects them at no cost",
                       chunks.addresses.size() - found_count, chunks.addresses.size());
}

}  // namespace larkspur::client_app
