#include "verify/finding_import.hpp"

#include "archive/chunk_list.hpp"
#include "core/hash.hpp"
#include "verify/verdict_log.hpp"

namespace larkspur {
namespace {

// Of a finding that no other home can have observed.
constexpr int64_t kUnpublishedRevision = std::numeric_limits<int64_t>::max();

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
};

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

// A missing manifest chunk is part of the list. No other permanent error can end, and a team's
// writer must not block the later findings with one.
Task<Result<ChunkList>> list_path_chunks(Job& job, const Finding& finding, const std::string& path,
                                         FileVisitor on_file) {
  const Result<Link> link = Link::from_text(finding.link);
  if (!link) co_return ChunkList();
  Result<ChunkList> list =
      co_await list_chunks(job.get_loop(), job, {*link, path}, std::move(on_file));
  co_return list || is_temporary(list.error().code) ? std::move(list) : ChunkList();
}

Task<> add_pieces(AddressPrefixes& prefixes, const TreeEntry& /*file*/,
                  const std::vector<Slice>& pieces) {
  for (const Slice& piece : pieces) prefixes.push_back(piece.chunk.address.get_prefix());
  co_return;
}

// The data of a file stands for its parity and its blocks, which other files share.
Task<Result<AddressPrefixes>> resolve_damaged_paths(Job& job, const Finding& finding) {
  AddressPrefixes prefixes;
  const FileVisitor add_file = std::bind_front(add_pieces, std::ref(prefixes));
  for (const std::string& path : finding.damaged_paths) {
    CO_ASSIGN_OR_RETURN(const ChunkList list,
                        co_await list_path_chunks(job, finding, path, add_file));
    if (!list.manifest_error) continue;
    // A failed fetch may be an outage, which would hide the files below that chunk.
    for (const ChunkAddress& address : list.unfetched_addresses) {
      CO_ASSIGN_OR_RETURN(const ChunkProbe probe, co_await job.get_client().probe_chunk(address));
      if (!probe.holders.empty()) co_return std::unexpected(*list.manifest_error);
      prefixes.push_back(address.get_prefix());
    }
  }
  co_return prefixes;
}

Task<Result<AddressPrefixes>> resolve_intact_paths(Job& job, const Finding& finding) {
  AddressPrefixes prefixes;
  if (finding.intact_paths.empty()) co_return prefixes;
  CO_ASSIGN_OR_RETURN(const AddressPrefixes damaged, co_await read_damaged_chunks(job));
  if (damaged.empty()) co_return prefixes;
  for (const std::string& path : finding.intact_paths) {
    CO_ASSIGN_OR_RETURN(const ChunkList list, co_await list_path_chunks(job, finding, path, {}));
    for (const ChunkAddress& address : list.addresses) {
      if (std::ranges::binary_search(damaged, address.get_prefix()) &&
          !list.unfetched_addresses.contains(address))
        prefixes.push_back(address.get_prefix());
    }
  }
  co_return prefixes;
}

Result<> write_finding(const Finding& finding, const AddressPrefixes& intact,
                       const AddressPrefixes& damaged, sqlite::Database& database) {
  RETURN_IF_ERROR(database.execute("INSERT OR IGNORE INTO findings VALUES (?, ?, ?)",
                                   {finding.id, finding.revision, finding.unix_time_s}));
  // This home has made the finding, or another process has imported it meanwhile.
  if (database.get_changed_row_count() == 0) {
    return database.execute("UPDATE findings SET revision = ? WHERE id = ?",
                            {finding.revision, finding.id});
  }
  const auto clear_chunk = [&](uint64_t prefix, int64_t max_revision) {
    return database.execute(
        "DELETE FROM damaged_chunks WHERE address_prefix = ? AND "
        "(SELECT revision FROM findings WHERE id = finding_id) <= ?",
        {prefix, max_revision});
  };
  for (const uint64_t prefix : intact)
    RETURN_IF_ERROR(clear_chunk(prefix, finding.observed_revision));
  for (const uint64_t prefix : damaged) {
    RETURN_IF_ERROR(clear_chunk(prefix, finding.revision));
    RETURN_IF_ERROR(
        database.execute("INSERT INTO damaged_chunks VALUES (NULL, ?, ?)", {prefix, finding.id}));
  }
  return {};
}

// By id: whether the home has the revision too.
Result<std::map<int64_t, bool>> read_known_findings(sqlite::Database& database) {
  std::map<int64_t, bool> findings;
  RETURN_IF_ERROR(database.for_each_row(
      "SELECT id, revision FROM findings", {},
      [&](const sqlite::Row& row) { findings.emplace(row.get_integer(0), !row.is_null(1)); }));
  return findings;
}

}  // namespace

Task<Result<>> import_findings(Job& job, const CatalogIndex& index) {
  StateDatabase& state = job.get_state();
  CO_ASSIGN_OR_RETURN(const LocalVerdicts local_verdicts, co_await read_stored_verdicts(state));
  const std::vector<Finding> findings = list_findings(index, local_verdicts);
  if (findings.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const auto known, co_await state.run_query(read_known_findings));
  for (const Finding& finding : findings) {
    AddressPrefixes intact;
    AddressPrefixes damaged;
    if (!known.contains(finding.id)) {
      CO_ASSIGN_OR_RETURN(intact, co_await resolve_intact_paths(job, finding));
      CO_ASSIGN_OR_RETURN(damaged, co_await resolve_damaged_paths(job, finding));
    } else if (known.at(finding.id)) {
      continue;
    }
    const SharedResult<void> commit = state.submit_mutation(
        std::bind_front(write_finding, finding, std::move(intact), std::move(damaged)));
    CO_RETURN_IF_ERROR(co_await commit.wait_for_result());
  }
  co_return {};
}

Task<Result<AddressPrefixes>> load_damaged_chunks(Job& job, const CatalogIndex& index) {
  CO_RETURN_IF_ERROR(co_await import_findings(job, index));
  co_return co_await read_damaged_chunks(job);
}

}  // namespace larkspur
