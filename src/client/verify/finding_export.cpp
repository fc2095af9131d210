#include "client/verify/finding_export.hpp"

#include "client/archive/chunk_list.hpp"
#include "client/archive/tree_edits.hpp"
#include "client/verify/damage_search.hpp"
#include "client/verify/finding_import.hpp"
#include "common/core/async.hpp"
#include "common/core/hash.hpp"

namespace larkspur {
namespace {

// A team's members drop a verdict of over 600 bytes, which include its time.
constexpr size_t kMaxVerdictSize = 580;
// The chunks of a pending finding that are not proved by then are published as damaged.
constexpr Duration kProbeTimeout = 4s;
constexpr size_t kMaxConcurrentProbeCount = 32;

// Damage that the home has found, and other homes may not know.
struct PendingFinding {
  int64_t id = 0;
  std::string link;
  // The verified path of `link`. Without it, `chunks` are sought in each edited link too, and the
  // upload keeps its verdict.
  std::optional<std::string> path;
  AddressPrefixes chunks;
};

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

// Attributes the home's `chunks` to the finding `id`, so that it does not import that again.
Result<> assign_finding(int64_t id, int64_t unix_time_s, const AddressPrefixes& chunks,
                        sqlite::Database& database) {
  RETURN_IF_ERROR(database.execute("REPLACE INTO findings VALUES (?, NULL, ?)", {id, unix_time_s}));
  for (const uint64_t prefix : chunks) {
    RETURN_IF_ERROR(database.execute(
        "UPDATE damaged_chunks SET finding_id = ? WHERE address_prefix = ?", {id, prefix}));
  }
  return {};
}

Result<> insert_pending_finding(const PendingFinding& pending, sqlite::Database& database) {
  std::string bytes;
  for (const uint64_t prefix : pending.chunks) bytes += encode_big_endian(prefix);
  RETURN_IF_ERROR(database.execute("REPLACE INTO pending_findings VALUES (?, ?, NULL, ?)",
                                   {pending.id, pending.link, sqlite::Blob{bytes}}));
  if (!pending.path) return {};
  return database.execute("UPDATE pending_findings SET path = ? WHERE id = ?",
                          {sqlite::Blob{*pending.path}, pending.id});
}

Result<std::vector<PendingFinding>> query_pending_findings(sqlite::Database& database) {
  std::vector<PendingFinding> findings;
  const auto add_finding = [&](const sqlite::Row& row) {
    PendingFinding& pending = findings.emplace_back();
    pending.id = row.get_integer(0);
    pending.link = row.get_bytes(1);
    if (!row.is_null(2)) pending.path = row.get_bytes(2);
    const std::string_view bytes = row.get_bytes(3);
    for (size_t offset = 0; offset + sizeof(uint64_t) <= bytes.size(); offset += sizeof(uint64_t))
      pending.chunks.push_back(decode_big_endian<uint64_t>(&bytes[offset]));
  };
  RETURN_IF_ERROR(database.for_each_row(
      "SELECT id, link, path, address_prefixes FROM pending_findings", {}, add_finding));
  return findings;
}

Result<> check_writer(Job& job) {
  return job.get_session().check_role(wire::TEAM_ROLE_WRITER, "a change of the catalog");
}

Task<> store_pending_finding(Job& job, const PendingFinding& pending) {
  if (pending.chunks.empty() || !check_writer(job)) co_return;
  const SharedResult<void> commit =
      job.get_state().submit_mutation(std::bind_front(insert_pending_finding, pending));
  if (const Result<> result = co_await commit.wait_for_result(); !result)
    job.log_warning("the home cannot store this damage for others: {}", result.error().message);
}

bool has_finding(const CatalogIndex& index, int64_t id) {
  return std::ranges::any_of(index.get_verdict_entries(), [&](const auto& item) {
    return item.second.verdict().finding_id() == id;
  });
}

Task<Result<>> write_record(Job& job, Catalog& catalog, std::string link,
                            Catalog::Modifier modify) {
  // A new entry would undo a `rename` or `forget` in an unreadable record.
  CO_RETURN_IF_ERROR(catalog.check_current());
  co_return co_await run_with_timeout(job.get_loop(), kVerdictRecordTimeout,
                                      catalog.modify_upload(job, link, std::move(modify)));
}

Task<Result<>> write_verified_damage(Job& job, Catalog& catalog, const PendingFinding& pending,
                                     std::string verified_path) {
  if (has_finding(catalog.get_index(), pending.id)) co_return {};
  CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(pending.link));
  DamageSearch search(job, pending.chunks);
  CO_ASSIGN_OR_RETURN(const DamagedPaths paths,
                      co_await search.search_location({link, verified_path}));
  if (paths.empty()) co_return {};
  wire::Verdict finding;
  finding.set_finding_id(pending.id);
  finding.set_link(pending.link);
  for (const std::string& path : paths) finding.add_damaged_paths(append_path(verified_path, path));
  const auto set_verdict = [&](wire::CatalogEntry& entry) -> Result<> {
    wire::Verdict verdict;
    verdict.set_result("damaged");
    verdict.set_path(verified_path);
    verdict.set_unix_time_s(std::max(to_unix_seconds(job.get_loop().get_unix_time()),
                                     entry.verdict().unix_time_s() + 1));
    attach_finding(finding, verdict);
    *entry.mutable_verdict() = std::move(verdict);
    return {};
  };
  co_return co_await write_record(job, catalog, pending.link, set_verdict);
}

// Returns whether one of `other_links` has the entries of `link` at all `paths`.
Task<bool> has_equal_entries(Job& job, Link link, const DamagedPaths& paths,
                             const std::vector<Link>& other_links) {
  ManifestSource source(job);
  ArchiveReader reader(job.get_loop(), source);
  for (const Link& other_link : other_links) {
    bool is_equal = true;
    for (auto path = paths.begin(); is_equal && path != paths.end(); ++path) {
      const Result<Entry> entry = co_await reader.open_entry({link, *path});
      const Result<Entry> other_entry = co_await reader.open_entry({other_link, *path});
      is_equal = entry && other_entry && is_same_entry(*entry, *other_entry);
    }
    if (is_equal) co_return true;
  }
  co_return false;
}

Task<Result<>> write_other_damage(Job& job, Catalog& catalog, const PendingFinding& pending) {
  CO_ASSIGN_OR_RETURN(const Link latest_link, Link::from_text(pending.link));
  DamageSearch search(job, pending.chunks);
  Result<> search_result;
  // A file that several edits have kept in its place needs one finding.
  std::map<DamagedPaths, std::vector<Link>> published_links;
  for (const std::string& link_text : list_edited_links(catalog.get_index(), pending.link)) {
    CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(link_text));
    auto task = link == latest_link ? search.search_entry({link, ""})
                                    : search.search_replaced_link(link, latest_link);
    const Result<DamagedPaths> paths = co_await std::move(task);
    if (!paths) search_result = std::unexpected(paths.error());
    if (!paths || paths->empty()) continue;
    if (co_await has_equal_entries(job, link, *paths, published_links[*paths])) continue;
    published_links[*paths].push_back(link);
    // Each attempt derives the same id, so it repeats no record.
    const Digest digest =
        compute_sha256({encode_big_endian(static_cast<uint64_t>(pending.id)), link_text});
    wire::Verdict finding;
    finding.set_finding_id(static_cast<int64_t>(digest.get_prefix() | 1));
    if (has_finding(catalog.get_index(), finding.finding_id())) continue;
    finding.set_link(link_text);
    finding.mutable_damaged_paths()->Assign(paths->begin(), paths->end());
    const int64_t unix_time_s = to_unix_seconds(job.get_loop().get_unix_time());
    const auto add_finding = [&](wire::CatalogEntry& entry) -> Result<> {
      job.get_state().submit_mutation(
          std::bind_front(assign_finding, finding.finding_id(), unix_time_s, pending.chunks));
      attach_finding(finding, ensure_verdict(entry, unix_time_s));
      return {};
    };
    CO_RETURN_IF_ERROR(co_await write_record(job, catalog, pending.link, add_finding));
  }
  co_return search_result;
}

