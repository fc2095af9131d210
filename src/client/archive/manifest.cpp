#include "client/archive/manifest.hpp"

#include <array>

#include "client/archive/erasure_code.hpp"
#include "wire/manifest.pb.h"

namespace larkspur {
namespace {

// Keeps a record below the 64 KiB that its header can declare.
constexpr size_t kMaxLinkTargetSize = 60 * kKiB;
constexpr uint8_t kFormatVersion = 2;
// The version, and the size of the whole record in two bytes.
constexpr size_t kRecordHeaderSize = 3;
constexpr size_t kMaxBlockEntryCount = 8192;
// Of a span with its name and its stripe, and of a stripe's member. Both leave room for new fields.
constexpr size_t kMaxSpanSize = 2 * kMaxNameSize;
constexpr size_t kMaxStripeMemberSize = 256;
constexpr uint32_t kMaxHeight = 8;
constexpr uint64_t kMaxSize = uint64_t{1} << 60;
constexpr uint32_t kNanosecondsPerSecond = 1'000'000'000;

CipherKey derive_record_key(const CipherKey& block_key, size_t entry_index) {
  return derive_key(block_key, encode_big_endian(static_cast<uint32_t>(entry_index)));
}

// `message` is a ManifestSpan or a ManifestChunk.
void encode_reference(const ChunkReference& chunk, auto& message) {
  if (chunk == kEnclosingChunk) return;
  message.set_address(chunk.address.to_bytes());
  message.set_variant(chunk.variant);
}

void encode_slice(const Slice& slice, wire::ManifestSpan& message) {
  encode_reference(slice.chunk, message);
  if (slice.mirror) encode_reference(*slice.mirror, *message.mutable_mirror());
  message.set_offset(slice.offset);
  message.set_length(slice.length);
  message.set_key(slice.key.to_bytes());
}

// `parent` is a ManifestIndex or a ManifestEntry.
void encode_spans(std::span<const Span> spans, auto& parent) {
  std::vector<Slice> stripes;
  for (const Span& span : spans) {
    wire::ManifestSpan& message = *parent.add_spans();
    encode_slice(span.slice, message);
    message.set_size(span.totals.size);
    message.set_entry_count(span.totals.entry_count);
    message.set_first_name(span.first_name);
    if (!span.slice.stripe) continue;
    const size_t index = std::ranges::find(stripes, *span.slice.stripe) - stripes.begin();
    if (index == stripes.size()) stripes.push_back(*span.slice.stripe);
    message.set_stripe_index(index);
  }
  for (const Slice& stripe : stripes) encode_slice(stripe, *parent.add_stripes());
}

std::string encode_record(const Entry& entry) {
  const Metadata& metadata = entry.metadata;
  wire::ManifestEntry message;
  message.set_name(metadata.name);
  message.set_type(std::to_underlying(metadata.type));
  message.set_mode(metadata.mode);
  if (metadata.modification_time) {
    message.set_modification_time_s(metadata.modification_time->seconds);
    message.set_modification_time_ns(metadata.modification_time->nanoseconds);
  }
  message.set_link_target(metadata.link_target);
  message.set_attributes(metadata.attributes);
  message.set_height(entry.height);
  encode_spans(entry.spans, message);
  const std::string body = message.SerializeAsString();
  return encode_big_endian(kFormatVersion) +
         encode_big_endian(static_cast<uint16_t>(kRecordHeaderSize + body.size())) + body;
}

// Every span must have content, or the totals would not bound the work of reading a tree.
Result<> add_checked_totals(Totals& sum, const Totals& totals, EntryType type) {
  const bool has_content = type == EntryType::kDirectory
                               ? totals.entry_count > 0
                               : totals.size > 0 && totals.entry_count == 0;
  if (!has_content) return make_manifest_error("a span has no content of its entry's type");
  if (totals.size > kMaxSize - sum.size || totals.entry_count > kMaxEntryCount - sum.entry_count) {
    return make_manifest_error("the tree exceeds the limit of {} entries or {} bytes",
                               kMaxEntryCount, kMaxSize);
  }
  sum += totals;
  return {};
}

Result<ChunkReference> decode_reference(const auto& message) {
  const auto address = ChunkAddress::from_bytes(message.address());
  if (!address || message.variant() >= kVariantCount) {
    return make_manifest_error("a chunk has a malformed address or variant");
  }
  return ChunkReference{*address, static_cast<uint8_t>(message.variant())};
}

Result<Slice> decode_slice(const wire::ManifestSpan& message, const Slice& enclosing) {
  const auto key = CipherKey::from_bytes(message.key());
  if (!key) return make_manifest_error("a span has a malformed key");
  Slice slice{enclosing.chunk, message.offset(), message.length(), *key, enclosing.mirror};
  if (message.address().empty() && message.variant() == 0) return slice;
  ASSIGN_OR_RETURN(slice.chunk, decode_reference(message));
  slice.mirror.reset();
  if (message.has_mirror()) {
    ASSIGN_OR_RETURN(slice.mirror, decode_reference(message.mirror()));
  }
  return slice;
}

Result<std::vector<Span>> decode_spans(const auto& parent, const Slice& enclosing, EntryType type) {
  std::vector<std::shared_ptr<const Slice>> stripes;
  for (const wire::ManifestSpan& message : parent.stripes()) {
    ASSIGN_OR_RETURN(const Slice block, decode_slice(message, enclosing));
    stripes.push_back(std::make_shared<const Slice>(block));
  }
  std::vector<Span> spans;
  Totals sum;
  for (const wire::ManifestSpan& message : parent.spans()) {
    ASSIGN_OR_RETURN(Slice slice, decode_slice(message, enclosing));
    if (message.has_stripe_index()) {
      if (message.stripe_index() >= stripes.size()) {
        return make_manifest_error("a span names stripe {} of {}", message.stripe_index(),
                                   stripes.size());
      }
      slice.stripe = stripes[message.stripe_index()];
    }
    const Totals totals{message.size(), message.entry_count()};
    RETURN_IF_ERROR(add_checked_totals(sum, totals, type));
    spans.push_back({std::move(slice), totals, message.first_name()});
  }
  return spans;
}

Result<Metadata> decode_metadata(const wire::ManifestEntry& message) {
  if (message.type() > std::to_underlying(EntryType::kSymbolicLink)) {
    return make_manifest_error("an entry has the unknown type {}", message.type());
  }
  Metadata metadata{.name = message.name(),
                    .type = static_cast<EntryType>(message.type()),
                    .mode = message.mode(),
                    .link_target = message.link_target(),
                    .attributes = message.attributes()};
  if (message.has_modification_time_s()) {
    metadata.modification_time = {message.modification_time_s(), message.modification_time_ns()};
  }
  if (metadata.type == EntryType::kSymbolicLink && message.spans_size() > 0) {
    return make_manifest_error("a symbolic link has content");
  }
  return metadata;
}

// Returns the size of the record at the start of `bytes`.
Result<uint32_t> decrypt_record_header(const CipherKey& key, std::string_view bytes) {
  if (bytes.size() < kRecordHeaderSize) return make_manifest_error("a record is truncated");
  std::array<char, kRecordHeaderSize> header{};
  apply_keystream(key, bytes.substr(0, header.size()), header.data());
  const auto version = decode_big_endian<uint8_t>(header.data());
  if (version == 0 || version > kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the manifest has version {}, but this program reads versions 1 to {}",
                      version, kFormatVersion);
  }
  const auto size = decode_big_endian<uint16_t>(&header[1]);
  if (size >= kRecordHeaderSize && size <= bytes.size()) return size;
  return make_manifest_error("a record of {} bytes declares {} bytes", bytes.size(), size);
}

EncryptedBlock encrypt_block(const CipherKey& parent_key, std::string bytes) {
  const CipherKey key = derive_content_key(parent_key, bytes);
  apply_keystream(key, bytes, bytes.data());
  return {std::move(bytes), key};
}

template <typename Message>
Result<Message> parse_plaintext(std::string_view bytes) {
  Message message;
  if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return message;
  return make_manifest_error("malformed {}", message.GetTypeName());
}

// Many entries can share one block, so its padding would multiply the work that the totals bound.
Result<> check_block_size(size_t size, size_t max_size) {
  if (size <= max_size) return {};
  return make_manifest_error("a block has {} bytes, but its content needs at most {}", size,
                             max_size);
}

// Malformed metadata is a defect of the entry, so that the other records of its block stay
// readable.
Result<Entry> decrypt_record(const Slice& record, std::string_view chunk) {
  ASSIGN_OR_RETURN(const std::string_view bytes, get_slice_bytes(record, chunk));
  ASSIGN_OR_RETURN(const uint32_t size, decrypt_record_header(record.key, bytes));
  const Payload plaintext = apply_keystream(record.key, bytes.substr(0, size));
  ASSIGN_OR_RETURN(const auto message, parse_plaintext<wire::ManifestEntry>(
                                           plaintext.get_bytes().substr(kRecordHeaderSize)));
  if (message.height() > kMaxHeight) {
    return make_manifest_error("index height {} exceeds {}", message.height(), kMaxHeight);
  }
  RETURN_IF_ERROR(check_block_size(size, message.name().size() + message.link_target().size() +
                                             (message.spans_size() + 1) * kMaxSpanSize));
  Entry entry{.height = message.height(), .record = record};
  ASSIGN_OR_RETURN(entry.metadata, decode_metadata(message));
  ASSIGN_OR_RETURN(entry.spans, decode_spans(message, record, entry.metadata.type));
  if (const Result<> result = check_metadata(entry.metadata); !result) {
    entry.defect = result.error();
    entry.metadata = {.name = "invalid"};
  }
  return entry;
}

}  // namespace

