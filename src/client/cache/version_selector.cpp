#include "client/cache/version_selector.hpp"

namespace larkspur::cache {
namespace {

constexpr Duration kRootTimeout = 3s;
constexpr Duration kProbeLifetime = 10s;
constexpr Duration kAdvanceInterval = 1s;
constexpr Duration kRetryDelay = 10s;

// A version before a pin's `location` lacks its files, and one after its `offline_link` may have
// them in other chunks. So this returns the oldest `offline_link` that precedes no `location`.
std::optional<Link> find_common_version(const CatalogIndex& index,
                                        const std::vector<PinRecord>& pins) {
  const auto find_revision = [&](const Link& link) {
    const auto first = index.get_first_entries().find(link.to_text());
    return first == index.get_first_entries().end() ? 0 : first->second.revision();
  };
  std::map<uint64_t, Link> versions;  // By revision.
  uint64_t min_revision = 0;
  for (const PinRecord& pin : pins) {
    versions.emplace(find_revision(pin.offline_link), pin.offline_link);
    min_revision = std::max(min_revision, find_revision(pin.location.link));
  }
  if (versions.empty()) return std::nullopt;
  return versions.lower_bound(std::min(min_revision, versions.rbegin()->first))->second;
}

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
  std::vector<PinRecord> own_pins;
  std::vector<PinRecord> other_pins;  // Their versions are also versions of this upload.
  for (const PinRecord& pin : co_await pinner_->list_complete_pins()) {
    const std::optional<Link> project = follower_.find_pinned_project(pin);
    if (project == current_link) {
      own_pins.push_back(pin);
    } else if (pin.offline_link == current_link ||
               (!project && follower_.find_current_link(pin.offline_link) == current_link)) {
      other_pins.push_back(pin);
    }
  }
  co_return find_common_version(follower_.get_snapshot().get_index(),
                                own_pins.empty() ? other_pins : own_pins);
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
