#include "client/archive/tree_update.hpp"

#include "client/archive/parity_audit.hpp"
#include "client/archive/same_content.hpp"
#include "common/core/async.hpp"
#include "common/core/hash.hpp"

namespace larkspur {
namespace {

// Few concurrent reads keep a hard disk nearly sequential.
constexpr size_t kConcurrentReadCount = 4;
// Each holds a chunk in memory for a few round trips.
constexpr size_t kConcurrentConfirmationCount = 64;

std::string describe_slice(const Slice& slice) {
  return fmt::format(" {} {} {} {} {} ({})", slice.chunk.address.to_hex(), slice.chunk.variant,
                     slice.offset, slice.length, slice.key.to_hex(),
                     slice.stripe ? describe_slice(*slice.stripe) : "");
}

// Covers all that determines the bytes and the parity of `file`.
Digest compute_storage_digest(const Entry& file) {
  std::string text = std::to_string(file.height);
  for (const Span& span : file.spans)
    text += describe_slice(span.slice) + std::to_string(span.totals.size);
  return compute_sha256({"with parity ", text});
}

uint64_t compute_audit_id(const CipherKey& audit_key, const Entry& file) {
  return compute_hmac(audit_key.get_view(), compute_storage_digest(file).get_view()).get_prefix();
}

// Collects the receipts of chunks that local files reproduce. It sends only one that is paid but
// missing.
class ChunkConfirmations {
 public:
  explicit ChunkConfirmations(ArchiveReader& reader)
      : source_(reader.get_source()), tasks_(reader.get_loop()) {}

  Task<> start_confirmation(ChunkAddress address, Payload chunk) {
    co_await tasks_.wait_until_fewer_than(kConcurrentConfirmationCount);
    tasks_.spawn(confirm_chunk(address, std::move(chunk)));
  }

  // Returns false if a chunk is unpaid.
  Task<Result<bool>> wait_for_result() {
    co_await tasks_.wait_for_all();
    if (result_ || result_.error().code == ErrorCode::kNotFound) co_return result_.has_value();
    co_return std::unexpected(result_.error());
  }

  bool has_failed() const { return !result_; }

 private:
  Task<> confirm_chunk(ChunkAddress address, Payload chunk) {
    const Result<> result = co_await source_.restore_chunk(address, std::move(chunk));
    if (result_) result_ = result;
  }

  ChunkSource& source_;
  Result<> result_;
  TaskScope tasks_;
};

// Compares all but the bytes of a file and the entries of a directory.
bool may_be_equal(const Entry& stored, const Metadata& metadata, uint64_t size) {
  return stored.metadata.type == metadata.type &&
         stored.metadata.link_target == metadata.link_target &&
         (metadata.type != EntryType::kFile || stored.get_totals().size == size);
}

uint64_t compute_unreadable_id(const Entry& file) {
  return compute_storage_digest(file).get_prefix();
}

class AbsenceSearch {
 public:
  AbsenceSearch(ArchiveReader& reader, const CipherKey& secret_key, ProgressCallback on_progress,
                KnownComparisons& known)
      : reader_(reader),
        piece_key_(derive_piece_key(secret_key)),
        on_progress_(std::move(on_progress)),
        known_(known) {}

  // The verdict of a stripe follows those of its files, so a failure repeats the search.
  Task<Result<PathSelection>> list_absent_paths(Entry root, const SourceSnapshot& source,
                                                StoredNames& names) {
    for (const size_t id_count = known_.new_ids.size();; on_progress_ = [](uint64_t /*size*/) {}) {
      StoredNames found_names = names;
      Result<PathSelection> absent = co_await search_tree(root, source, found_names);
      Result<bool> is_valid = false;
      if (absent) is_valid = co_await parity_.finish_stripes();
      if (is_valid.value_or(false)) {
        names = std::move(found_names);
        co_return absent;
      }
      if (known_.audit_key) known_.new_ids.resize(id_count);
      CO_RETURN_IF_ERROR(absent);
      CO_RETURN_IF_ERROR(is_valid);
    }
  }

 private:
  Task<Result<PathSelection>> search_tree(Entry root, const SourceSnapshot& source,
                                          StoredNames& names) {
    PathSelection absent;
    // The stored counterparts of the current entry and of the directories above it.
    std::vector<std::optional<Entry>> counterparts{std::move(root)};
    SourceWalker walker(reader_.get_loop(), source, WalkMode::kTrackWrites);
    for (size_t index = 0;; ++index) {
      CO_ASSIGN_OR_RETURN(const auto local, co_await walker.read_next());
      CO_RETURN_IF_ERROR(source.check_next_entry(index, local));
      if (!local) co_return absent;
      if (local->depth == 0) continue;
      counterparts.resize(local->depth);
      unreported_size_ = local->size;
      std::optional<Entry> stored;
      if (counterparts.back()) {
        CO_ASSIGN_OR_RETURN(
            stored, co_await find_counterpart(*counterparts.back(), *local, source.get_findings()));
      }
      report_progress(unreported_size_);
      if (!stored) {
        absent.add_path(local->relative_path);
      } else if (stored->metadata.name != local->metadata.name) {
        names[local->relative_path] = stored->metadata.name;
      }
      counterparts.push_back(std::move(stored));
    }
  }

