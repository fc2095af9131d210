#include "apps/client/key_rotation.hpp"

#include <spdlog/spdlog.h>

#include "catalog/catalog.hpp"
#include "catalog/record_storage.hpp"
#include "core/async.hpp"
#include "session/secret_status.hpp"

namespace larkspur::client_app {
namespace {

constexpr Duration kRecordStoreTimeout = 1min;

constexpr std::string_view kAdvice =
    R"({}
The account id is unchanged.

Keep the new kit '{}' in a safe place AWAY FROM THIS COMPUTER.
On your other computers, run `larkspur init --recovery-key` with it.

This cannot undo what has happened. Whoever has the old home can still read the uploads whose
links are in it, and can recognize a later upload of a file that they also have. What they have
spent is not refunded. See `larkspur wallet history` and `larkspur ls --forgotten`.
)";

constexpr std::string_view kNewRotationNote =
    "The old secret can no longer spend the balance or list the catalog.\n"
    "Earlier recovery kits no longer work.";
constexpr std::string_view kResumedRotationNote =
    R"(This completed an earlier `key rotate`. A kit or a home that was copied since that attempt has
the new secret and STILL WORKS. To disable those too, run `larkspur key rotate` once more.)";

Result<std::filesystem::path> resolve_kit_copy_path(const std::filesystem::path& path) {
  if (path.empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "`key rotate` disables all recovery kits, so it needs --kit-copy PATH, a file "
        "or directory on another drive, to which it first writes the new kit; nothing "
        "was changed");
  }
  const auto resolved = platform::resolve_path(path);
  if (!resolved) return path;
  const auto status = platform::get_status(*resolved, platform::FollowLink::kYes);
  const bool is_directory = status && status->type == platform::FileType::kDirectory;
  return is_directory ? *resolved / "recovery-kit.txt" : *resolved;
}

// Returns false once another rotation has disabled the kits of `rotation`, which resuming it would
// enable again. `secret` is the one that the home uses.
Task<Result<bool>> is_resumable(Session& session, Rotation rotation, Secret secret) {
  CO_ASSIGN_OR_RETURN(const auto status,
                      co_await fetch_secret_status(session, rotation.new_secret));
  if (status == SecretStatus::kReplaced) co_return false;
  if (secret == rotation.old_secret || secret == rotation.new_secret) co_return true;
  // A restore may have lost the preceding rotation too.
  CO_ASSIGN_OR_RETURN(const auto old_status,
                      co_await fetch_secret_status(session, rotation.old_secret));
  co_return old_status ==
      SecretStatus::kUnknown&& secret.get_generation() < rotation.old_secret.get_generation();
}

Task<Result<>> submit_rotation(Session& session, Rotation rotation, Secret current_secret) {
  const KeyPair key_pair = rotation.new_secret.derive_account_key_pair();
  wire::KeyAcceptance acceptance;
  acceptance.set_account(session.get_account().key.to_bytes());
  wire::RotateKeyRequest request;
  request.set_public_key(key_pair.public_key.to_bytes());
  *request.mutable_acceptance() =
      StatementCodec(get_ed25519_scheme(), session.get_network()).sign(key_pair, acceptance);
  // The old secret's holder has seen the existing records, so they are not encrypted again.
  request.set_catalog_value(encrypt_key_record(rotation.new_secret, rotation.old_secret));
  const auto response = co_await session.call_ledger_as(current_secret, request);
  if (response) co_return {};
  Error error = response.error();
  if (error.code == ErrorCode::kAccountFrozen || error.code == ErrorCode::kPermissionDenied) {
    error.message += fmt::format(
        "; if the account is yours and you have no kit that can rotate it, ask the treasurer to "
        "run `larkspur-ledger unfreeze {} --key {}`, then repeat this command in this home",
        session.get_account().to_text(), AccountId{key_pair.public_key}.to_text());
  }
  co_return std::unexpected(std::move(error));
}

Task<Result<wire::Signed>> append_record(Session& session, Secret secret, std::string value) {
  wire::SyncCatalogRequest request;
  request.add_values(std::move(value));
  CO_ASSIGN_OR_RETURN(const auto response, co_await session.call_ledger_as(secret, request));
  co_return response.proof();
}

// A restored ledger regains the rotation from the proof of this record.
Task<Result<>> replicate_rotation(Session& session, Rotation rotation) {
  const Secret& secret = rotation.new_secret;
  const std::string record = encrypt_key_record(secret, rotation.old_secret);
  const RecordAppender append = std::bind_front(append_record, std::ref(session), secret);
  CO_ASSIGN_OR_RETURN(wire::Signed proof, co_await append(record));
  auto variants = list_record_variants(std::array{secret.derive_catalog_key()}, record);
  co_return co_await store_record_on_nodes(session, std::move(variants), std::move(proof), append);
}

