#include "client/playback/inode.hpp"

#include "common/core/hash.hpp"

namespace larkspur::playback {
namespace {

std::string encode_version(const Entry& entry) {
  const Metadata& metadata = entry.metadata;
  if (metadata.type == EntryType::kDirectory) return "";
  const FileTime time = metadata.modification_time.value_or(FileTime{});
  std::string bytes =
      fmt::format("{} {} {} {} {}", std::to_underlying(metadata.type), metadata.mode, time.seconds,
                  time.nanoseconds, metadata.link_target);
  for (const Span& span : entry.spans) {
    bytes += span.slice.chunk.address.to_bytes() + span.slice.key.to_bytes() +
             encode_big_endian(span.slice.offset) + encode_big_endian(span.totals.size);
  }
  return bytes;
}

}  // namespace

InodePtr make_child_inode(const InodePtr& parent, Entry entry) {
  const Digest hash = compute_sha256(
      {encode_big_endian(parent->number), entry.metadata.name, "/", encode_version(entry)});
  return std::make_shared<Inode>(hash.get_prefix(), std::move(entry), parent, parent->depth + 1);
}

}  // namespace larkspur::playback
