#pragma once

#include "client/catalog/catalog_index.hpp"
#include "client/verify/damaged_chunks.hpp"

// A catalog record is too small for addresses, so a finding names paths of an immutable link. Each
// home resolves them to chunks once. See docs/design/damage.md.
namespace larkspur {

// What one verification has found about the paths of `link`.
struct Finding {
  int64_t id = 0;
  int64_t revision = 0;
  int64_t unix_time_s = 0;
  std::string link;
  std::vector<std::string> damaged_paths{};
  std::vector<std::string> intact_paths{};
  // `intact_paths` clear only the findings up to this revision.
  int64_t observed_revision = 0;
  std::vector<std::string> damaged_links{};  // Those to which `damaged_paths` may belong.
};

// Returns those that `index` or only the home stores, by ascending revision.
Task<Result<std::vector<Finding>>> read_findings(Job& job, const CatalogIndex& index);

// Applies to the home's damaged chunks the findings that are new to it: those in `index`, and the
// verdicts that an earlier release has stored only in the home. After an error some are missing.
Task<Result<>> import_findings(Job& job, const CatalogIndex& index);

// Returns `link`, and its predecessors before `revision` that an edit has replaced. Together they
// have each file of the project under each of its paths.
std::vector<std::string> list_edited_links(const CatalogIndex& index, std::string link,
                                           uint64_t revision = UINT64_MAX);

// Returns whether the upload of `location` has a finding of damage that no finding of `location` as
// intact has followed. Another home may derive more damage from it than its finder knows.
bool has_uncleared_finding(const CatalogIndex& index, const LinkPath& location);

}  // namespace larkspur
