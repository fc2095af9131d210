#include "client/daemon/daemon.hpp"

#include "client/daemon/api_handler.hpp"
#include "client/daemon/daemon_control.hpp"
#include "client/queue/completion_hook.hpp"
#include "common/transport/socket.hpp"

namespace larkspur::user_daemon {
namespace {

// Outlasts another command's test of the lock.
constexpr Duration kLockTimeout = 1s;
constexpr Duration kOpenRetryDelay = 500ms;

constexpr Duration kMaxThreadWait = 2s;
constexpr size_t kThreadIncrement = 16;
// The scan and the audit of each watch, and the reads of the stalled jobs.
constexpr size_t kMaxAddedThreadCount = 2 * QueueStore::kMaxWatchCount + 100;

// A call on a share whose server is gone keeps its thread, which the queue and the pages then lack.
Task<> replace_blocked_threads(AsioLoop& loop) {
  for (size_t added_count = 0; added_count < kMaxAddedThreadCount;) {
    co_await sleep_for(loop, kMaxThreadWait / 2);
    if (co_await run_with_timeout(
            loop, kMaxThreadWait,
            run_offloaded(loop, WorkKind::kBlockingIo, [] { return Result<>(); })))
      continue;
    loop.add_threads(WorkKind::kBlockingIo, kThreadIncrement);
    added_count += kThreadIncrement;
  }
}

Task<> wait_for_signal(AsioLoop& loop, bool& has_signal) {
  co_await loop.wait_for_stop_signal();
  has_signal = true;
}

}  // namespace

Result<HostPort> parse_listen_address(std::string_view text) {
  ASSIGN_OR_RETURN(HostPort address, HostPort::from_text(text));
  if (address.host == "localhost") address.host = "127.0.0.1";
  const auto ip_address = IpAddress::from_text(address.host);
  if (ip_address && transport::is_loopback(*ip_address)) return address;
  return make_error(ErrorCode::kInvalidArgument,
                    "'{}' is not a loopback address; the daemon can read this user's files and "
                    "spend the balance, so reach it from another computer through `ssh -L`",
                    address.host);
}

Task<Result<>> run_daemon(AsioLoop& loop, Home home, SocketOptions sockets, DaemonOptions options) {
  CO_ASSIGN_OR_RETURN(const File lock, lock_daemon(home, kLockTimeout));
  CO_ASSIGN_OR_RETURN(const auto store, QueueStore::open(home));
  CO_ASSIGN_OR_RETURN(const auto stored_limit, store->read_setting(BandwidthLimit::kSettingName));
  BandwidthLimit limit;
  CO_RETURN_IF_ERROR(limit.set_text(options.bandwidth_limit.value_or(stored_limit)));
  sockets.rate_schedule = std::bind_front(&BandwidthLimit::get_limits, &limit);
  CO_ASSIGN_OR_RETURN(const auto transports, SocketTransports::open(loop, std::move(sockets)));
  SystemRandom random;
  ApiContext context{loop, random, home, *transports, *store, limit, options};

  DaemonAddress address{.token = encode_hex(random.generate_bytes(32))};
  ApiHandler handler(context, address);
  CO_ASSIGN_OR_RETURN(const auto server,
                      http::Server::create(loop, handler,
                                           {.endpoint = options.listen_address,
                                            .allowed_hosts_setting = "`larkspur ui`"}));
  address.authority = server->get_endpoint().to_text();
  bool has_signal = false;
  Task<> signal_waiter = wait_for_signal(loop, has_signal);
  signal_waiter.start();
  CO_RETURN_IF_ERROR(address.write_announcement(home));
  spdlog::info("listening on {}; `larkspur ui` opens the pages", address.authority);

  TaskScope tasks(loop);
  tasks.spawn(server->run_accept_loop());
  tasks.spawn(replace_blocked_threads(loop));
  tasks.spawn(run_completion_hook(loop, home, *store, options.completion_command));
  const auto should_stop = [&] { return has_signal || is_absent(DaemonAddress::get_path(home)); };
  while (!should_stop()) {
    auto services = AccountServices::open(loop, random, *transports, *store, home);
    if (!services && services != context.services)
      spdlog::warn("no job can run yet: {}", services.error().message);
    context.services = services;
    if (services) co_await (*services)->run_services(should_stop);
    if (!should_stop()) co_await sleep_for(loop, kOpenRetryDelay);
  }
  std::ignore = platform::remove_tree(DaemonAddress::get_path(home));
  co_return {};
}

}  // namespace larkspur::user_daemon
