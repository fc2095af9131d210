#include "verify/verdict_log.hpp"

#include <fmt/format.h>

#include "archive/same_content.hpp"
#include "catalog/edit_history.hpp"
#include "core/async.hpp"
#include "core/unicode.hpp"
#include "protocol/signing.hpp"
#include "verify/damaged_paths.hpp"

namespace larkspur {
namespace {

// A verdict is part of a catalog record, whose size is limited.
constexpr size_t kMaxPathSize = 512;
// A verdict does not depend on its own record, so a silent ledger must not delay it for long.
constexpr Duration kVerdictRecordTimeout = 10s;

bool is_good(const wire::Verdict& verdict) {
  return verdict.result() == "intact" || verdict.result() == "safe_to_erase";
}

// What one verification has found.
struct Finding {
  LinkPath location;
  wire::Verdict verdict;
  bool is_sampled = false;
  // Both are below `location`. The second are covered although the result is sampled.
  std::vector<std::string> damaged_paths{};
  std::vector<std::string> verified_files{};
};

// Returns the verdict for the present `link`, or nullopt if `previous` stays.
std::optional<wire::Verdict> merge_finding(const CatalogIndex& index, const std::string& link,
                                           const wire::Verdict& previous, const Finding& finding) {
  const auto& [location, verdict, is_sampled, damaged_paths, verified_files] = finding;
  DamagedPaths paths = read_damaged_paths(index, previous);
  for (const std::string& path : damaged_paths)
    paths.insert(follow_moves(index, {location.link, location.path + "/" + path}));
  if (!damaged_paths.empty())
    return make_damaged_verdict(link, follow_moves(index, location), std::move(paths));
  if (paths.empty()) {
    if (!is_sampled || !is_good(verdict) || previous.result().empty() || is_good(previous) ||
        (verdict.result() == "safe_to_erase" && previous.result() == "not_safe_to_erase")) {
      return verdict;
    }
    return std::nullopt;
  }
  const auto is_covered = [directory = normalize_unicode(location.path)](const std::string& path) {
    return is_within_path(path, directory);
  };
  const size_t earlier_count = paths.size();
  if (!is_sampled) std::erase_if(paths, is_covered);
  for (const std::string& file : verified_files)
    paths.erase(normalize_unicode(join_path(split_path(location.path + "/" + file))));
  if (verdict.result() == "not_safe_to_erase" || paths.size() == earlier_count) return std::nullopt;
  return paths.empty() ? verdict : make_damaged_verdict(link, previous.path(), std::move(paths));
}

// Also true if the path now leads to another copy of a card, or to none.
Task<Result<bool>> has_grown(Job& job, const LinkPath& location, const wire::CatalogEntry& upload) {
  CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(upload.link()));
  if (link == location.link) co_return false;
  CO_ASSIGN_OR_RETURN(const Entry earlier, co_await job.get_reader().open_entry(location));
  const Result<Entry> later = co_await job.get_reader().open_entry({link, location.path});
  if (!later && later.error().code == ErrorCode::kNotFound) co_return true;
  if (!later) co_return std::unexpected(later.error());
  CO_ASSIGN_OR_RETURN(const bool is_same,
                      co_await has_same_content(job.get_reader(), earlier, *later));
  co_return !is_same;
}

Task<Result<LocalVerdicts>> read_verdicts(StateDatabase& state) {
  return state.run_query([](sqlite::Database& database) -> Result<LocalVerdicts> {
    LocalVerdicts verdicts;
    RETURN_IF_ERROR(database.for_each_row(
        "SELECT link, verdict FROM verdicts", {}, [&](const sqlite::Row& row) {
          if (auto verdict = parse_message<wire::Verdict>(row.get_bytes(1))) {
            verdicts.emplace(row.get_bytes(0), std::move(*verdict));
          }
        }));
    return verdicts;
  });
}

SharedResult<void> store_verdict(Job& job, const std::string& link, const wire::Verdict& verdict) {
  return job.get_state().submit_mutation(
      [link, bytes = verdict.SerializeAsString()](sqlite::Database& database) {
        return database.execute("INSERT OR REPLACE INTO verdicts VALUES (?, ?)",
                                {link, sqlite::Blob{bytes}});
      });
}

Task<Result<>> apply_finding(Job& job, Catalog& catalog, const Finding& finding) {
  const CatalogIndex& index = catalog.get_index();
  const auto upload = index.find_link(finding.location.link.to_text());
  if (!upload) co_return {};
  CO_ASSIGN_OR_RETURN(const wire::Verdict previous, co_await find_verdict(job, index, *upload));
  if (is_good(finding.verdict) || finding.verdict.result() == "under_replicated") {
    CO_ASSIGN_OR_RETURN(const bool is_outdated, co_await has_grown(job, finding.location, *upload));
    if (is_outdated) co_return {};
  }
  // The paths of a damaged verdict are those of the latest link, which may have changed meanwhile.
  const auto merged = merge_finding(index, index.find_link(upload->link()).value_or(*upload).link(),
                                    previous, finding);
  if (!merged) co_return {};
  wire::Verdict verdict = *merged;
  // The later time decides, also between computers whose clocks differ.
  const bool is_same = verdict.result() == previous.result() && verdict.path() == previous.path() &&
                       std::ranges::equal(verdict.damaged_paths(), previous.damaged_paths());
  verdict.set_unix_time_s(std::max(to_unix_seconds(job.get_loop().get_unix_time()),
                                   previous.unix_time_s() + (is_same ? 0 : 1)));
  std::ignore = store_verdict(job, upload->link(), verdict);
  const bool concerns_damage =
      verdict.result() == "damaged" || upload->verdict().result() == "damaged";
  if (!verdict.result().ends_with("safe_to_erase") && !concerns_damage) co_return {};
  // A new entry would undo a `rename` or `forget` in an unreadable record.
  CO_RETURN_IF_ERROR(catalog.check_current());
  bool has_new_link = false;
  std::optional<wire::CatalogEntry> damaged_entry;
  const auto set_verdict = [&](wire::CatalogEntry& entry) -> Result<> {
    if (entry.verdict().result() == "damaged" &&
        entry.verdict().SerializeAsString() != upload->verdict().SerializeAsString()) {
      damaged_entry = entry;
      return make_error(ErrorCode::kBusy, "another verification has just found damage");
    }
    has_new_link = entry.link() != upload->link() && is_good(verdict);
    if (has_new_link) {
      return make_error(ErrorCode::kBusy, "another upload has just added to '{}'", entry.name());
    }
    *entry.mutable_verdict() = verdict;
    return {};
  };
  const Result<> result = co_await catalog.modify_upload(job, upload->link(), set_verdict);
  if (damaged_entry) {
    const std::string& link = damaged_entry->link();
    const wire::Verdict damage = merge_damage(index, link, verdict, damaged_entry->verdict());
    CO_RETURN_IF_ERROR(co_await store_verdict(job, link, damage).wait_for_result());
    co_return co_await apply_finding(job, catalog, finding);
  }
  // The addition is usually another card, which leaves the verified part as it was.
  if (result || !has_new_link) co_return result;
  co_return co_await apply_finding(job, catalog, finding);
}

Task<> record_finding(Job& job, Catalog& catalog, Finding finding) {
  const Result<> outcome = co_await run_with_timeout(job.get_loop(), kVerdictRecordTimeout,
                                                     apply_finding(job, catalog, finding));
  if (!outcome)
    job.log_warning("`ls` on other computers will not show this verdict: {}",
                    outcome.error().message);
}

}  // namespace

