#include "client/cache/catalog_follower.hpp"

#include "client/catalog/location.hpp"

namespace larkspur::cache {
namespace {

// Also after a failure, which requests would otherwise repeat without a pause.
constexpr Duration kRetryInterval = 1s;

bool is_unreachable(const Result<>& exchange) {
  return !exchange && is_temporary(exchange.error().code);
}

// For a pin without a project's id. Returns nullopt if its link alone decides.
std::optional<ProjectId> infer_project_id(const CatalogIndex& index, const PinRecord& pin) {
  const std::string link = pin.offline_link.to_text();
  const std::string name = fold_name(pin.name.substr(0, pin.name.find('/')));
  auto project = pin.revision == 0 ? std::nullopt : index.find_continuation(link, pin.revision);
  for (const wire::CatalogEntry& upload : index.list_continuations(link)) {
    if (!project && fold_name(upload.name()) == name) project = upload;
  }
  if (project) return index.get_project_id(*project);
  // The project may have been renamed or forgotten.
  const auto first = index.get_first_entries().find(link);
  if (first == index.get_first_entries().end() ||
      (pin.revision == 0 && fold_name(first->second.name()) != name))
    return std::nullopt;
  return ProjectVersion{link, first->second.revision()}.compute_id();
}

}  // namespace

CatalogFollower::CatalogFollower(Session& session, Catalog& catalog, Duration min_poll_interval)
    : catalog_(catalog),
      job_(session, {.on_message = std::bind_front(&CatalogFollower::log_once, this)}),
      loop_(job_.get_loop()),
      min_poll_interval_(min_poll_interval),
      requested_start_time_(loop_.get_time()),
      poll_requested_(loop_),
      poll_ended_(loop_),
      tasks_(loop_) {}

void CatalogFollower::log_once(spdlog::level::level_enum level, const std::string& text) {
  if (std::exchange(last_warning_, text) != text) spdlog::log(level, text);
}

bool CatalogFollower::is_synchronized() const {
  return last_poll_ && last_poll_->result && last_poll_->has_reached_ledger;
}

Result<> CatalogFollower::check_synchronized() const {
  if (is_synchronized()) return {};
  return make_error(
      ErrorCode::kLedgerUnavailable,
      "uploads from other computers may be missing: the ledger's catalog was not read");
}

Task<Result<>> CatalogFollower::wait_for_records(Duration max_age, Duration timeout) {
  const TimePoint min_start_time = loop_.get_time() - max_age;
  const auto has_answer = [&] {
    return last_poll_ && (last_poll_->start_time >= min_start_time ||
                          (is_ledger_unreachable_ && !last_poll_->has_reached_ledger));
  };
  requested_start_time_ = std::max(requested_start_time_, min_start_time);
  poll_requested_.notify_all();
  if (tasks_.get_task_count() == 0) tasks_.spawn(poll_ledger());
  if (co_await wait_until(loop_, poll_ended_, timeout, has_answer)) co_return last_poll_->result;
  co_return make_error(ErrorCode::kBusy,
                       "the catalog's new records are still being read after {:.0f} s",
                       to_seconds(timeout));
}

Task<Result<LinkPath>> CatalogFollower::resolve_name(std::string text) {
  const auto upload = catalog_.get_snapshot().get_index().find_name(text.substr(0, text.find('/')));
  if (upload && !*upload && !resembles_link(text)) {
    CO_RETURN_IF_ERROR(check_synchronized());
    CO_RETURN_IF_ERROR(catalog_.get_snapshot().get_index().check_all_decided());
  }
  co_return co_await resolve_in_catalog(job_, catalog_, std::move(text));
}

Link CatalogFollower::find_current_link(const Link& link) const {
  const auto upload = get_snapshot().get_index().find_link(link.to_text());
  return upload ? Link::from_text(upload->link()).value_or(link) : link;
}

std::optional<Link> CatalogFollower::find_pinned_project(const PinRecord& pin) const {
  const CatalogSnapshot snapshot = get_snapshot();
  const CatalogIndex& index = snapshot.get_index();
  const std::optional<ProjectId> id =
      pin.project_id ? pin.project_id : infer_project_id(index, pin);
  if (!id) return find_current_link(pin.offline_link);
  if (const auto project = index.find_project(*id))
    return Link::from_text(project->link()).value_or(pin.offline_link);
  return index.find_link(pin.offline_link.to_text()) ? std::nullopt
                                                     : std::optional(pin.offline_link);
}

Task<CatalogFollower::Poll> CatalogFollower::run_poll() {
  Poll poll{loop_.get_time()};
  const auto record_exchange = [&](const Result<>& exchange) {
    is_ledger_unreachable_ = is_unreachable(exchange);
    poll.has_reached_ledger = !is_ledger_unreachable_;
    if (poll.has_reached_ledger) poll.result = exchange;
  };
  if (const Result<> renewed = job_.get_session().renew_secrets(); !renewed)
    co_return Poll{poll.start_time, renewed};
  const Result<CatalogSnapshot> loaded = co_await catalog_.load_snapshot(
      job_, {.source = CatalogSource::kLedgerOrHome, .on_exchange = record_exchange});
  if (!loaded) poll.result = std::unexpected(loaded.error());
  co_return poll;
}

Task<> CatalogFollower::poll_ledger() {
  while (true) {
    last_poll_ = co_await run_poll();
    poll_ended_.notify_all();
    if (!last_poll_->result) {
      job_.log_warning("projects cannot be read by name: {}", last_poll_->result.error().message);
    } else if (is_ledger_unreachable_) {
      job_.log_warning("the ledger does not answer, so projects show their last known version");
    }
    const TimePoint start_time = last_poll_->start_time;
    co_await sleep_for(loop_, is_synchronized() ? min_poll_interval_ : kRetryInterval);
    // The last known state must not outlast an outage.
    co_await wait_until(loop_, poll_requested_, start_time + kPollInterval - loop_.get_time(), [&] {
      return is_ledger_unreachable_ || requested_start_time_ > start_time;
    });
  }
}

}  // namespace larkspur::cache
