#include "client/s3/object.hpp"

#include "client/archive/tree_update.hpp"
#include "client/gateway/responses.hpp"
#include "common/core/utf8.hpp"
#include "common/protocol/signing.hpp"

namespace larkspur::s3 {
namespace {

// Leaves room for the digest, the checksums and the id of a multipart upload.
constexpr size_t kMaxHeaderSize = kMaxAttributeSize - 320;
constexpr std::array<std::string_view, 6> kStoredHeaderNames = {
    "cache-control",    "content-disposition", "content-encoding",
    "content-language", "content-type",        "expires"};
constexpr std::string_view kReplacementCharacter = "\xEF\xBF\xBD";

// Decoders differ in how many bytes one U+FFFD replaces, so the result has one for each run.
std::string replace_invalid_bytes(std::string_view name) {
  constexpr size_t kMaxCharacterSize = 4;
  std::string text;
  while (!name.empty()) {
    size_t size = 1;
    while (size <= kMaxCharacterSize && !is_utf8(name.substr(0, size))) ++size;
    const bool is_valid = size <= kMaxCharacterSize;
    const std::string_view character = is_valid ? name.substr(0, size) : kReplacementCharacter;
    if (character != kReplacementCharacter || !text.ends_with(character)) text += character;
    name.remove_prefix(is_valid ? size : 1);
  }
  return text;
}

Task<Outcome<std::optional<Entry>>> find_decoded_child(ArchiveReader& reader,
                                                       const Entry& directory, std::string name) {
  CO_ASSIGN_OR_RETURN(std::optional<Entry> match,
                      co_await find_exact_child(reader, directory, name));
  if (match || !name.contains(kReplacementCharacter) ||
      directory.metadata.type != EntryType::kDirectory)
    co_return match;
  const std::string expected_name = replace_invalid_bytes(name);
  for (DirectoryCursor cursor(reader, directory);;) {
    CO_ASSIGN_OR_RETURN(const std::optional<Entry> child, co_await cursor.read_next());
    if (!child) co_return match;
    const std::string& child_name = child->metadata.name;
    if (is_utf8(child_name) || replace_invalid_bytes(child_name) != expected_name) continue;
    if (match) {
      co_return make_failure(
          kInvalidRequest,
          "'{}' stands for several names that are not UTF-8; rename them with `larkspur mv`", name);
    }
    match = child;
  }
}

}  // namespace

Outcome<ObjectKey> ObjectKey::from_text(std::string_view text) {
  const bool is_directory = text.ends_with('/');
  std::vector<std::string> names =
      split_text(text.substr(0, text.size() - (is_directory ? 1 : 0)), '/');
  if (names.empty() || names.size() > kMaxTreeDepth ||
      !std::ranges::all_of(names,
                           [](const auto& name) { return is_valid_name(name, kMaxNameSize); })) {
    return make_failure(kInvalidArgument,
                        "a key is a path of at most {} names, none of which is empty, '.' or '..'",
                        kMaxTreeDepth);
  }
  return ObjectKey{std::move(names), is_directory};
}

bool is_object(const Entry& entry) {
  if (entry.metadata.type != EntryType::kDirectory) return entry.metadata.type == EntryType::kFile;
  return !entry.metadata.attributes.empty() || entry.spans.empty();
}

Task<Outcome<Entry>> open_object(ArchiveReader& reader, Entry root, std::string key) {
  if (root.metadata.type == EntryType::kFile && root.metadata.name == key) co_return root;
  const Outcome<ObjectKey> path = ObjectKey::from_text(key);
  std::optional<Entry> entry;
  if (path) entry = std::move(root);
  for (size_t index = 0; entry && index < path->names.size(); ++index) {
    CO_ASSIGN_OR_RETURN(entry, co_await find_exact_child(reader, *entry, path->names[index]));
  }
  if (entry && is_object(*entry) &&
      path->is_directory == (entry->metadata.type == EntryType::kDirectory))
    co_return *std::move(entry);
  co_return make_failure(kNoSuchKey, "the bucket has no key '{}'", key);
}

bool has_replacement_character(std::string_view key) { return key.contains(kReplacementCharacter); }

Task<Outcome<std::optional<std::string>>> find_undecodable_key(ArchiveReader& reader, Entry root,
                                                               std::string key) {
  const Outcome<ObjectKey> path = ObjectKey::from_text(key);
  if (!path || !has_replacement_character(key)) co_return std::nullopt;
  std::optional<Entry> entry = std::move(root);
  std::vector<std::string> names;
  for (const std::string& name : path->names) {
    CO_ASSIGN_OR_RETURN(entry, co_await find_decoded_child(reader, *entry, name));
    if (!entry) co_return std::nullopt;
    names.push_back(entry->metadata.name);
  }
  if (names == path->names) co_return std::nullopt;
  co_return join_path(names) + (path->is_directory ? "/" : "");
}

bool is_stored_header(std::string_view name) {
  return name.starts_with("x-amz-meta-") || std::ranges::count(kStoredHeaderNames, name) > 0;
}

Outcome<wire::EntryAttributes> collect_attributes(const Request& request) {
  constexpr std::string_view kTransportEncoding = "aws-chunked";
  wire::EntryAttributes attributes;
  for (auto [name, value] : request.headers) {
    if (const size_t index = value.find(kTransportEncoding);
        name == "content-encoding" && index != value.npos) {
      value.erase(index, kTransportEncoding.size());
      value.erase(value.find_last_not_of(", ") + 1).erase(0, value.find_first_not_of(", "));
      if (value.empty()) continue;
    }
    if (is_stored_header(name)) add_header(attributes, name, value);
  }
  if (attributes.ByteSizeLong() <= kMaxHeaderSize) return attributes;
  return make_failure(kMetadataTooLarge, "the metadata takes {} bytes, but the limit is {}",
                      attributes.ByteSizeLong(), kMaxHeaderSize);
}

void add_header(wire::EntryAttributes& attributes, const std::string& name,
                const std::string& value) {
  wire::EntryAttributes::Header& header = *attributes.add_headers();
  header.set_name(name);
  header.set_value(value);
}

wire::EntryAttributes read_attributes(const Entry& entry) {
  return parse_message<wire::EntryAttributes>(entry.metadata.attributes)
      .value_or(wire::EntryAttributes());
}

Metadata make_metadata(const ObjectKey& key, const wire::EntryAttributes& attributes,
                       int64_t unix_time_s) {
  return {.name = key.names.back(),
          .type = key.is_directory ? EntryType::kDirectory : EntryType::kFile,
          .mode = key.is_directory ? 0755U : 0644U,
          .modification_time = FileTime{unix_time_s},
          .attributes = attributes.SerializeAsString()};
}

std::string format_entity_tag(std::string_view md5, uint32_t part_count) {
  return fmt::format("\"{}{}\"", encode_hex(md5),
                     part_count > 0 ? fmt::format("-{}", part_count) : "");
}

std::string compute_entity_tag(const Entry& entry) {
  const wire::EntryAttributes attributes = read_attributes(entry);
  if (!attributes.md5().empty())
    return format_entity_tag(attributes.md5(), attributes.part_count());
  return format_entity_tag(gateway::compute_content_digest(entry), 1);
}

int64_t get_modification_time_s(const Entry& entry) {
  return std::max<int64_t>(entry.metadata.modification_time.value_or(FileTime()).seconds, 0);
}

std::string quote_entity_tag(const std::string& text) {
  return text.empty() || text == "*" || text.contains('"') ? text : '"' + text + '"';
}

Outcome<WriteCondition> WriteCondition::from_request(const Request& request) {
  const std::string excluded_tag = request.get_header("if-none-match");
  if (!excluded_tag.empty() && excluded_tag != "*")
    return make_failure(kNotImplemented, "a change supports only 'If-None-Match: *'");
  return WriteCondition{quote_entity_tag(request.get_header("if-match")), !excluded_tag.empty()};
}

Outcome<> WriteCondition::check_object(const Entry* object) const {
  if (requires_absence && object != nullptr)
    return make_failure(kPreconditionFailed, "the key exists");
  if (entity_tag.empty()) return {};
  if (object == nullptr) return make_failure(kNoSuchKey, "the key of If-Match does not exist");
  if (http::matches_entity_tag(entity_tag, compute_entity_tag(*object),
                               http::TagComparison::kStrong))
    return {};
  return make_failure(kPreconditionFailed, "the object's ETag is not {}", entity_tag);
}

}  // namespace larkspur::s3
