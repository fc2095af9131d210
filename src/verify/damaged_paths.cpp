#include "verify/damaged_paths.hpp"

#include <numeric>

#include "catalog/edit_history.hpp"
#include "core/unicode.hpp"

namespace larkspur {
namespace {

// A team's members drop a verdict of over 600 bytes, which include its time.
constexpr size_t kMaxVerdictSize = 580;

// Replaces the deepest paths by their parents.
DamagedPaths shorten_paths(const DamagedPaths& paths) {
  size_t max_depth = 0;
  for (const std::string& path : paths) max_depth = std::max(max_depth, split_path(path).size());
  DamagedPaths shortened;
  for (const std::string& path : paths) {
    std::vector<std::string> names = split_path(path);
    names.resize(std::min(names.size(), max_depth - 1));
    shortened.insert(join_path(names));
  }
  return shortened;
}

}  // namespace

std::string follow_moves(const CatalogIndex& index, const LinkPath& location) {
  const Result<std::string> path = find_present_path(index, location, /*ignores_removals=*/true);
  return normalize_unicode(join_path(split_path(path.value_or(""))));
}

DamagedPaths read_damaged_paths(const CatalogIndex& index, const wire::Verdict& verdict) {
  if (verdict.result() != "damaged") return {};
  const Result<Link> link = Link::from_text(verdict.link());
  if (!link || !index.find_link(verdict.link()) || verdict.damaged_paths().empty())
    return {normalize_unicode(join_path(split_path(verdict.path())))};
  DamagedPaths paths;
  for (const std::string& path : verdict.damaged_paths())
    paths.insert(follow_moves(index, {*link, path}));
  return paths;
}

wire::Verdict make_damaged_verdict(const std::string& link, const std::string& verified_path,
                                   DamagedPaths paths) {
  wire::Verdict verdict;
  verdict.set_result("damaged");
  verdict.set_link(link);
  for (;; paths = shorten_paths(paths)) {
    verdict.set_path(std::accumulate(paths.begin(), paths.end(), verified_path, find_common_path));
    verdict.mutable_damaged_paths()->Assign(paths.begin(), paths.end());
    if (verdict.ByteSizeLong() <= kMaxVerdictSize || paths.rbegin()->empty()) return verdict;
  }
}

wire::Verdict merge_damage(const CatalogIndex& index, const std::string& link,
                           const wire::Verdict& verdict, const wire::Verdict& damage) {
  DamagedPaths paths = read_damaged_paths(index, damage);
  paths.merge(read_damaged_paths(index, verdict));
  wire::Verdict merged = make_damaged_verdict(link, damage.path(), std::move(paths));
  merged.set_unix_time_s(std::max(verdict.unix_time_s(), damage.unix_time_s()) + 1);
  return merged;
}

}  // namespace larkspur
