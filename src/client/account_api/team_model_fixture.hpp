#pragma once

#include "client/account_api/team_fixture.hpp"

namespace larkspur {

// Members change a team's catalog at random, during outages, with lost answers and repetitions, and
// across restores of the ledger without its log. The parameter is the seed.
class TeamModelTest : public TeamTest, public testing::WithParamInterface<uint64_t> {
 protected:
  TeamModelTest() {
    admit_member(writer, wire::TEAM_ROLE_WRITER);
    admit_member(second_writer_, wire::TEAM_ROLE_WRITER);
    admit_member(second_owner_, wire::TEAM_ROLE_OWNER);
    // The ledger's census finds the nodes.
    world.run_for(1min);
    create_backup();
  }

  void run_model(int step_count) {
    for (int step = 0; step < step_count && !HasFailure(); ++step) {
      Member& member = *members_[choose_index(members_.size())];
      // Each command is a new process.
      member.computer->open_account();
      const size_t fault = choose_index(8);
      member.get_faults() = {.is_cut_from_nodes = fault < 2,
                             .lost_append_answer_count = fault == 2   ? 1
                                                         : fault == 3 ? 1'000'000
                                                                      : 0};
      history_ += fmt::format("\n{}: member {}, fault {}: ", step,
                              std::ranges::find(members_, &member) - members_.begin(), fault);
      repetition_ = {};
      world.run_for(1s);
      command_unix_time_s_ = to_unix_seconds(member.computer->host.loop.get_unix_time());
      run_command(member);
      member.get_faults() = {};
      if (repetition_) repeat_command(member);
      check_project_ids(member);
      if (choose_index(12) == 0) create_backup();
      if (choose_index(6) == 0) restore_without_log();
    }
    check_listings();
  }

 private:
  static constexpr std::array kNames{"Film", "Movie", "Advert"};

  size_t choose_index(size_t count) { return random_() % count; }

  template <typename... Arguments>
  auto run_briefly(Member& member, auto method, Arguments... arguments) {
    const auto job = member.get_team().create_job({.retry_duration = 10s});
    return world.run_task(std::invoke(method, member.get_team(), *job, std::move(arguments)...));
  }

  template <typename T>
  bool record_outcome(const std::string& command, const Result<T>& result) {
    history_ += fmt::format("{}: {}", command, get_outcome_name(result));
    return result.has_value();
  }

  void run_command(Member& member) {
    const bool is_owner = &member == &owner || &member == &second_owner_;
    const std::string name = kNames.at(choose_index(kNames.size()));
    const size_t action = choose_index(is_owner ? 9 : 4);
    if (action < 3) {
      add_card(member, name);
    } else if (action == 3) {
      check_name(member, name);
    } else if (action < 6) {
      const std::string new_name = kNames.at(choose_index(kNames.size()));
      record_outcome("rename " + name + " " + new_name,
                     run_briefly(member, &Account::rename_upload, name, new_name));
    } else if (action < 8) {
      remove_cards(member, name, choose_index(3) == 0);
    } else {
      record_outcome("accept", run_briefly(member, &Account::repair_all_uploads, true,
                                           UploadObserver<UploadRepair>())
                                   .result);
    }
  }

  // A card that the project has already gets only a verdict.
  void add_card(Member& member, const std::string& name) {
    const bool is_repeated = card_count_ > 0 && choose_index(3) == 0;
    const size_t number = is_repeated ? choose_index(card_count_) : card_count_++;
    const std::string card = fmt::format("C{}", number);
    const PutOptions options{.paths = {write_card(card, number)},
                             .project_path = name,
                             .should_verify = is_repeated || choose_index(2) == 0,
                             .trusts_cache = true};
    const auto put_card = [=, this, &member] {
      const bool is_saved = record_outcome(
          "put " + card + " " + name, run_briefly(member, &Account::put_sources, options).result);
      if (is_saved) confirmed_cards_.insert(card);
      return is_saved;
    };
    if (!put_card()) repetition_ = put_card;
  }

  // Also a command that fails may have removed the cards that its member could see.
  void remove_cards(Member& member, const std::string& name, bool forgets_project) {
    const ConnectionFaults faults = std::exchange(member.get_faults(), {});
    const FileSearch search = run_briefly(member, &Account::find_files, "*").value();
    member.get_faults() = faults;
    const auto project = member.get_team().get_catalog().get_snapshot().get_index().find_name(name);
    const auto match = std::ranges::find(search.matches, name, &FileSearch::Match::unique_name);
    if (!project || match == search.matches.end()) return;
    std::vector<std::string> cards;
    for (const auto& file : match->files.files()) cards.push_back(split_path(file.path()).front());
    if (forgets_project) {
      record_outcome("forget " + name, run_briefly(member, &Account::forget_upload, name));
    } else {
      cards = {cards.at(choose_index(cards.size()))};
      const std::string path = name + "/" + cards[0];
      const auto remove_card = [=, this, &member] {
        const auto outcome = run_briefly(member, &Account::remove_entry, path);
        // The card was listed, so only this command can have removed it.
        EXPECT_NE(get_outcome_name(outcome), "not_found") << history_;
        return record_outcome("rm " + path, outcome);
      };
      if (!remove_card()) repetition_ = remove_card;
    }
    for (const std::string& card : cards) confirmed_cards_.erase(card);
  }

