#include "client/verify/finding_import.hpp"

#include "client/archive/chunk_list.hpp"
#include "client/verify/manifest_source.hpp"
#include "client/verify/verdict_log.hpp"
#include "common/core/hash.hpp"

namespace larkspur {
namespace {

constexpr int kMaxPassCount = 5;
// Of a finding that no other home can have observed.
constexpr int64_t kUnpublishedRevision = std::numeric_limits<int64_t>::max();

// `link` is that of the entry with `verdict`. The verdict "safe_to_erase" of an earlier release
// clears nothing, because that of an update names files that it has not probed.
Finding decode_finding(const CatalogIndex& index, const std::string& link, uint64_t revision,
                       const wire::Verdict& verdict) {
  const bool has_link = index.find_entry(verdict.link()).has_value();
  Finding finding{verdict.finding_id(),
                  static_cast<int64_t>(std::min<uint64_t>(revision, kUnpublishedRevision)),
                  verdict.unix_time_s(), has_link ? verdict.link() : link};
  finding.observed_revision = finding.revision - 1;
  if (has_link)
    finding.damaged_paths.assign(verdict.damaged_paths().begin(), verdict.damaged_paths().end());
  if (verdict.result() == "damaged" &&
      (!has_link || (finding.id == 0 && finding.damaged_paths.empty())))
    finding.damaged_paths = {finding.id == 0 ? verdict.path() : ""};
  finding.damaged_links = {finding.link};
  // Release 0.4.0 does not say which link of the project it has verified.
  if (!has_link && !finding.damaged_paths.empty())
    finding.damaged_links = list_edited_links(index, link, revision);
  if (finding.id != 0) {
    if (has_link)
      finding.intact_paths.assign(verdict.intact_paths().begin(), verdict.intact_paths().end());
    finding.observed_revision = std::min(finding.observed_revision, verdict.observed_revision());
    return finding;
  }
  finding.id =
      static_cast<int64_t>(compute_sha256({link, verdict.SerializeAsString()}).get_prefix());
  if (verdict.result().ends_with("intact") || verdict.result().ends_with("under_replicated"))
    finding.intact_paths = {verdict.path()};
  return finding;
}

// Returns them by ascending revision.
std::vector<Finding> list_findings(const CatalogIndex& index, const LocalVerdicts& local_verdicts) {
  std::vector<Finding> findings;
  // A later entry of a project repeats its verdict, which an edit may change except for its time.
  std::set<std::pair<std::string, int64_t>> seen_times;
  std::set<int64_t> seen_ids;
  const auto add_verdict = [&](const std::string& link, const std::string& replaced_link,
                               uint64_t revision, const wire::Verdict& verdict) {
    const bool is_repeated = !seen_times.emplace(link, verdict.unix_time_s()).second ||
                             seen_times.contains({replaced_link, verdict.unix_time_s()});
    if (verdict.finding_id() == 0 ? is_repeated : !seen_ids.insert(verdict.finding_id()).second)
      return;
    Finding finding = decode_finding(index, link, revision, verdict);
    if (!finding.damaged_paths.empty() || !finding.intact_paths.empty())
      findings.push_back(std::move(finding));
  };
  for (const auto& [key, entry] : index.get_verdict_entries())
    add_verdict(entry.link(), entry.replaced_link(), entry.revision(), entry.verdict());
  for (const auto& [link, verdict] : local_verdicts) {
    if (verdict.result() == "damaged" && verdict.finding_id() == 0)
      add_verdict(link, "", kUnpublishedRevision, verdict);
  }
  return findings;
}

// The chunks of a finding, as far as the manifests can be read.
struct ResolvedFinding {
  AddressPrefixes intact;
  std::set<uint64_t> damaged;
  std::set<uint64_t> blocking;  // The manifest chunks without a holder, which hide further ones.
};

// No later attempt can read such a path, and a team's writer must not block the later findings.
bool is_invalid_path(ErrorCode code) {
  using enum ErrorCode;
  return code == kNotFound || code == kInvalidManifest || code == kCorruptData ||
         code == kInvalidLink || code == kInvalidArgument || code == kUnsupportedVersion;
}

// Adds to `resolved` the chunks that block the listing.
Task<Result<ChunkList>> list_path_chunks(Job& job, const std::string& link_text,
                                         const std::string& path, FileVisitor on_file,
                                         ResolvedFinding& resolved) {
  const Result<Link> link = Link::from_text(link_text);
  if (!link) co_return ChunkList();
  ManifestSource source(job);
  Result<ChunkList> list =
      co_await list_chunks(job.get_loop(), source, {*link, path}, std::move(on_file));
  if (!list && is_invalid_path(list.error().code)) co_return ChunkList();
  if (!list || !list->manifest_error) co_return list;
  for (const ChunkAddress& address : list->unfetched_addresses) {
    CO_ASSIGN_OR_RETURN(const bool is_lost, co_await is_chunk_lost(job, address));
    if (!is_lost) co_return std::unexpected(*list->manifest_error);
    resolved.blocking.insert(address.get_prefix());
  }
  co_return list;
}

Task<> add_pieces(std::set<uint64_t>& prefixes, const TreeEntry& /*file*/,
                  const std::vector<Slice>& pieces) {
  for (const Slice& piece : pieces) prefixes.insert(piece.chunk.address.get_prefix());
  co_return;
}

// The data of a file stands for its parity and its blocks, which other files share.
Task<Result<>> resolve_damaged_paths(Job& job, const Finding& finding, ResolvedFinding& resolved) {
  const FileVisitor add_file = std::bind_front(add_pieces, std::ref(resolved.damaged));
  for (const std::string& link : finding.damaged_links) {
    for (const std::string& path : finding.damaged_paths)
      CO_RETURN_IF_ERROR(co_await list_path_chunks(job, link, path, add_file, resolved));
  }
  // Without damaged paths, the blocking chunks are not marked, so each import tries them again.
  if (!finding.damaged_paths.empty())
    resolved.damaged.insert(resolved.blocking.begin(), resolved.blocking.end());
  co_return {};
}

Task<Result<>> resolve_intact_paths(Job& job, const Finding& finding, ResolvedFinding& resolved) {
  if (finding.intact_paths.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const AddressPrefixes damaged, co_await read_damaged_chunks(job));
  if (damaged.empty()) co_return {};
  for (const std::string& path : finding.intact_paths) {
    CO_ASSIGN_OR_RETURN(const ChunkList list,
                        co_await list_path_chunks(job, finding.link, path, {}, resolved));
    for (const ChunkAddress& address : list.addresses) {
      if (std::ranges::binary_search(damaged, address.get_prefix()) &&
          !list.unfetched_addresses.contains(address))
        resolved.intact.push_back(address.get_prefix());
    }
  }
  co_return {};
}

enum class FindingState {
  kNew,
  kUnpublished,  // This home has made it, and has not seen its revision yet.
  kUnblocked,    // A manifest chunk that has hidden a part of it has been proved since.
  kImported,
};

Result<> write_finding(const Finding& finding, const ResolvedFinding& resolved,
                       sqlite::Database& database) {
  const auto clear_chunk = [&](uint64_t prefix, int64_t max_revision) {
    return database.execute(
        "DELETE FROM damaged_chunks WHERE address_prefix = ? AND "
        "(SELECT revision FROM findings WHERE id = finding_id) <= ?",
        {prefix, max_revision});
  };
  for (const uint64_t prefix : resolved.intact)
    RETURN_IF_ERROR(clear_chunk(prefix, finding.observed_revision));
  for (const uint64_t prefix : resolved.damaged) {
    RETURN_IF_ERROR(clear_chunk(prefix, finding.revision));
    RETURN_IF_ERROR(
        database.execute("INSERT INTO damaged_chunks VALUES (NULL, ?, ?)", {prefix, finding.id}));
  }
  for (const uint64_t prefix : resolved.blocking)
    RETURN_IF_ERROR(
        database.execute("REPLACE INTO blocked_findings VALUES (?, ?)", {finding.id, prefix}));
  return {};
}

// Changes nothing if another process has taken the finding out of `state` meanwhile.
Result<> commit_finding(const Finding& finding, FindingState state, const ResolvedFinding& resolved,
                        sqlite::Database& database) {
  if (state == FindingState::kNew) {
    RETURN_IF_ERROR(database.execute("INSERT OR IGNORE INTO findings VALUES (?, ?, ?)",
                                     {finding.id, finding.revision, finding.unix_time_s}));
  } else if (state == FindingState::kUnblocked) {
    RETURN_IF_ERROR(database.execute("DELETE FROM blocked_findings WHERE id = ?", {finding.id}));
  } else {
    RETURN_IF_ERROR(database.execute("UPDATE findings SET revision = ? WHERE id = ?",
                                     {finding.revision, finding.id}));
  }
  if (database.get_changed_row_count() == 0) return {};
  return write_finding(finding, resolved, database);
}

// By id. A new finding is absent.
Result<std::map<int64_t, FindingState>> read_finding_states(sqlite::Database& database) {
  std::map<int64_t, FindingState> states;
  RETURN_IF_ERROR(
      database.for_each_row("SELECT id, revision FROM findings", {}, [&](const sqlite::Row& row) {
        states[row.get_integer(0)] =
            row.is_null(1) ? FindingState::kUnpublished : FindingState::kImported;
      }));
  RETURN_IF_ERROR(database.for_each_row(
      "SELECT id FROM blocked_findings "
      "WHERE address_prefix NOT IN (SELECT address_prefix FROM damaged_chunks)",
      {}, [&](const sqlite::Row& row) { states[row.get_integer(0)] = FindingState::kUnblocked; }));
  return states;
}

// Returns whether the set of damaged chunks has changed.
Task<Result<bool>> import_pending_findings(Job& job, const std::vector<Finding>& findings) {
  CO_ASSIGN_OR_RETURN(auto states, co_await job.get_state().run_query(read_finding_states));
  CO_ASSIGN_OR_RETURN(const AddressPrefixes initial_chunks, co_await read_damaged_chunks(job));
  // The later intact paths also concern the chunks that an unblocked finding adds.
  bool repeats_intact_paths = false;
  for (const Finding& finding : findings) {
    const FindingState state = states.try_emplace(finding.id, FindingState::kNew).first->second;
    if (state == FindingState::kImported && !repeats_intact_paths) continue;
    const bool is_pending = state == FindingState::kNew || state == FindingState::kUnblocked;
    repeats_intact_paths |= state == FindingState::kUnblocked && !finding.damaged_paths.empty();
    ResolvedFinding resolved;
    if (is_pending || repeats_intact_paths)
      CO_RETURN_IF_ERROR(co_await resolve_intact_paths(job, finding, resolved));
    if (is_pending) {
      CO_RETURN_IF_ERROR(co_await resolve_damaged_paths(job, finding, resolved));
    } else {
      // Its damaged paths must not be imported again.
      resolved.blocking.clear();
    }
    const SharedResult<void> commit = job.get_state().submit_mutation(
        std::bind_front(commit_finding, finding, state, std::move(resolved)));
    CO_RETURN_IF_ERROR(co_await commit.wait_for_result());
  }
  CO_ASSIGN_OR_RETURN(const AddressPrefixes chunks, co_await read_damaged_chunks(job));
  co_return chunks != initial_chunks;
}

}  // namespace

std::vector<std::string> list_edited_links(const CatalogIndex& index, std::string link,
                                           uint64_t revision) {
  std::vector<std::string> links{link};
  // The revisions must fall, so that no set of records makes a cycle.
  while (const wire::CatalogEntry* const entry = index.find_replacement(link, revision)) {
    revision = entry->revision();
    link = entry->replaced_link();
    if (find_edit(*entry) != nullptr) links.push_back(link);
  }
  return links;
}

Task<Result<std::vector<Finding>>> read_findings(Job& job, const CatalogIndex& index) {
  CO_ASSIGN_OR_RETURN(const LocalVerdicts verdicts, co_await read_stored_verdicts(job.get_state()));
  co_return list_findings(index, verdicts);
}

Task<Result<>> import_findings(Job& job, const CatalogIndex& index) {
  CO_ASSIGN_OR_RETURN(const std::vector<Finding> findings, co_await read_findings(job, index));
  if (findings.empty()) co_return {};
  // A finding can unblock an earlier one.
  for (int pass = 0; pass < kMaxPassCount; ++pass) {
    CO_ASSIGN_OR_RETURN(const bool has_changed, co_await import_pending_findings(job, findings));
    if (!has_changed) co_return {};
  }
  co_return make_error(ErrorCode::kBusy, "the known damage still changes after {} passes",
                       kMaxPassCount);
}

bool has_uncleared_finding(const CatalogIndex& index, const LinkPath& location) {
  const auto upload = index.find_link(location.link.to_text());
  bool is_uncleared = false;
  for (const Finding& finding : list_findings(index, {})) {
    const auto project = index.find_link(finding.link);
    if (!upload || !project || project->link() != upload->link()) continue;
    const auto covers_location = [&](const std::string& path) {
      return is_within_path(location.path, path);
    };
    if (std::ranges::any_of(finding.intact_paths, covers_location)) is_uncleared = false;
    if (!finding.damaged_paths.empty()) is_uncleared = true;
  }
  return is_uncleared;
}

}  // namespace larkspur
