#include "client/daemon/account_services.hpp"

#include "client/home/pasted_text.hpp"
#include "client/network_session/connectivity_monitor.hpp"
#include "client/queue/directory_watcher.hpp"
#include "common/platform/process.hpp"

namespace larkspur::user_daemon {
namespace {

constexpr Duration kGatewayRetryDuration = 20s;
constexpr Duration kStopCheckInterval = 500ms;
constexpr Duration kStopTimeout = 10s;
constexpr Duration kSampleInterval = 2s;
constexpr size_t kMaxSampleCount = 10min / kSampleInterval;

Task<Result<>> wait_for_tasks(TaskScope& tasks) {
  co_await tasks.wait_for_all();
  co_return {};
}

}  // namespace

Result<std::shared_ptr<AccountServices>> AccountServices::open(AsioLoop& loop, Random& random,
                                                               SocketTransports& transports,
                                                               QueueStore& store,
                                                               const Home& home) {
  ASSIGN_OR_RETURN(auto account, Account::open({loop, random, get_ed25519_scheme()}, transports,
                                               {.home = home.get_directory()}));
  auto services = std::make_shared<AccountServices>(loop, transports, store, std::move(account));
  ASSIGN_OR_RETURN(services->gateway_,
                   http::Server::create(loop, services->gateway_handler_,
                                        {.endpoint = {"127.0.0.1", 0},
                                         .allowed_hosts_setting = "`larkspur gateway`"}));
  return services;
}

AccountServices::AccountServices(EventLoop& loop, SocketTransports& transports, QueueStore& store,
                                 std::unique_ptr<Account> account)
    : loop_(loop),
      store_(store),
      account_(std::move(account)),
      gateway_job_(
          account_->create_job({.retry_duration = kGatewayRetryDuration, .is_server = true})),
      gateway_handler_(gateway_job_->get_reader(), parse_untrimmed_link),
      queue_(loop, *account_, store, std::bind_front(run_with_diagnosis, std::cref(transports))) {}

Task<> AccountServices::run_services(std::function<bool()> should_stop) {
  TaskScope background(loop_);
  background.spawn(gateway_->run_accept_loop());
  background.spawn(sample_activity());
  TaskScope jobs(loop_);
  jobs.spawn(queue_.run_jobs());
  {
    DirectoryWatcher watcher(loop_, *account_, store_);
    TaskScope observers(loop_);
    observers.spawn(watcher.run_watches());
    while (!should_stop() && !account_->is_secret_outdated())
      co_await sleep_for(loop_, kStopCheckInterval);
  }
  checks_.cancel_checks();
  queue_.request_stop();
  std::ignore = co_await run_with_timeout(loop_, kStopTimeout, wait_for_tasks(jobs));
  co_await account_->report_saved_chunks();
  co_await account_->close();
}

Task<> AccountServices::sample_activity() {
  std::optional<std::shared_ptr<void>> sleep_inhibitor;
  while (true) {
    const TimePoint start_time = loop_.get_time();
    const uint64_t start_size = account_->get_sent_bytes();
    co_await sleep_for(loop_, kSampleInterval);
    const double rate = static_cast<double>(account_->get_sent_bytes() - start_size) /
                        to_seconds(loop_.get_time() - start_time);
    rate_samples_.push_back({to_unix_seconds(loop_.get_unix_time()), static_cast<uint64_t>(rate)});
    if (rate_samples_.size() > kMaxSampleCount) rate_samples_.pop_front();
    if (!queue_.is_busy() && !downloads_.is_busy() && !checks_.is_busy()) {
      sleep_inhibitor.reset();
    } else if (!sleep_inhibitor) {
      sleep_inhibitor = platform::prevent_idle_sleep();
    }
  }
}

}  // namespace larkspur::user_daemon
