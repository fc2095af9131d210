#pragma once

#include <memory>

#include "archive/reader.hpp"

namespace larkspur::mount {

struct Inode;
using InodePtr = std::shared_ptr<const Inode>;

struct Inode {
  // A hash of the path, so it stays the same after the kernel has forgotten the inode.
  uint64_t number = 0;
  Entry entry;
  InodePtr parent;  // Null for the root.
};

InodePtr make_child_inode(const InodePtr& parent, Entry entry);

}  // namespace larkspur::mount
