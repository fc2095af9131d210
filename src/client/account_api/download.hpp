#pragma once

#include "client/archive/check_result.hpp"
#include "client/archive/restore.hpp"
#include "client/mhl/tree_records.hpp"

// The arguments and results of Account::download_tree.
namespace larkspur {

struct DownloadOptions {
  std::string output_path;
  bool is_update = false;
  std::vector<std::string> included;
  bool writes_mhl = false;
  bool trusts_cache = false;
  // Precedes the last step, after which a cancelled download could not be resumed.
  std::function<void()> on_commit = [] {};
  ArchiveReader* reader = nullptr;  // Replaces the job's reader, such as by one with a cache.
};

// The check of the output against its MHL lists, and the generation that records it.
struct MhlGeneration {
  std::filesystem::path path;
  mhl::MatchCounts counts{};
  CheckFindings findings{};
};

struct Download {
  RestoreResult restored;
  uint64_t size = 0;
  std::optional<MhlGeneration> mhl_generation;
  Result<> check_result;  // Fails if the restored files may differ from the upload or its lists.
};

}  // namespace larkspur