bool is_valid_name(std::string_view name, size_t max_size) {
  return !name.empty() && name.size() <= max_size && name != "." && name != ".." &&
         !name.contains('/') && !name.contains('\0');
}

Result<> check_metadata(const Metadata& metadata) {
  if (!is_valid_name(metadata.name, kMaxNameSize)) {
    return make_manifest_error("the bytes {} are not a file name",
                               encode_hex(metadata.name.substr(0, kMaxNameSize)));
  }
  if (metadata.mode > 0777 ||
      metadata.modification_time.value_or(FileTime()).nanoseconds >= kNanosecondsPerSecond) {
    return make_manifest_error("'{}' has a malformed mode or modification time", metadata.name);
  }
  if (metadata.attributes.size() > kMaxAttributeSize) {
    return make_manifest_error("'{}' has over {} bytes of attributes", metadata.name,
                               kMaxAttributeSize);
  }
  const std::string& target = metadata.link_target;
  if ((metadata.type == EntryType::kSymbolicLink) == target.empty() || target.contains('\0') ||
      target.size() > kMaxLinkTargetSize) {
    return make_manifest_error("'{}' has a malformed symbolic link target", metadata.name);
  }
  return {};
}

Totals Entry::get_totals() const { return sum_totals(spans); }

Totals sum_totals(std::span<const Span> spans) {
  Totals sum;
  for (const Span& span : spans) sum += span.totals;
  return sum;
}

