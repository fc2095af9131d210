#pragma once

#include "client/account_api/account_fixture.hpp"
#include "client/account_api/statement.hpp"
#include "client/account_api/teams.hpp"
#include "ledger/services/ledger_fixture.hpp"

namespace larkspur {

// A filmmaker with an account and a computer of their own.
struct Member {
  explicit Member(sim::World& world) : kit{{world.get_random().generate_id<CipherKey>()}} {
    recover_home(world);
  }

  // Replaces the computer by one that has only the kit.
  void recover_home(sim::World& world) {
    computer.emplace(world, kit);
    const auto job = get_account().create_job();
    EXPECT_TRUE(is_success(world.run_task(get_account().complete_setup(*job, kit)).result));
  }

  AccountId get_id() const { return kit.secret.derive_account_id(); }
  Account& get_account() { return *computer->account; }
  ConnectionFaults& get_faults() { return computer->transports.faults; }
  Account& get_team() { return *get_account().open_team("Production").value(); }

  RecoveryKit kit;
  std::optional<Computer> computer;
};

// A funded team with one member of each role.
class TeamTest : public AccountTest {
 protected:
  static constexpr Amount kFunds{100'000};
  static constexpr Amount kBudget{20'000};

  // Calls `function` with a new Job, which follows `account` if the function takes that.
  auto run_as(Account& account, auto function, auto... arguments) {
    const auto job = account.create_job();
    if constexpr (std::is_invocable_v<decltype(function), Job&, decltype(arguments)...>) {
      return world.run_task(function(*job, std::move(arguments)...));
    } else {
      return world.run_task(std::invoke(function, account, *job, std::move(arguments)...));
    }
  }

  TeamTest() {
    team_id = run_as(owner.get_account(), create_team, "Production").value().team.get_id();
    EXPECT_TRUE(
        is_success(run_as(*laptop.account, transfer_funds, team_id.to_text(), kFunds, "funding")));
    admit_member(writer, wire::TEAM_ROLE_WRITER, kBudget);
    admit_member(reader, wire::TEAM_ROLE_READER);
  }

  void TearDown() override { EXPECT_TRUE(is_success(sim::check_accounts(cluster.get_database()))); }

  // Sends `request` without any check of the client.
  auto call_ledger(Account& account, auto request) {
    return world.run_task(account.create_job()->call_ledger(std::move(request)));
  }

  void admit_member(Member& member, wire::TeamRole role, std::optional<Amount> budget = {}) {
    EXPECT_TRUE(is_success(
        run_as(owner.get_team(), set_member, MemberChange{member.get_id(), role, budget})));
    EXPECT_TRUE(is_success(run_as(member.get_account(), join_team, team_id)));
  }

  Result<> put_card(Member& member, const std::string& card,
                    std::optional<std::string> project_path = "Film") {
    return run_as(member.get_team(), &Account::put_sources,
                  PutOptions{.paths = {card}, .project_path = project_path})
        .result;
  }

  // Returns the paths of all files of the team, each below the name of its upload.
  std::set<std::string> list_files(Member& member) {
    const FileSearch search = run_as(member.get_team(), &Account::find_files, "*").value();
    EXPECT_TRUE(is_success(search.status.completeness));
    std::set<std::string> paths;
    for (const FileSearch::Match& match : search.matches) {
      for (const auto& file : match.files.files())
        paths.insert(match.unique_name + "/" + file.path());
    }
    return paths;
  }

  // Returns "NAME/CARD" for each card of put_card.
  std::set<std::string> list_cards(Member& member) {
    std::set<std::string> cards;
    for (const std::string& path : list_files(member))
      cards.insert(path.substr(0, path.rfind("/CLIPS/")));
    return cards;
  }

  CatalogRepair accept_losses(Member& member) {
    return run_as(member.get_team(), &Account::repair_all_uploads, true,
                  UploadObserver<UploadRepair>());
  }

  // Returns that of the oldest upload.
  std::string fetch_verdict(Member& member) {
    const auto listing = run_as(member.get_team(), &Account::list_uploads, UploadState::kListed);
    return listing.value().uploads.at(0).verdict().result();
  }

  Amount fetch_team_spending() {
    return kFunds - Amount{run_as(owner.get_team(), Account::fetch_balance).value().balance()};
  }

  static Team get_known_team(Member& member) {
    return *member.get_team().create_job()->get_session().get_team();
  }

  void restore_ledger(Database& backup, bool loses_log) {
    cluster.kill_ledger();
    if (loses_log) {
      sim::LogReplica& replica = cluster.get_log_replica();
      replica.kill_replica();
      replica.host.disk.content = {};
      replica.start_replica();
    }
    ledger::overwrite_database(cluster.get_database(), backup);
    cluster.start_ledger();
  }

  Member owner{world};
  Member writer{world};
  Member reader{world};
  AccountId team_id;
};

}  // namespace larkspur
