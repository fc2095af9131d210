// Runs the whole client, as the command line does: Account, with real files and a real home.

#include "client/account_api/account.hpp"
#include "testing/cluster/test_accounting.hpp"
#include "testing/simulator/scenario.hpp"
#include "testing/support/temporary_directory.hpp"

namespace larkspur::simulator {
namespace {

namespace fs = std::filesystem;

constexpr int kFaultCount = 6;
constexpr int kMaxRerunCount = 10;

class SimulatedTransports final : public TransportFactory {
 public:
  SimulatedTransports(sim::World& world, sim::Host& host) : world_(world), host_(host) {}

  Result<std::unique_ptr<Transport>> create_transport(Target /*target*/, const KeyPair& key_pair,
                                                      const NetworkConfig& /*network*/) override {
    return std::make_unique<sim::SimulatedTransport>(world_.get_network(), host_,
                                                     key_pair.public_key, std::nullopt);
  }
  ClientOptions make_client_options() const override { return {}; }

 private:
  sim::World& world_;
  sim::Host& host_;
};

// One run of `put --verify`. Destroying it kills it.
struct PutProcess {
  PutProcess(std::unique_ptr<Account> opened, const PutOptions& options)
      : account(std::move(opened)), task(account->put_sources(*job, options)) {
    task.start();
  }

  std::unique_ptr<Account> account;
  std::unique_ptr<Job> job = account->create_job();
  Task<PutOutcome> task;
};

// Two clips and many frames, which share packs. The times and modes are fixed, so that the seed
// decides all addresses.
void write_card(const fs::path& card, Random& random) {
  fs::create_directories(card / "FRAMES");
  for (int index = 0; index < 42; ++index) {
    const bool is_clip = index < 2;
    write_file(card / fmt::format("{}{}", is_clip ? "clip" : "FRAMES/", index),
               random.generate_bytes(random.generate_below(is_clip ? 24 * kMiB : 400 * kKiB)),
               Overwrite::kNo)
        .value();
  }
  std::vector<fs::path> paths(fs::recursive_directory_iterator(card), {});
  paths.push_back(card);
  for (const fs::path& path : paths) {
    fs::permissions(path, fs::perms::owner_all);
    fs::last_write_time(
        path, std::chrono::file_clock::from_sys(std::chrono::sys_seconds(1'000'000'000s)));
  }
}

std::map<fs::path, Digest> hash_tree(const fs::path& root) {
  std::map<fs::path, Digest> digests;
  for (const auto& item : fs::recursive_directory_iterator(root)) {
    if (item.is_regular_file())
      digests[item.path().lexically_relative(root)] = compute_sha256({*read_file(item, kGiB)});
  }
  return digests;
}

class CardRun {
 public:
  explicit CardRun(Simulation& simulation) : simulation_(simulation) {
    write_card(card_, random_);
    Home::locate(home_.get_path()).value().initialize(simulation.world.get_config(), kit_).value();
    // As a client of the fleet, it is subject to the checks of payments and recipients.
    simulation.clients.emplace_back(simulation.cluster, user_).start_process();
    simulation.cluster.fetch_balance(user_);
    sim::fund_account(simulation.cluster.get_database(),
                      to_unix_seconds(host_.loop.get_unix_time()), {user_.account_key.public_key},
                      sim::Cluster::kDefaultBalance)
        .value();
  }

  void run_with_faults() {
    std::optional<PutProcess> process(std::in_place, open_account(), options_);
    // Fewer than a majority, so that every chunk keeps a receipt holder.
    NodeList victims = simulation_.draw_responsive_nodes(2);
    for (int index = 0; index < kFaultCount; ++index) {
      simulation_.run_for(draw_duration(random_, 300ms, 6s));
      const uint64_t choice = random_.generate_below(4);
      if (choice == 0 && !victims.empty()) {
        victims.back()->cut_power();
        victims.pop_back();
      } else if (choice == 1) {
        simulation_.cluster.kill_ledger();
        simulation_.cluster.start_ledger();
      } else {
        simulation_.figures["killed_phases"].push_back(process->job->sample_progress().phase);
        process.reset();
        process.emplace(open_account(), options_);
      }
    }
    for (int rerun_count = 0; rerun_count < kMaxRerunCount; ++rerun_count) {
      if (!simulation_.run_until([&] { return process->task.is_done(); }, kRepairTimeout)) break;
      const PutOutcome outcome = process->task.await_resume();
      process.reset();
      if (outcome.result) return check_upload(outcome.sources.at(0));
      simulation_.expect_that(is_temporary(outcome.result.error().code),
                              "put fails only temporarily: " + outcome.result.error().message);
      process.emplace(open_account(), options_);
    }
    simulation_.expect_that(false, "put succeeds once the faults have ended");
  }

 private:
  std::unique_ptr<Account> open_account() {
    return Account::open({host_.loop, host_.random, sim::World::get_signatures()}, transports_,
                         {.home = home_.get_path()})
        .value();
  }

  void check_upload(const SourceOutcome& outcome) {
    simulation_.expect_that(outcome.erase_check == CheckResult::kPassed,
                            "the card is safe to erase");
    const auto account = open_account();
    const auto job = account->create_job();
    const fs::path output = drive_.get_path() / "output";
    const auto download = simulation_.world.run_task(
        account->download_tree(*job, "Film/A001", {.output_path = output}));
    simulation_.expect_that(download && hash_tree(output) == hash_tree(card_),
                            "get returns the card's files");
    const auto uploads =
        simulation_.world.run_task(account->list_uploads(*job, UploadState::kListed))->uploads;
    const Amount spent_amount =
        sim::Cluster::kDefaultBalance - simulation_.cluster.fetch_balance(user_);
    // Empty nodes quote the floor. The project has a manifest chunk and its mirror.
    const auto chunk_count = static_cast<int64_t>(uploads.at(0).chunk_count()) + 2;
    simulation_.figures["card_chunk_count"] = chunk_count;
    simulation_.expect_that(
        uploads.size() == 1 && uploads[0].cost() == spent_amount.value &&
            spent_amount.value == chunk_count * simulation_.get_parameters().price_floor.value,
        fmt::format("{} chunks are paid and listed once, but {} are spent, and {} listed",
                    chunk_count, spent_amount.value, uploads[0].cost()));
  }

  Simulation& simulation_;
  Random& random_ = simulation_.get_random();
  TemporaryDirectory home_;
  TemporaryDirectory drive_;
  fs::path card_ = drive_.get_path() / "A001";
  RecoveryKit kit_{{random_.generate_id<CipherKey>()}};
  sim::Host& host_ =
      simulation_.world.add_host({.up_bytes_per_second = 5e6}, sim::Firewall::kStatefulNat);
  sim::User user_{host_, kit_.secret.derive_account_key_pair()};
  SimulatedTransports transports_{simulation_.world, host_};
  PutOptions options_{
      .paths = {card_}, .project_path = "Film", .should_verify = true, .trusts_cache = true};
};

void run_card(Simulation& simulation) {
  simulation.start_network();
  CardRun(simulation).run_with_faults();
  simulation.verify_recovery();
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"card", "`put --into --verify` of real files, while nodes, the ledger and the client crash",
     run_card, 12, 24},
});

}  // namespace

std::span<const Scenario> list_card_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
