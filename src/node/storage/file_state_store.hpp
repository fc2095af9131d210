#pragma once

#include <filesystem>

#include "common/protocol/state_store.hpp"
#include "node/storage/bounded_offloader.hpp"
#include "node/storage/pinned_directory.hpp"

namespace larkspur {

// Keeps each value, with a format version and a checksum, in one file of a directory. A damaged
// value counts as never saved, because a node can derive all of its state again.
class FileStateStore final : public StateStore {
 public:
  // The first save creates the directory `name` in `parent`.
  FileStateStore(EventLoop& loop, storage::PinnedDirectory parent, std::string_view name)
      : parent_(std::move(parent)), directory_(parent_.get_path() / name), offloader_(loop, 1) {}

  Task<Result<std::string>> load_value(std::string name) override;
  Task<Result<>> save_value(std::string name, std::string value) override;

 private:
  storage::PinnedDirectory parent_;
  std::filesystem::path directory_;
  storage::BoundedOffloader offloader_;
};

}  // namespace larkspur
