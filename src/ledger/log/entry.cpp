#include "ledger/log/entry.hpp"

#include "common/core/check.hpp"
#include "common/core/keystream.hpp"
#include "common/protocol/signing.hpp"
#include "wire/ledger_log.pb.h"

namespace larkspur::ledger_log {
namespace {

constexpr size_t kTermOffset = 8;
constexpr size_t kTimeOffset = 16;
constexpr size_t kKindOffset = 24;
constexpr size_t kPreviousHashOffset = 25;
constexpr size_t kAnchorHashOffset = kPreviousHashOffset + Digest::kSize;
constexpr size_t kHeaderSize = kAnchorHashOffset + Digest::kSize;
constexpr size_t kTagSize = Digest::kSize;
constexpr size_t kMinEntrySize = kHeaderSize + kTagSize;

std::string encode_header(const LogEntry& entry) {
  return encode_big_endian(entry.index) + encode_big_endian(entry.term) +
         encode_big_endian(static_cast<uint64_t>(entry.unix_time_s)) +
         static_cast<char>(entry.kind) + entry.previous_hash.to_bytes() +
         entry.previous_anchor_hash.to_bytes();
}

Digest decode_digest(const char* data) {
  Digest digest;
  std::memcpy(digest.bytes.data(), data, Digest::kSize);
  return digest;
}

wire::LogControl::Replica encode_replica(const Replica& replica) {
  wire::LogControl::Replica item;
  item.set_key(replica.key.to_bytes());
  item.set_address(replica.address.to_text());
  return item;
}

Result<Replica> decode_replica(const wire::LogControl::Replica& item) {
  const auto key = PublicKey::from_bytes(item.key());
  if (!key) return make_error(ErrorCode::kCorruptData, "a log replica has an invalid key");
  ASSIGN_OR_RETURN(HostPort address, HostPort::from_text(item.address()));
  return Replica{*key, std::move(address)};
}

}  // namespace

Result<LogEntry> LogEntry::from_bytes(std::string_view bytes) {
  if (bytes.size() < kMinEntrySize || bytes.size() > kMinEntrySize + kMaxPlaintextSize)
    return make_error(ErrorCode::kCorruptData, "a log entry has {} bytes", bytes.size());
  LogEntry entry{
      .index = decode_big_endian<uint64_t>(bytes.data()),
      .term = decode_big_endian<uint64_t>(&bytes[kTermOffset]),
      .kind = static_cast<EntryKind>(bytes[kKindOffset]),
      .unix_time_s = static_cast<int64_t>(decode_big_endian<uint64_t>(&bytes[kTimeOffset])),
      .previous_hash = decode_digest(&bytes[kPreviousHashOffset]),
      .previous_anchor_hash = decode_digest(&bytes[kAnchorHashOffset]),
      .ciphertext = std::string(bytes.substr(kHeaderSize)),
      .hash = compute_sha256({bytes})};
  if (entry.index == 0 || entry.index > kMaxIndex || entry.term > kMaxTerm ||
      entry.kind > EntryKind::kExpiring) {
    return make_error(ErrorCode::kCorruptData, "a log entry has index {}, term {} and kind {}",
                      entry.index, entry.term, static_cast<int>(entry.kind));
  }
  return entry;
}

std::string LogEntry::to_bytes() const { return encode_header(*this) + ciphertext; }

size_t LogEntry::get_encoded_size() const { return kHeaderSize + ciphertext.size(); }

bool LogEntry::can_follow(const LogEntry& earlier) const {
  return index > earlier.index && term >= earlier.term &&
         previous_anchor_hash == earlier.get_anchor_hash() &&
         (index > earlier.index + 1 || previous_hash == earlier.hash);
}

bool has_replica(const ReplicaSet& replicas, const PublicKey& key) {
  return std::ranges::find(replicas, key, &Replica::key) != replicas.end();
}

EntryCodec::EntryCodec(const KeySeed& ledger_seed)
    : authentication_key_(compute_hmac(ledger_seed.get_view(), "larkspur log authentication")),
      encryption_key_(compute_hmac(ledger_seed.get_view(), "larkspur log encryption")) {}

LogEntry EntryCodec::seal_entry(const LogEntry& last, EntryKind kind, int64_t unix_time_s,
                                std::string_view plaintext) const {
  return seal_in_term(last, last.term, kind, unix_time_s, plaintext);
}

Result<std::string> EntryCodec::open_entry(const LogEntry& entry) const {
  const std::string_view ciphertext = entry.ciphertext;
  const std::string_view tag = ciphertext.substr(0, kTagSize);
  std::string plaintext = apply_cipher(tag, ciphertext.substr(tag.size()));
  // Comparing hashes reveals nothing about the expected tag through timing.
  if (compute_sha256({compute_tag(entry, plaintext).get_view()}) != compute_sha256({tag}))
    return make_error(ErrorCode::kCorruptData, "log entry {} is not authentic", entry.index);
  return plaintext;
}

LogEntry EntryCodec::seal_control(const LogEntry& last, Term term, int64_t unix_time_s,
                                  const Control& control) const {
  wire::LogControl message;
  for (const Replica& replica : control.replicas) {
    wire::LogControl::Replica& item = *message.add_replicas() = encode_replica(replica);
    if (control.voters.contains(replica.key))
      item.set_voter_incarnation(control.voters.at(replica.key));
  }
  for (const Replica& replica : control.dropped) *message.add_dropped() = encode_replica(replica);
  for (const HostPort& host : control.spare_hosts) message.add_spare_hosts(host.to_text());
  message.set_log_id(control.log_id);
  message.set_drop_term(control.drop_term);
  message.set_term_start_index(control.term_start_index);
  message.set_nonce(control.nonce);
  message.set_is_forced(control.is_forced);
  message.set_has_surviving_majority(control.has_surviving_majority);
  return seal_in_term(last, term, EntryKind::kControl, unix_time_s, message.SerializeAsString());
}

Result<Control> EntryCodec::open_control(const LogEntry& entry) const {
  if (entry.index == 0) return Control();
  if (entry.kind != EntryKind::kControl)
    return make_error(ErrorCode::kCorruptData, "log entry {} is no control entry", entry.index);
  ASSIGN_OR_RETURN(const std::string plaintext, open_entry(entry));
  ASSIGN_OR_RETURN(const auto message, parse_message<wire::LogControl>(plaintext));
  Control control{.term_start_index = message.term_start_index(),
                  .nonce = message.nonce(),
                  .is_forced = message.is_forced(),
                  .drop_term = message.drop_term(),
                  .log_id = message.log_id(),
                  .has_surviving_majority = message.has_surviving_majority()};
  for (const wire::LogControl::Replica& item : message.replicas()) {
    ASSIGN_OR_RETURN(const Replica replica, decode_replica(item));
    control.replicas.push_back(replica);
    if (item.voter_incarnation() != 0) control.voters[replica.key] = item.voter_incarnation();
  }
  for (const wire::LogControl::Replica& item : message.dropped()) {
    ASSIGN_OR_RETURN(control.dropped.emplace_back(), decode_replica(item));
  }
  for (const std::string& host : message.spare_hosts()) {
    ASSIGN_OR_RETURN(control.spare_hosts.emplace_back(), HostPort::from_text(host));
  }
  return control;
}

// The SIV construction: two copies of a database can write different entries at one index, so the
// cipher's key derives from the tag of the content.
LogEntry EntryCodec::seal_in_term(const LogEntry& last, Term term, EntryKind kind,
                                  int64_t unix_time_s, std::string_view plaintext) const {
  check_invariant(plaintext.size() <= kMaxPlaintextSize, "a log entry fits one request");
  LogEntry entry{.index = last.index + 1,
                 .term = term,
                 .kind = kind,
                 .unix_time_s = unix_time_s,
                 .previous_hash = last.hash,
                 .previous_anchor_hash = last.get_anchor_hash()};
  const Digest tag = compute_tag(entry, plaintext);
  entry.ciphertext = tag.to_bytes() + apply_cipher(tag.get_view(), plaintext);
  entry.hash = compute_sha256({encode_header(entry), entry.ciphertext});
  return entry;
}

Digest EntryCodec::compute_tag(const LogEntry& entry, std::string_view plaintext) const {
  return compute_hmac(authentication_key_.get_view(), encode_header(entry).append(plaintext));
}

std::string EntryCodec::apply_cipher(std::string_view tag, std::string_view input) const {
  std::string output(input.size(), '\0');
  apply_keystream(CipherKey{compute_hmac(encryption_key_.get_view(), tag).bytes}, input,
                  output.data());
  return output;
}

}  // namespace larkspur::ledger_log
