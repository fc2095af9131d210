#include "common/transport/tls_transport.hpp"

#include <spdlog/spdlog.h>

#include "common/transport/connection_pool.hpp"
#include "common/transport/descriptor_budget.hpp"
#include "common/transport/host_lookup.hpp"
#include "common/transport/listener.hpp"
#include "common/transport/punched_pool.hpp"

namespace larkspur {
namespace {

// The first back-off assumes a table of at most this size.
constexpr size_t kSmallNatEntryCount = 1000;
constexpr Duration kNatBackoffDuration = 24h;

class SocketTransport final : public TlsTransport {
 public:
  SocketTransport(AsioLoop& loop, const TransportOptions& options,
                  std::optional<int> listening_descriptor)
      : resolver_(loop, options.proxy),
        context_(loop, options),
        pool_(context_, options.source_address, options.on_connection_changed),
        punched_pool_(context_, pool_, options.on_punched_connection_changed) {
    if (listening_descriptor) listener_.emplace(context_, *listening_descriptor);
    if (options.rate_schedule) follow_schedule(options.rate_schedule);
    if (listener_ && options.limits.nat_entry_count) {
      context_.on_nat_table_full = [this] {
        nat_timer_.schedule(0s, [this] { lower_nat_limits(); });
      };
    }
  }

  // Running handlers have calls on other connections, so they end before any connection does.
  ~SocketTransport() override { SocketTransport::set_handler(nullptr); }

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (destination.is_punched)
      return punched_pool_.call(*destination.key, method, std::move(request), options);
    return pool_.call(destination, method, std::move(request), options);
  }

  Task<Result<std::vector<Endpoint>>> resolve_host(HostPort host_port) override {
    return resolver_.resolve_host(std::move(host_port));
  }

  void set_handler(RequestHandler* handler) override {
    context_.handler = handler;
    pool_.cancel_requests();
    punched_pool_.cancel_requests();
    if (listener_) listener_->cancel_requests();
  }

  void set_keep_policy(const KeepPolicy& policy) override { context_.keep_policy = policy; }

  bool is_connected(const PublicKey& key) const override { return pool_.is_connected(key); }
  bool is_acknowledged(const PublicKey& key) const override { return pool_.is_acknowledged(key); }
  double get_dial_budget() const override { return pool_.get_dial_budget(); }
  void disconnect(const PublicKey& key) override {
    pool_.disconnect(key);
    punched_pool_.disconnect(key);
  }
  void release_connection(const PublicKey& key) override { pool_.release_connection(key); }

  std::optional<TimePoint> get_last_contact_time(const IpAddress& address) const override {
    const auto [first, end] = context_.shared_connections.equal_range(address);
    if (std::any_of(first, end, [](const auto& entry) { return entry.second->has_keepalives(); }))
      return context_.loop.get_time();
    return context_.contacts.find_contact(address, context_.loop.get_time());
  }

  Task<Result<>> punch_hole(HolePunch punch) override { return punched_pool_.punch_hole(punch); }
  bool is_punched(const PublicKey& key) const override { return punched_pool_.is_punched(key); }

  void set_rate_limits(uint64_t upload_rate, uint64_t download_rate) override {
    context_.is_offline = upload_rate == 0 || download_rate == 0;
    if (context_.is_offline) {
      pool_.close_connections(transport::make_offline_error());
      punched_pool_.close_connections(transport::make_offline_error());
      if (listener_) listener_->close_connections(transport::make_offline_error());
      return;
    }
    context_.upload_limiter.set_rate(upload_rate);
    context_.download_limiter.set_rate(download_rate);
  }

  void set_limits(const TransportLimits& limits) override {
    const bool is_table_full =
        !listener_ && limits.nat_entry_count < context_.limits.nat_entry_count;
    context_.limits = limits;
    pool_.apply_limits();
    if (is_table_full) pool_.exhaust_dial_budget();
    if (listener_) listener_->apply_limits();
  }

  void follow_parameters(const NetworkParameters& parameters) override {
    context_.tls.follow_parameters(parameters);
  }

  TransportStatistics get_statistics() const override { return context_.statistics; }

  std::optional<Endpoint> get_listen_endpoint() const override {
    return listener_ ? std::optional(listener_->get_endpoint()) : std::nullopt;
  }

 private:
  void lower_nat_limits() {
    TransportLimits limits = context_.limits;
    const size_t entry_count =
        std::clamp<size_t>(*limits.nat_entry_count / 2, kMinNatEntryCount, kSmallNatEntryCount);
    spdlog::warn(
        "the router drops new connections, so its NAT table seems to be full; using nat_entries = "
        "{} for a day. To prevent this, set nat_entries",
        entry_count);
    limits.limit_nat_entries(entry_count);
    set_limits(limits);
    nat_timer_.schedule(kNatBackoffDuration, [this] { set_limits(configured_limits_); });
  }

  void follow_schedule(const RateSchedule& schedule) {
    const RateLimits limits = schedule(context_.loop.get_unix_time());
    context_.upload_limiter.set_rate(limits.upload);
    context_.download_limiter.set_rate(limits.download);
    schedule_timer_.schedule(1s, [this, schedule] { follow_schedule(schedule); });
  }

  transport::HostResolver resolver_;
  transport::ConnectionContext context_;
  transport::ConnectionPool pool_;
  transport::PunchedPool punched_pool_;
  std::optional<transport::Listener> listener_;
  TransportLimits configured_limits_ = context_.limits;
  Timer nat_timer_{context_.loop};
  Timer schedule_timer_{context_.loop};
};

}  // namespace

Result<std::unique_ptr<TlsTransport>> TlsTransport::create(AsioLoop& loop,
                                                           TransportOptions options) {
  if (options.upload_rate_limit == 0 || options.download_rate_limit == 0) {
    return make_error(ErrorCode::kInvalidArgument, "a rate limit must be above 0 bytes per second");
  }
  transport::fit_to_descriptor_limit(options.limits);
  if (options.source_address) {
    RETURN_IF_ERROR(transport::validate_source_address(*options.source_address));
  }
  std::optional<int> listening_descriptor;
  if (const std::optional<Endpoint>& endpoint = options.listen_endpoint) {
    ASSIGN_OR_RETURN(listening_descriptor, transport::open_listening_socket(*endpoint));
    if (!options.source_address && !endpoint->address.is_unspecified()) {
      options.source_address = endpoint->address;
    }
  }
  return std::make_unique<SocketTransport>(loop, options, listening_descriptor);
}

}  // namespace larkspur
