#include "client/account_api/key_rotation.hpp"

#include "client/account_api/account.hpp"
#include "client/account_api/teams.hpp"
#include "client/catalog/record_storage.hpp"
#include "client/network_session/secret_status.hpp"
#include "common/core/async.hpp"

namespace larkspur {
namespace {

constexpr Duration kRecordStoreTimeout = 1min;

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
Task<Result<bool>> is_resumable(Job& job, Rotation rotation, Secret secret) {
  CO_ASSIGN_OR_RETURN(const auto status, co_await fetch_secret_status(job, rotation.new_secret));
  if (status == SecretStatus::kReplaced) co_return false;
  if (secret == rotation.old_secret || secret == rotation.new_secret) co_return true;
  // A restore may have lost the preceding rotation too.
  CO_ASSIGN_OR_RETURN(const auto old_status,
                      co_await fetch_secret_status(job, rotation.old_secret));
  co_return old_status ==
      SecretStatus::kUnknown&& secret.get_generation() < rotation.old_secret.get_generation();
}

Task<Result<>> submit_rotation(Job& job, Rotation rotation, Secret current_secret) {
  const KeyPair key_pair = rotation.new_secret.derive_account_key_pair();
  wire::KeyAcceptance acceptance;
  acceptance.set_account(job.get_secret().derive_account_id().key.to_bytes());
  wire::RotateKeyRequest request;
  request.set_public_key(key_pair.public_key.to_bytes());
  *request.mutable_acceptance() = job.get_session().get_codec().sign(key_pair, acceptance);
  // The old secret's holder has seen the existing records, so they are not encrypted again.
  request.set_catalog_value(encrypt_key_record(rotation.new_secret, rotation.old_secret));
  const auto response = co_await job.call_ledger_as(current_secret, request);
  if (response) co_return {};
  Error error = response.error();
  if (error.code == ErrorCode::kAccountFrozen || error.code == ErrorCode::kPermissionDenied) {
    error.message += fmt::format(
        "; if the account is yours and you have no kit that can rotate it, ask the treasurer to "
        "run `larkspur-ledger unfreeze {} --key {}`, then repeat this command in this home",
        job.get_secret().derive_account_id().to_text(), AccountId{key_pair.public_key}.to_text());
  }
  co_return std::unexpected(std::move(error));
}

Task<Result<wire::Signed>> append_record(Job& job, Secret secret, std::string value) {
  wire::SyncCatalogRequest request;
  request.add_values(std::move(value));
  CO_ASSIGN_OR_RETURN(const auto response, co_await job.call_ledger_as(secret, request));
  co_return response.proof();
}

// A restored ledger regains the rotation from the proof of this record.
Task<Result<>> replicate_rotation(Job& job, Rotation rotation) {
  const Secret& secret = rotation.new_secret;
  const std::string record = encrypt_key_record(secret, rotation.old_secret);
  const RecordAppender append = std::bind_front(append_record, std::ref(job), secret);
  CO_ASSIGN_OR_RETURN(wire::Signed proof, co_await append(record));
  auto variants = list_record_variants(std::array{secret.derive_catalog_key()}, record);
  co_return co_await store_record_on_nodes(job, std::move(variants), std::move(proof), append);
}

Task<Result<>> require_replication(Job& job, Rotation rotation, bool is_resumed) {
  const Result<> replication = co_await run_with_timeout(job.get_loop(), kRecordStoreTimeout,
                                                         replicate_rotation(job, rotation));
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
  co_return {};
}

// Appends the key records that the catalog lacks, and replaces the secrets of the account's teams.
Task<Result<>> announce_rotation(Account& account, Job& job) {
  CO_RETURN_IF_ERROR(co_await account.get_catalog().load_snapshot(job));
  co_await refresh_teams(job);
  co_return {};
}

}  // namespace

Task<Result<KeyRotation>> Account::rotate_key(Job& job, std::filesystem::path kit_copy) {
  CO_RETURN_IF_ERROR(check_own_account(options_));
  has_changed_secret_ = true;
  const Home& home = get_home();
  CO_ASSIGN_OR_RETURN(const std::filesystem::path copy_path, resolve_kit_copy_path(kit_copy));
  CO_ASSIGN_OR_RETURN(const SecretLock lock, home.lock_secrets());
  CO_RETURN_IF_ERROR(home.check_kit_copy_path(copy_path));

  // A new rotation writes its kit even if the ledger does not answer.
  const Result<bool> is_accepted = co_await adopt_current_secret(job, home, lock);
  CO_ASSIGN_OR_RETURN(const Secret secret, home.read_secret());
  CO_ASSIGN_OR_RETURN(const auto unfinished, home.read_unfinished_rotation());
  bool is_resumed = false;
  if (unfinished) {
    CO_RETURN_IF_ERROR(is_accepted);
    CO_ASSIGN_OR_RETURN(is_resumed, co_await is_resumable(job, *unfinished, secret));
  }
  CO_ASSIGN_OR_RETURN(const Rotation rotation,
                      is_resumed ? *unfinished : home.begin_rotation(lock));
  // This gives the home's kit the new secret.
  CO_RETURN_IF_ERROR(home.adopt_secret(lock, secret));
  CO_RETURN_IF_ERROR(home.write_kit_copy(copy_path));
  job.log_notice("'{}' now has the new secret; keep it even if this command fails",
                 copy_path.string());
  CO_RETURN_IF_ERROR(is_accepted);

  if (!*is_accepted || secret != rotation.new_secret) {
    CO_RETURN_IF_ERROR(co_await submit_rotation(job, rotation, secret));
    CO_RETURN_IF_ERROR(home.adopt_secret(lock, rotation.new_secret));
  }
  CO_RETURN_IF_ERROR(co_await require_replication(job, rotation, is_resumed));
  if (const Result<> read = co_await run_with_current_secret(job, announce_rotation); !read)
    job.log_warning("the catalog was not read with the new secret: {}", read.error().message);
  if (const Result<> written = home.write_kit_copy(copy_path); !written) {
    job.log_warning("the kit's copy has the new secret only as another key, which also works: {}",
                    written.error().message);
  }
  co_return KeyRotation{home, lock, copy_path, is_resumed};
}

}  // namespace larkspur
