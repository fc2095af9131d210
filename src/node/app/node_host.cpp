#include "node/app/node_host.hpp"

#include <spdlog/spdlog.h>

#include "common/core/hash.hpp"
#include "common/core/units.hpp"
#include "common/protocol/invitation_token.hpp"
#include "common/rpc/network_file_exchange.hpp"
#include "common/transport/socket.hpp"
#include "ledger/log/sqlite_log_store.hpp"
#include "node/app/link_rate.hpp"
#include "node/app/position_count.hpp"
#include "node/app/state_version.hpp"

namespace larkspur::node_app {
namespace {

constexpr Duration kRegistrationTimeout = 30s;
constexpr Duration kEarningsTimeout = 5s;
constexpr Duration kDepartureTimeout = 5s;
constexpr Duration kPaddingTimeout = 60s;
// A log with a majority has sent entries to a replica that has been reachable for this long.
constexpr Duration kReplicaContactTimeout = 2min;

// Stays the same if the content of the data directory is lost. A container that is created again
// can change its host name and its machine id, so the first two parts omit one and both.
std::string compute_installation_id(const NodeConfig& config) {
  std::error_code ignored;
  const std::string path = std::filesystem::absolute(config.data_directory / "", ignored);
  const std::string machine_id = read_file("/etc/machine-id", kKiB).value_or("");
  const std::string host_name = read_file("/proc/sys/kernel/hostname", kKiB).value_or("");
  return compute_sha256({machine_id, path}).to_bytes().substr(0, Digest::kSize / 4) +
         compute_sha256({config.payout_account->to_text(), config.listen.to_text(), path})
             .to_bytes()
             .substr(0, Digest::kSize / 4) +
         compute_sha256({machine_id, host_name, path}).to_bytes().substr(Digest::kSize / 2);
}

// Of both the setting and the file with the measurement.
std::string_view get_link_name(LinkDirection direction) {
  return direction == LinkDirection::kUp ? "uplink" : "downlink";
}

}  // namespace

Result<std::unique_ptr<NodeHost>> NodeHost::open(AsioLoop& loop, const NodeConfig& config) {
  RETURN_IF_ERROR(check_required_settings(config));
  ASSIGN_OR_RETURN(NetworkConfig network, NetworkConfig::from_file(config.network_file));
  ASSIGN_OR_RETURN(const auto listen_endpoints, transport::look_up_host(config.listen));
  ASSIGN_OR_RETURN(DataDirectory directory, DataDirectory::open(config, network));
  const TransportOptions options{
      .key_pair = get_ed25519_scheme().derive_key_pair(directory.get_identity_file().seed),
      .network_id = network.id,
      .network_parameters = network.parameters,
      .listen_endpoint = listen_endpoints.front(),
      .upload_rate_limit = config.upload_limit,
      .download_rate_limit = config.download_limit,
      .limits = TransportLimits::make_for_node(config.nat_entry_count)};
  ASSIGN_OR_RETURN(auto transport, TlsTransport::create(loop, options));
  return std::make_unique<NodeHost>(loop, config, std::move(network), std::move(directory),
                                    std::move(transport));
}

NodeHost::NodeHost(AsioLoop& loop, const NodeConfig& config, NetworkConfig network,
                   DataDirectory directory, std::unique_ptr<TlsTransport> transport)
    : loop_(loop),
      config_(config),
      network_(std::move(network)),
      directory_(std::move(directory)),
      transport_(std::move(transport)),
      ledger_(get_environment(), *transport_, network_) {
  transport_->follow_parameters(network_.parameters);
}

Task<Result<>> NodeHost::load_state() {
  CO_RETURN_IF_ERROR(
      co_await check_state_versions(state_, config_.data_directory / kStateDirectoryName));
  co_return co_await network_store_.load_update();
}

Task<> NodeHost::fetch_network_update() {
  RecordVerifier records({get_ed25519_scheme(), network_}, network_.parameters, 1);
  NetworkFileExchange files({get_environment(), network_, *transport_, records},
                            std::bind_front(&NetworkStore::apply_update, &network_store_));
  co_await files.fetch_update(ledger_);
}

Task<Result<NodeIdentity>> NodeHost::ensure_registered(bool is_implicit) {
  IdentityFile file = directory_.get_identity_file();
  if (file.certificate) co_return file.to_identity(network_);
  CO_RETURN_IF_ERROR(validate_invitation_token(config_.invitation_token));
  // The ledger may have moved since the invitation was sent.
  co_await fetch_network_update();
  wire::RegisterNodeRequest request;
  request.set_invitation_token(config_.invitation_token);
  request.set_payout_account(config_.payout_account->key.to_bytes());
  request.set_installation_id(compute_installation_id(config_));
  request.set_is_implicit(is_implicit);
  CO_ASSIGN_OR_RETURN(const uint64_t disk_size, get_disk_size());
  request.set_position_count(
      choose_position_count(config_, network_.parameters, disk_size, kMaxPositionCount));
  CO_ASSIGN_OR_RETURN(const auto response, co_await ledger_.call(request, kRegistrationTimeout));
  file.certificate = response.certificate();
  CO_ASSIGN_OR_RETURN(NodeIdentity identity, file.to_identity(network_));
  CO_RETURN_IF_ERROR(directory_.save_identity_file(std::move(file)));
  spdlog::info("registered as node {}; back up '{}'", identity.id.to_hex(),
               (config_.data_directory / kIdentityFileName).string());
  // A registered node never measures at a start: all nodes that restart together would share the
  // ledger's downlink, and release their positions.
  co_await ensure_links_known();
  co_return identity;
}

Task<Result<>> NodeHost::check_registration() {
  const Result<Earnings> earnings = co_await fetch_earnings();
  if (earnings && earnings->is_revoked) {
    co_return make_error(ErrorCode::kPermissionDenied, "{}", kRevocationMessage);
  }
  if (!config_.payout_account) co_return {};
  // The certificate does not show a change by the administrator.
  const std::optional<AccountId> account =
      earnings ? earnings->payout_account : directory_.get_identity_file().get_payout_account();
  if (!account || config_.payout_account == account) co_return {};
  co_return make_error(
      ErrorCode::kInvalidArgument,
      "this node's earnings go to account {}, not to payout_account {}; only the "
      "network's administrator can change that, with 'larkspur-ledger set-payout-account'",
      account->to_text(), config_.payout_account->to_text());
}

Task<Result<Earnings>> NodeHost::fetch_earnings(Duration reachable_duration) {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await ledger_.call(wire::GetEarningsRequest(), kEarningsTimeout));
  CO_ASSIGN_OR_RETURN(const auto key,
                      parse_id<PublicKey>(response.payout_account(), "payout_account"));
  std::optional<bool> is_log_replica;
  if (response.has_is_log_replica()) {
    is_log_replica = response.is_log_replica();
  } else if (reachable_duration >= kReplicaContactTimeout &&
             ledger_log::get_log_file_size(config_.data_directory) > 0 &&
             co_await ledger_.call(wire::ListEntriesRequest(), kEarningsTimeout)) {
    // Release 0.4.0 names no replicas, but answers this request only if its log has a majority.
    // NodeStatus::is_log_replica then tells whether the node gets entries.
    is_log_replica = false;
  }
  co_return Earnings{.earned_amount{response.earned_amount()},
                     .passed_audit_count = response.passed_audit_count(),
                     .failed_audit_count = response.failed_audit_count(),
                     .payout_account{key},
                     .suspension_reason = response.suspension_reason(),
                     .is_revoked = response.is_revoked(),
                     .is_log_replica = is_log_replica};
}