Task<Result<LocalVerdicts>> read_local_verdicts(Job& job, const CatalogIndex& index) {
  CO_ASSIGN_OR_RETURN(LocalVerdicts verdicts, co_await read_verdicts(job.get_state()));
  // By the present link. A good verdict is outdated by an addition, but has still replaced all
  // earlier ones, whichever home has made it.
  std::map<std::string, int64_t> good_times_s;
  LocalVerdicts inherited;
  const auto add_earlier_verdict = [&](const std::string& link, const wire::Verdict& verdict) {
    const auto upload = index.find_link(link);
    if (!upload || upload->link() == link) return;
    if (is_good(verdict)) {
      int64_t& time_s = good_times_s[upload->link()];
      time_s = std::max(time_s, verdict.unix_time_s());
    } else if (verdict.unix_time_s() > inherited[upload->link()].unix_time_s()) {
      inherited[upload->link()] = verdict;
    }
  };
  for (const auto& [link, verdict] : verdicts) add_earlier_verdict(link, verdict);
  if (inherited.empty()) co_return verdicts;
  for (const wire::CatalogEntry& entry : index.list_uploads(UploadState::kReplaced)) {
    if (is_good(entry.verdict())) add_earlier_verdict(entry.link(), entry.verdict());
  }
  for (const auto& [link, verdict] : inherited) {
    if (verdict.unix_time_s() >= good_times_s[link] &&
        (!verdicts.contains(link) || verdict.unix_time_s() > verdicts.at(link).unix_time_s())) {
      verdicts[link] = verdict;
    }
  }
  co_return verdicts;
}

