#include "cache/version_selector.hpp"

namespace larkspur::cache {
namespace {

constexpr Duration kRootTimeout = 3s;
constexpr Duration kRetryDelay = 10s;

}  // namespace

Task<Link> VersionSelector::select_version(Link current_link) {
  const auto [item, is_new] = selections_.try_emplace(current_link.to_text());
  if (is_new) tasks_.spawn(update_selection(current_link, item->second));
  while (!item->second) co_await selected_.wait();
  co_return *item->second;
}

Task<> VersionSelector::update_selection(Link current_link, std::optional<Link>& selection) {
  const auto select_link = [&](const Link& link) {
    selection = link;
    selected_.notify_all();
  };
  std::vector<PinRecord> pins = co_await pinner_.list_complete_pins();
  std::erase_if(pins, [&](const PinRecord& pin) {
    return follower_.find_current_link(pin.offline_link) != current_link;
  });
  const size_t current_pin_count =
      std::erase_if(pins, [&](const PinRecord& pin) { return pin.offline_link == current_link; });
  if (!pins.empty() && current_pin_count == 0) {
    Timer fallback(reader_.get_loop());
    fallback.schedule(kRootTimeout, [&] { select_link(pins.front().offline_link); });
    while (!co_await reader_.open_entry({.link = current_link}))
      co_await sleep_for(reader_.get_loop(), kRetryDelay);
  }
  select_link(current_link);
  for (const PinRecord& pin : pins) {
    while (follower_.find_current_link(current_link) == current_link) {
      const Semaphore::Permit lock = co_await advance_mutex_.acquire();
      const Result<> result = co_await pinner_.advance_pin(pin, current_link);
      // After any other failure, the pin still has its earlier version.
      if (result || !is_temporary(result.error().code)) break;
      co_await sleep_for(reader_.get_loop(), kRetryDelay);
    }
  }
}

}  // namespace larkspur::cache
