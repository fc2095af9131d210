#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "archive/reader.hpp"
#include "client/client.hpp"
#include "home/home.hpp"
#include "home/state_database.hpp"
#include "session/network_follower.hpp"
#include "session/report.hpp"
#include "session/retry_policy.hpp"
#include "transport/tls_transport.hpp"

namespace larkspur {

struct SessionOptions {
  std::filesystem::path home;
  std::filesystem::path network_file;
  std::optional<IpAddress> bind_address;
  std::optional<std::string> proxy_url;
  size_t nat_entry_count = kDefaultNatEntryCount;
  std::optional<uint64_t> bandwidth_limit;
  std::optional<Duration> retry_duration;
  // A server's reads are independent, so `retry_duration` applies to each by itself.
  bool is_server = false;
  // As typed, because only the network file names the currency.
  std::optional<std::string> max_price;
  std::optional<std::string> max_total;
  ProgressMode progress_mode = ProgressMode::kNone;
  bool is_json = false;
};

// Whether a command uses the secret and the state of the home, or only a network file.
enum class Access { kReader, kAccount };

// The parts that one command runs with.
class Session final : public ChunkSource {
 public:
  static Result<std::unique_ptr<Session>> open(AsioLoop& loop, Progress& progress,
                                               const SessionOptions& options, Access access);

  AsioLoop& get_loop() const { return loop_; }
  const SessionOptions& get_options() const { return options_; }
  const NetworkConfig& get_network() const { return network_; }
  // Asks the ledger and the bootstrap nodes for a newer network file.
  Task<> refresh_network() { return network_follower_->fetch_update(); }
  std::string format_amount(Amount amount) const {
    return larkspur::format_amount(amount, network_.parameters.currency);
  }
  std::optional<Amount> get_max_price() const { return max_price_; }
  std::optional<Amount> get_max_total() const { return max_total_; }
  Client& get_client() { return *client_; }
  ArchiveReader& get_reader() { return *reader_; }
  RetryPolicy& get_retry_policy() { return retry_policy_; }
  Progress& get_progress() { return progress_; }
  Report& get_report() { return report_; }
  double get_elapsed_seconds() const { return to_seconds(loop_.get_time() - start_time_); }
  // Returns the options for a further, anonymous transport that dials as those of the session do.
  TransportOptions make_probe_options();
  // Counts the traffic with nodes and with the ledger.
  uint64_t get_sent_bytes() const;
  uint64_t get_received_bytes() const;

  bool has_account() const { return secret_.has_value(); }
  // With Access::kAccount only.
  const Secret& get_secret() const { return *secret_; }
  const std::vector<Secret>& get_other_secrets() const { return other_secrets_; }
  StateDatabase& get_state() { return *state_; }
  AccountId get_account() const { return secret_->derive_account_id(); }
  // Returns whether another command has given the home a new secret since this one started. A
  // pending one counts, because the ledger adopts it before the home does.
  bool is_secret_outdated() const;
  void record_own_rotation() { has_rotated_secret_ = true; }
  void set_payment_observer(decltype(ClientOptions::on_chunk_paid) observer) {
    payment_observer_ = std::move(observer);
  }

  // For a command's last step, after which it could not be resumed: lets that step finish.
  void defer_stop_signal() {
    // This wait outlasts the command's own, so that no signal kills the process before its report.
    deferred_signal_.emplace(loop_.wait_for_stop_signal()).start();
  }
  bool is_stop_deferred() const { return deferred_signal_.has_value(); }

  // `handler` runs after the command's success has been reported.
  void set_success_handler(std::function<void()> handler) { success_handler_ = std::move(handler); }
  void run_success_handler() const {
    if (success_handler_) success_handler_();
  }

  // See RetryPolicy::enable_offline_wait.
  void enable_offline_wait();
  // Applies Client::classify_outage to a failure, if the ledger has answered this session.
  Task<Result<>> classify_outage(Result<> result);

  template <typename Request>
  Task<Result<ResponseOf<Request>>> call_ledger(Request request) {
    return send_ledger_request(*ledger_, secret_ && secret_->rotated_key, std::move(request));
  }
  // Authenticates with `secret` instead of the session's, on a connection of its own.
  template <typename Request>
  Task<Result<ResponseOf<Request>>> call_ledger_as(Secret secret, Request request) {
    CO_ASSIGN_OR_RETURN(
        const auto transport,
        TlsTransport::create(loop_, make_transport_options(secret.derive_account_key_pair(), {})));
    LedgerClient ledger({loop_, random_, get_ed25519_scheme()}, *transport, network_);
    co_return co_await send_ledger_request(ledger, secret.rotated_key.has_value(),
                                           std::move(request));
  }
  Task<Result<Payload>> fetch_chunk(ChunkAddress address) override;
  Task<Result<Payload>> fetch_redundant_chunk(ChunkAddress address,
                                              const std::function<void()>& on_overdue) override;
  Task<Result<>> restore_chunk(ChunkAddress address, Payload chunk) override;
  FetchRank add_fetch_rank(const ChunkAddress& address, size_t rank) override {
    return client_->add_fetch_rank(address, rank);
  }
  uint64_t get_read_ahead_bytes() const override { return client_->get_read_ahead_bytes(); }

  // Completes the writes to the home. The command must have ended.
  Task<> close();

 private:
  static constexpr Duration kLedgerTimeout = 15s;

  Session(AsioLoop& loop, Progress& progress, const SessionOptions& options, NetworkConfig network);

  template <typename Request>
  Task<Result<ResponseOf<Request>>> send_ledger_request(LedgerClient& ledger, bool is_rotated_key,
                                                        Request request) {
    if constexpr (requires { request.is_rotated_key(); })
      request.set_is_rotated_key(is_rotated_key);
    const auto delay = client_->record_ledger_wait();
    auto response = co_await retry_policy_.run_with_retries(
        [&] { return ledger.call(request, limit_to_retry_duration(kLedgerTimeout)); });
    has_ledger_answered_ |= response.has_value();
    co_return response;
  }

  Result<> connect();
  TransportOptions make_transport_options(const KeyPair& key_pair,
                                          std::optional<uint64_t> rate_limit) const;
  Duration limit_to_retry_duration(Duration duration) const;
  Task<bool> probe_offline_state();
  ProgressStatus get_status() const;

  AsioLoop& loop_;
  SessionOptions options_;
  NetworkConfig network_;
  std::optional<Amount> max_price_;
  std::optional<Amount> max_total_;
  TimePoint start_time_;
  std::optional<Task<int>> deferred_signal_;
  SystemRandom random_;
  std::shared_ptr<Proxy> proxy_;
  std::optional<std::filesystem::path> peer_cache_path_;
  std::optional<std::filesystem::path> network_path_;  // Where a published file is stored.
  std::optional<Secret> secret_;
  std::vector<Secret> other_secrets_;
  std::function<void()> success_handler_;
  bool has_ledger_answered_ = false;
  bool has_rotated_secret_ = false;
  std::unique_ptr<StateDatabase> state_;
  decltype(ClientOptions::on_chunk_paid) payment_observer_;
  RecordVerifier records_;
  std::unique_ptr<Transport> node_transport_;
  std::unique_ptr<TlsTransport> ledger_transport_;
  std::optional<LedgerClient> ledger_;
  std::optional<Client> client_;
  RetryPolicy retry_policy_;
  std::optional<ArchiveReader> reader_;
  Progress& progress_;
  Report report_;
  std::optional<NetworkFollower> network_follower_;
  TaskScope proxy_follower_{loop_};
};

}  // namespace larkspur
