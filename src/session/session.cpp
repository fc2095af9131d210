#include "session/session.hpp"

#include <spdlog/spdlog.h>

#include "core/file.hpp"
#include "home/state_owner.hpp"
#include "home/upload_log.hpp"
#include "platform/process.hpp"
#include "session/proxy_option.hpp"
#include "transport/threaded_transport.hpp"

namespace larkspur {
namespace {

constexpr size_t kRecordCacheSize = 30'000;
constexpr size_t kMaxPeerCacheSize = 64 * kMiB;
// Even with --retry-for 0, one attempt gets time for a connection and a request.
constexpr Duration kMinAttemptDuration = 3s;

Result<NetworkConfig> load_network(const SessionOptions& options, const Home& home) {
  ASSIGN_OR_RETURN(NetworkConfig network, home.read_network());
  if (options.network_file.empty()) return network;
  ASSIGN_OR_RETURN(NetworkConfig given, NetworkConfig::from_file(options.network_file));
  if (given.id == network.id) return given;
  return make_error(ErrorCode::kInvalidNetworkFile,
                    "network file '{}' is for network {}, but the home belongs to network {}",
                    options.network_file.string(), given.id.to_hex(), network.id.to_hex());
}

Result<std::optional<Amount>> parse_limit(std::string_view option,
                                          const std::optional<std::string>& text,
                                          const Currency& currency) {
  if (!text) return std::nullopt;
  const Result<Amount> amount = parse_amount(*text, currency);
  if (amount) return *amount;
  return make_error(ErrorCode::kInvalidArgument, "{}: {}", option, amount.error().message);
}

}  // namespace

Result<std::unique_ptr<Session>> Session::open(AsioLoop& loop, Progress& progress,
                                               const SessionOptions& options, Access access) {
  std::unique_ptr<Session> session;
  if (access == Access::kReader && !options.network_file.empty()) {
    ASSIGN_OR_RETURN(NetworkConfig network, NetworkConfig::from_file(options.network_file));
    session.reset(new Session(loop, progress, options, std::move(network)));
  } else {
    ASSIGN_OR_RETURN(const Home home, Home::locate(options.home));
    ASSIGN_OR_RETURN(NetworkConfig network, load_network(options, home));
    session.reset(new Session(loop, progress, options, std::move(network)));
    session->peer_cache_path_ = home.get_peer_cache_path();
    if (options.network_file.empty()) session->network_path_ = home.get_network_path();
    if (access == Access::kAccount) {
      ASSIGN_OR_RETURN(const RecoveryKit kit, home.read_secrets());
      session->secret_ = kit.secret;
      session->other_secrets_ = kit.other_secrets;
      ASSIGN_OR_RETURN(session->state_, StateDatabase::open(loop, home.get_state_path(),
                                                            std::bind_front(claim_state, kit)));
    }
  }
  ASSIGN_OR_RETURN(session->proxy_, open_proxy(options.proxy_url));
  RETURN_IF_ERROR(session->connect());
  return session;
}

Session::Session(AsioLoop& loop, Progress& progress, const SessionOptions& options,
                 NetworkConfig network)
    : loop_(loop),
      options_(options),
      network_(std::move(network)),
      start_time_(loop.get_time()),
      records_({get_ed25519_scheme(), network_}, network_.parameters, kRecordCacheSize),
      retry_policy_(loop, random_, options.retry_duration),
      progress_(progress),
      report_(options.is_json, progress_) {}

Result<> Session::connect() {
  if (proxy_) proxy_follower_.spawn(follow_proxy_address(loop_, *proxy_, options_.bind_address));
  const Environment environment{loop_, random_, get_ed25519_scheme()};
  // Nodes see only this key, so they cannot link chunks to the account or to other runs.
  const KeyPair random_key = environment.signatures.derive_key_pair(random_.generate_id<KeySeed>());
  ASSIGN_OR_RETURN(node_transport_,
                   create_threaded_transport(
                       loop_, make_transport_options(random_key, options_.bandwidth_limit)));
  const KeyPair ledger_key = secret_ ? secret_->derive_account_key_pair() : random_key;
  ASSIGN_OR_RETURN(ledger_transport_,
                   TlsTransport::create(loop_, make_transport_options(ledger_key, {})));
  ledger_.emplace(environment, *ledger_transport_, network_);
  network_follower_.emplace(NetworkContext{environment, network_, *node_transport_, records_},
                            *ledger_, network_, network_path_, secret_.has_value());

  const Currency& currency = network_.parameters.currency;
  ASSIGN_OR_RETURN(max_price_, parse_limit("--max-price", options_.max_price, currency));
  ASSIGN_OR_RETURN(max_total_, parse_limit("--max-total", options_.max_total, currency));
  ClientOptions options{.max_price = max_price_, .max_total = max_total_};
  options.max_memory_bytes = platform::get_physical_memory_bytes() / 4;
  options.max_transfer_count =
      TransportLimits::make_for_client(options_.nat_entry_count).max_outbound_connection_count * 7 /
      8;
  options.retry_budget = limit_to_retry_duration(options.retry_budget);
  options.read_retry_budget = limit_to_retry_duration(options.read_retry_budget);
  options.refresh_network = [this] { return refresh_network(); };
  options.has_proxy = proxy_ != nullptr;
  options.on_chunk_paid = [this](const ChunkAddress& address, Amount price, bool is_charged) {
    if (payment_observer_) payment_observer_(address, price, is_charged);
  };
  if (state_) {
    options.prepare_payments = [this](const std::string& batch_id,
                                      const std::vector<ChunkAddress>& addresses) {
      return record_payment_batch(*state_, batch_id, addresses, false).wait_for_result();
    };
    options.on_payments_answered = [this](const std::string& batch_id,
                                          const std::vector<ChunkAddress>& addresses) {
      record_payment_batch(*state_, batch_id, addresses, true);
    };
  }
  client_.emplace(NetworkContext{environment, network_, *node_transport_, records_}, *ledger_,
                  std::move(options));
  if (peer_cache_path_) {
    const auto cache = read_file(*peer_cache_path_, kMaxPeerCacheSize);
    if (cache) client_->import_peer_cache(*cache);
  }
  reader_.emplace(loop_, *this);
  progress_.set_currency(currency);
  progress_.set_status_source([this] { return get_status(); });
  return {};
}

TransportOptions Session::make_transport_options(const KeyPair& key_pair,
                                                 std::optional<uint64_t> rate_limit) const {
  return {.key_pair = key_pair,
          .network_id = network_.id,
          .network_parameters = network_.parameters,
          .source_address = options_.bind_address,
          .proxy = proxy_,
          .upload_rate_limit = rate_limit,
          .download_rate_limit = rate_limit,
          .limits = TransportLimits::make_for_client(options_.nat_entry_count)};
}

TransportOptions Session::make_probe_options() {
  return make_transport_options(
      get_ed25519_scheme().derive_key_pair(random_.generate_id<KeySeed>()), {});
}

Duration Session::limit_to_retry_duration(Duration duration) const {
  return std::clamp(options_.retry_duration.value_or(duration), kMinAttemptDuration, duration);
}

bool Session::is_secret_outdated() const {
  if (!secret_ || has_rotated_secret_) return false;
  const auto home = Home::locate(options_.home);
  if (!home) return false;
  const auto kit = home->read_secrets();
  return kit && (kit->secret != *secret_ || kit->other_secrets != other_secrets_);
}

void Session::enable_offline_wait() {
  retry_policy_.enable_offline_wait([this] { return probe_offline_state(); });
}

Task<Result<>> Session::classify_outage(Result<> result) {
  if (result || !has_ledger_answered_) co_return result;
  co_return std::unexpected(co_await client_->classify_outage(result.error()));
}

// Only authenticated answers count, because a captive portal sends bytes too.
Task<bool> Session::probe_offline_state() {
  if (co_await ledger_->call(wire::GetBeaconRequest(), kLedgerTimeout)) co_return false;
  co_return !co_await client_->connect_to_nodes();
}

ProgressStatus Session::get_status() const {
  std::optional<Error> reason = retry_policy_.get_offline_reason();
  if (!reason) reason = client_->get_delay_reason();
  return {client_->get_statistics().paid_amount, reason ? reason : retry_policy_.get_delay_reason(),
          client_->describe_pending_chunks()};
}

uint64_t Session::get_sent_bytes() const {
  return node_transport_->get_statistics().sent_bytes +
         ledger_transport_->get_statistics().sent_bytes;
}

uint64_t Session::get_received_bytes() const {
  return node_transport_->get_statistics().received_bytes +
         ledger_transport_->get_statistics().received_bytes;
}

Task<Result<Payload>> Session::fetch_chunk(ChunkAddress address) {
  return fetch_redundant_chunk(address, [] {});
}

Task<Result<Payload>> Session::fetch_redundant_chunk(ChunkAddress address,
                                                     const std::function<void()>& on_overdue) {
  RetryPolicy::FetchLimits limits{.overdue_delay = ClientOptions().read_retry_budget,
                                  .on_overdue = on_overdue};
  if (options_.retry_duration && options_.is_server) {
    limits.overdue_delay = kMinAttemptDuration;
    limits.timeout = std::max(*options_.retry_duration, kMinAttemptDuration);
  }
  return retry_policy_.run_fetch(std::bind_front(&Client::fetch_chunk, &*client_, address),
                                 std::move(limits));
}

Task<Result<>> Session::restore_chunk(ChunkAddress address, Payload chunk) {
  CO_RETURN_IF_ERROR(co_await client_->save_paid_chunk(address, std::move(chunk)));
  co_return {};
}

Task<> Session::close() {
  reader_.reset();
  if (state_) co_await state_->wait_for_commits();
  if (const auto home = Home::locate(options_.home); home && network_path_) {
    if (const Result<> updated = home->update_kit_network(); !updated)
      spdlog::debug("the recovery kit keeps its network file: {}", updated.error().message);
  }
  if (!peer_cache_path_ || node_transport_->get_statistics().received_bytes == 0) co_return;
  const Result<> result =
      write_file(*peer_cache_path_, client_->export_peer_cache(), Overwrite::kYes);
  if (!result) spdlog::debug("the peer cache was not saved: {}", result.error().message);
}

}  // namespace larkspur
