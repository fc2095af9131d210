#include "apps/client/key_rotation.hpp"

#include <spdlog/spdlog.h>

#include "apps/client/catalog.hpp"
#include "apps/client/record_storage.hpp"
#include "core/async.hpp"

namespace larkspur::client_app {
namespace {

// Meanwhile the home has no secret that the ledger accepts.
constexpr Duration kRecordStoreTimeout = 1min;

constexpr std::string_view kAdvice =
    R"(The old secret can no longer spend the balance or list the catalog. The account id is unchanged.

Keep the new kit '{}' in a safe place AWAY FROM THIS COMPUTER.
On your other computers, run `larkspur init --recovery-key` with it.

{}

This cannot undo what has happened. Whoever has the old home can still read the uploads whose
links are in it, and can recognize a later upload of a file that they also have. What they have
spent is not refunded. See `larkspur wallet history` and `larkspur ls --forgotten`.
)";

constexpr std::string_view kNewRotationNote = "Earlier recovery kits no longer work.";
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

wire::RotateKeyRequest make_request(const Session& session, const Secret& old_secret,
                                    const Secret& new_secret) {
  const KeyPair key_pair = new_secret.derive_account_key_pair();
  wire::KeyAcceptance acceptance;
  acceptance.set_account(session.get_account().key.to_bytes());
  // The old secret's holder has seen the existing records, so they are not encrypted again.
  wire::CatalogEntry entry;
  entry.set_previous_catalog_key(old_secret.derive_catalog_key().to_bytes());

  wire::RotateKeyRequest request;
  request.set_public_key(key_pair.public_key.to_bytes());
  *request.mutable_acceptance() =
      StatementCodec(get_ed25519_scheme(), session.get_network()).sign(key_pair, acceptance);
  request.set_catalog_value(encrypt_catalog_entry(new_secret.derive_catalog_key(), entry));
  return request;
}

// For a key that it already has, the ledger only adds the request's catalog record.
Task<Result<wire::Signed>> submit_rotation(Session& session, wire::RotateKeyRequest request,
                                           std::string catalog_value) {
  request.set_catalog_value(std::move(catalog_value));
  CO_ASSIGN_OR_RETURN(const auto response, co_await session.call_ledger(request));
  co_return response.proof();
}

std::unexpected<Error> make_unreplicated_error(const Error& cause) {
  return make_error(
      ErrorCode::kUnavailable,
      "the new secret is in use and the old one is disabled, but a restore of the ledger would "
      "undo that until "
      "the nodes have stored its record; keep the new kit, and repeat this command: {}",
      cause.message);
}

Task<Catalog::Change> compute_missing_key_entry(const Catalog& catalog, CipherKey previous_key) {
  const auto& keys = catalog.get_index().get_catalog_keys();
  if (std::ranges::find(keys, previous_key) != keys.end()) co_return std::nullopt;
  wire::CatalogEntry entry;
  entry.set_previous_catalog_key(previous_key.to_bytes());
  co_return entry;
}

// Keeps the repetitions of a failed command from using up the account's rotations.
Task<Result<>> replicate_previous_rotation(Session& session, const Home& home) {
  const std::filesystem::path path = home.get_rotation_marker_path();
  if (is_absent(path)) co_return {};
  // If the ledger refuses the secret, the rotation itself names the remedy.
  auto catalog = co_await Catalog::open_synchronized(session);
  if (!catalog && catalog.error().code == ErrorCode::kPermissionDenied) co_return {};
  CO_RETURN_IF_ERROR(catalog);
  if (const Result<>& result = catalog->get_replication_result(); !result)
    co_return make_unreplicated_error(result.error());
  // A restored ledger regains a key assignment without the rotation's catalog record.
  CO_ASSIGN_OR_RETURN(const RecoveryKit kit, home.read_recovery_secrets());
  std::vector<Secret> secrets = kit.pending_secrets;
  secrets.insert(secrets.begin(), kit.secret);
  for (const Secret& secret : secrets) {
    // The current secret must not lead to the catalog key of a later one.
    if (secret == session.get_secret()) break;
    CO_RETURN_IF_ERROR(co_await catalog->apply_replicated_change(
        [&] { return compute_missing_key_entry(*catalog, secret.derive_catalog_key()); }));
  }
  co_return describe_failure(platform::remove_tree(path), "remove", path);
}

// It succeeds even if the nodes do not store the rotation's records, and then sets `replication`.
Task<Result<>> rotate_secret(Session& session, const Home& home, const Secret& new_secret,
                             Result<>& replication) {
  CO_ASSIGN_OR_RETURN(const RecoveryKit kit, home.read_secrets());
  // Another home may have completed the rotation to a pending secret, and written records under it.
  std::vector<Secret> old_secrets = kit.pending_secrets;
  std::erase(old_secrets, new_secret);
  old_secrets.insert(old_secrets.begin(), session.get_secret());
  for (const Secret& old_secret : old_secrets) {
    const wire::RotateKeyRequest request = make_request(session, old_secret, new_secret);
    const RecordAppender append_record =
        std::bind_front(submit_rotation, std::ref(session), request);
    CO_ASSIGN_OR_RETURN(wire::Signed proof, co_await append_record(request.catalog_value()));
    if (!replication) continue;
    // After a ledger restore, only this record leads to the previous catalog key.
    auto variants =
        list_record_variants(std::array{new_secret.derive_catalog_key()}, request.catalog_value());
    replication = co_await run_with_timeout(
        session.get_loop(), kRecordStoreTimeout,
        store_record_on_nodes(session, std::move(variants), std::move(proof), append_record));
  }
  if (!replication) CO_RETURN_IF_ERROR(home.write_rotation_marker(new_secret));
  // The home changes its secret last, so that a repeated command completes this rotation instead of
  // starting another.
  co_return home.initialize(session.get_network(), RecoveryKit{new_secret});
}

}  // namespace

