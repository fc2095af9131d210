#include "common/protocol/band_mask.hpp"

#include <algorithm>

namespace larkspur {
namespace {

constexpr size_t kWordSize = sizeof(uint64_t);
constexpr size_t kMaxHighByteCount = sizeof(BandMask::Words) - kWordSize;

}  // namespace

Result<BandMask> BandMask::decode(uint64_t low_word, std::string_view high_bytes) {
  if (high_bytes.size() > kMaxHighByteCount) {
    return make_error(ErrorCode::kProtocolError, "a band mask has {} high bytes, limit is {}",
                      high_bytes.size(), kMaxHighByteCount);
  }
  BandMask mask(low_word);
  for (size_t index = 0; index < high_bytes.size(); ++index) {
    mask.words_.at(1 + index / kWordSize) |= uint64_t{static_cast<uint8_t>(high_bytes[index])}
                                             << index % kWordSize * 8;
  }
  return mask;
}

std::string BandMask::encode_high_bytes() const {
  std::string bytes;
  for (int band = kWordBitCount; band < get_width(); band += 8)
    bytes += static_cast<char>(words_.at(band / kWordBitCount) >> band % kWordBitCount);
  return bytes;
}

BandMask make_position_mask(size_t position_count) {
  BandMask mask;
  for (uint64_t& word : mask.words_) {
    const size_t count = std::min<size_t>(position_count, BandMask::kWordBitCount);
    word = count == 0 ? 0 : ~uint64_t{0} >> (BandMask::kWordBitCount - count);
    position_count -= count;
  }
  return mask;
}

}  // namespace larkspur
