#include "client/archive/link_target.hpp"

namespace larkspur {
namespace {

// The limit of Linux.
constexpr int kMaxFollowedLinkCount = 40;

class PathResolver {
 public:
  PathResolver(ArchiveReader& reader, Entry root) : reader_(reader), stack_{std::move(root)} {}

  // Continues from the end of the previous path. Returns the size of the resolved prefix.
  Task<Result<size_t>> follow_path(std::string path) {
    if (path.starts_with('/')) stack_.clear();
    size_t resolved_size = 0;
    for (size_t start = 0; start < path.size() && !stack_.empty(); start = resolved_size + 1) {
      const std::string name = path.substr(start, path.find('/', start) - start);
      CO_ASSIGN_OR_RETURN(const bool exists, co_await follow_name(name));
      if (exists) resolved_size = start + name.size();
    }
    co_return resolved_size;
  }

 private:
  Task<Result<bool>> follow_name(std::string name) {
    if (name == "..") stack_.pop_back();
    if (name.empty() || name == "." || name == "..") co_return true;
    CO_ASSIGN_OR_RETURN(auto child, co_await reader_.find_child(stack_.back(), name));
    if (child && child->metadata.type != EntryType::kSymbolicLink) {
      stack_.push_back(*child);
    } else if (child && ++followed_link_count_ <= kMaxFollowedLinkCount) {
      CO_RETURN_IF_ERROR(co_await follow_path(child->metadata.link_target));
    } else {
      stack_.clear();
    }
    co_return child.has_value();
  }

  ArchiveReader& reader_;
  std::vector<Entry> stack_;  // From the root downward. Empty once a path has left the tree.
  int followed_link_count_ = 0;
};

}  // namespace

Task<Result<size_t>> measure_internal_prefix(ArchiveReader& reader, Entry root, TreeEntry link) {
  PathResolver resolver(reader, std::move(root));
  CO_RETURN_IF_ERROR(co_await resolver.follow_path(link.path.substr(0, link.path.rfind('/') + 1)));
  co_return co_await resolver.follow_path(link.entry.metadata.link_target);
}

}  // namespace larkspur