Task<Result<>> resume_rotation(Session& session, Error refusal) {
  CO_ASSIGN_OR_RETURN(const Home home, Home::locate(session.get_options().home));
  CO_ASSIGN_OR_RETURN(const RecoveryKit kit, home.read_secrets());
  for (const Secret& secret : kit.pending_secrets) {
    // Opening the catalog stores the records that the nodes lack, or warns.
    Result<> replication;
    const Result<> result = co_await rotate_secret(session, home, secret, replication);
    if (result || result.error().code != ErrorCode::kPermissionDenied) co_return result;
  }
  co_return std::unexpected(std::move(refusal));
}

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
  CO_RETURN_IF_ERROR(home.check_kit_copy_path(copy_path));
  const Command repeat_command = [&](Session& current) {
    return run_rotate_key(current, kit_copy);
  };
  const Result<> previous = co_await replicate_previous_rotation(session, home);
  if (!previous && previous.error().code == ErrorCode::kNotFound) {
    // A restore has made the ledger lose that rotation.
    CO_ASSIGN_OR_RETURN(const bool is_reverted, home.revert_rotation());
    if (is_reverted) co_return co_await run_with_current_secret(session, repeat_command);
  }
  CO_RETURN_IF_ERROR(previous);
  CO_ASSIGN_OR_RETURN(const RecoveryKit earlier_kit, home.read_secrets());
  CO_ASSIGN_OR_RETURN(const Secret new_secret, home.prepare_next_secret());
  // That call adopts the secret of a newer kit in the home.
  CO_ASSIGN_OR_RETURN(const Secret secret, home.read_secret());
  if (secret != session.get_secret() && secret != new_secret)
    co_return co_await run_with_current_secret(session, repeat_command);
  const std::string kit_path = home.get_recovery_kit_path().string();
  CO_RETURN_IF_ERROR(home.write_kit_copy(copy_path));
  spdlog::info("'{}' now has the new secret; keep it even if this command fails",
               copy_path.string());
  Result<> replication;
  Result<> result = co_await rotate_secret(session, home, new_secret, replication);
  if (!result && result.error().code == ErrorCode::kPermissionDenied) {
    // The ledger may have a pending secret of a recovered kit. The kit's home knows that one, so it
    // is replaced in turn.
    result = co_await resume_rotation(session, result.error());
    if (result) co_return co_await run_with_current_secret(session, repeat_command);
  }
  if (!result) {
    if (result.error().code == ErrorCode::kAccountFrozen ||
        result.error().code == ErrorCode::kPermissionDenied) {
      result.error().message += fmt::format(
          "; if the account is yours and you have no kit that can rotate it, ask the treasurer to "
          "run `larkspur-ledger unfreeze {} --key {}`, then repeat this command in this home",
          session.get_account().to_text(),
          AccountId{new_secret.derive_account_key_pair().public_key}.to_text());
    }
    co_return result;
  }
  if (!replication) co_return make_unreplicated_error(replication.error());
  if (const Result<> written = home.write_kit_copy(copy_path); !written) {
    spdlog::warn("the kit's copy has the new secret only as its pending key, which also works: {}",
                 written.error().message);
  }
  const bool is_resumed = earlier_kit.contains_secret(new_secret);
  session.get_report().get_output() = {
      {{"account", session.get_account().to_text()},
       {"recovery_kit", kit_path},
       {"is_resumed", is_resumed}},
      fmt::format(kAdvice, copy_path.string(),
                  is_resumed ? kResumedRotationNote : kNewRotationNote)};
  co_return {};
}

}  // namespace larkspur::client_app
