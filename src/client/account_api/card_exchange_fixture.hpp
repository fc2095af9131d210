#pragma once

#include "client/account_api/offload_fixture.hpp"

// Changes the card in the reader at seeded steps of `put`, with kills and outages. All cards have
// one label, and the same names, sizes and modification times.
namespace larkspur {

enum class CardEvent { kEject, kExchange, kRefill, kRemount };
inline constexpr int kCardEventCount = 4;

struct PlannedEvent {
  int step_index = INT_MAX;  // Gets the number of steps if the command has fewer.
  std::function<void()> apply = [] {};
  bool kills_command = false;
  std::string phase{};  // Gets that of the event, or stays empty if the command had ended.
};

// Local work takes no virtual time, so each turn of the loop is a step of it.
inline Task<PutOutcome> put_with_event(Account& account, Job& job, PutOptions options,
                                       PlannedEvent& event) {
  Task<PutOutcome> put = account.put_sources(job, std::move(options));
  put.start();
  int index = 0;
  for (; index < event.step_index && !put.is_done(); ++index) {
    const std::string phase = job.sample_progress().phase;
    const bool is_local = phase == "scanning" || phase == "copying" || phase == "rereading";
    co_await sleep_for(job.get_loop(), is_local ? 0ms : 50ms);
  }
  event.step_index = index;
  if (!put.is_done()) event.phase = job.sample_progress().phase;
  event.apply();
  if (event.kills_command) co_return {};
  while (!put.is_done()) co_await sleep_for(job.get_loop(), 1s);
  co_return put.await_resume();
}

// The parameters are those of --update and --copy-to.
class CardExchangeTest : public OffloadTest,
                         public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  void fill_card() {
    std::filesystem::remove_all(card);
    write_clip(card / "index.xml", random());
    std::filesystem::last_write_time(card / "index.xml", std::filesystem::file_time_type());
    write_card("A001", random(), 50 * kKiB);
  }

  PutOptions make_options(int round) const {
    const auto [is_update, makes_copy] = GetParam();
    PutOptions options{.paths = {card},
                       .project_path = fmt::format("Film{}", round),
                       .should_verify = round % 3 != 1,
                       .trusts_cache = true,
                       .is_update = is_update};
    if (makes_copy) options.copy_directories = {drive.get_path() / *options.project_path};
    return options;
  }

  void apply_event(CardEvent event) {
    const std::filesystem::path ejected = drive.get_path() / fmt::format("ejected{}", random());
    if (event != CardEvent::kRefill) std::filesystem::rename(card, ejected);
    if (event == CardEvent::kEject) std::filesystem::create_directory(card);
    if (event == CardEvent::kExchange || event == CardEvent::kRefill) fill_card();
    if (event == CardEvent::kRemount) std::filesystem::rename(ejected, card);
  }

  PutOutcome run_put(const PutOptions& options, PlannedEvent& event) {
    const auto job = laptop.account->create_job();
    return world.run_task(put_with_event(*laptop.account, *job, options, event));
  }

  int count_steps() {
    fill_card();
    PlannedEvent event;
    run_put(make_options(-3), event);
    return event.step_index;
  }

  // Returns whether the command has succeeded.
  bool run_round(int round, int step_index) {
    fill_card();
    const TreeContent own = read_tree(card);
    const PutOptions options = make_options(round);
    const auto event = static_cast<CardEvent>(random.generate_below(kCardEventCount));
    const bool is_killed = random.generate_below(4) == 0;
    const bool has_outage = outage_random.generate_below(3) == 0;
    Timer outage_end(laptop.host.loop);
    const auto apply = [&] {
      apply_event(event);
      laptop.host.is_online = !has_outage || is_killed;
      outage_end.schedule(kOutageDuration, [&] { laptop.host.is_online = true; });
    };
    PlannedEvent plan{step_index, apply, is_killed};
    PutOutcome outcome = run_put(options, plan);
    laptop.host.is_online = true;
    const std::string& phase = plan.phase;
    SCOPED_TRACE(
        fmt::format("round {}: event {} in the phase '{}', is_killed = {}, has_outage = {}", round,
                    std::to_underlying(event), phase, is_killed, has_outage));
    // In the last phase, the event may follow the last check.
    const bool precedes_verdict = is_killed || (!phase.empty() && phase != "probing");
    const TreeContent present = read_tree(card);
    if (is_killed) {
      laptop.open_account();
      outcome = put_sources(laptop, options);
    }
    if (event == CardEvent::kRemount) EXPECT_TRUE(is_success(outcome.result));
    const SourceOutcome& source = outcome.sources.at(0);
    for (const LocalCopy& copy : source.copies) {
      if (copy.is_verified) EXPECT_THAT(read_tree(copy.path, false), testing::AnyOf(own, present));
    }
    if (!outcome.result) return false;
    TreeContent saved = fetch_tree(*options.project_path + "/" + source.location->path);
    // An update adds to what the killed run has listed.
    if (is_killed && options.is_update && saved.size() == own.size() + present.size()) {
      for (const auto& [path, hash] : present)
        EXPECT_THAT(saved, testing::Contains(testing::Pair(testing::_, hash)));
      return true;
    }
    if (is_killed || phase == "scanning") {
      EXPECT_THAT(saved, testing::AnyOf(own, present));
    } else {
      EXPECT_EQ(saved, own);
    }
    if (source.is_safe_to_erase() && precedes_verdict)
      EXPECT_EQ(saved, present.empty() ? own : present);
    return true;
  }

  // Spreads the events of `round_count` commands evenly over their steps.
  void run_rounds(int round_count, int step_count) {
    int success_count = 0;
    for (int round = 0; round < round_count; ++round) {
      if (run_round(round, round * step_count / round_count)) ++success_count;
    }
    EXPECT_GT(success_count, 0);
    EXPECT_LT(success_count, round_count);
  }

  static constexpr Duration kOutageDuration = 3s;
  SeededRandom random{1};
  SeededRandom outage_random{2};
};

}  // namespace larkspur