  // A file counts once, also if it is compared with several.
  void report_progress(uint64_t size) {
    size = std::min(size, unreported_size_);
    unreported_size_ -= size;
    on_progress_(size);
  }

  Task<Result<std::optional<Entry>>> find_counterpart(const Entry& directory,
                                                      const SourceEntry& local,
                                                      const SourceFindings& findings) {
    // The audit of a file that was unreadable waits for its chunks again, so it comes last.
    std::vector<Entry> deferred;
    for (int number = 1;; ++number) {
      CO_ASSIGN_OR_RETURN(auto stored,
                          co_await find_exact_child(reader_, directory,
                                                    format_numbered_name(local.metadata, number)));
      if (!stored) break;
      if (!may_be_equal(*stored, local.metadata, local.size)) continue;
      if (local.metadata.type != EntryType::kFile) co_return stored;
      if (known_.ids.contains(compute_unreadable_id(*stored))) {
        deferred.push_back(*std::move(stored));
        continue;
      }
      CO_ASSIGN_OR_RETURN(const bool is_equal, co_await is_readable_copy(local, *stored, findings));
      if (is_equal) co_return stored;
    }
    for (const Entry& stored : deferred) {
      CO_ASSIGN_OR_RETURN(const bool is_equal, co_await is_readable_copy(local, stored, findings));
      if (is_equal) co_return stored;
    }
    co_return std::nullopt;
  }

  Task<Result<bool>> is_readable_copy(const SourceEntry& local, const Entry& stored,
                                      const SourceFindings& findings) {
    const Result<bool> is_equal = co_await is_saved_copy(local, stored, findings);
    if (is_equal || has_failed_audit_ || !is_unreadable_entry(is_equal.error().code))
      co_return is_equal;
    known_.new_ids.push_back(compute_unreadable_id(stored));
    co_return false;
  }

  Task<Result<bool>> is_saved_copy(const SourceEntry& local, const Entry& stored,
                                   const SourceFindings& findings) {
    uint64_t comparison_id = findings.get_version_id(local);
    for (const Span& span : stored.spans)
      comparison_id = combine_hashes({comparison_id, span.slice.key.get_prefix()});
    const bool is_remembered = findings.has_change_times && local.size >= kPieceSize;
    const uint64_t audit_id = known_.audit_key ? compute_audit_id(*known_.audit_key, stored) : 0;
    const bool needs_audit =
        known_.is_damage_suspected || (known_.audit_key && !known_.ids.contains(audit_id));
    if (needs_audit || !is_remembered || !known_.ids.contains(comparison_id)) {
      CO_ASSIGN_OR_RETURN(const bool is_equal, co_await compare_file(local, stored, needs_audit));
      if (!is_equal) co_return false;
      if (is_remembered) known_.new_ids.push_back(comparison_id);
    }
    if (needs_audit && known_.audit_key) known_.new_ids.push_back(audit_id);
    for (LeafCursor pieces(reader_, stored); !needs_audit;) {
      CO_ASSIGN_OR_RETURN(const auto piece, co_await pieces.read_next());
      if (!piece) break;
      known_.unaudited_addresses.insert(piece->span.slice.chunk.address);
    }
    co_return true;
  }

  // The key of a piece is a keyed hash of its content. With `confirmations`, the piece's chunk must
  // also have that content, and `stored_chunk` gets it if the piece is all of it.
  Task<Result<bool>> compare_piece(const SourceEntry& local, Leaf piece,
                                   ChunkConfirmations* confirmations, Payload& stored_chunk) {
    auto read_if_equal = [local, piece, key = piece_key_]() -> Result<std::optional<Payload>> {
      PayloadBuffer buffer(piece.span.slice.length);
      RETURN_IF_ERROR(read_source_range(local, piece.offset, buffer.get_span()));
      Payload bytes = std::move(buffer).to_payload();
      if (derive_content_key(key, bytes.get_bytes()) != piece.span.slice.key) return std::nullopt;
      return bytes;
    };
    CO_ASSIGN_OR_RETURN(auto bytes,
                        co_await run_offloaded(reader_.get_loop(), WorkKind::kBlockingIo,
                                               std::move(read_if_equal)));
    if (!bytes || confirmations == nullptr) co_return bytes.has_value();
    const auto confirm_chunk = [&](ChunkAddress address, Payload chunk) {
      stored_chunk = chunk;
      return confirmations->start_confirmation(address, std::move(chunk));
    };
    co_return co_await reader_.compare_piece(piece.span.slice, *std::move(bytes), confirm_chunk);
  }

