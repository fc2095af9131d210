#include "client/source_upload/evidence_dictionary.hpp"

#include <map>

namespace larkspur {
namespace {

// No Protocol Buffers message starts with this byte.
constexpr char kMarker = '\0';
constexpr size_t kMaxLiteralSize = 255;
constexpr int kNumberBitCount = 24;
constexpr uint32_t kMaxNumber = (1U << kNumberBitCount) - 1;
constexpr uint32_t kNoWord = 0;
// The number of a word in the dictionary is its id plus this.
constexpr uint32_t kAddressNumber = 1;

Result<int64_t> intern_word(sqlite::Database& database, std::string_view word) {
  ASSIGN_OR_RETURN(auto id, database.query_integer("SELECT id FROM dictionary WHERE word = ?",
                                                   {sqlite::Blob{word}}));
  if (!id) {
    ASSIGN_OR_RETURN(id,
                     database.query_integer("INSERT INTO dictionary (word) VALUES (?) RETURNING id",
                                            {sqlite::Blob{word}}));
  }
  return *id + kAddressNumber;
}

void append_tokens(std::string& output, std::string_view literal, uint32_t number) {
  do {
    const std::string_view part = literal.substr(0, kMaxLiteralSize);
    literal.remove_prefix(part.size());
    output += encode_big_endian(static_cast<uint32_t>(part.size() << kNumberBitCount) |
                                (literal.empty() ? number : kNoWord));
    output += part;
  } while (!literal.empty());
}

}  // namespace

Result<std::string> compress_evidence(sqlite::Database& database, const ChunkAddress& address,
                                      std::string_view bytes, const std::set<std::string>& words) {
  if (bytes.empty()) return "";
  struct Match {
    size_t size;
    uint32_t number;
  };
  std::map<size_t, Match> matches;  // By offset.
  const auto add_matches = [&](std::string_view word, uint32_t number) {
    for (size_t offset = bytes.find(word); offset != bytes.npos;
         offset = bytes.find(word, offset + word.size())) {
      matches.emplace(offset, Match{word.size(), number});
    }
  };
  add_matches(address.get_view(), kAddressNumber);
  for (const std::string& word : words) {
    if (word.empty()) continue;
    ASSIGN_OR_RETURN(const int64_t number, intern_word(database, word));
    if (number <= kMaxNumber) add_matches(word, number);
  }

  std::string output(1, kMarker);
  size_t end_offset = 0;
  for (const auto& [offset, match] : matches) {
    if (offset < end_offset) continue;
    append_tokens(output, bytes.substr(end_offset, offset - end_offset), match.number);
    end_offset = offset + match.size;
  }
  append_tokens(output, bytes.substr(end_offset), kNoWord);
  return output;
}

Result<std::string> expand_evidence(sqlite::Database& database, const ChunkAddress& address,
                                    std::string_view stored) {
  if (!stored.starts_with(kMarker)) return std::string(stored);
  stored.remove_prefix(1);
  std::string bytes;
  while (stored.size() >= sizeof(uint32_t)) {
    const auto header = decode_big_endian<uint32_t>(stored.data());
    const size_t literal_size = header >> kNumberBitCount;
    const uint32_t number = header & kMaxNumber;
    std::string word = number == kAddressNumber ? address.to_bytes() : "";
    if (number > kAddressNumber) {
      RETURN_IF_ERROR(database.for_each_row(
          "SELECT word FROM dictionary WHERE id = ?", {number - kAddressNumber},
          [&](const sqlite::Row& row) { word = row.get_bytes(0); }));
    }
    if (stored.size() < sizeof(header) + literal_size || (number != kNoWord && word.empty())) break;
    bytes.append(stored.substr(sizeof(header), literal_size)).append(word);
    stored.remove_prefix(sizeof(header) + literal_size);
  }
  if (stored.empty()) return bytes;
  return make_error(ErrorCode::kCorruptData,
                    "the stored receipts of chunk {} cannot be decompressed", address.to_hex());
}

}  // namespace larkspur
