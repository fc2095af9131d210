#include "apps/node/node_host.hpp"

#include <spdlog/spdlog.h>

#include "core/hash.hpp"
#include "transport/socket.hpp"

namespace larkspur::node_app {
namespace {

constexpr Duration kRegistrationTimeout = 30s;
constexpr Duration kEarningsTimeout = 5s;

// Stays the same if the content of `data_directory` is lost. Containers can share a machine id or
// have none, so the host name counts too.
Digest compute_installation_id(const std::filesystem::path& data_directory) {
  std::error_code ignored;
  return compute_sha256({read_file("/etc/machine-id", kKiB).value_or(""),
                         read_file("/proc/sys/kernel/hostname", kKiB).value_or(""),
                         std::filesystem::absolute(data_directory / "", ignored).native()});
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
      ledger_(get_environment(), *transport_, network_) {}

Task<Result<NodeIdentity>> NodeHost::ensure_registered() {
  IdentityFile file = directory_.get_identity_file();
  if (file.certificate) co_return file.to_identity(network_);
  wire::RegisterNodeRequest request;
  request.set_invitation_token(config_.invitation_token);
  request.set_payout_account(config_.payout_account->key.to_bytes());
  request.set_installation_id(compute_installation_id(config_.data_directory).to_bytes());
  CO_ASSIGN_OR_RETURN(const auto response, co_await ledger_.call(request, kRegistrationTimeout));
  file.certificate = response.certificate();
  CO_ASSIGN_OR_RETURN(NodeIdentity identity, file.to_identity(network_));
  CO_RETURN_IF_ERROR(directory_.save_identity_file(std::move(file)));
  spdlog::info("registered as node {}; back up '{}'", identity.id.to_hex(),
               (config_.data_directory / kIdentityFileName).string());
  co_return identity;
}

Task<Result<>> NodeHost::check_payout_account() {
  const std::optional<AccountId> account = directory_.get_identity_file().get_payout_account();
  if (!config_.payout_account || !account || config_.payout_account == account) co_return {};
  co_return make_error(ErrorCode::kInvalidArgument,
                       "this node's earnings go to account {}, not to payout_account {}; only the "
                       "network's administrator can change the account of a registered node",
                       account->to_text(), config_.payout_account->to_text());
}

Task<Result<Earnings>> NodeHost::fetch_earnings() {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await ledger_.call(wire::GetEarningsRequest(), kEarningsTimeout));
  co_return Earnings{
      {response.earned_amount()}, response.passed_audit_count(), response.failed_audit_count()};
}

}  // namespace larkspur::node_app
