#include "client/verify/file_hashes.hpp"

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

Task<> SourceHashes::record_hash(const TreeEntry& file, const std::vector<Slice>& pieces) {
  if (!std::exchange(is_sorted_, true)) std::ranges::sort(items_, {}, &Item::path_id);
  const PathId id = compute_path_id(file.path);
  const auto item = std::ranges::lower_bound(items_, id, {}, &Item::path_id);
  if (item == items_.end() || item->path_id != id) co_return;
  batch_[compute_file_fingerprint(pieces)].assign(item->hash.begin(), item->hash.end());
  if (batch_.size() == kBatchSize) std::ignore = co_await flush_hashes();
}

Task<Result<>> SourceHashes::flush_hashes() {
  const Result<> result = co_await write_hashes(state_, std::exchange(batch_, {}));
  if (result_) result_ = result;
  co_return result_;
}

}  // namespace larkspur
