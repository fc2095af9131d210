#pragma once

#include <memory>

#include "client/archive/reader.hpp"

namespace larkspur::playback {

struct Inode;
using InodePtr = std::shared_ptr<const Inode>;

// An entry with the path by which a reader has reached it.
struct Inode {
  // A hash of the path, and of a file's content. So each lookup gives the same number, but a file
  // that has replaced another gets none of its cached bytes.
  uint64_t number = 0;
  Entry entry;
  InodePtr parent;  // Null for the root.
  size_t depth = 0;
};

InodePtr make_child_inode(const InodePtr& parent, Entry entry);

}  // namespace larkspur::playback
