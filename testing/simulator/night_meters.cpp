#include "testing/simulator/night_meters.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "ledger/sql/database.hpp"
#include "testing/simulator/links.hpp"

namespace larkspur::simulator {
namespace {

constexpr size_t kDataChunkCount = 1024;
constexpr size_t kParityAndManifestChunkCount = 26;

sim::Link make_client_link() {
  sim::Link link = make_link(100, 100);
  link.latency = 10ms;
  link.loss_fraction = 0.0005;
  link.congestion_control = sim::CongestionControl::kCubic;
  link.has_fair_queueing = false;
  return link;
}

}  // namespace

Duration MissingReplicaTracker::compute_bound() {
  std::vector<Bands> bands;
  std::ranges::transform(simulation_.nodes, std::back_inserter(bands), &NodeMachine::stable_bands);
  if (std::exchange(ranked_bands_, bands) != bands) list_missing_replicas();
  std::erase_if(missing_replicas_,
                [](const auto& replica) { return replica.second->has_replica(replica.first); });
  std::map<size_t, Duration> durations;
  Duration bound{};
  for (const auto& [address, member] : missing_replicas_) {
    Duration& duration = durations[member->host.index];
    duration += scale_.get_fetch_duration(address, *member);
    bound = std::max(bound, duration);
  }
  return bound;
}

void MissingReplicaTracker::list_missing_replicas() {
  missing_replicas_.clear();
  const GroundTruth& truth = simulation_.get_truth();
  for (const ChunkAddress& address : simulation_.checker.get_saved_addresses()) {
    if (truth.is_lost(address)) continue;
    for (const NodeMachine* member : truth.get_group(address)) {
      if (!member->has_replica(address)) missing_replicas_.emplace_back(address, member);
    }
  }
}

GoodputMeter::GoodputMeter(Simulation& simulation, RepairScale& scale)
    : simulation_(simulation),
      scale_(scale),
      user_(simulation.cluster.add_user(make_client_link())) {}

void GoodputMeter::start_upload() {
  const sim::TestFile file{fmt::format("card {}", simulation_.create_content_id()),
                           kDataChunkCount + kParityAndManifestChunkCount};
  for (size_t index = 0; index < file.chunk_count; ++index) {
    // Later variants are too rare to change the measurement.
    for (int variant = 0; variant < 16; ++variant) {
      scale_.unscaled_addresses.insert(
          compute_chunk_address(file.make_payload(index, variant).get_bytes()));
    }
  }
  process_ = simulation_.cluster.start_client(user_);
  upload_ = run_upload(file);
  upload_.start();
}

Task<> GoodputMeter::run_upload(sim::TestFile file) {
  EventLoop& loop = process_->context.loop;
  const TimePoint start_time = loop.get_time();
  sim::VariantChoices variants;
  if (!co_await sim::upload_file(loop, process_->client, file, variants)) co_return;
  link_share_ = kDataChunkCount * kMaxChunkSize / to_seconds(loop.get_time() - start_time) /
                user_.host.link.up_bytes_per_second;
}

double GoodputMeter::finish_upload() {
  spdlog::info("goodput is {:.3f} of the uplink", link_share_);
  upload_ = {};
  process_.reset();
  for (NodeMachine& node : simulation_.nodes) {
    auto& replicas = node.host.disk.content.replicas;
    for (auto entry = replicas.begin(); entry != replicas.end();) {
      const ChunkAddress address = entry++->first;
      if (!scale_.unscaled_addresses.contains(address)) continue;
      if (node.is_running()) {
        node.get_process().store.remove_chunk(address).start();
      } else {
        replicas.erase(address);
      }
    }
  }
  const auto remove_payments = [&](sql::Connection& connection) -> Result<> {
    for (const ChunkAddress& address : std::exchange(scale_.unscaled_addresses, {})) {
      RETURN_IF_ERROR(connection.execute("DELETE FROM payments WHERE address = $1", {address}));
    }
    return {};
  };
  check_invariant(simulation_.cluster.get_database()
                      .run_transaction(sql::Access::kWrite, remove_payments)
                      .has_value(),
                  "the accounts are writable");
  return std::exchange(link_share_, 0);
}

}  // namespace larkspur::simulator
