#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

// ASC MHL version 2, the film industry's record of the hashes of a copied card.
namespace larkspur::mhl {

// In the order that the schema requires of a file's hashes.
enum class HashFormat { kC4, kMd5, kSha1, kXxh128, kXxh3, kXxh64 };

// The hashes of one file in their text form, with hexadecimal digits in lower case.
using Hashes = std::map<HashFormat, std::string>;

// Returns the name of the XML element.
const char* get_format_name(HashFormat format);
std::optional<HashFormat> find_format(std::string_view name);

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

}  // namespace larkspur::mhl
