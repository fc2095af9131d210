#include "cache/version_selector.hpp"

namespace larkspur::cache {
namespace {

constexpr Duration kRootTimeout = 3s;
constexpr Duration kProbeLifetime = 10s;
constexpr Duration kAdvanceInterval = 1s;
constexpr Duration kRetryDelay = 10s;

}  // namespace

void VersionSelector::start_advancing() {
  if (tasks_.get_task_count() == 0) tasks_.spawn(advance_pins());
}

Task<Link> VersionSelector::select_version(Link current_link) {
  start_advancing();
  if (!follower_.is_ledger_unreachable()) co_return current_link;
  const Link pinned_link = (co_await find_pinned_version(current_link)).value_or(current_link);
  if (pinned_link == current_link) co_return current_link;
  const bool is_readable = co_await is_root_readable(current_link);
  co_return is_readable ? current_link : pinned_link;
}

Task<std::optional<Link>> VersionSelector::find_pinned_version(Link current_link) {
  std::optional<Link> newest_link;
  uint64_t newest_revision = 0;
  for (const PinRecord& pin : co_await pinner_->list_complete_pins()) {
    if (pin.offline_link == current_link) co_return current_link;
    if (follower_.find_pinned_project(pin) != current_link) continue;
    const auto entry = follower_.get_catalog().get_index().find_entry(pin.offline_link.to_text());
    if (!entry || entry->revision() < newest_revision) continue;
    newest_link = pin.offline_link;
    newest_revision = entry->revision();
  }
  co_return newest_link;
}

Task<bool> VersionSelector::is_root_readable(Link link) {
  RootProbe& probe = probes_[link.to_text()];
  if (!probe.is_running &&
      (!probe.end_time || loop_.get_time() - *probe.end_time >= kProbeLifetime)) {
    probe.is_running = true;
    tasks_.spawn(probe_root(link, probe));
  }
  // After a failure, the pinned version plays without a pause.
  while (probe.is_running && (!probe.end_time || probe.is_readable)) co_await probe_ended_.wait();
  co_return probe.is_readable;
}

Task<> VersionSelector::probe_root(Link link, RootProbe& probe) {
  // An earlier reader would have the root in its memory.
  ArchiveReader reader(loop_, network_);
  Timer timeout(loop_);
  const auto publish_result = [&](bool is_readable) {
    probe.is_readable = is_readable;
    probe.end_time = loop_.get_time();
    probe_ended_.notify_all();
  };
  timeout.schedule(kRootTimeout, [&] { publish_result(false); });
  const Result<Entry> root = co_await reader.open_entry({.link = link});
  probe.is_running = false;
  publish_result(root.has_value());
}

Task<> VersionSelector::advance_pins() {
  while (true) {
    Duration delay = kAdvanceInterval;
    for (const PinRecord& pin : co_await pinner_->list_complete_pins()) {
      const Link link = follower_.find_pinned_project(pin).value_or(pin.offline_link);
      if (link == pin.offline_link) continue;
      // After a failure, the pin still has its earlier version.
      if (!co_await pinner_->advance_pin(pin, link)) delay = kRetryDelay;
    }
    co_await sleep_for(loop_, delay);
  }
}

}  // namespace larkspur::cache