// Opening the catalog appends the key records that it lacks.
Task<Result<>> synchronize_catalog(Session& session) {
  CO_RETURN_IF_ERROR(co_await Catalog::open_synchronized(session));
  co_return {};
}

// The steps after the ledger has accepted `rotation.new_secret`.
Task<Result<>> complete_rotation(Session& session, const Home& home, Rotation rotation,
                                 std::filesystem::path copy_path, bool is_resumed) {
  const Result<> replication = co_await run_with_timeout(session.get_loop(), kRecordStoreTimeout,
                                                         replicate_rotation(session, rotation));
  if (!replication) {
    co_return make_error(
        ErrorCode::kUnavailable,
        "{}, but a restore of the ledger may undo that rotation until the nodes have stored its "
        "record; keep the new kit, and repeat this command: {}",
        is_resumed ? "the secret of an earlier `key rotate` is in use, and a kit or home that was "
                     "copied since that attempt STILL WORKS"
                   : "the new secret is in use and the old one is disabled",
        replication.error().message);
  }
  if (const auto opened = co_await run_with_current_secret(session, synchronize_catalog); !opened)
    spdlog::warn("the catalog was not read with the new secret: {}", opened.error().message);
  if (const Result<> written = home.write_kit_copy(copy_path); !written) {
    spdlog::warn("the kit's copy has the new secret only as another key, which also works: {}",
                 written.error().message);
  }
  session.get_report().get_output() = {
      {{"account", session.get_account().to_text()},
       {"recovery_kit", home.get_recovery_kit_path().string()},
       {"is_resumed", is_resumed}},
      fmt::format(kAdvice, is_resumed ? kResumedRotationNote : kNewRotationNote,
                  copy_path.string())};
  co_return {};
}

}  // namespace

Task<Result<>> run_with_current_secret(Session& session, Command command) {
  session.record_own_rotation();
  Progress progress(session.get_loop(), ProgressMode::kNone);
  CO_ASSIGN_OR_RETURN(const auto current, Session::open(session.get_loop(), progress,
                                                        session.get_options(), Access::kAccount));
  const Result<> result = co_await command(*current);
  session.get_report().get_output() = current->get_report().get_output();
  co_await current->close();
  co_return result;
}

Task<Result<>> run_rotate_key(Session& session, std::string kit_copy) {
  session.record_own_rotation();
  CO_ASSIGN_OR_RETURN(const Home home, Home::locate(session.get_options().home));
  CO_ASSIGN_OR_RETURN(const std::filesystem::path copy_path, resolve_kit_copy_path(kit_copy));
  CO_ASSIGN_OR_RETURN(const SecretLock lock, home.lock_secrets());
  CO_RETURN_IF_ERROR(home.check_kit_copy_path(copy_path));

  // A new rotation writes its kit even if the ledger does not answer.
  const Result<bool> is_accepted = co_await adopt_current_secret(session, home, lock);
  CO_ASSIGN_OR_RETURN(const Secret secret, home.read_secret());
  CO_ASSIGN_OR_RETURN(const auto unfinished, home.read_unfinished_rotation());
  bool is_resumed = false;
  if (unfinished) {
    CO_RETURN_IF_ERROR(is_accepted);
    CO_ASSIGN_OR_RETURN(is_resumed, co_await is_resumable(session, *unfinished, secret));
  }
  CO_ASSIGN_OR_RETURN(const Rotation rotation,
                      is_resumed ? *unfinished : home.begin_rotation(lock));
  // This gives the home's kit the new secret.
  CO_RETURN_IF_ERROR(home.adopt_secret(lock, secret));
  CO_RETURN_IF_ERROR(home.write_kit_copy(copy_path));
  spdlog::info("'{}' now has the new secret; keep it even if this command fails",
               copy_path.string());
  CO_RETURN_IF_ERROR(is_accepted);

  if (!*is_accepted || secret != rotation.new_secret) {
    CO_RETURN_IF_ERROR(co_await submit_rotation(session, rotation, secret));
    CO_RETURN_IF_ERROR(home.adopt_secret(lock, rotation.new_secret));
  }
  // A command that is killed before its report is repeated, which must not disable the new kit.
  session.set_success_handler([home, lock] {
    if (const Result<> ended = home.end_rotation(lock); !ended)
      spdlog::warn("the next `key rotate` only repeats this one: {}", ended.error().message);
  });
  co_return co_await complete_rotation(session, home, rotation, copy_path, is_resumed);
}

}  // namespace larkspur::client_app