Task<Result<>> NodeHost::report_departure(bool has_returned) {
  wire::ReportDepartureRequest request;
  request.set_has_returned(has_returned);
  CO_RETURN_IF_ERROR(co_await ledger_.call(request, kDepartureTimeout));
  co_return {};
}

Task<> NodeHost::ensure_links_known() {
  co_await ensure_link_known(LinkDirection::kUp);
  co_await ensure_link_known(LinkDirection::kDown);
}

Task<> NodeHost::ensure_link_known(LinkDirection direction) {
  const bool is_test_network = network_.parameters.failure_domain == FailureDomain::kNode;
  const auto& limit =
      direction == LinkDirection::kUp ? config_.upload_limit : config_.download_limit;
  const auto known = find_link_rate(direction);
  if (known && (known->has_value() || is_test_network || config_.position_count || limit))
    co_return;
  const std::string_view link_name = get_link_name(direction);
  for (const HostPort& name : std::vector(network_.ledger_endpoints)) {
    const auto endpoints = co_await transport_->resolve_host(name);
    if (!endpoints) continue;
    const Endpoint endpoint = std::ranges::min(*endpoints);
    const auto rate = co_await measure_link(
        loop_, [&](size_t size) { return transfer_padding(endpoint, direction, size); });
    if (rate &&
        write_file(config_.data_directory / link_name, std::to_string(*rate), Overwrite::kYes)) {
      spdlog::info("the {0} carries about {1} Mbit/s; the setting {0} overrides this", link_name,
                   *rate * 8 / 1'000'000);
      co_return;
    }
  }
  spdlog::warn("cannot measure the {0}; set {0} to its rate", link_name);
}

Result<uint64_t> NodeHost::get_disk_size() const {
  std::error_code error;
  const uint64_t size = std::filesystem::space(config_.data_directory, error).capacity;
  if (error) return make_system_error(error.value(), "cannot get the size of the data disk");
  return size;
}

Result<std::optional<uint64_t>> NodeHost::find_link_rate(LinkDirection direction) const {
  if (const auto& setting = direction == LinkDirection::kUp ? config_.uplink : config_.downlink)
    return setting;
  const auto saved = read_file(config_.data_directory / get_link_name(direction), kKiB);
  const Result<uint64_t> rate = saved ? parse_size(*saved) : std::unexpected(saved.error());
  if (rate) return *rate;
  if (rate.error().code == ErrorCode::kNotFound) return std::nullopt;
  return make_error(ErrorCode::kInvalidDataDirectory,
                    "cannot read the measured {0} in '{1}' ({2}); set {0}, or run init again",
                    get_link_name(direction), config_.data_directory.string(),
                    rate.error().message);
}

Task<Result<>> NodeHost::transfer_padding(Endpoint ledger_endpoint, LinkDirection direction,
                                          size_t byte_count) {
  wire::GetEarningsRequest request;
  if (direction == LinkDirection::kUp) {
    request.mutable_padding()->resize(byte_count);
  } else {
    request.set_response_padding_size(byte_count);
  }
  CO_ASSIGN_OR_RETURN(
      const auto reply,
      co_await call_rpc(*transport_, {ledger_endpoint, network_.ledger_key}, request,
                        {.timeout = kPaddingTimeout, .use_fresh_connection = true}));
  if (reply.body.padding().size() == request.response_padding_size()) co_return {};
  co_return make_error(ErrorCode::kUnsupportedVersion, "the ledger ignores response_padding_size");
}

}  // namespace larkspur::node_app