  Task<Result<bool>> audit_parity(const Entry& stored,
                                  std::deque<std::pair<Slice, Payload>> chunks) {
    for (const auto& [piece, chunk] : chunks) {
      const Result<bool> result = co_await parity_.add_piece(piece, chunk);
      if (result.value_or(false)) continue;
      // The upload may restore a lost chunk, and must then add no second file.
      if (result || !is_missing_chunk(result.error().code))
        known_.rejected_files.insert(compute_storage_digest(stored));
      co_return result;
    }
    co_return true;
  }

  Task<Result<bool>> compare_file(const SourceEntry& local, const Entry& stored, bool needs_audit) {
    ChunkConfirmations confirmations(reader_);
    for (LeafCursor pieces(reader_, stored); !confirmations.has_failed();) {
      std::vector<Task<Result<bool>>> comparisons;
      std::deque<std::pair<Slice, Payload>> chunks;
      uint64_t size = 0;
      while (comparisons.size() < kConcurrentReadCount) {
        CO_ASSIGN_OR_RETURN(const auto piece, co_await pieces.read_next());
        if (!piece) break;
        size += piece->span.slice.length;
        comparisons.push_back(
            compare_piece(local, *piece, needs_audit ? &confirmations : nullptr,
                          chunks.emplace_back(piece->span.slice, Payload()).second));
      }
      if (comparisons.empty()) break;
      for (const Result<bool>& is_equal :
           co_await gather(reader_.get_loop(), std::move(comparisons))) {
        if (!is_equal || !*is_equal) co_return is_equal;
      }
      if (needs_audit && known_.audit_key) {
        CO_ASSIGN_OR_RETURN(const bool has_parity,
                            co_await audit_parity(stored, std::move(chunks)));
        if (!has_parity) co_return false;
      }
      report_progress(size);
    }
    const Result<bool> result = co_await confirmations.wait_for_result();
    has_failed_audit_ = !result;
    co_return result;
  }

