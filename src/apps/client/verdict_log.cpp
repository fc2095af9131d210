#include "apps/client/verdict_log.hpp"

#include "protocol/signing.hpp"

namespace larkspur::client_app {
namespace {

// A verdict is part of a catalog record, whose size is limited.
constexpr size_t kMaxPathSize = 512;

}  // namespace

wire::Verdict record_verdict(Session& session, const std::string& link, const std::string& path,
                             std::string_view result, uint64_t skipped_count) {
  wire::Verdict verdict;
  verdict.set_result(std::string(result));
  verdict.set_skipped_count(skipped_count);
  verdict.set_unix_time_s(to_unix_seconds(session.get_loop().get_unix_time()));
  verdict.set_path(path.substr(0, kMaxPathSize));
  session.get_state().submit_mutation(
      [link, bytes = verdict.SerializeAsString()](sqlite::Database& database) {
        return database.execute("INSERT OR REPLACE INTO verdicts VALUES (?, ?)",
                                {link, sqlite::Blob{bytes}});
      });
  return verdict;
}

Task<Result<std::map<std::string, wire::Verdict>>> read_verdicts(StateDatabase& state) {
  return state.run_query(
      [](sqlite::Database& database) -> Result<std::map<std::string, wire::Verdict>> {
        std::map<std::string, wire::Verdict> verdicts;
        RETURN_IF_ERROR(database.for_each_row(
            "SELECT link, verdict FROM verdicts", {}, [&](const sqlite::Row& row) {
              if (auto verdict = parse_message<wire::Verdict>(row.get_bytes(1))) {
                verdicts.emplace(row.get_bytes(0), std::move(*verdict));
              }
            }));
        return verdicts;
      });
}

void record_file_hashes(StateDatabase& state, FileHashes hashes) {
  state.submit_mutation([hashes = std::move(hashes)](sqlite::Database& database) -> Result<> {
    for (const auto& [fingerprint, hash] : hashes) {
      RETURN_IF_ERROR(database.execute("INSERT OR REPLACE INTO file_hashes VALUES (?, ?)",
                                       {fingerprint, hash}));
    }
    return {};
  });
}

Task<Result<FileHashes>> read_file_hashes(StateDatabase& state, std::vector<Digest> fingerprints) {
  return state.run_query(
      [fingerprints = std::move(fingerprints)](sqlite::Database& database) -> Result<FileHashes> {
        FileHashes hashes;
        for (const Digest& fingerprint : fingerprints) {
          RETURN_IF_ERROR(database.for_each_row(
              "SELECT xxh64 FROM file_hashes WHERE fingerprint = ?", {fingerprint},
              [&](const sqlite::Row& row) { hashes[fingerprint] = row.get_bytes(0); }));
        }
        return hashes;
      });
}

}  // namespace larkspur::client_app