Task<Result<>> write_pending_finding(Job& job, Catalog& catalog, PendingFinding pending) {
  CO_ASSIGN_OR_RETURN(const AddressPrefixes known, co_await read_damaged_chunks(job));
  std::erase_if(pending.chunks,
                [&](uint64_t prefix) { return !std::ranges::binary_search(known, prefix); });
  if (pending.chunks.empty()) co_return {};
  CO_RETURN_IF_ERROR(check_writer(job));
  if (!catalog.get_index().find_link(pending.link)) {
    // The index may be older than the link.
    CO_RETURN_IF_ERROR(co_await catalog.synchronize(job));
    if (!catalog.get_index().find_link(pending.link)) co_return catalog.check_current();
  }
  if (!pending.path) co_return co_await write_other_damage(job, catalog, pending);
  co_return co_await write_verified_damage(job, catalog, pending, *pending.path);
}

Task<Result<>> publish_finding(Job& job, Catalog& catalog, const PendingFinding& pending) {
  CO_RETURN_IF_ERROR(co_await write_pending_finding(job, catalog, pending));
  const SharedResult<void> commit =
      job.get_state().submit_mutation([id = pending.id](sqlite::Database& database) {
        return database.execute("DELETE FROM pending_findings WHERE id = ?", {id});
      });
  co_return co_await commit.wait_for_result();
}