  // A new process repeats a failed command. The runs together give a project one new version at
  // most.
  void repeat_command(Member& member) {
    // This generator leaves the other choices of a seed as they are.
    if (repetition_random_() % 2 == 0) return;
    member.computer->open_account();
    history_ += "; again ";
    repetition_();
    run_briefly(member, &Account::list_uploads, UploadState::kListed).value();
    const CatalogSnapshot snapshot = member.get_team().get_catalog().get_snapshot();
    size_t version_count = 0;
    for (const auto& [link, entry] : snapshot.get_index().get_first_entries())
      version_count += entry.unix_time_s() >= command_unix_time_s_ ? 1 : 0;
    EXPECT_LE(version_count, 1) << history_;
  }

  // Each listed upload has an id of its own.
  void check_project_ids(Member& member) {
    const CatalogSnapshot snapshot = member.get_team().get_catalog().get_snapshot();
    const CatalogIndex& index = snapshot.get_index();
    for (const wire::CatalogEntry& upload : index.list_uploads())
      EXPECT_EQ(index.find_project(index.get_project_id(upload)).value().link(), upload.link())
          << history_;
  }

  // With or without its faults, `name` has one meaning for `member`, or fails temporarily.
  void check_name(Member& member, const std::string& name) {
    const auto resolve_name = [&] {
      const auto location = run_briefly(member, &Account::resolve_location, name);
      if (location) return location->link.to_text();
      return std::string(is_temporary(location.error().code) ? "" : get_outcome_name(location));
    };
    const std::string meaning = resolve_name();
    member.get_faults() = {};
    history_ += "resolve " + name;
    if (!meaning.empty()) {
      EXPECT_EQ(meaning, resolve_name()) << history_;
    }
  }

  void create_backup() {
    history_ += "; backup";
    backup_ = ledger::copy_database(cluster.get_database());
  }

  // Only the homes then have the records since the backup.
  void erase_recent_records() {
    history_ += " without the records on the nodes";
    const auto read_addresses = [](Database& database) {
      std::set<ChunkAddress> addresses;
      const auto read = [&](sql::Connection& connection) -> Result<> {
        ASSIGN_OR_RETURN(const auto rows,
                         connection.query_rows("SELECT address FROM catalog_records"));
        for (const sql::Row& row : rows) addresses.insert(row[0].get_id<ChunkAddress>());
        return {};
      };
      database.run_transaction(sql::Access::kRead, read).value();
      return addresses;
    };
    world.run_for(1min);
    const std::set<ChunkAddress> kept_addresses = read_addresses(*backup_);
    for (const ChunkAddress& address : read_addresses(cluster.get_database())) {
      if (kept_addresses.contains(address)) continue;
      for (sim::NodeHost& node : cluster.nodes) node.get_replicas().erase(address);
    }
  }

  void restore_without_log() {
    history_ += "; restore";
    if (choose_index(3) == 0) erase_recent_records();
    restore_ledger(*backup_, true);
    // The ledger scans the nodes.
    world.run_for(1min);
  }

  void check_listings() {
    // Each home returns its records.
    for (Member* member : members_) run_briefly(*member, &Account::find_files, "*").value();
    const std::set<std::string> listed_cards = list_cards(reader);
    for (Member* member : members_) EXPECT_EQ(list_cards(*member), listed_cards) << history_;
    for (const std::string& card : confirmed_cards_)
      EXPECT_THAT(listed_cards, testing::Contains(testing::EndsWith("/" + card))) << history_;
    const auto list_ids = [&](Member& member) {
      return run_briefly(member, &Account::list_uploads, UploadState::kListed).value().project_ids;
    };
    for (Member* member : members_) EXPECT_EQ(list_ids(*member), list_ids(reader)) << history_;
    // No chunk is lost, and no client is changed.
    const Json team = run_as(owner.get_team(), describe_members).value();
    for (const Json& member : team["members"]) {
      EXPECT_EQ(member["rejected_record_count"], 0) << history_;
      EXPECT_FALSE(member.contains("detached_record_count")) << history_;
    }
  }

  Member second_writer_{world};
  Member second_owner_{world};
  std::array<Member*, 4> members_{&owner, &second_owner_, &writer, &second_writer_};
  SeededRandom random_{GetParam()};
  SeededRandom repetition_random_{~GetParam()};
  std::function<bool()> repetition_;  // Of this step's command, if that has failed.
  int64_t command_unix_time_s_ = 0;
  std::shared_ptr<Database> backup_;
  size_t card_count_ = 0;
  std::set<std::string> confirmed_cards_;
  std::string history_;
};

}  // namespace larkspur
