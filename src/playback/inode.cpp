#include "playback/inode.hpp"

#include "core/hash.hpp"

namespace larkspur::playback {

InodePtr make_child_inode(const InodePtr& parent, Entry entry) {
  const Digest hash = compute_sha256({encode_big_endian(parent->number), entry.metadata.name});
  return std::make_shared<Inode>(hash.get_prefix(), std::move(entry), parent, parent->depth + 1);
}

}  // namespace larkspur::playback