Task<> publish_project_damage(Job& job, Catalog& catalog, std::string link,
                              AddressPrefixes chunks) {
  const PendingFinding pending{generate_finding_id(job), std::move(link), std::nullopt,
                               std::move(chunks)};
  co_await store_pending_finding(job, pending);
  if (const Result<> result = co_await publish_finding(job, catalog, pending); !result)
    job.log_warning("other computers do not know of this damage: {}", result.error().message);
}

Task<> record_proof(Job& job, DamageRecorder& recorder, ChunkAddress address) {
  if (co_await is_chunk_lost(job, address) == false) recorder.add_result(address, true);
}

// Clears those chunks of `pending` that a node proves now, because another home may have repaired
// them. The missing ones keep their finding.
Task<Result<>> clear_repaired_chunks(Job& job, const CatalogIndex& index,
                                     const PendingFinding& pending, DamageRecorder& recorder) {
  CO_RETURN_IF_ERROR(co_await recorder.prepare_round());
  std::set<uint64_t> unprobed(pending.chunks.begin(), pending.chunks.end());
  DamageSearch search(job, pending.chunks);
  ManifestSource source(job);
  TaskScope probes(job.get_loop());
  const std::string root_path = pending.path.value_or("");
  for (const std::string& link_text :
       pending.path ? std::vector{pending.link} : list_edited_links(index, pending.link)) {
    if (unprobed.empty()) break;
    CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(link_text));
    const Result<DamagedPaths> paths = co_await search.search_location({link, root_path});
    for (const std::string& path : paths.value_or(DamagedPaths())) {
      const Result<ChunkList> list =
          co_await list_chunks(job.get_loop(), source, {link, append_path(root_path, path)});
      if (!list) continue;
      for (const ChunkAddress& address : list->addresses) {
        if (unprobed.erase(address.get_prefix()) == 0) continue;
        co_await probes.wait_until_fewer_than(kMaxConcurrentProbeCount);
        probes.spawn(record_proof(job, recorder, address));
      }
    }
  }
  co_await probes.wait_for_all();
  co_return {};
}

Task<Result<>> publish_each_finding(Job& job, Catalog& catalog) {
  CO_ASSIGN_OR_RETURN(std::vector<PendingFinding> findings,
                      co_await job.get_state().run_query(query_pending_findings));
  // One that always exceeds the timeout must not block the others.
  std::ranges::shuffle(findings, job.get_random());
  for (const PendingFinding& pending : findings) {
    DamageRecorder recorder(job);
    std::ignore = co_await run_with_timeout(
        job.get_loop(), kProbeTimeout,
        clear_repaired_chunks(job, catalog.get_index(), pending, recorder));
    CO_RETURN_IF_ERROR(co_await recorder.wait_for_commit());
    std::ignore = co_await publish_finding(job, catalog, pending);
  }
  co_return {};
}

}  // namespace

