#pragma once

#include <filesystem>

#include "client/archive/reader.hpp"
#include "common/transport/asio_loop.hpp"

namespace larkspur {

struct MountOptions {
  std::filesystem::path directory;
  bool allows_other_users = false;
  // For a tree that can change: returns its present root.
  std::function<Task<Result<Entry>>()> load_root{};
};

// Serves `root` as a read-only file system on an empty directory, which it creates if necessary.
// Returns when another program unmounts it. Cancelling the Task unmounts it.
Task<Result<>> serve_mount(AsioLoop& loop, ArchiveReader& reader, Entry root, MountOptions options);

}  // namespace larkspur
