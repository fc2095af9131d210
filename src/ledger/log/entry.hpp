#pragma once

#include <limits>
#include <map>
#include <string>
#include <vector>

#include "common/core/endpoint.hpp"
#include "common/core/hash.hpp"
#include "common/core/signature.hpp"

// The entries of the ledger's replicated log. See docs/design/ledger-log.md.
namespace larkspur::ledger_log {

// Both fit a signed 64-bit SQL column.
using Index = uint64_t;
using Term = uint64_t;
inline constexpr Index kMaxIndex = std::numeric_limits<int64_t>::max();
inline constexpr Term kMaxTerm = std::numeric_limits<int64_t>::max();

inline constexpr size_t kMaxPlaintextSize = 256 * kKiB;
inline constexpr size_t kMaxReplicaCount = 7;

// The values are stored.
enum class EntryKind : uint8_t {
  kControl = 0,    // Written by the LogWriter.
  kPermanent = 1,  // A change that stays in the log for ever.
  kExpiring = 2,   // Payments.
};

// Identifies an entry, and through the hash chain all entries before it.
struct LogPosition {
  Index index = 0;
  Term term = 0;
  Digest hash{};

  bool operator==(const LogPosition&) const = default;
};

// The default value, with index 0, precedes the first entry of every log.
struct LogEntry {
  Index index = 0;
  Term term = 0;  // 0 until the first replica set exists.
  EntryKind kind = EntryKind::kPermanent;
  int64_t unix_time_s = 0;
  Digest previous_hash{};
  Digest previous_anchor_hash{};  // Of the last earlier entry that is not kExpiring.
  std::string ciphertext{};
  Digest hash{};  // SHA-256 of to_bytes().

  // Fails with kCorruptData. It does not authenticate the entry.
  static Result<LogEntry> from_bytes(std::string_view bytes);
  std::string to_bytes() const;
  size_t get_encoded_size() const;

  LogPosition get_position() const { return {index, term, hash}; }
  const Digest& get_anchor_hash() const {
    return kind == EntryKind::kExpiring ? previous_anchor_hash : hash;
  }
  // Returns whether this entry can be the next stored one after `earlier`. Only kExpiring entries
  // may be missing between them.
  bool can_follow(const LogEntry& earlier) const;

  bool operator==(const LogEntry&) const = default;
};

struct Replica {
  PublicKey key;
  HostPort address;

  bool operator==(const Replica&) const = default;
};

using ReplicaSet = std::vector<Replica>;

bool has_replica(const ReplicaSet& replicas, const PublicKey& key);

// The incarnation of each replica that took part in an election.
using Voters = std::map<PublicKey, uint64_t>;

// The content of a kControl entry. Each term begins with one, and has one replica set.
struct Control {
  ReplicaSet replicas{};
  std::vector<HostPort> spare_hosts{};  // The listed hosts that are not in the set.
  Voters voters{};
  Index term_start_index = 0;
  uint64_t nonce = 0;
  // Committed entries may be missing before this one: the administrator has forced the set, the
  // election could not exclude a lost commit, or the database has undone confirmed entries. It
  // counts as a restore.
  bool is_forced = false;
  // The members before the set was forced in `drop_term`. They may not know of the change.
  ReplicaSet dropped{};
  Term drop_term = 0;
  uint64_t log_id = 0;  // Drawn with the first set, and then not 0.
  // With `is_forced`: most members still had a log, and nothing shows that an entry is missing.
  bool has_surviving_majority = false;
};

// Encrypts and authenticates entries under the ledger's secret. Deterministic and thread-safe.
class EntryCodec {
 public:
  explicit EntryCodec(const KeySeed& ledger_seed);

  // Returns the successor of `last`, in its term. `plaintext` has at most kMaxPlaintextSize bytes.
  LogEntry seal_entry(const LogEntry& last, EntryKind kind, int64_t unix_time_s,
                      std::string_view plaintext) const;
  // Returns the plaintext, or kCorruptData unless the ledger has written `entry`.
  Result<std::string> open_entry(const LogEntry& entry) const;

  LogEntry seal_control(const LogEntry& last, Term term, int64_t unix_time_s,
                        const Control& control) const;
  // Returns an empty Control for the entry with index 0.
  Result<Control> open_control(const LogEntry& entry) const;

 private:
  LogEntry seal_in_term(const LogEntry& last, Term term, EntryKind kind, int64_t unix_time_s,
                        std::string_view plaintext) const;
  Digest compute_tag(const LogEntry& entry, std::string_view plaintext) const;
  std::string apply_cipher(std::string_view tag, std::string_view input) const;

  Digest authentication_key_;
  Digest encryption_key_;
};

}  // namespace larkspur::ledger_log