std::string append_path(const std::string& directory, const std::string& path) {
  return join_path(split_path(directory + "/" + path));
}

void attach_finding(const wire::Verdict& finding, wire::Verdict& verdict) {
  verdict.set_finding_id(finding.finding_id());
  verdict.set_link(finding.link());
  verdict.set_observed_revision(finding.observed_revision());
  verdict.clear_intact_paths();
  const auto is_too_large = [&] { return verdict.ByteSizeLong() > kMaxVerdictSize; };
  for (DamagedPaths paths(finding.damaged_paths().begin(), finding.damaged_paths().end());;
       paths = shorten_paths(paths)) {
    verdict.mutable_damaged_paths()->Assign(paths.begin(), paths.end());
    if (is_too_large() && verdict.result() == "damaged") verdict.clear_path();
    if (!is_too_large() || paths.empty() || paths.rbegin()->empty()) break;
  }
  for (const std::string& path : finding.intact_paths()) {
    verdict.add_intact_paths(path);
    if (is_too_large()) verdict.mutable_intact_paths()->RemoveLast();
  }
  if (verdict.result() == "damaged" || !verdict.damaged_paths().empty() ||
      !verdict.intact_paths().empty()) {
    return;
  }
  verdict.clear_link();
  verdict.clear_observed_revision();
}

wire::Verdict& ensure_verdict(wire::CatalogEntry& entry, int64_t unix_time_s) {
  if (!entry.has_verdict()) {
    entry.mutable_verdict()->set_result("not_checked");
    entry.mutable_verdict()->set_unix_time_s(unix_time_s);
  }
  return *entry.mutable_verdict();
}

Task<> publish_other_damage(Job& job, Catalog& catalog, std::string link,
                            std::set<ChunkAddress> addresses) {
  const auto upload = catalog.get_index().find_link(link);
  if (addresses.empty() || !upload) co_return;
  AddressPrefixes chunks;
  for (const ChunkAddress& address : addresses) chunks.push_back(address.get_prefix());
  co_await publish_project_damage(job, catalog, upload->link(), std::move(chunks));
}

Task<> publish_unlisted_damage(Job& job, Catalog& catalog, AddressPrefixes chunks) {
  if (!check_writer(job)) co_return;
  for (const wire::CatalogEntry& upload : catalog.get_index().list_uploads())
    co_await publish_project_damage(job, catalog, upload.link(), chunks);
}

Task<Result<>> publish_intact_paths(Job& job, Catalog& catalog, std::string link,
                                    std::set<std::string> paths, int64_t observed_revision,
                                    int64_t unix_time_s) {
  wire::Verdict finding;
  finding.set_finding_id(generate_finding_id(job));
  finding.set_link(link);
  finding.set_observed_revision(observed_revision);
  finding.mutable_intact_paths()->Assign(paths.begin(), paths.end());
  const auto add_finding = [&](wire::CatalogEntry& entry) -> Result<> {
    attach_finding(finding, ensure_verdict(entry, unix_time_s));
    if (!entry.verdict().intact_paths().empty()) return {};
    return make_error(ErrorCode::kInvalidArgument, "its paths exceed the size of a catalog record");
  };
  co_return co_await write_record(job, catalog, link, add_finding);
}

Task<> defer_finding(Job& job, const DamageRecorder& recorder, LinkPath location) {
  const PendingFinding pending{recorder.get_finding_id(), location.link.to_text(), location.path,
                               recorder.list_missing_chunks()};
  co_await store_pending_finding(job, pending);
}

Task<> publish_pending_findings(Job& job, Catalog& catalog, Duration timeout) {
  std::ignore =
      co_await run_with_timeout(job.get_loop(), timeout, publish_each_finding(job, catalog));
}

}  // namespace larkspur
