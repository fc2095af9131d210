#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/archive/cipher.hpp"

// The records of a manifest and their encoding. See docs/reference/formats.md.
namespace larkspur {

// A file is cut into pieces of this size. The rest, its tail, is one or two shorter pieces.
inline constexpr uint64_t kPieceSize = kMaxChunkSize;
// An entry block ends with the first record that reaches this size.
inline constexpr size_t kMaxEntryBlockSize = 256 * kKiB;
// Of a source, of the path at which it is added to a project, and so of any manifest.
inline constexpr size_t kMaxSourceDepth = 256;
inline constexpr size_t kMaxProjectPathDepth = 16;
inline constexpr size_t kMaxTreeDepth = kMaxProjectPathDepth + 1 + kMaxSourceDepth;
// In bytes. The 255 characters of exFAT and NTFS take up to 765, and FUSE allows 1,024.
inline constexpr size_t kMaxNameSize = 1024;
// Release 0.3.0 accepts this much unknown data in a record.
inline constexpr size_t kMaxAttributeSize = 1920;
inline constexpr uint64_t kMaxEntryCount = 100'000'000;

// In a record that is being written: the chunk that will hold the record, whose address depends on
// the record.
inline constexpr ChunkReference kEnclosingChunk{};

// A byte range of a chunk that is encrypted under its own key.
struct Slice {
  ChunkReference chunk;
  uint32_t offset = 0;
  uint32_t length = 0;
  CipherKey key;
  // The redundancy of `chunk`, which a manifest of version 1 lacks: the second copy of a manifest
  // chunk, or the stripe block of a data chunk.
  std::optional<ChunkReference> mirror{};
  std::shared_ptr<const Slice> stripe{};

  // Returns the key of the stripe block, or zeros without one.
  CipherKey get_stripe_key() const { return stripe ? stripe->key : CipherKey(); }

  // Compares the bytes that the slices name, not their redundancy.
  bool operator==(const Slice& other) const {
    return chunk == other.chunk && offset == other.offset && length == other.length &&
           key == other.key;
  }
};

struct StripeMember {
  ChunkReference chunk;
  uint32_t size = 0;
};

// Distinct chunks, any `data_count` of which determine the others.
struct Stripe {
  std::vector<StripeMember> members;  // The data chunks, then the parity chunks.
  size_t data_count = 0;
  CipherKey key;
};

// The file bytes and the directory entries, at any depth, below a span or an entry.
struct Totals {
  uint64_t size = 0;
  uint64_t entry_count = 0;

  Totals& operator+=(const Totals& other) {
    size += other.size;
    entry_count += other.entry_count;
    return *this;
  }
  bool operator==(const Totals&) const = default;
};

// A consecutive part of a file or directory. At height 0 its slice is a piece of the file or an
// entry block of the directory; above, it is an index block of further spans.
struct Span {
  Slice slice;
  Totals totals;
  std::string first_name;  // In a directory.
};

enum class EntryType : uint8_t { kFile, kDirectory, kSymbolicLink };

struct FileTime {
  int64_t seconds = 0;
  uint32_t nanoseconds = 0;
  bool operator==(const FileTime&) const = default;
};

// Returns whether `name` can be one component of a path.
bool is_valid_name(std::string_view name, size_t max_size = 255);

struct Metadata {
  std::string name;
  EntryType type = EntryType::kFile;
  uint32_t mode = 0;                          // The nine permission bits.
  std::optional<FileTime> modification_time;  // Absent for a stream.
  std::string link_target;
  std::string attributes{};  // A wire::EntryAttributes.

  bool operator==(const Metadata&) const = default;
};

// The rules for one entry, which writer and reader share. Returns kInvalidManifest.
Result<> check_metadata(const Metadata& metadata);

struct Entry {
  Metadata metadata;
  uint32_t height = 0;
  std::vector<Span> spans;
  Slice record;  // Where the entry itself is stored.
  // Why the record's metadata was refused. Only its totals are valid then.
  std::optional<Error> defect{};

  // Excludes the entry itself.
  Totals get_totals() const;
};

Totals sum_totals(std::span<const Span> spans);
// Includes the entries themselves.
Totals sum_totals(std::span<const Entry> entries);

struct EncryptedBlock {
  std::string bytes;
  CipherKey key;
};

EncryptedBlock encrypt_index_block(const CipherKey& secret_key, std::span<const Span> spans);
// Encrypts each entry under its own key, so that a link to one reveals no other.
EncryptedBlock encrypt_entry_block(const CipherKey& secret_key, std::span<const Entry> entries);
EncryptedBlock encrypt_stripe_block(const CipherKey& secret_key, const Stripe& stripe);
// Returns the slice of the record of the only entry in `block`.
Slice get_sole_record(const Slice& block);

// Returns the encrypted bytes of `slice`, given its whole `chunk` in variant 0.
Result<std::string_view> get_slice_bytes(const Slice& slice, std::string_view chunk);

// Each takes the whole `chunk` in variant 0, and returns kInvalidManifest for malformed content.
Result<std::vector<Span>> decrypt_index_block(const Slice& block, std::string_view chunk,
                                              EntryType type);
Result<std::vector<Entry>> decrypt_entry_block(const Slice& block, std::string_view chunk);
Result<Stripe> decrypt_stripe_block(const Slice& block, std::string_view chunk);
Result<Entry> decrypt_entry(const Slice& record, std::string_view chunk);

template <typename... Arguments>
std::unexpected<Error> make_manifest_error(fmt::format_string<Arguments...> format,
                                           Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidManifest, "invalid manifest: {}",
                    fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace larkspur
