#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

// MHL 1.x and ASC MHL, the film industry's records of the hashes of a copied card.
namespace larkspur::mhl {

// First those of ASC MHL, in the order that its schema requires of a file's hashes.
enum class HashFormat { kC4, kMd5, kSha1, kXxh128, kXxh3, kXxh64, kSha256, kSha512, kXxh32 };

inline bool is_in_asc_schema(HashFormat format) { return format <= HashFormat::kXxh64; }

// The hashes of one file in their text form, with hexadecimal digits in lower case.
using Hashes = std::map<HashFormat, std::string>;

// Returns the name of the XML element.
const char* get_format_name(HashFormat format);
// Returns nullopt if the XML element `name` is no supported hash, or `text` is no value of it.
std::optional<Hashes::value_type> parse_hash(std::string_view name, std::string_view text);
// `listed` is from parse_hash, and `computed` from a Hasher.
bool matches_hash(HashFormat format, const std::string& listed, const std::string& computed);

// Computes several hashes in one pass.
class Hasher {
 public:
  // Precedes add_bytes.
  void add_format(HashFormat format);
  void add_bytes(std::string_view bytes);
  Hashes finish_hashes();

  struct Algorithm {
    std::function<void(std::string_view)> add_bytes;
    std::function<std::string()> finish_digest;
  };

 private:
  std::map<HashFormat, Algorithm> algorithms_;
};

std::string compute_hash(HashFormat format, std::string_view bytes);
uint64_t compute_xxh3(std::string_view bytes);

}  // namespace larkspur::mhl
