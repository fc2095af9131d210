#include "verify/verdict_log.hpp"

#include <fmt/format.h>

#include "archive/same_content.hpp"
#include "core/async.hpp"
#include "protocol/signing.hpp"

namespace larkspur {
namespace {

// A verdict is part of a catalog record, whose size is limited.
constexpr size_t kMaxPathSize = 512;
// A verdict does not depend on its own record, so a silent ledger must not delay it for long.
constexpr Duration kVerdictRecordTimeout = 10s;

bool is_good(const wire::Verdict& verdict) {
  return verdict.result() == "intact" || verdict.result() == "safe_to_erase";
}

// Returns false if `previous` stays in place of `verdict`.
bool merge_verdict(const wire::Verdict& previous, wire::Verdict& verdict, bool is_sampled) {
  if (previous.result() != "damaged") {
    return !is_sampled || !is_good(verdict) || previous.result().empty() || is_good(previous) ||
           (verdict.result() == "safe_to_erase" && previous.result() == "not_safe_to_erase");
  }
  const std::string common_path = find_common_path(previous.path(), verdict.path());
  if (verdict.result() == "damaged") {
    verdict.set_path(common_path);
    return true;
  }
  return !is_sampled && verdict.result() != "not_safe_to_erase" &&
         split_path(common_path) == split_path(verdict.path());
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

void store_verdict(Job& job, const std::string& link, const wire::Verdict& verdict) {
  job.get_state().submit_mutation(
      [link, bytes = verdict.SerializeAsString()](sqlite::Database& database) {
        return database.execute("INSERT OR REPLACE INTO verdicts VALUES (?, ?)",
                                {link, sqlite::Blob{bytes}});
      });
}

Task<Result<>> apply_verdict(Job& job, Catalog& catalog, LinkPath location, wire::Verdict verdict,
                             bool is_sampled) {
  const auto upload = catalog.get_index().find_link(location.link.to_text());
  if (!upload) co_return {};
  CO_ASSIGN_OR_RETURN(const wire::Verdict previous,
                      co_await find_verdict(job, catalog.get_index(), *upload));
  if (is_good(verdict) || verdict.result() == "under_replicated") {
    CO_ASSIGN_OR_RETURN(const bool is_outdated, co_await has_grown(job, location, *upload));
    if (is_outdated) co_return {};
  }
  if (!merge_verdict(previous, verdict, is_sampled)) co_return {};
  // The later time decides, also between computers whose clocks differ.
  const bool is_same = verdict.result() == previous.result() && verdict.path() == previous.path();
  verdict.set_unix_time_s(std::max(to_unix_seconds(job.get_loop().get_unix_time()),
                                   previous.unix_time_s() + (is_same ? 0 : 1)));
  store_verdict(job, upload->link(), verdict);
  const bool concerns_damage =
      verdict.result() == "damaged" || upload->verdict().result() == "damaged";
  if (!verdict.result().ends_with("safe_to_erase") && !concerns_damage) co_return {};
  // A new entry would undo a `rename` or `forget` in an unreadable record.
  CO_RETURN_IF_ERROR(catalog.check_current());
  bool has_new_link = false;
  const auto set_verdict = [&](wire::CatalogEntry& entry) -> Result<> {
    has_new_link = entry.link() != upload->link() && is_good(verdict);
    if (has_new_link) {
      return make_error(ErrorCode::kBusy, "another upload has just added to '{}'", entry.name());
    }
    *entry.mutable_verdict() = verdict;
    return {};
  };
  const Result<> result = co_await catalog.modify_upload(job, upload->link(), set_verdict);
  // The addition is usually another card, which leaves the verified part as it was.
  if (result || !has_new_link) co_return result;
  co_return co_await apply_verdict(job, catalog, std::move(location), verdict, is_sampled);
}

}  // namespace

Task<Result<wire::Verdict>> find_verdict(Job& job, const CatalogIndex& index,
                                         const wire::CatalogEntry& upload) {
  CO_ASSIGN_OR_RETURN(const auto verdicts, co_await read_verdicts(job.get_state()));
  wire::Verdict latest = upload.verdict();
  for (const auto& [link, verdict] : verdicts) {
    const auto successor = index.find_link(link);
    if (!successor || successor->link() != upload.link()) continue;
    if (link == upload.link() ? verdict.unix_time_s() >= latest.unix_time_s()
                              : !is_good(verdict) && verdict.unix_time_s() > latest.unix_time_s()) {
      latest = verdict;
    }
  }
  co_return latest;
}

Task<> record_verdict(Job& job, Catalog& catalog, LinkPath location, std::string result,
                      uint64_t skipped_count, bool is_sampled) {
  wire::Verdict verdict;
  verdict.set_result(result);
  verdict.set_skipped_count(skipped_count);
  verdict.set_path(location.path.substr(0, kMaxPathSize));
  const Result<> outcome = co_await run_with_timeout(
      job.get_loop(), kVerdictRecordTimeout,
      apply_verdict(job, catalog, std::move(location), std::move(verdict), is_sampled));
  if (!outcome)
    job.log_warning("`ls` on other computers will not show this verdict: {}",
                    outcome.error().message);
}

Task<> record_probe_verdict(Job& job, Catalog& catalog, LinkPath location,
                            const ChunkCounts& chunks) {
  return record_verdict(job, catalog, std::move(location), std::string(chunks.get_result()), 0,
                        chunks.checked_count < chunks.chunk_count);
}

Task<> synchronize_probe_verdict(Job& job, Catalog* catalog, LinkPath location,
                                 ChunkCounts chunks) {
  if (catalog == nullptr) co_return;
  const Result<CatalogStatus> status = co_await catalog->synchronize_for_listing(job);
  if (status) co_return co_await record_probe_verdict(job, *catalog, std::move(location), chunks);
  job.log_warning("`ls` will not show this verdict: {}", status.error().message);
}

Task<Result<bool>> may_lack_chunks(Job& job, const CatalogIndex& index, std::string link) {
  const auto upload = index.find_link(link);
  if (!upload) co_return false;
  CO_ASSIGN_OR_RETURN(const wire::Verdict verdict, co_await find_verdict(job, index, *upload));
  co_return verdict.result() == "damaged" || verdict.result() == "not_safe_to_erase";
}

Task<Result<std::map<std::string, wire::Verdict>>> read_verdicts(StateDatabase& state) {
  return state.run_query(
      [](sqlite::Database& database) -> Result<std::map<std::string, wire::Verdict>> {
        std::map<std::string, wire::Verdict> verdicts;
        RETURN_IF_ERROR(database.for_each_row(
            "SELECT link, verdict FROM verdicts", {}, [&](const sqlite::Row& row) {
              if (auto verdict = parse_message<wire::Verdict>(row.get_bytes(1))) {
                verdicts.emplace(row.get_bytes(0), std::move(*verdict));
              }
            }));
        return verdicts;
      });
}

}  // namespace larkspur
