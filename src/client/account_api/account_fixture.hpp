#pragma once

#include <gmock/gmock.h>

#include <fstream>

#include "client/account_api/account.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "testing/cluster/cluster.hpp"
#include "testing/cluster/test_accounting.hpp"
#include "testing/support/temporary_directory.hpp"

// Runs Account, with real files and a real home, on a simulated network.
namespace larkspur {

// Gets only the addresses of `absent_records` from the ledger, as after a restore. It can also
// lose payments, or the answers to them.
class RecordDroppingTransport final : public ForwardingTransport {
 public:
  RecordDroppingTransport(std::unique_ptr<Transport> transport,
                          const std::set<ChunkAddress>& absent_records,
                          const bool& drops_payment_answers, const bool& drops_payment_requests)
      : ForwardingTransport(*transport),
        owned_transport_(std::move(transport)),
        absent_records_(absent_records),
        drops_payment_answers_(drops_payment_answers),
        drops_payment_requests_(drops_payment_requests) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (method == Rpc<wire::PayRequest>::kMethod && drops_payment_requests_)
      co_return make_error(ErrorCode::kTimeout, "the request is lost");
    CO_ASSIGN_OR_RETURN(CallResult result, co_await ForwardingTransport::call(
                                               destination, method, std::move(request), options));
    if (method == Rpc<wire::PayRequest>::kMethod && drops_payment_answers_)
      co_return make_error(ErrorCode::kTimeout, "the answer is lost");
    if (method != Rpc<wire::SyncCatalogRequest>::kMethod) co_return result;
    CO_ASSIGN_OR_RETURN(auto page, parse_message<wire::SyncCatalogResponse>(result.message.body));
    for (wire::CatalogRecord& record : *page.mutable_records()) {
      if (absent_records_.contains(compute_chunk_address(record.value()))) record.clear_value();
    }
    result.message.body = page.SerializeAsString();
    co_return result;
  }

 private:
  std::unique_ptr<Transport> owned_transport_;
  const std::set<ChunkAddress>& absent_records_;
  const bool& drops_payment_answers_;
  const bool& drops_payment_requests_;
};

// The faults of one computer's connections.
struct ConnectionFaults {
  bool is_cut_from_nodes = false;
  // The ledger's answers to this many further appends of a catalog record are lost.
  int lost_append_answer_count = 0;
  bool drops_appends = false;
};

class FaultyTransport final : public ForwardingTransport {
 public:
  FaultyTransport(std::unique_ptr<Transport> transport, bool is_for_nodes, ConnectionFaults& faults)
      : ForwardingTransport(*transport),
        owned_transport_(std::move(transport)),
        is_for_nodes_(is_for_nodes),
        faults_(faults) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (is_for_nodes_ && faults_.is_cut_from_nodes)
      destination.endpoint.port = 1;  // No host listens there.
    const auto sync = parse_message<wire::SyncCatalogRequest>(request.body);
    const bool is_append = method == Rpc<wire::SyncCatalogRequest>::kMethod && sync &&
                           (sync->is_conditional() || !sync->team_ciphertext().empty());
    if (is_append && faults_.drops_appends)
      co_return make_error(ErrorCode::kTimeout, "the request is lost");
    auto result =
        co_await ForwardingTransport::call(destination, method, std::move(request), options);
    if (!is_append || faults_.lost_append_answer_count == 0) co_return result;
    --faults_.lost_append_answer_count;
    co_return make_error(ErrorCode::kTimeout, "the answer is lost");
  }

 private:
  std::unique_ptr<Transport> owned_transport_;
  bool is_for_nodes_;
  ConnectionFaults& faults_;
};

class SimulatedTransports final : public TransportFactory {
 public:
  SimulatedTransports(sim::World& world, sim::Host& host) : world_(world), host_(host) {}

  Result<std::unique_ptr<Transport>> create_transport(Target target, const KeyPair& key_pair,
                                                      const NetworkConfig& /*network*/) override {
    return std::make_unique<RecordDroppingTransport>(
        std::make_unique<FaultyTransport>(
            std::make_unique<sim::SimulatedTransport>(world_.get_network(), host_,
                                                      key_pair.public_key, std::nullopt),
            target == Target::kNodes, faults),
        absent_records, drops_payment_answers, drops_payment_requests);
  }
  ClientOptions make_client_options() const override { return {}; }

