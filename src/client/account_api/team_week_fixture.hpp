#pragma once

#include "client/account_api/team_fixture.hpp"

namespace larkspur {

// Four homes run a production for a week. The seed decides the cards, and the moment of each fault.
class TeamWeekTest : public TeamTest, public testing::WithParamInterface<uint64_t> {
 protected:
  struct Card {
    std::string source;
    std::string directory;
    std::string name;
    std::string content;
  };

  TeamWeekTest() {
    admit_member(freelancer, wire::TEAM_ROLE_WRITER, kBudget);
    freelancer.computer->host.link.up_bytes_per_second = 1e6;
  }

  void run_week(Duration day_duration);

  Card record_card(int day, size_t min_size = 1000) {
    const uint64_t seed = random();
    const size_t size = min_size + random() % (kMiB + kMiB / 2);
    const std::string name = fmt::format("A{:03}", cards.size());
    return cards.emplace_back(write_card(name, seed, size), fmt::format("Film/Day{}", day), name,
                              SeededRandom(seed).generate_bytes(size));
  }

  Task<> save_card(Member& member, Card card, std::string expected_outcome = "success") {
    co_await sleep_for(member.computer->host.loop, 1ms * (random() % 500));
    const auto job = member.get_team().create_job();
    const PutOptions options{.paths = {card.source}, .project_path = card.directory};
    const PutOutcome outcome = co_await member.get_team().put_sources(*job, options);
    EXPECT_EQ(get_outcome_name(outcome.result), expected_outcome)
        << is_success(outcome.result).message();
    reported_amounts[member.get_id().to_text()] += job->get_budget()->paid_amount;
  }

  void run_concurrently(auto... tasks) {
    (tasks.start(), ...);
    ASSERT_TRUE(world.run_until([&] { return (tasks.is_done() && ...); }, 1h));
  }

  // Renames the directory of the previous day, removes one of its cards, and undoes the removal.
  Task<> edit_previous_day(int day) {
    if (day == 1) co_return;
    Account& team = owner.get_team();
    const auto job = team.create_job();
    co_await sleep_for(job->get_loop(), 1ms * (random() % 2000));
    const std::string directory = fmt::format("Film/Day{}", day - 1);
    const std::string new_directory = fmt::format("Film/Done/Day{}", day - 1);
    EXPECT_TRUE(is_success(co_await team.move_entry(*job, directory, new_directory)));
    std::string card_path;
    for (Card& card : cards) {
      if (card.directory != directory) continue;
      card.directory = new_directory;
      card_path = new_directory + "/" + card.name;
    }
    EXPECT_TRUE(is_success(co_await team.remove_entry(*job, card_path)));
    EXPECT_TRUE(is_success(co_await team.undo_edit(*job, "Film")));
    reported_amounts[owner.get_id().to_text()] += job->get_budget()->paid_amount;
  }

  Task<> remove_freelancer_while_paying() {
    const auto job = owner.get_team().create_job();
    const int64_t balance = (co_await Account::fetch_balance(*job)).value().balance();
    while ((co_await Account::fetch_balance(*job)).value().balance() == balance)
      co_await sleep_for(job->get_loop(), 1ms * (random() % 300));
    EXPECT_EQ(co_await remove_member(owner.get_team(), *job, freelancer.get_id()), true);
  }

  void rotate_key(Member& member) {
    ASSERT_TRUE(is_success(run_as(member.get_account(), &Account::rotate_key, drive.get_path())));
    member.kit = member.get_account().get_home().read_secrets().value();
    EXPECT_EQ(get_outcome_name(run_as(member.get_team(), Account::fetch_balance)),
              "permission_denied");
    member.computer->open_account();
  }

  void expect_all_cards(Member& member) {
    EXPECT_EQ(list_files(member).size(), cards.size());
    const TemporaryDirectory output;
    ASSERT_TRUE(is_success(run_as(member.get_team(), &Account::download_tree, "Film",
                                  DownloadOptions{.output_path = output.get_path() / "Film"})));
    for (const Card& card : cards) {
      EXPECT_TRUE(read_file(output.get_path() / card.directory / card.name / "CLIPS/clip.mov",
                            8 * kMiB) == card.content)
          << card.name;
    }
  }

  SeededRandom random{GetParam()};
  Member freelancer{world};
  std::vector<Card> cards;
  std::map<std::string, Amount> reported_amounts;  // By member.
};

inline void TeamWeekTest::run_week(Duration day_duration) {
  std::shared_ptr<Database> backup;
  for (int day = 1; day <= 7; ++day) {
    SCOPED_TRACE(day);
    if (day == 2) writer.recover_home(world);
    if (day == 3) rotate_key(random() % 2 == 0 ? writer : owner);
    if (day == 4) backup = ledger::snapshot_database(cluster.get_database());
    if (day == 5) {
      const Card card = record_card(day, 4 * kMiB);
      run_concurrently(save_card(freelancer, card, "permission_denied"),
                       remove_freelancer_while_paying());
      run_concurrently(save_card(writer, card));
    }
    if (day == 6) restore_ledger(*backup, false);
    if (day == 7) owner.recover_home(world);
    const Card shared_card = record_card(day);
    run_concurrently(save_card(writer, shared_card),
                     save_card(day < 5 ? freelancer : owner, shared_card),
                     save_card(owner, record_card(day)), edit_previous_day(day));
    EXPECT_EQ(list_files(reader).size(), cards.size());
    world.run_for(day_duration);
  }
  expect_all_cards(reader);
  EXPECT_EQ(get_generation(get_known_team(reader).get_roster()), 2);

  // Besides its data, a card has a parity chunk, and two manifest chunks with their mirrors.
  // An edit has one such pair.
  std::map<std::string, uint64_t> expected_counts{{"edits", 6 * 3 * 2}};
  for (const Card& card : cards) expected_counts[card.name] = (card.content.size() - 1) / kMiB + 6;
  const AccountStatement statement =
      run_as(owner.get_team(), fetch_statement, StatementOptions()).value();
  std::map<std::string, uint64_t> paid_counts;
  std::map<std::string, Amount> paid_amounts;
  for (const StatementRow& row : std::span(statement.rows).subspan(1)) {
    paid_counts[expected_counts.contains(row.name) ? row.name : "edits"] += row.chunk_count;
    paid_amounts[row.member] -= row.amount;
  }
  EXPECT_EQ(paid_counts, expected_counts);
  EXPECT_EQ(paid_amounts, reported_amounts);
  EXPECT_EQ(statement.get_total(), kFunds - fetch_team_spending());

  // The rest of the budget pays for one more card, but not for two.
  const Amount budget = paid_amounts[writer.get_id().to_text()] + Amount{900};
  admit_member(writer, wire::TEAM_ROLE_WRITER, budget);
  run_concurrently(save_card(writer, record_card(7)));
  run_concurrently(save_card(writer, record_card(7), "spending_limit"));
  EXPECT_LE(reported_amounts[writer.get_id().to_text()], budget);
}

}  // namespace larkspur
