#pragma once

#include <filesystem>

#include "protocol/state_store.hpp"
#include "storage/bounded_offloader.hpp"

namespace larkspur {

// Keeps each value, with a format version and a checksum, in one file of a directory. A damaged
// value counts as never saved, because a node can derive all of its state again.
class FileStateStore final : public StateStore {
 public:
  // The first save creates `directory`.
  FileStateStore(EventLoop& loop, std::filesystem::path directory)
      : directory_(std::move(directory)), offloader_(loop, 1) {}

  Task<Result<std::string>> load_value(std::string name) override;
  Task<Result<>> save_value(std::string name, std::string value) override;

 private:
  std::filesystem::path directory_;
  storage::BoundedOffloader offloader_;
};

}  // namespace larkspur