  std::set<ChunkAddress> absent_records;
  bool drops_payment_answers = false;
  bool drops_payment_requests = false;
  ConnectionFaults faults;

 private:
  sim::World& world_;
  sim::Host& host_;
};

// A filmmaker's machine with a new home.
struct Computer {
  Computer(sim::World& world, const RecoveryKit& kit)
      : host(world.add_host({}, sim::Firewall::kStatefulNat)), transports(world, host) {
    Home::locate(home.get_path()).value().initialize(world.get_config(), kit).value();
    open_account();
  }

  // Also ends the previous Account, as a crash would.
  void open_account() {
    account.reset();
    account = Account::open({host.loop, host.random, sim::World::get_signatures()}, transports,
                            {.home = home.get_path()})
                  .value();
  }

  sim::Host& host;
  SimulatedTransports transports;
  TemporaryDirectory home;
  std::unique_ptr<Account> account;
};

template <typename T>
testing::AssertionResult is_success(const Result<T>& result) {
  if (result) return testing::AssertionSuccess();
  return testing::AssertionFailure() << result.error().message;
}

template <typename T>
std::string_view get_outcome_name(const Result<T>& result) {
  return result ? "success" : get_error_name(result.error().code);
}

class AccountTest : public testing::Test {
 public:
  static void SetUpTestSuite() { spdlog::set_level(spdlog::level::off); }

 protected:
  static constexpr Amount kBalance{1'000'000};

  AccountTest() {
    fetch_balance();
    sim::fund_account(cluster.get_database(), to_unix_seconds(laptop.host.loop.get_unix_time()),
                      laptop.account->get_id(), kBalance)
        .value();
  }

  static sim::World& start_network(sim::Cluster& cluster) {
    cluster.add_nodes(8);
    return cluster.world;
  }

  // Returns the path of a directory with CLIPS/clip.mov. Its link depends only on the arguments.
  std::string write_card(const std::string& name, uint64_t seed, size_t size = 1000) {
    const std::filesystem::path card = drive.get_path() / name;
    std::filesystem::create_directories(card / "CLIPS");
    std::ofstream(card / "CLIPS/clip.mov") << SeededRandom(seed).generate_bytes(size);
    for (const auto& path : {card / "CLIPS/clip.mov", card / "CLIPS", card}) {
      std::filesystem::permissions(path, std::filesystem::perms::owner_all);
      std::filesystem::last_write_time(
          path, std::chrono::file_clock::from_sys(std::chrono::sys_seconds(1'000'000'000s)));
    }
    return card;
  }

  // Calls `method` with a new Job, and runs the world until it returns.
  template <typename Method, typename... Arguments>
  auto run_job(Computer& computer, Method method, Arguments... arguments) {
    const auto job = computer.account->create_job();
    return world.run_task(std::invoke(method, *computer.account, *job, std::move(arguments)...));
  }

  PutOutcome put_sources(Computer& computer, PutOptions options) {
    // The temporary directory may be on any file system.
    options.trusts_cache = true;
    return run_job(computer, &Account::put_sources, std::move(options));
  }

  UploadListing list_uploads(Computer& computer) {
    return run_job(computer, &Account::list_uploads, UploadState::kListed).value();
  }

  std::multiset<std::string> list_names(Computer& computer) {
    const UploadListing listing = list_uploads(computer);
    std::multiset<std::string> names;
    for (const wire::CatalogEntry& upload : listing.uploads) names.insert(upload.name());
    return names;
  }

  Amount fetch_balance() {
    return {
        world.run_task(Account::fetch_balance(*laptop.account->create_job())).value().balance()};
  }
  Amount fetch_spent_amount() { return kBalance - fetch_balance(); }

  sim::Cluster cluster;
  sim::World& world = start_network(cluster);
  TemporaryDirectory drive;
  RecoveryKit kit{{world.get_random().generate_id<CipherKey>()}};
  Computer laptop{world, kit};
};

}  // namespace larkspur
