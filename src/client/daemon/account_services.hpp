#pragma once

#include "client/daemon/check_list.hpp"
#include "client/daemon/download_list.hpp"
#include "client/gateway/request_handler.hpp"
#include "client/network_session/socket_transports.hpp"
#include "client/queue/upload_queue.hpp"

namespace larkspur::user_daemon {

// All that the daemon runs on an Account. A new secret of the home needs a new instance.
class AccountServices {
 public:
  struct RateSample {
    int64_t unix_time_s = 0;
    uint64_t sent_bytes_per_s = 0;
  };

  static Result<std::shared_ptr<AccountServices>> open(AsioLoop& loop, Random& random,
                                                       SocketTransports& transports,
                                                       QueueStore& store, const Home& home);
  AccountServices(EventLoop& loop, SocketTransports& transports, QueueStore& store,
                  std::unique_ptr<Account> account);

  // Returns once `should_stop` holds or the secret is outdated, and the jobs have stopped.
  Task<> run_services(std::function<bool()> should_stop);

  Account& get_account() { return *account_; }
  DownloadList& get_downloads() { return downloads_; }
  CheckList& get_checks() { return checks_; }
  // Stored files have an origin of their own, so that no script in one can call the API.
  std::string get_gateway_url() const { return "http://" + gateway_->get_endpoint().to_text(); }
  const std::deque<RateSample>& get_rate_samples() const { return rate_samples_; }

 private:
  Task<> sample_activity();

  EventLoop& loop_;
  QueueStore& store_;
  std::unique_ptr<Account> account_;
  std::unique_ptr<Job> gateway_job_;
  gateway::RequestHandler gateway_handler_;
  std::unique_ptr<http::Server> gateway_;
  UploadQueue queue_;
  DownloadList downloads_{*account_};
  CheckList checks_{loop_, *account_, store_};
  std::deque<RateSample> rate_samples_;
};

}  // namespace larkspur::user_daemon
