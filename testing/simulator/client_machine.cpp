#include "testing/simulator/client_machine.hpp"

#include "common/core/scope_exit.hpp"
#include "testing/cluster/file_transfer.hpp"

namespace larkspur::simulator {
namespace {

constexpr Duration kRerunDelay = 10s;

}  // namespace

Payload make_chunk(uint64_t content_id, uint8_t variant) {
  return sim::TestFile().make_payload(content_id, variant);
}

ClientMachine::ClientMachine(sim::Cluster& cluster, const sim::User& machine_user)
    : host(machine_user.host), user(machine_user), cluster_(cluster), tasks_(host.loop) {
  host.observer = this;
}

void ClientMachine::start_process() {
  if (is_running()) return;
  process_ = cluster_.start_client(user, options);
  if (!peer_cache_.empty()) process_->client.import_peer_cache(peer_cache_);
  for (const uint64_t content_id : unfinished_content_ids_) {
    tasks_.spawn(run_upload(content_id, 0s));
  }
}

void ClientMachine::kill_process() {
  if (!is_running()) return;
  peer_cache_ = process_->client.export_peer_cache();
  tasks_.cancel_all();
  process_.reset();
}

void ClientMachine::start_upload(uint64_t content_id, Duration delay) {
  const bool is_new = unfinished_content_ids_.insert(content_id).second;
  if (is_new && is_running()) tasks_.spawn(run_upload(content_id, delay));
}

void ClientMachine::start_read(const ChunkAddress& address, Duration delay) {
  if (is_running()) tasks_.spawn(run_read(address, delay));
}

void ClientMachine::start_probe(const ChunkAddress& address) {
  if (is_running()) tasks_.spawn(run_probe(address));
}

std::optional<TimePoint> ClientMachine::get_oldest_call_time() const {
  return call_times_.empty() ? std::nullopt : std::optional(*call_times_.begin());
}

template <typename T>
Task<Outcome<T>> ClientMachine::record_call(ChunkAddress address, Task<Result<T>> call) {
  const TimePoint start_time = host.loop.get_time();
  const ScopeExit finish(
      [this, entry = call_times_.insert(start_time)] { call_times_.erase(entry); });
  Result<T> result = co_await call;
  co_return Outcome<T>{address, host.address, start_time, host.loop.get_time(), std::move(result)};
}

Task<> ClientMachine::run_upload(uint64_t content_id, Duration delay) {
  for (std::optional<TimePoint> first_start_time;;) {
    co_await sleep_for(host.loop, delay);
    const auto permit = co_await process_->client.acquire_upload_permit(kMaxChunkSize);
    const Payload payload = make_chunk(content_id);
    const ChunkAddress address = compute_chunk_address(payload.get_bytes());
    auto outcome = co_await record_call(address, process_->client.save_chunk(address, payload));
    if (outcome.result) outcome.address = outcome.result->reference.address;
    outcome.first_start_time = first_start_time = first_start_time.value_or(outcome.start_time);
    if (events_.uploads.emplace_back(std::move(outcome)).result) break;
    delay = kRerunDelay;
  }
  unfinished_content_ids_.erase(content_id);
}

Task<> ClientMachine::run_read(ChunkAddress address, Duration delay) {
  co_await sleep_for(host.loop, delay);
  ReadCounts& counts = read_counts_[address];  // Entries are never erased.
  const size_t initial_success_count = counts.success_count;
  ++counts.running_count;
  const ScopeExit finish([&] { --counts.running_count; });
  auto outcome = co_await record_call(address, process_->client.fetch_chunk(address));
  outcome.concurrent_read_count =
      counts.running_count - 1 + counts.success_count - initial_success_count;
  if (outcome.result) ++counts.success_count;
  events_.reads.push_back(std::move(outcome));
}

Task<> ClientMachine::run_probe(ChunkAddress address) {
  co_await record_call(address, process_->client.probe_chunk(address));
}

}  // namespace larkspur::simulator
