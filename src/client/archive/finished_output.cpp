#include "client/archive/finished_output.hpp"

#include "client/archive/output_name.hpp"
#include "client/archive/staging_area.hpp"
#include "client/archive/system_files.hpp"
#include "common/core/async.hpp"
#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

// Matches the entries of a tree, in walk order, with those on the disk. Blocks.
class OutputMatcher {
 public:
  OutputMatcher(fs::path root, std::string added_name)
      : root_(std::move(root)), added_name_(std::move(added_name)) {}

  bool match_entry(const TreeEntry& item) {
    if (!leave_directories(item.depth)) return false;
    const Metadata& metadata = item.entry.metadata;
    const std::optional<fs::path> path = item.depth == 0 ? root_ : take_path(metadata.name);
    // The drive may be unable to keep a symbolic link.
    if (metadata.type == EntryType::kSymbolicLink) return true;
    if (!path) return false;
    const auto status = platform::get_status(*path, platform::FollowLink::kNo);
    if (!status) return false;
    if (metadata.type == EntryType::kFile) {
      return status->type == platform::FileType::kRegular &&
             (status->size == item.entry.get_totals().size || is_in_added_directory());
    }
    return (item.depth == 0 || status->type == platform::FileType::kDirectory) &&
           enter_directory(*path);
  }

  // Returns false if a directory at `depth` or below has an entry that the tree lacks.
  bool leave_directories(size_t depth) {
    const auto is_foreign = [&](const auto& item) {
      return !is_system_name(item.first) && !may_be_system_metadata(item.first) &&
             item.first != added_name_ && !(stack_.size() == 1 && is_ownerless_staging(item.first));
    };
    for (; stack_.size() > depth; stack_.pop_back()) {
      if (!is_in_added_directory() && std::ranges::any_of(stack_.back().names, is_foreign))
        return false;
    }
    return true;
  }

 private:
  struct Directory {
    fs::path path;
    // Those that are not matched yet, by their Normalization Form C.
    std::multimap<std::string, std::string> names{};
  };

  // A restore was killed while it removed its staging directory.
  bool is_ownerless_staging(const std::string& name) const {
    return name == kStagingDirectoryName && !has_unfinished_restore(root_);
  }

  bool is_in_added_directory() const {
    return stack_.size() > 1 && stack_.back().path.filename() == added_name_;
  }

  bool enter_directory(const fs::path& path) {
    const auto directory = platform::open_file(path, FileAccess::kDirectory);
    if (!directory) return false;
    const auto names = platform::list_names(*directory);
    if (!names) return false;
    stack_.push_back({path});
    for (const std::string& name : *names)
      stack_.back().names.emplace(normalize_unicode(name), name);
    return true;
  }

  std::optional<fs::path> take_path(const std::string& manifest_name) {
    Directory& directory = stack_.back();
    for (const std::string& name : list_output_paths(manifest_name)) {
      if (const auto item = directory.names.extract(normalize_unicode(name)))
        return directory.path / item.mapped();
    }
    return std::nullopt;
  }

  fs::path root_;
  std::string added_name_;
  std::vector<Directory> stack_;
};

}  // namespace

Task<Result<bool>> is_finished_output(ArchiveReader& reader, Entry root, fs::path output_path,
                                      const RestoreOptions& options) {
  const auto matcher = std::make_shared<OutputMatcher>(std::move(output_path), options.added_name);
  for (SelectionCursor cursor(reader, root, options.included);;) {
    CO_ASSIGN_OR_RETURN(auto item, co_await cursor.read_next());
    if (!item) co_return matcher->leave_directories(0);
    auto match = [matcher, item = *std::move(item)] { return matcher->match_entry(item); };
    if (!co_await run_offloaded(reader.get_loop(), WorkKind::kBlockingIo, std::move(match)))
      co_return false;
  }
}

}  // namespace larkspur
