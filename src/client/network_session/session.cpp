#include "client/network_session/session.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "common/core/file.hpp"

namespace larkspur {
namespace {

constexpr size_t kRecordCacheSize = 30'000;
constexpr size_t kMaxPeerCacheSize = 64 * kMiB;

}  // namespace

Result<std::unique_ptr<Session>> Session::open(Environment environment,
                                               const WorkCountingLoop& loop,
                                               TransportFactory& transports, SessionFiles files,
                                               ClientOptions options) {
  std::unique_ptr<Session> session(new Session(environment, loop, transports, std::move(files)));
  RETURN_IF_ERROR(session->connect(std::move(options)));
  return session;
}

Session::Session(Environment environment, const WorkCountingLoop& loop,
                 TransportFactory& transports, SessionFiles files)
    : environment_(environment),
      loop_(loop),
      transports_(transports),
      files_(std::move(files)),
      records_(get_codec(), files_.network.parameters, kRecordCacheSize) {}

Result<> Session::connect(ClientOptions options) {
  // Nodes see only this key, so they cannot link chunks to the account or to other sessions.
  const KeyPair random_key =
      environment_.signatures.derive_key_pair(environment_.random.generate_id<KeySeed>());
  ASSIGN_OR_RETURN(node_transport_, transports_.create_transport(TransportFactory::Target::kNodes,
                                                                 random_key, files_.network));
  const KeyPair ledger_key =
      has_secret() ? get_own_secrets().secret.derive_account_key_pair() : random_key;
  ASSIGN_OR_RETURN(auto transport, create_ledger_transport(ledger_key));
  ledger_transport_.emplace(std::move(transport));
  ledger_.emplace(environment_, *ledger_transport_, files_.network);
  if (files_.team) ledger_->set_team(files_.team->get_id());

  const NetworkContext context{environment_, files_.network, *node_transport_, records_};
  network_follower_.emplace(
      context, *ledger_, files_.network,
      files_.stores_network ? std::optional(files_.home->get_network_path()) : std::nullopt,
      has_secret());
  options.refresh_network = [this] { return refresh_network(); };
  client_.emplace(context, *ledger_, std::move(options));
  if (files_.home) {
    const auto cache = read_file(files_.home->get_peer_cache_path(), kMaxPeerCacheSize);
    if (cache) client_->import_peer_cache(*cache);
  }
  return {};
}

Result<> Session::renew_secrets() {
  ledger_transport_->set_denial_handler([this] { return handle_ledger_denial(); });
  const Result<RecoveryKit> kit = get_home().read_secrets();
  const Secret& secret = files_.secrets->secret;
  if (!kit || kit->secret.key != secret.key) return {};
  if (kit->secret != secret) {
    ASSIGN_OR_RETURN(auto transport,
                     create_ledger_transport(kit->secret.derive_account_key_pair()));
    ledger_transport_->replace_transport(std::move(transport));
    spdlog::info("continuing with the new secret of the home");
  }
  *files_.secrets = *kit;
  return {};
}

Task<Result<>> Session::handle_ledger_denial() {
  const Secret refused_secret = files_.secrets->secret;
  CO_RETURN_IF_ERROR(renew_secrets());
  if (files_.secrets->secret != refused_secret || !has_pending_secret()) co_return {};
  // The ledger adopts the secret of a running rotation before the home does.
  const bool is_rotating =
      co_await run_offloaded(environment_.loop, WorkKind::kBlockingIo,
                             [home = get_home()] { return !home.lock_secrets(); });
  CO_RETURN_IF_ERROR(renew_secrets());
  if (files_.secrets->secret != refused_secret || !is_rotating) co_return {};
  co_return make_error(ErrorCode::kBusy,
                       "`larkspur key rotate` is replacing the secret of this home");
}

bool Session::has_pending_secret() const {
  return has_secret() &&
         std::ranges::any_of(files_.secrets->other_secrets, [&](const Secret& other) {
           return other.get_generation() > files_.secrets->secret.get_generation();
         });
}

void Session::update_team(const Team& team) {
  if (team.get_roster().version() > files_.team->get_roster().version() ||
      !is_roster_intact(*files_.team))
    *files_.team = team;
}

uint64_t Session::get_sent_bytes() const {
  return node_transport_->get_statistics().sent_bytes +
         ledger_transport_->get_statistics().sent_bytes;
}

uint64_t Session::get_received_bytes() const {
  return node_transport_->get_statistics().received_bytes +
         ledger_transport_->get_statistics().received_bytes;
}

Task<> Session::close() {
  if (files_.state) co_await files_.state->wait_for_commits();
  if (files_.stores_network) {
    if (const Result<> updated = files_.home->update_kit_network(); !updated)
      spdlog::debug("the recovery kit keeps its network file: {}", updated.error().message);
  }
  if (!files_.home || node_transport_->get_statistics().received_bytes == 0) co_return;
  const Result<> result =
      write_file(files_.home->get_peer_cache_path(), client_->export_peer_cache(), Overwrite::kYes);
  if (!result) spdlog::debug("the peer cache was not saved: {}", result.error().message);
}

}  // namespace larkspur
