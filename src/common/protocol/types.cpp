#include "common/protocol/types.hpp"

#include "common/core/hash.hpp"
#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

constexpr size_t kChecksumSize = 4;

std::string compute_checksum(const PublicKey& key) {
  return compute_sha256({key.get_view()}).to_bytes().substr(0, kChecksumSize);
}

}  // namespace

ChunkAddress compute_chunk_address(std::string_view stored_bytes) {
  return {compute_sha256({stored_bytes}).bytes};
}

Result<AccountId> AccountId::from_text(std::string_view text) {
  const auto bytes = decode_hex(clean_pasted_token(text));
  if (!bytes || bytes->size() != PublicKey::kSize + kChecksumSize) {
    return make_error(ErrorCode::kInvalidArgument, "account '{}' is not {} hexadecimal digits",
                      text, 2 * (PublicKey::kSize + kChecksumSize));
  }
  const PublicKey key = *PublicKey::from_bytes(bytes->substr(0, PublicKey::kSize));
  if (!bytes->ends_with(compute_checksum(key))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "account '{}' has a wrong checksum; check it for a typing error", text);
  }
  return AccountId{key};
}

std::string AccountId::to_text() const { return key.to_hex() + encode_hex(compute_checksum(key)); }

}  // namespace larkspur
