#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "ledger/log/log_writer.hpp"
#include "testing/world/log_replicas.hpp"

namespace larkspur::ledger_log {

// A ledger process that has only the log. Its outbox is on the disk of its host.
struct TestWriter {
  static constexpr Duration kTimeout = 20s;

  TestWriter(sim::World& world, sim::Host& host, std::vector<HostPort> seed_hosts)
      : codec(world.get_ledger_key_pair().seed),
        process(world, host, world.get_ledger_key_pair().public_key, std::nullopt),
        writer(process.context, process.transport, world.get_ledger_key_pair().seed, process.store,
               {.list_seed_hosts = [hosts = std::move(seed_hosts)] { return hosts; },
                .locate_node =
                    [this](const PublicKey& key) {
                      return moved_replica && moved_replica->key == key ? moved_replica
                                                                        : std::nullopt;
                    },
                .get_forced_term = [this] { return forced_term; }}) {}

  // Adds an entry to the outbox, with a time that is `age` in the past.
  Task<Result<LogPosition>> append_entry(std::string plaintext,
                                         EntryKind kind = EntryKind::kExpiring, Duration age = 0s) {
    const int64_t unix_time_s = to_unix_seconds(process.context.loop.get_unix_time() - age);
    return query_store(process.store, LogAccess::kWrite,
                       [codec = codec, plaintext = std::move(plaintext), kind, unix_time_s,
                        age](LogTable& table) -> Result<LogPosition> {
                         ASSIGN_OR_RETURN(const LogEntry last, table.find_last_entry(kMaxIndex));
                         if (table.get_term() != last.term) return make_busy_error("recovering");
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

}  // namespace larkspur::ledger_log
