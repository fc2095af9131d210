#pragma once

#include <map>

#include "client/archive/manifest_writer.hpp"
#include "client/archive/reader.hpp"
#include "client/archive/source.hpp"
#include "common/core/hash.hpp"

// Adding to a stored directory those entries of a source that it lacks. No content is lost: an
// entry whose name has other content becomes "NAME (2)", and is found there again.
namespace larkspur {

class ParityAudit;

// Returns the offset in the entry's name at which a label or a number is inserted.
size_t find_extension(const Metadata& metadata);
// Returns, for example, "A001", "A001 (2)" or "clip (unverified) (2).mov".
std::string format_numbered_name(const Metadata& metadata, int number, std::string_view label = "");

// Unlike ArchiveReader::find_child, it accepts no other Unicode form, and so reads only one block.
Task<Result<std::optional<Entry>>> find_exact_child(ArchiveReader& reader, const Entry& directory,
                                                    std::string name);

// The stored names that differ from those in the source, by the entry's path in the source.
using StoredNames = std::map<std::string, std::string>;
std::string get_stored_path(const StoredNames& names, std::string_view source_path);

// Identifies the stored files that have a source's bytes, but no valid parity.
using RejectedFiles = std::set<Digest>;

// Each id stands for a version of a local file, and a stored file that was found to equal it, or
// for a stored file that was unreadable.
struct KnownComparisons {
  std::unordered_set<uint64_t> ids;
  std::vector<uint64_t> new_ids{};
  // Present if others can write the directory, whose manifest then proves nothing. A stored file
  // counts only after an audit, which shows that its chunks are saved and have the local bytes and
  // valid parity. `ids` then also has those of the audited files, under this key, which the others
  // lack.
  std::optional<CipherKey> audit_key{};
  bool is_damage_suspected = false;  // Each stored file gets an audit, whatever `ids` has.
  // Gets the data chunks of the files that have counted as saved without an audit.
  std::set<ChunkAddress> unaudited_addresses{};
  RejectedFiles rejected_files{};  // Gets those that an audit has found.
};

// Compares the content of `source` with that of `directory`, and returns the entries that it lacks.
// Fetches only the manifest, and for an audit the packs. Adds to `names` the entries that it has
// found under another name. Returns kSourceChanged if the tree differs from `source`.
Task<Result<SourceSnapshot>> select_absent_entries(ArchiveReader& reader, Entry directory,
                                                   const SourceSnapshot& source,
                                                   CipherKey secret_key,
                                                   ProgressCallback on_progress,
                                                   KnownComparisons& known, StoredNames& names);

// A stored entry, with the children that are added to it or have changes of their own.
struct ChangedEntry {
  Entry entry;
  std::map<std::string, ChangedEntry> children{};

  // Counts the file bytes that the changes add.
  uint64_t added_size = 0;
};

struct MergeContext {
  StoredNames& names;  // Gets those of the added entries.
  // Returns whether the file `added` at `path` has all that `stored` has, and so replaces it.
  std::function<Task<Result<bool>>(std::string path, Entry stored, Entry added)> is_extension;
  RejectedFiles rejected_files{};       // An equal addition gets a number beside one of them.
  ParityAudit* parity_audit = nullptr;  // See has_same_content.
};

// Adds to `directory` those entries below the stored directory `additions` that it lacks.
Task<Result<>> merge_directory(ArchiveReader& reader, ChangedEntry& directory,
                               const Entry& additions, const MergeContext& context,
                               std::string prefix = "");

Task<Result<>> write_changed_entry(ArchiveReader& reader, ManifestWriter& manifest,
                                   const ChangedEntry& changed, size_t depth);

}  // namespace larkspur
