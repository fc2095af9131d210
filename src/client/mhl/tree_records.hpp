#pragma once

#include <span>

#include "client/archive/check_result.hpp"
#include "client/archive/source.hpp"
#include "client/mhl/file_index.hpp"
#include "client/mhl/history.hpp"
#include "client/mhl/outer_lists.hpp"

namespace larkspur::mhl {

struct HashedFile {
  uint64_t size = 0;
  int64_t modification_time_s = 0;
  Hashes hashes{};
};
// By path.
using HashedFiles = std::map<std::string, HashedFile>;

// The files that have passed the check against their records.
struct MatchCounts {
  uint64_t verified_count = 0;
  uint64_t size_only_count = 0;  // Their lists state that they have no hash.
};

// kDrive adds the lists above the tree; see read_outer_lists.
enum class ListScope { kTree, kDrive };

// What the ASC MHL histories and the other MHL lists at any depth of a tree record about its files.
// Paths are relative to the root of the tree.
class TreeRecords {
 public:
  // Fails if a history is unreadable. With patterns in `included`, only the files that match are
  // expected in the tree.
  static Task<Result<TreeRecords>> read_tree(EventLoop& loop, const SourceSnapshot& source,
                                             ListScope scope, PathPatterns included = {});

  bool has_lists() const { return has_lists_; }
  // By the prefix that the paths of a history's files have in the tree, such as "" or "A001/".
  // History::files is empty.
  const std::map<std::string, History>& get_histories() const { return histories_; }
  std::vector<HashFormat> list_formats(const std::string& path) const;
  bool has_records(const std::string& path) const { return records_.contains(path); }
  bool is_in_history(const std::string& path) const;

  // Passes a file without records. `file` has the hashes of list_formats.
  CheckResult check_file(const std::string& path, const HashedFile& file) const;
  // Also adds the listed files and nested histories that the tree neither has nor excludes, and the
  // lists that could not be used.
  MatchCounts check_files(const HashedFiles& files, CheckFindings& findings) const;
  // Returns the referenced generations that are absent from a history that has others, and makes
  // check_files omit them.
  std::vector<std::string> dismiss_absent_generations();

 private:
  struct List {
    std::string description;  // Such as "the MHL list 'A001.mhl'".
    bool is_history = false;
    // Its paths are not relative to its directory, so it may describe other files of those names.
    bool has_inferred_mapping = false;
  };
  struct Record : FileRecord {
    size_t list_index = 0;
  };
  struct AbsentFile {
    std::string path;
    size_t list_index = 0;
  };
  struct FileCheck {
    CheckResult result = CheckResult::kPassed;
    std::string reason{};
  };

  void add_history(const FileIndex& index, const std::string& prefix, History history);
  void add_references(const FileIndex& index, std::span<const OuterList> outer_lists);
  void add_list(const FileIndex& index, const std::string& list_path, HashList list);
  void add_deleted_list(const FileIndex& index, const std::string& list_path, HashList list);
  void add_outer_list(const FileIndex& index, OuterList list);
  // Both add to the last of `lists_`.
  void add_mapped_files(const FileIndex& index, const std::string& list_path, HashList list);
  void add_record(const FileIndex& index, const std::string& prefix, const std::string& listed_path,
                  FileRecord record);
  bool is_expected(const std::string& path, const FileRecord& record) const;

  std::span<const Record> list_records(const std::string& path) const;
  FileCheck check_record(const Record& record, const HashedFile& file) const;
  // A difference from a list for which `is_applicable` is false is no evidence of damage.
  FileCheck check_records(std::span<const Record> records, const HashedFile& file,
                          const std::function<bool(size_t list_index)>& is_applicable) const;
  std::vector<bool> find_applicable_lists(const HashedFiles& files) const;

  PathPatterns excluded_;
  PathPatterns included_;
  bool has_lists_ = false;
  std::map<std::string, History> histories_;
  std::vector<List> lists_;
  std::map<std::string, std::vector<Record>> records_;
  std::vector<AbsentFile> absent_files_;
  std::map<std::string, std::string> unusable_lists_;  // The reasons, by path.
};

}  // namespace larkspur::mhl