  ArchiveReader& reader_;
  CipherKey piece_key_;
  ProgressCallback on_progress_;
  KnownComparisons& known_;
  ParityAudit parity_{reader_};
  // Nodes that cannot confirm a chunk do not show that the stored file is unreadable.
  bool has_failed_audit_ = false;
  uint64_t unreported_size_ = 0;  // Of the current file.
};

// Adds `entry` to `directory` as `name`, or finds it there. Returns false if that name has other
// content.
Task<Result<bool>> merge_entry(ArchiveReader& reader, ChangedEntry& directory, const Entry& entry,
                               std::string name, const MergeContext& context, std::string path) {
  const auto [position, is_new] = directory.children.try_emplace(name);
  ChangedEntry& child = position->second;
  if (is_new) {
    CO_ASSIGN_OR_RETURN(const auto stored,
                        co_await find_exact_child(reader, directory.entry, name));
    child.entry = stored.value_or(entry);
    child.entry.metadata.name = name;
    if (!stored) {
      directory.added_size += entry.get_totals().size;
      co_return true;
    }
  }
  if (child.entry.metadata.type == EntryType::kFile &&
      context.rejected_files.contains(compute_storage_digest(child.entry))) {
    if (is_new) directory.children.erase(position);
    co_return false;
  }
  bool is_merged = may_be_equal(child.entry, entry.metadata, entry.get_totals().size);
  if (is_merged && entry.metadata.type == EntryType::kDirectory) {
    const uint64_t earlier_size = child.added_size;
    CO_RETURN_IF_ERROR(co_await merge_directory(reader, child, entry, context, path + "/"));
    directory.added_size += child.added_size - earlier_size;
  } else if (is_merged) {
    const Result<bool> is_same =
        co_await has_same_content(reader, child.entry, entry, context.parity_audit, path);
    if (!is_same && !is_unreadable_entry(is_same.error().code)) co_return is_same;
    is_merged = is_same.value_or(false);
  } else if (entry.metadata.type == EntryType::kFile &&
             child.entry.metadata.type == EntryType::kFile && name == entry.metadata.name) {
    const Result<bool> is_extension = co_await context.is_extension(path, child.entry, entry);
    if (!is_extension && !is_unreadable_entry(is_extension.error().code)) co_return is_extension;
    if (is_extension.value_or(false)) {
      directory.added_size += entry.get_totals().size - child.entry.get_totals().size;
      child.entry = entry;
      co_return true;
    }
  }
  if (is_new && child.children.empty()) directory.children.erase(position);
  co_return is_merged;
}

}  // namespace

size_t find_extension(const Metadata& metadata) {
  const size_t size = metadata.name.size();
  return metadata.type == EntryType::kFile ? std::min(metadata.name.rfind('.'), size) : size;
}

std::string format_numbered_name(const Metadata& metadata, int number, std::string_view label) {
  return std::string(metadata.name)
      .insert(find_extension(metadata),
              number == 1 ? std::string(label) : fmt::format("{} ({})", label, number));
}

Task<Result<std::optional<Entry>>> find_exact_child(ArchiveReader& reader, const Entry& directory,
                                                    std::string name) {
  if (directory.metadata.type != EntryType::kDirectory) co_return std::nullopt;
  DirectoryCursor cursor(reader, directory, name);
  CO_ASSIGN_OR_RETURN(auto child, co_await cursor.read_next());
  if (child && child->metadata.name != name) child.reset();
  co_return child;
}

std::string get_stored_path(const StoredNames& names, std::string_view source_path) {
  if (names.empty()) return std::string(source_path);
  std::string prefix;
  std::string stored_path;
  for (const std::string& name : split_path(source_path)) {
    const char* separator = prefix.empty() ? "" : "/";
    const auto renamed = names.find(prefix.append(separator).append(name));
    stored_path.append(separator).append(renamed == names.end() ? name : renamed->second);
  }
  return stored_path;
}

Task<Result<SourceSnapshot>> select_absent_entries(ArchiveReader& reader, Entry directory,
                                                   const SourceSnapshot& source,
                                                   CipherKey secret_key,
                                                   ProgressCallback on_progress,
                                                   KnownComparisons& known, StoredNames& names) {
  AbsenceSearch search(reader, secret_key, std::move(on_progress), known);
  CO_ASSIGN_OR_RETURN(PathSelection absent,
                      co_await search.list_absent_paths(std::move(directory), source, names));
  co_return co_await source.select_entries(reader.get_loop(), std::move(absent));
}

Task<Result<>> merge_directory(ArchiveReader& reader, ChangedEntry& directory,
                               const Entry& additions, const MergeContext& context,
                               std::string prefix) {
  StoredNames& names = context.names;
  // These get their numbers last, so that they take the name of no other addition.
  std::vector<Entry> conflicts;
  for (DirectoryCursor cursor(reader, additions);;) {
    CO_ASSIGN_OR_RETURN(auto entry, co_await cursor.read_next());
    if (!entry) break;
    const std::string& name = entry->metadata.name;
    names.erase(prefix + name);
    CO_ASSIGN_OR_RETURN(const bool is_merged, co_await merge_entry(reader, directory, *entry, name,
                                                                   context, prefix + name));
    if (!is_merged) conflicts.push_back(*std::move(entry));
  }
  for (const Entry& entry : conflicts) {
    const std::string path = prefix + entry.metadata.name;
    bool is_merged = false;
    for (int number = 2; !is_merged; ++number) {
      const std::string name = names[path] = format_numbered_name(entry.metadata, number);
      if (!is_valid_name(name, kMaxNameSize)) {
        co_return make_error(ErrorCode::kAlreadyExists,
                             "'{}' exists, and is too long for a number to be added", path);
      }
      CO_ASSIGN_OR_RETURN(is_merged,
                          co_await merge_entry(reader, directory, entry, name, context, path));
    }
  }
  co_return {};
}

Task<Result<>> write_changed_entry(ArchiveReader& reader, ManifestWriter& manifest,
                                   const ChangedEntry& changed, size_t depth) {
  if (changed.children.empty()) co_return co_await manifest.add_stored_entry(changed.entry, depth);
  CO_RETURN_IF_ERROR(co_await manifest.add_entry(changed.entry.metadata, depth));
  auto next = changed.children.begin();
  for (DirectoryCursor cursor(reader, changed.entry);;) {
    CO_ASSIGN_OR_RETURN(auto stored, co_await cursor.read_next());
    for (; next != changed.children.end() && (!stored || next->first <= stored->metadata.name);
         ++next) {
      CO_RETURN_IF_ERROR(co_await write_changed_entry(reader, manifest, next->second, depth + 1));
    }
    if (!stored) co_return {};
    if (!changed.children.contains(stored->metadata.name))
      CO_RETURN_IF_ERROR(co_await manifest.add_stored_entry(*std::move(stored), depth + 1));
  }
}

}  // namespace larkspur
