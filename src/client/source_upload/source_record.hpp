#pragma once

#include "client/home/home.hpp"
#include "client/mhl/tree_records.hpp"
#include "client/source_upload/source_identity.hpp"

namespace larkspur {

// What a card had when it was copied. With it, an upload and its verdict need only a copy.
struct SourceRecord {
  std::filesystem::path root;  // Resolved.
  SourceIdentity identity{};
  int64_t read_unix_time_s = 0;
  std::vector<SourceEntry> entries{};
  // For each entry, the XXH3 of each kPieceSize bytes.
  std::vector<std::vector<uint64_t>> checksums{};
  // By the index of their entries. Each copy's own generation changes these files there.
  std::map<size_t, std::string> chain_files{};
  std::vector<std::string> excluded{};
  bool has_selection = false;  // The scan has skipped all paths but `entries`.
  SourceFindings findings{};
  // Of the check of the card against its own MHL lists.
  std::optional<mhl::MatchCounts> mhl_counts{};
  Result<> mhl_result{};
  std::vector<std::filesystem::path> copy_paths{};  // Of the verified copies.
};

// Returns the path that `entry` has in the copy `root`.
std::filesystem::path get_copy_path(const std::filesystem::path& root, const SourceEntry& entry);

// Returns whether `record` has each file of `earlier`, with the same content.
bool contains_record(const SourceRecord& record, const SourceRecord& earlier);

std::string encode_source_record(const SourceRecord& record);
// Returns kCorruptData unless `bytes` are a well-formed tree.
Result<SourceRecord> decode_source_record(std::string_view bytes);

// The home's records of the cards that were copied from the path `root`. The methods block.
class SourceRecordStore {
 public:
  // A record belongs to the commands with the same `owner` words.
  SourceRecordStore(const Home& home, const std::filesystem::path& root,
                    const std::vector<std::string>& owner = {});

  // Keeps the copies of an unfinished record of the same content, behind those of `record`.
  Result<> write_record(SourceRecord record) const;
  // Keeps the record for a limited time, in which only find_record returns it.
  Result<> finish_record(const SourceIdentity& identity) const;
  Result<std::optional<SourceRecord>> find_record(const SourceIdentity& identity) const;
  // The latest is first.
  Result<std::vector<SourceRecord>> list_unfinished_records() const;

  // These concern the records of all owners. The first includes the paths above and below `root`.
  std::vector<SourceRecord> list_all_unfinished_records() const;
  // Remembers that the card no longer equals `record`, until write_record finds it so again.
  Result<> mark_changed(const SourceRecord& record) const;
  bool is_marked_changed(const SourceRecord& record) const;
  // Remembers what a command has found wrong with a copy of that card, or with nullopt forgets it.
  Result<> set_copy_damage(const SourceIdentity& identity, const std::filesystem::path& copy_path,
                           const std::optional<Error>& damage) const;
  std::optional<Error> read_copy_damage(const SourceIdentity& identity,
                                        const std::filesystem::path& copy_path) const;

 private:
  std::filesystem::path get_damage_path(const SourceIdentity& identity,
                                        const std::filesystem::path& copy_path) const;
  std::filesystem::path get_path(const SourceIdentity& identity, std::string_view suffix) const;
  std::filesystem::path get_marker_path(const SourceRecord& record) const;
  std::vector<std::string> list_names() const;

  std::filesystem::path directory_;
  std::filesystem::path root_;
  std::string root_prefix_;
  std::string prefix_;
};

}  // namespace larkspur
