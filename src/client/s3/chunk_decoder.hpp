#pragma once

#include "client/s3/hasher.hpp"
#include "client/s3/signature.hpp"

namespace larkspur::s3 {

// Decodes the content encoding aws-chunked. A line, and all trailers together, have at most 4 KiB.
class ChunkDecoder {
 public:
  // Without `signatures`, the chunks have none.
  explicit ChunkDecoder(std::optional<SignatureChain> signatures)
      : signatures_(std::move(signatures)) {}

  // Appends the data in `input` to `output`. It is authentic only once finish_input has succeeded.
  Outcome<> decode_bytes(std::string_view input, std::string& output);
  // Returns the trailers, by their lower-case names.
  Outcome<std::map<std::string, std::string>> finish_input();

 private:
  enum class State { kSize, kData, kDataEnd, kTrailers };

  Outcome<> parse_line();
  Outcome<> verify_chunk();

  std::optional<SignatureChain> signatures_;
  State state_ = State::kSize;
  std::string text_;  // The incomplete line, or the trailers.
  uint64_t remaining_size_ = 0;
  std::string signature_;
  std::shared_ptr<Hasher> hasher_;
};

}  // namespace larkspur::s3
