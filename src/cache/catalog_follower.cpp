#include "cache/catalog_follower.hpp"

#include "catalog/location.hpp"

namespace larkspur::cache {
namespace {

// Bounds the load on the ledger from requests for unknown names.
constexpr Duration kMinPollInterval = 1s;

}  // namespace

CatalogFollower::CatalogFollower(Session& session, Catalog& catalog)
    : job_(session, {.on_message =
                         [this](spdlog::level::level_enum level, const std::string& text) {
                           if (std::exchange(last_warning_, text) != text) spdlog::log(level, text);
                         }}),
      catalog_(catalog),
      poll_requested_(job_.get_loop()),
      poll_ended_(job_.get_loop()),
      tasks_(job_.get_loop()) {}

Task<Result<LinkPath>> CatalogFollower::resolve_name(std::string text) {
  const auto is_known = [&] {
    const auto upload = catalog_.get_index().find_name(text.substr(0, text.find('/')));
    return !upload || upload->has_value();
  };
  if (!status_ || !*status_ || !is_known()) co_await wait_for_poll();
  CO_RETURN_IF_ERROR(*status_);
  if (!is_known()) CO_RETURN_IF_ERROR((*status_)->completeness);
  co_return co_await resolve_in_catalog(job_, catalog_, std::move(text));
}

Link CatalogFollower::find_current_link(const Link& link) const {
  const auto upload = catalog_.get_index().find_link(link.to_text());
  return upload ? Link::from_text(upload->link()).value_or(link) : link;
}

Task<> CatalogFollower::wait_for_poll() {
  if (tasks_.get_task_count() == 0) tasks_.spawn(poll_ledger());
  is_poll_requested_ = true;
  poll_requested_.notify_all();
  co_await poll_ended_.wait();
}

Task<> CatalogFollower::poll_ledger() {
  while (true) {
    status_ = co_await catalog_.synchronize_for_listing(job_);
    if (!*status_) {
      job_.log_warning("projects no longer follow their changes: {}", status_->error().message);
    } else if (!(*status_)->is_synchronized) {
      job_.log_warning("the ledger does not answer, so projects show their last known version");
    } else if (const Result<>& completeness = (*status_)->completeness; !completeness) {
      job_.log_warning("a project may show an earlier version: {}", completeness.error().message);
    }
    is_poll_requested_ = false;
    poll_ended_.notify_all();
    co_await sleep_for(job_.get_loop(), kMinPollInterval);
    if (!is_poll_requested_) co_await poll_requested_.wait_for(kPollInterval - kMinPollInterval);
  }
}

}  // namespace larkspur::cache
