#pragma once

#include <filesystem>
#include <vector>

#include "client/mhl/hash_list.hpp"

namespace larkspur::mhl {

inline constexpr const char* kHistoryDirectoryName = "ascmhl";
inline constexpr const char* kChainFileName = "ascmhl_chain.xml";

// A manifest file of a history.
struct Generation {
  uint64_t sequence = 0;
  std::string path;
  std::string c4;  // Of the file.
};

// What the subdirectory "ascmhl" of `root` records about the files below `root`.
struct History {
  std::filesystem::path root;
  std::vector<Generation> generations{};
  // The earliest size, and hash in each format, that did not fail, by path as the generations spell
  // it.
  std::map<std::string, FileRecord> files{};
  // Those of the latest generation that has any, in the syntax of gitignore.
  std::vector<std::string> ignore_patterns{};
  // The generations of nested histories that any generation refers to, with paths below `root`.
  std::vector<ListReference> references{};
};

// Returns whether a file of this name is a generation or a list of MHL 1.x.
bool has_list_name(std::string_view name);

// Returns kCorruptData if a generation is malformed, or is not the one that the chain file names,
// and if there is no chain file. Follows no symbolic link. Blocks.
Result<History> read_history(const std::filesystem::path& root);

// `path` is relative, with '/' as its separator.
bool is_chain_path(const std::string& path);
// Returns whether both are chain files, and `chain` names every generation of `earlier_chain`.
bool extends_chain(std::string_view chain, std::string_view earlier_chain);

}  // namespace larkspur::mhl