Totals sum_totals(std::span<const Entry> entries) {
  Totals sum{.entry_count = entries.size()};
  for (const Entry& entry : entries) sum += entry.get_totals();
  return sum;
}

EncryptedBlock encrypt_index_block(const CipherKey& secret_key, std::span<const Span> spans) {
  wire::ManifestIndex message;
  encode_spans(spans, message);
  return encrypt_block(derive_key(secret_key, "index block"), message.SerializeAsString());
}

EncryptedBlock encrypt_stripe_block(const CipherKey& secret_key, const Stripe& stripe) {
  wire::ManifestStripe message;
  for (const StripeMember& member : stripe.members) {
    const bool is_data = std::cmp_less(message.data_size(), stripe.data_count);
    wire::ManifestChunk& chunk = is_data ? *message.add_data() : *message.add_parity();
    encode_reference(member.chunk, chunk);
    if (is_data) chunk.set_size(member.size);
  }
  message.set_key(stripe.key.to_bytes());
  return encrypt_block(derive_key(secret_key, "stripe block"), message.SerializeAsString());
}

EncryptedBlock encrypt_entry_block(const CipherKey& secret_key, std::span<const Entry> entries) {
  EncryptedBlock block;
  std::vector<size_t> record_sizes;
  for (const Entry& entry : entries) {
    const std::string record = encode_record(entry);
    record_sizes.push_back(record.size());
    block.bytes += record;
  }
  block.key = derive_content_key(derive_key(secret_key, "entry block"), block.bytes);
  char* record = block.bytes.data();
  for (size_t index = 0; index < entries.size(); record += record_sizes[index++]) {
    apply_keystream(derive_record_key(block.key, index), {record, record_sizes[index]}, record);
  }
  return block;
}

