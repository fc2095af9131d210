#pragma once

#include "client/daemon/account_services.hpp"
#include "client/daemon/api_arguments.hpp"
#include "client/daemon/bandwidth_limit.hpp"
#include "client/daemon/daemon.hpp"

// The methods that the pages call. They are internal to the pages, and may change.
namespace larkspur::user_daemon {

// The setting that is present while the only recovery kit of a new account is in its home.
inline constexpr const char* kNeedsKitCopy = "needs_kit_copy";

struct ApiContext {
  AsioLoop& loop;
  Random& random;
  const Home& home;
  SocketTransports& transports;
  QueueStore& store;
  BandwidthLimit& bandwidth_limit;
  const DaemonOptions& options;
  Result<std::shared_ptr<AccountServices>> services = make_busy_error("the daemon is starting");
  // An edit holds it from its check of what the page has shown to its commit.
  Semaphore edit_mutex{loop, 1};
};

// A Job for one request. It keeps its Account open.
struct RequestJob {
  // The argument "team" selects a team's Account.
  static Result<RequestJob> create(const ApiContext& context,
                                   const ApiArguments& arguments = ApiArguments("")) {
    ASSIGN_OR_RETURN(const auto services, context.services);
    ASSIGN_OR_RETURN(Account* const account,
                     services->get_account().open_team(arguments.get_text("team")));
    return RequestJob{services, *account, account->create_job({.retry_duration = 10s})};
  }

  std::shared_ptr<AccountServices> services;
  Account& account;
  std::unique_ptr<Job> job;
};

using ApiMethod = Task<Result<Json>> (*)(ApiContext&, const ApiArguments&);
using ApiMethods = std::map<std::string, ApiMethod>;  // By name.

ApiMethods list_account_methods();
ApiMethods list_catalog_methods();
ApiMethods list_local_file_methods();
ApiMethods list_queue_methods();
ApiMethods list_team_methods();

}  // namespace larkspur::user_daemon
