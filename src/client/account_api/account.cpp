#include "client/account_api/account.hpp"

#include "client/catalog/location.hpp"
#include "client/catalog/state_owner.hpp"
#include "client/home/team_files.hpp"
#include "client/source_upload/job_charges.hpp"
#include "common/core/check.hpp"

namespace larkspur {
namespace {

constexpr Duration kReportTimeout = 3s;

Result<NetworkConfig> load_network(const AccountOptions& options, const Home& home) {
  ASSIGN_OR_RETURN(NetworkConfig network, home.read_network());
  if (options.network_file.empty()) return network;
  ASSIGN_OR_RETURN(NetworkConfig given, NetworkConfig::from_file(options.network_file));
  if (given.id == network.id) return given;
  return make_error(ErrorCode::kInvalidNetworkFile,
                    "network file '{}' is for network {}, but the home belongs to network {}",
                    options.network_file.string(), given.id.to_hex(), network.id.to_hex());
}

Result<SessionFiles> open_files(EventLoop& loop, const AccountOptions& options, Access access) {
  SessionFiles files;
  if (access == Access::kReader && !options.network_file.empty()) {
    ASSIGN_OR_RETURN(files.network, NetworkConfig::from_file(options.network_file));
    return files;
  }
  ASSIGN_OR_RETURN(files.home, Home::locate(options.home));
  ASSIGN_OR_RETURN(files.network, load_network(options, *files.home));
  files.stores_network = options.network_file.empty();
  if (access == Access::kReader) return files;
  ASSIGN_OR_RETURN(files.secrets, files.home->read_secrets());
  if (!options.team.empty()) {
    ASSIGN_OR_RETURN(files.team, find_team(*files.home, options.team));
    ASSIGN_OR_RETURN(
        files.state,
        StateDatabase::open(loop, get_team_state_path(*files.home, files.team->get_id())));
    return files;
  }
  ASSIGN_OR_RETURN(files.state, StateDatabase::open(loop, files.home->get_state_path(),
                                                    std::bind_front(claim_state, *files.secrets)));
  return files;
}

// The home learns of each payment request before the ledger does.
void add_payment_hooks(StateDatabase& state, const std::shared_ptr<JobBudgets>& budgets,
                       ClientOptions& options) {
  using Addresses = std::vector<ChunkAddress>;
  options.prepare_payments = [&state, budgets](const std::string& batch_id,
                                               const Addresses& addresses) {
    std::erase_if(*budgets, [](const auto& item) { return item.second.expired(); });
    std::vector<JobPayment> payments;
    for (const auto& [key, pointer] : *budgets) {
      const auto budget = pointer.lock();
      for (const ChunkAddress& address : addresses) {
        if (budget->unconfirmed_addresses.contains(address))
          payments.push_back({address, batch_id, key});
      }
    }
    add_job_payments(state, std::move(payments));
    return record_payment_batch(state, batch_id, addresses, false).wait_for_result();
  };
  options.on_payments_answered = [&state](const std::string& batch_id, const Addresses& addresses) {
    record_payment_batch(state, batch_id, addresses, true);
    remove_job_payments(state, batch_id, addresses);
  };
}

}  // namespace

Result<std::unique_ptr<Account>> Account::open(Environment environment,
                                               TransportFactory& transports, AccountOptions options,
                                               Access access) {
  auto loop = std::make_unique<WorkCountingLoop>(environment.loop);
  ASSIGN_OR_RETURN(SessionFiles files, open_files(*loop, options, access));
  ClientOptions client = transports.make_client_options();
  client.retry_budget = limit_attempt_duration(client.retry_budget, options.retry_duration);
  client.read_retry_budget =
      limit_attempt_duration(client.read_retry_budget, options.retry_duration);
  const auto budgets = std::make_shared<JobBudgets>();
  if (files.state) add_payment_hooks(*files.state, budgets, client);
  ASSIGN_OR_RETURN(auto session,
                   Session::open({*loop, environment.random, environment.signatures}, *loop,
                                 transports, std::move(files), std::move(client)));
  std::unique_ptr<Account> account(
      new Account(transports, std::move(options), std::move(loop), std::move(session)));
  account->job_budgets_ = budgets;
  return account;
}

std::unique_ptr<Job> Account::create_job(JobOptions options) {
  auto job = std::make_unique<Job>(*session_, std::move(options));
  if (const std::string& key = job->get_options().charge_key; !key.empty())
    (*job_budgets_)[key] = job->get_budget();
  return job;
}

Account::Account(TransportFactory& transports, AccountOptions options,
                 std::unique_ptr<WorkCountingLoop> loop, std::unique_ptr<Session> session)
    : transports_(transports),
      options_(std::move(options)),
      loop_(std::move(loop)),
      session_(std::move(session)) {
  if (session_->has_secret())
    catalog_ = std::make_unique<Catalog>(session_->get_environment().loop, session_->get_secrets());
}

Task<> Account::report_saved_chunks() {
  for (const auto& [id, team] : teams_) co_await team->report_saved_chunks();
  co_await session_->get_client().report_saved_chunks(kReportTimeout);
}

Task<> Account::close() {
  for (const auto& [id, team] : teams_) co_await team->close();
  co_await session_->close();
}

uint64_t Account::get_sent_bytes() const {
  uint64_t byte_count = session_->get_sent_bytes();
  for (const auto& [id, team] : teams_) byte_count += team->session_->get_sent_bytes();
  return byte_count;
}

Result<Account*> Account::open_team(const std::string& team) {
  if (team.empty()) return this;
  ASSIGN_OR_RETURN(const Team found, find_team(get_home(), team));
  return open_other_account(found.get_id(), found.get_id().to_text());
}

Result<Account*> Account::open_own_account() {
  if (options_.team.empty()) return this;
  return open_other_account(session_->get_own_secrets().secret.derive_account_id(), "");
}

Result<Account*> Account::open_other_account(const AccountId& id, std::string team) {
  if (!teams_.contains(id)) {
    AccountOptions options = options_;
    options.team = std::move(team);
    ASSIGN_OR_RETURN(auto account,
                     open(session_->get_environment(), transports_, std::move(options)));
    teams_.emplace(id, std::move(account));
  }
  return teams_.at(id).get();
}

bool Account::is_secret_outdated() const {
  if (!session_->has_secret() || has_changed_secret_) return false;
  const RecoveryKit& used = session_->get_own_secrets();
  const auto kit = get_home().read_secrets();
  return kit && (kit->secret != used.secret || kit->other_secrets != used.other_secrets);
}

Task<Result<>> Account::classify_failure(Job& job, Result<> result) const {
  result = co_await job.classify_outage(std::move(result));
  if (result || result.error().code != ErrorCode::kPermissionDenied) co_return result;
  // The ledger adopts the secret of a running rotation before the home does.
  const bool is_rotating =
      has_pending_secret() && !has_changed_secret_ && !get_home().lock_secrets();
  if (!is_rotating && !is_secret_outdated()) co_return result;
  co_return make_error(
      ErrorCode::kBusy,
      "another command has replaced the secret of this home; the same command resumes");
}

Catalog& Account::get_catalog() {
  check_invariant(catalog_ != nullptr, "the Account was opened with Access::kAccount");
  return *catalog_;
}

Task<Result<LinkPath>> Account::resolve_location(Job& job, std::string upload) {
  return larkspur::resolve_location(job, catalog_.get(), std::move(upload));
}

Task<Result<Entry>> Account::open_location(Job& job, std::string upload) {
  CO_ASSIGN_OR_RETURN(LinkPath location, co_await resolve_location(job, std::move(upload)));
  co_return co_await job.get_reader().open_entry(std::move(location));
}

Task<Result<>> Account::run_with_current_secret(
    Job& job, std::function<Task<Result<>>(Account&, Job&)> operation) {
  has_changed_secret_ = true;
  CO_ASSIGN_OR_RETURN(const auto account, open(session_->get_environment(), transports_, options_));
  const Result<> result = co_await operation(*account, *account->create_job(job.get_options()));
  co_await account->close();
  co_return result;
}

}  // namespace larkspur