Slice get_sole_record(const Slice& block) {
  return {block.chunk, block.offset, block.length, derive_record_key(block.key, 0), block.mirror};
}

Result<std::string_view> get_slice_bytes(const Slice& slice, std::string_view chunk) {
  if (uint64_t{slice.offset} + slice.length <= chunk.size()) {
    return chunk.substr(slice.offset, slice.length);
  }
  return make_manifest_error("a slice of {} bytes at offset {} exceeds its chunk of {} bytes",
                             slice.length, slice.offset, chunk.size());
}

Result<std::vector<Span>> decrypt_index_block(const Slice& block, std::string_view chunk,
                                              EntryType type) {
  ASSIGN_OR_RETURN(const std::string_view bytes, get_slice_bytes(block, chunk));
  ASSIGN_OR_RETURN(const auto message, parse_plaintext<wire::ManifestIndex>(
                                           apply_keystream(block.key, bytes).get_bytes()));
  RETURN_IF_ERROR(check_block_size(bytes.size(), message.spans_size() * kMaxSpanSize));
  return decode_spans(message, block, type);
}

Result<std::vector<Entry>> decrypt_entry_block(const Slice& block, std::string_view chunk) {
  ASSIGN_OR_RETURN(const std::string_view bytes, get_slice_bytes(block, chunk));
  std::vector<Entry> entries;
  Totals sum;
  for (uint32_t offset = 0; offset < bytes.size(); offset += entries.back().record.length) {
    if (offset > kMaxEntryBlockSize || entries.size() == kMaxBlockEntryCount) {
      return make_manifest_error("an entry block exceeds {} bytes or {} entries",
                                 kMaxEntryBlockSize, kMaxBlockEntryCount);
    }
    const CipherKey key = derive_record_key(block.key, entries.size());
    ASSIGN_OR_RETURN(const uint32_t size, decrypt_record_header(key, bytes.substr(offset)));
    ASSIGN_OR_RETURN(
        entries.emplace_back(),
        decrypt_record({block.chunk, block.offset + offset, size, key, block.mirror}, chunk));
    RETURN_IF_ERROR(
        add_checked_totals(sum, sum_totals({&entries.back(), 1}), EntryType::kDirectory));
  }
  return entries;
}

Result<Stripe> decrypt_stripe_block(const Slice& block, std::string_view chunk) {
  ASSIGN_OR_RETURN(const std::string_view bytes, get_slice_bytes(block, chunk));
  ASSIGN_OR_RETURN(const auto message, parse_plaintext<wire::ManifestStripe>(
                                           apply_keystream(block.key, bytes).get_bytes()));
  const auto key = CipherKey::from_bytes(message.key());
  if (!key || message.data().empty() || std::cmp_greater(message.data_size(), kStripeDataCount) ||
      std::cmp_greater(message.parity_size(), kStripeParityCount)) {
    return make_manifest_error("a stripe of {} data and {} parity chunks is malformed",
                               message.data_size(), message.parity_size());
  }
  RETURN_IF_ERROR(check_block_size(
      bytes.size(), (message.data_size() + message.parity_size()) * kMaxStripeMemberSize));
  Stripe stripe{.data_count = static_cast<size_t>(message.data_size()), .key = *key};
  uint32_t parity_size = 0;
  for (const wire::ManifestChunk& member : message.data()) {
    ASSIGN_OR_RETURN(const ChunkReference reference, decode_reference(member));
    stripe.members.push_back({reference, member.size()});
    parity_size = std::max(parity_size, member.size());
  }
  for (const wire::ManifestChunk& member : message.parity()) {
    ASSIGN_OR_RETURN(const ChunkReference reference, decode_reference(member));
    stripe.members.push_back({reference, parity_size});
  }
  return stripe;
}

Result<Entry> decrypt_entry(const Slice& record, std::string_view chunk) {
  ASSIGN_OR_RETURN(Entry entry, decrypt_record(record, chunk));
  if (entry.defect) return std::unexpected(*entry.defect);
  return entry;
}

}  // namespace larkspur
