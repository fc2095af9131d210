#pragma once

#include <filesystem>
#include <vector>

#include "client/mhl/hasher.hpp"
#include "common/core/result.hpp"

// The XML documents of MHL 1.x and ASC MHL.
namespace larkspur::mhl {

// About three million files.
inline constexpr size_t kMaxDocumentSize = size_t{1} << 30;

// What a list states about the content of one file.
struct FileRecord {
  std::optional<uint64_t> size{};
  Hashes hashes{};  // Without those that failed their verification.
  // Why the content cannot be checked, such as "has an unsupported or malformed <crc32>". Empty
  // also if the list states that it has only the size.
  std::string defect{};
};

struct ListedFile {
  std::string path;  // As the list spells it, without empty and "." components.
  std::string previous_path{};
  FileRecord record{};
  bool has_failed = false;  // Its writer has found that the file differs from an earlier record.
  bool has_verified_unsupported_hash = false;
};

// A generation, as a chain file or another generation names it.
struct ListReference {
  std::string path;
  FileRecord record;
};

// A list of MHL 1.x, or one generation of ASC MHL.
struct HashList {
  std::vector<ListedFile> files;
  std::vector<ListReference> references;
  std::vector<std::string> ignore_patterns;
};

// Follows no symbolic link. Returns kNotChecked for more than kMaxDocumentSize bytes. Blocks.
Result<std::string> read_document(const std::filesystem::path& path);

// Both return kCorruptData, with `path` in the message, if `text` is no such document.
Result<HashList> parse_hash_list(const std::filesystem::path& path, std::string_view text);
Result<std::vector<ListReference>> parse_chain(const std::filesystem::path& path,
                                               std::string_view text);

std::unexpected<Error> make_document_error(const std::filesystem::path& path,
                                           std::string_view problem,
                                           ErrorCode code = ErrorCode::kCorruptData);

}  // namespace larkspur::mhl
