#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <set>

#include "ledger/log/log_writer.hpp"
#include "testing/world/log_replicas.hpp"

namespace larkspur::ledger_log {

// A ledger process that has only the log. Its outbox is on the disk of its host.
struct TestWriter {
  static constexpr Duration kTimeout = 20s;

  TestWriter(sim::World& world, sim::Host& host, std::vector<HostPort> seed_hosts,
             WriterOptions options = {})
      : codec(world.get_ledger_key_pair().seed),
        process(world, host, world.get_ledger_key_pair().public_key, std::nullopt),
        writer(process.context, process.transport, world.get_ledger_key_pair().seed, process.store,
               add_callbacks(std::move(options), std::move(seed_hosts))) {}

  WriterOptions add_callbacks(WriterOptions options, std::vector<HostPort> seed_hosts) const {
    options.list_seed_hosts = [hosts = std::move(seed_hosts)] { return hosts; };
    options.locate_node = [this](const PublicKey& key) {
      return moved_replica && moved_replica->key == key ? moved_replica : std::nullopt;
    };
    options.get_forced_term = [this] { return forced_term; };
    return options;
  }

  bool is_writing() const { return writer.get_state() == WriterState::kWriting; }

  // Adds an entry to the outbox, with a time that is `age` in the past.
  Task<Result<LogPosition>> append_entry(std::string plaintext,
                                         EntryKind kind = EntryKind::kExpiring, Duration age = 0s) {
    const int64_t unix_time_s = to_unix_seconds(process.context.loop.get_unix_time() - age);
    return query_store(process.store, LogAccess::kWrite,
                       [codec = codec, plaintext = std::move(plaintext), kind, unix_time_s, age,
                        term = writer.get_term()](LogTable& table) -> Result<LogPosition> {
                         ASSIGN_OR_RETURN(const LogEntry last, table.find_last_entry(kMaxIndex));
                         if (table.get_term() != term || last.term != term)
                           return make_busy_error("the term has ended");
                         const LogEntry entry = codec.seal_entry(
                             last, kind,
                             age == 0s ? std::max(unix_time_s, last.unix_time_s) : unix_time_s,
                             plaintext);
                         RETURN_IF_ERROR(table.append_entry(entry));
                         return entry.get_position();
                       });
  }

  Task<Result<LogPosition>> commit_entry(std::string plaintext,
                                         EntryKind kind = EntryKind::kExpiring, Duration age = 0s) {
    CO_RETURN_IF_ERROR(co_await writer.wait_until_writable(kTimeout));
    CO_ASSIGN_OR_RETURN(const auto position,
                        co_await append_entry(std::move(plaintext), kind, age));
    CO_RETURN_IF_ERROR(co_await writer.wait_for_commit(position, kTimeout));
    co_return position;
  }

  // Returns the confirmed end of the log.
  Task<Result<LogPosition>> read_position() {
    CO_RETURN_IF_ERROR(co_await writer.wait_until_writable(kTimeout));
    const auto find_last = [](LogTable& table) { return table.find_last_entry(kMaxIndex); };
    CO_ASSIGN_OR_RETURN(const LogEntry last,
                        co_await query_store(process.store, LogAccess::kRead, find_last));
    CO_RETURN_IF_ERROR(co_await writer.confirm_read(last.get_position(), kTimeout));
    co_return last.get_position();
  }

  EntryCodec codec;
  std::optional<Destination> moved_replica;
  Term forced_term = 0;  // As the network file states it.
  sim::Process process;
  LogWriter writer;
};

inline sim::MemoryLog& get_outbox(sim::Host& host) { return host.disk.content.ledger_log; }

class LogWriterTest : public testing::Test {
 protected:
  static constexpr Duration kTimeout = TestWriter::kTimeout;

  explicit LogWriterTest(size_t replica_count = 3) : replicas(world, replica_count) {
    spdlog::set_level(spdlog::level::err);
  }

  std::unique_ptr<TestWriter> start_writer(sim::Host& writer_host, WriterOptions options = {}) {
    return std::make_unique<TestWriter>(world, writer_host, replicas.get_addresses(),
                                        std::move(options));
  }
  Result<LogPosition> commit_entry(TestWriter& process, EntryKind kind = EntryKind::kExpiring,
                                   Duration age = 0s) {
    return world.run_task(process.commit_entry(world.get_random().generate_bytes(50), kind, age));
  }
  LogPosition commit_entry() { return commit_entry(*first).value(); }
  Duration measure_commit() {
    const TimePoint start_time = world.get_time();
    commit_entry();
    return world.get_time() - start_time;
  }
  Task<Duration> commit_after(Duration delay) {
    co_await sleep_for(host.loop, delay);
    const TimePoint start_time = host.loop.get_time();
    EXPECT_TRUE(co_await first->commit_entry("payment"));
    co_return host.loop.get_time() - start_time;
  }
  void restart_with_log(size_t index, sim::MemoryLog log) {
    replicas[index].kill_replica();
    replicas[index].get_log() = std::move(log);
    replicas[index].start_replica();
  }
  // Drops all packets between `writer_host` and the replicas with `indexes`.
  void cut_links(const sim::Host& writer_host, const std::vector<size_t>& indexes) {
    std::set<std::pair<size_t, size_t>> pairs;
    for (const size_t index : indexes)
      pairs.insert(std::minmax(writer_host.index, replicas[index].host.index));
    world.get_network().set_partition([pairs](const sim::Host& source, const sim::Host& target) {
      return pairs.contains(std::minmax(source.index, target.index));
    });
  }
  bool has_forced_entry(Index after_index = 0) const {
    return std::ranges::any_of(get_outbox(host).get_entries(), [&](const auto& item) {
      return item.first > after_index &&
             first->codec.open_control(item.second).value_or(Control()).is_forced;
    });
  }
  void expect_equal_logs() {
    world.run_for(15s);
    for (const sim::LogReplica& replica : replicas) {
      EXPECT_TRUE(replica.is_admitted());
      EXPECT_TRUE(replica.get_log().get_entries() == get_outbox(host).get_entries());
    }
  }

  sim::World world{{}};
  sim::LogReplicas replicas;
  sim::Host& host = world.add_host();
  sim::Host& other_host = world.add_host();
  std::unique_ptr<TestWriter> first = start_writer(host);
};

}  // namespace larkspur::ledger_log
