#include "apps/client/key_rotation.hpp"

#include "apps/client/catalog.hpp"

namespace larkspur::client_app {
namespace {

constexpr std::string_view kAdvice =
    R"(The old secret can no longer spend the balance or list the catalog. The account id is unchanged.

Copy the new '{}' to a safe place AWAY FROM THIS COMPUTER.
Earlier recovery kits no longer work. On your other computers, run
`larkspur init --recovery-key` with the new one.

This cannot undo what has happened. Whoever has the old home can still read the uploads whose
links are in it, and can recognize a later upload of a file that they also have. What they have
spent is not refunded. See `larkspur wallet history` and `larkspur ls --forgotten`.
)";

wire::RotateKeyRequest make_request(const Session& session, const Secret& new_secret) {
  const KeyPair key_pair = new_secret.derive_account_key_pair();
  wire::KeyAcceptance acceptance;
  acceptance.set_account(session.get_account().key.to_bytes());
  // The old secret's holder has seen the existing records, so they are not encrypted again.
  wire::CatalogEntry entry;
  entry.set_previous_catalog_key(session.get_secret().derive_catalog_key().to_bytes());

  wire::RotateKeyRequest request;
  request.set_public_key(key_pair.public_key.to_bytes());
  *request.mutable_acceptance() =
      StatementCodec(get_ed25519_scheme(), session.get_network()).sign(key_pair, acceptance);
  request.set_catalog_value(encrypt_catalog_entry(new_secret.derive_catalog_key(), entry));
  return request;
}

}  // namespace

Task<Result<>> run_rotate_key(Session& session) {
  CO_ASSIGN_OR_RETURN(const Home home, Home::locate(session.get_options().home));
  CO_ASSIGN_OR_RETURN(const Secret new_secret, home.prepare_next_secret());
  const wire::RotateKeyRequest request = make_request(session, new_secret);
  CO_ASSIGN_OR_RETURN(const auto response, co_await session.call_ledger(request));
  // The home changes its secret last, so that a repeated command completes this rotation instead of
  // starting another. After a ledger restore, only this record leads to the previous catalog key.
  const Result<> stored =
      co_await store_record_on_nodes(session, request.catalog_value(), response.proof());
  if (!stored) {
    co_return make_error(stored.error().code,
                         "the old secret is disabled, but there is no new recovery kit until you "
                         "repeat `larkspur key rotate` in this home: {}",
                         stored.error().message);
  }
  CO_RETURN_IF_ERROR(home.initialize(session.get_network(), new_secret));

  const std::string kit_path = home.get_recovery_kit_path().string();
  session.get_report().get_output() = {
      {{"account", session.get_account().to_text()}, {"recovery_kit", kit_path}},
      fmt::format(kAdvice, kit_path)};
  co_return {};
}

}  // namespace larkspur::client_app
