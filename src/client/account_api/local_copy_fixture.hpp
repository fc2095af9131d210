#pragma once

#include "client/account_api/offload_fixture.hpp"

namespace larkspur {

inline Task<PutOutcome> wait_for_reread(Job& job) {
  while (job.sample_progress().phase != "rereading") co_await sleep_for(job.get_loop(), 0s);
  co_return {};
}

class LocalCopyTest : public OffloadTest {
 protected:
  LocalCopyTest() {
    write_card("A001", 1, 2 * kMiB + 1000);
    write_clip(card / "notes.txt", 2);
    write_clip(card / "empty", 0, 0);
    std::filesystem::create_symlink("notes.txt", card / "link");
    content = read_tree(card);
  }

  // Leaves an empty mount point.
  void remove_card() {
    std::filesystem::create_directory(removed_card.parent_path());
    std::filesystem::rename(card, removed_card);
    std::filesystem::create_directory(card);
  }

  // Runs `action` as soon as the card is copied.
  PutOutcome put_with_action(const std::function<void()>& action) {
    PutOptions own_options = options;
    own_options.on_copied = [&](const SourceOutcome& /*outcome*/) { action(); };
    return put_sources(laptop, own_options);
  }

  // Ends the Account, as a crash would, once the card can be removed.
  void crash_after_copy(const PutOptions& own_options) { crash_during(own_options, "saving", 0); }

  SourceIdentity identify_card() {
    EventLoop& loop = laptop.host.loop;
    const SourceSnapshot snapshot = world.run_task(SourceSnapshot::scan_tree(loop, card)).value();
    return world.run_task(identify_source(loop, snapshot)).value();
  }

  static std::vector<bool> list_verified_flags(const PutOutcome& outcome) {
    std::vector<bool> flags;
    std::ranges::transform(outcome.sources.at(0).copies, std::back_inserter(flags),
                           &LocalCopy::is_verified);
    return flags;
  }

  const std::filesystem::path removed_card = drive.get_path() / "removed/A001";
  const std::filesystem::path first = drive.get_path() / "SSD/A001";
  const std::filesystem::path second = drive.get_path() / "RAID/A001";
  PutOptions options{.paths = {card},
                     .should_verify = true,
                     .copy_directories = {first.parent_path(), second.parent_path()}};
  TreeContent content;
};

}  // namespace larkspur
