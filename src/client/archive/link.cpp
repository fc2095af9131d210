#include "client/archive/link.hpp"

#include <fmt/format.h>

#include <ranges>

#include "client/archive/word_codec.hpp"

namespace larkspur {
namespace {

constexpr size_t kKeyOffset = ChunkAddress::kSize;
constexpr size_t kRangeOffset = kKeyOffset + CipherKey::kSize;
constexpr size_t kVariantOffset = kRangeOffset + sizeof(uint32_t) + sizeof(uint16_t);
constexpr size_t kMirrorOffset = kVariantOffset + 1;
// Version 2 appends the mirror.
constexpr WordCodec kLinkCodec{"link",
                               "lark",
                               {kMirrorOffset, kMirrorOffset + ChunkAddress::kSize + 1},
                               ErrorCode::kInvalidLink};

}  // namespace

Result<Link> Link::from_text(std::string_view text) {
  ASSIGN_OR_RETURN(const std::string bytes, kLinkCodec.decode(text));
  Slice record{.chunk = {*ChunkAddress::from_bytes(bytes.substr(0, ChunkAddress::kSize)),
                         decode_big_endian<uint8_t>(&bytes[kVariantOffset])},
               .offset = decode_big_endian<uint32_t>(&bytes[kRangeOffset]),
               .length = decode_big_endian<uint16_t>(&bytes[kRangeOffset + sizeof(uint32_t)]),
               .key = *CipherKey::from_bytes(bytes.substr(kKeyOffset, CipherKey::kSize))};
  if (const auto address =
          ChunkAddress::from_bytes(bytes.substr(kMirrorOffset, ChunkAddress::kSize))) {
    record.mirror = {*address, decode_big_endian<uint8_t>(&bytes.back())};
  }
  return Link{record};
}

std::string Link::to_text() const {
  std::string bytes = record.chunk.address.to_bytes() + record.key.to_bytes() +
                      encode_big_endian(record.offset) +
                      encode_big_endian(static_cast<uint16_t>(record.length)) +
                      encode_big_endian(record.chunk.variant);
  if (record.mirror) {
    bytes += record.mirror->address.to_bytes() + encode_big_endian(record.mirror->variant);
  }
  return kLinkCodec.encode(bytes);
}

Result<LinkPath> LinkPath::from_text(std::string_view text) {
  const size_t separator = text.find('/');
  ASSIGN_OR_RETURN(const Link link, Link::from_text(text.substr(0, separator)));
  return LinkPath{link, separator == text.npos ? "" : std::string(text.substr(separator + 1))};
}

std::vector<std::string> split_path(std::string_view path) {
  std::vector<std::string> names;
  for (const auto name : std::views::split(path, '/')) names.emplace_back(name.begin(), name.end());
  std::erase_if(names, [](const std::string& name) { return name.empty() || name == "."; });
  return names;
}

std::string join_path(std::span<const std::string> names) {
  return fmt::to_string(fmt::join(names, "/"));
}

std::string find_common_path(std::string_view left, std::string_view right) {
  std::vector<std::string> names = split_path(left);
  const std::vector<std::string> other_names = split_path(right);
  names.erase(std::ranges::mismatch(names, other_names).in1, names.end());
  return join_path(names);
}

bool is_within_path(std::string_view path, std::string_view directory) {
  return split_path(find_common_path(path, directory)) == split_path(directory);
}

}  // namespace larkspur