void apply_local_verdict(const LocalVerdicts& verdicts, wire::CatalogEntry& upload) {
  const auto local = verdicts.find(upload.link());
  if (local != verdicts.end() && local->second.unix_time_s() >= upload.verdict().unix_time_s())
    *upload.mutable_verdict() = local->second;
}

Task<Result<wire::Verdict>> find_verdict(Job& job, const CatalogIndex& index,
                                         wire::CatalogEntry upload) {
  CO_ASSIGN_OR_RETURN(const LocalVerdicts verdicts, co_await read_local_verdicts(job, index));
  apply_local_verdict(verdicts, upload);
  co_return upload.verdict();
}

Task<> record_verdict(Job& job, Catalog& catalog, LinkPath location, std::string result,
                      uint64_t skipped_count, bool is_sampled,
                      std::vector<std::string> verified_files) {
  wire::Verdict verdict;
  verdict.set_result(result);
  verdict.set_skipped_count(skipped_count);
  verdict.set_path(location.path.substr(0, kMaxPathSize));
  return record_finding(
      job, catalog,
      {std::move(location), std::move(verdict), is_sampled, {}, std::move(verified_files)});
}

Task<> record_damage(Job& job, Catalog& catalog, LinkPath location,
                     std::vector<std::string> paths) {
  return record_finding(job, catalog, {std::move(location), {}, false, std::move(paths)});
}

Task<> record_probe_verdict(Job& job, Catalog& catalog, LinkPath location, const TreeProbe& probe) {
  const ChunkCounts& chunks = probe.chunks;
  if (chunks.is_damaged())
    return record_damage(job, catalog, std::move(location), probe.list_damaged_paths());
  return record_verdict(job, catalog, std::move(location), std::string(chunks.get_result()), 0,
                        chunks.checked_count < chunks.chunk_count);
}

Task<> synchronize_probe_verdict(Job& job, Catalog* catalog, LinkPath location,
                                 const TreeProbe& probe) {
  if (catalog == nullptr) co_return;
  const Result<CatalogStatus> status = co_await catalog->synchronize_for_listing(job);
  if (status) co_return co_await record_probe_verdict(job, *catalog, std::move(location), probe);
  job.log_warning("`ls` will not show this verdict: {}", status.error().message);
}

Task<Result<>> restore_damage(Job& job, const CatalogIndex& index, std::string present_link,
                              wire::CatalogEntry& undo_entry) {
  const std::vector<wire::CatalogEntry> edits = list_edits(index, present_link, "");
  const auto restored = edits.empty() ? std::nullopt : index.find_entry(edits[0].replaced_link());
  const auto present = index.find_entry(present_link);
  if (!restored || !present) co_return {};
  CO_ASSIGN_OR_RETURN(const wire::Verdict damage, co_await find_verdict(job, index, *restored));
  if (damage.result() != "damaged") co_return {};
  CO_ASSIGN_OR_RETURN(const wire::Verdict latest, co_await find_verdict(job, index, *present));
  // The readers of either verdict follow the undo from its own link.
  wire::Verdict& verdict = *undo_entry.mutable_verdict() =
      latest.result() == "damaged" ? merge_damage(index, present_link, latest, damage) : damage;
  verdict.set_unix_time_s(std::max(latest.unix_time_s(), damage.unix_time_s()) + 1);
  co_return {};
}

Task<Result<bool>> may_lack_chunks(Job& job, const CatalogIndex& index, std::string link) {
  const auto upload = index.find_link(link);
  if (!upload) co_return false;
  CO_ASSIGN_OR_RETURN(const wire::Verdict verdict, co_await find_verdict(job, index, *upload));
  co_return verdict.result() == "damaged" || verdict.result() == "not_safe_to_erase";
}

}  // namespace larkspur
