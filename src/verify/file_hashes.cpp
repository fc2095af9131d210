#include "verify/file_hashes.hpp"

namespace larkspur {
namespace {

constexpr size_t kBatchSize = 50'000;

Task<Result<>> write_hashes(StateDatabase& state, FileHashes hashes) {
  return state
      .submit_mutation([hashes = std::move(hashes)](sqlite::Database& database) -> Result<> {
        for (const auto& [fingerprint, hash] : hashes) {
          RETURN_IF_ERROR(database.execute("INSERT OR REPLACE INTO file_hashes VALUES (?, ?)",
                                           {fingerprint, hash}));
        }
        return {};
      })
      .wait_for_result();
}

}  // namespace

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

SourceHashes::PathId SourceHashes::compute_path_id(std::string_view path) {
  PathId id{};
  const Digest digest = compute_sha256({path});
  digest.get_view().copy(id.data(), id.size());
  return id;
}

void SourceHashes::add_file(const std::string& path, const mhl::HashedFile& file) {
  Item& item = items_.emplace_back(Item{compute_path_id(path)});
  file.hashes.at(mhl::HashFormat::kXxh64).copy(item.hash.data(), item.hash.size());
}

Task<Result<>> SourceHashes::record_hashes(StateDatabase& state, const ProbedFiles& files) {
  std::ranges::sort(items_, {}, &Item::path_id);
  FileHashes batch;
  for (const ProbedFile& file : files.list_files()) {
    const PathId id = compute_path_id(files.is_single_file_tree() ? "" : file.path);
    const auto item = std::ranges::lower_bound(items_, id, {}, &Item::path_id);
    if (item == items_.end() || item->path_id != id) continue;
    batch[file.fingerprint].assign(item->hash.begin(), item->hash.end());
    if (batch.size() == kBatchSize)
      CO_RETURN_IF_ERROR(co_await write_hashes(state, std::exchange(batch, {})));
  }
  co_return co_await write_hashes(state, std::move(batch));
}

}  // namespace larkspur
