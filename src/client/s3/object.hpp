#pragma once

#include "client/archive/tree_editor.hpp"
#include "client/s3/request.hpp"
#include "wire/s3.pb.h"

// How the objects of a bucket map to the entries of a project. A key that ends with a slash is a
// directory, which counts as an object if it has attributes or is empty.
namespace larkspur::s3 {

struct ObjectKey {
  // Fails for a key that is not a path.
  static Outcome<ObjectKey> from_text(std::string_view text);

  std::vector<std::string> names;
  bool is_directory = false;
};

bool is_object(const Entry& entry);
// Fails with kNoSuchKey only if the bucket lacks the object.
Task<Outcome<Entry>> open_object(ArchiveReader& reader, Entry root, std::string key);
bool has_replacement_character(std::string_view key);
// Tools replace the bytes of a listed key that are not UTF-8 by U+FFFD. Returns the bucket's key
// that they would turn into `key`, if that is another one. Fails if there are several.
Task<Outcome<std::optional<std::string>>> find_undecodable_key(ArchiveReader& reader, Entry root,
                                                               std::string key);

bool is_stored_header(std::string_view name);
// Returns the headers of `request` that an object keeps.
Outcome<wire::EntryAttributes> collect_attributes(const Request& request);
void add_header(wire::EntryAttributes& attributes, const std::string& name,
                const std::string& value);
wire::EntryAttributes read_attributes(const Entry& entry);
Metadata make_metadata(const ObjectKey& key, const wire::EntryAttributes& attributes,
                       int64_t unix_time_s);

// Both return a quoted tag. Only an MD5 digest of the content lacks a suffix such as "-1".
std::string format_entity_tag(std::string_view md5, uint32_t part_count = 0);
std::string compute_entity_tag(const Entry& entry);
int64_t get_modification_time_s(const Entry& entry);

// The If-Match and If-None-Match headers of a change.
struct WriteCondition {
  static Outcome<WriteCondition> from_request(const Request& request);
  // `object` is null if the key is absent.
  Outcome<> check_object(const Entry* object) const;

  std::string entity_tag{};
  bool requires_absence = false;
};

// Adds the quotes that some clients omit.
std::string quote_entity_tag(const std::string& text);

}  // namespace larkspur::s3
