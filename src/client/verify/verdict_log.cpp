#include "client/verify/verdict_log.hpp"

#include <map>

#include "client/archive/same_content.hpp"
#include "client/home/check_lease.hpp"
#include "client/verify/listed_files.hpp"
#include "common/core/async.hpp"
#include "common/protocol/signing.hpp"

namespace larkspur {
namespace {

// A verdict is part of a catalog record, whose size is limited.
constexpr size_t kMaxPathSize = 512;
// A verdict does not depend on its own record, so a silent ledger must not delay it for long.
constexpr Duration kRecordTimeout = 10s;

using LocalVerdicts = std::map<std::string, wire::Verdict>;  // By link.

bool is_good(const wire::Verdict& verdict) {
  return verdict.result() == "intact" || verdict.result() == "safe_to_erase";
}

bool is_bad(const wire::Verdict& verdict) {
  return verdict.result() == "damaged" || verdict.result() == "not_safe_to_erase";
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

SharedResult<void> store_verdict(Job& job, const std::string& link, const wire::Verdict& verdict) {
  return job.get_state().submit_mutation(
      [link, bytes = verdict.SerializeAsString()](sqlite::Database& database) {
        return database.execute("INSERT OR REPLACE INTO verdicts VALUES (?, ?)",
                                {link, sqlite::Blob{bytes}});
      });
}

Task<Result<LocalVerdicts>> read_stored_verdicts(StateDatabase& state) {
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

// A project's later link inherits a bad result, which only this home may have.
Task<Result<LocalVerdicts>> read_local_verdicts(Job& job, const CatalogIndex& index) {
  CO_ASSIGN_OR_RETURN(LocalVerdicts verdicts, co_await read_stored_verdicts(job.get_state()));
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

// Returns the path of the verdict, or nullopt if it would be about other content than was verified.
Task<std::optional<std::string>> select_path(Job& job, const CatalogIndex& index,
                                             const wire::CatalogEntry& upload,
                                             const VerificationResult& verification) {
  const LinkPath& location = verification.location;
  const bool is_damaged = verification.result == "damaged";
  std::vector<std::string> paths = verification.damaged_paths;
  if (paths.empty()) paths.emplace_back();
  std::optional<std::string> common_path;
  for (const std::string& relative_path : paths) {
    const std::string path = join_path(split_path(location.path + "/" + relative_path));
    // Damage can itself prevent the comparison.
    if (!(co_await has_grown(job, {location.link, path}, upload)).value_or(!is_damaged))
      common_path = find_common_path(common_path.value_or(path), path);
  }
  if (common_path || !is_damaged) co_return common_path;
  // The damaged entry may have moved since that link.
  const auto files = co_await find_listed_files(job.get_reader(), index, location, nullptr);
  if (!files || files->location.link.to_text() != upload.link()) co_return std::nullopt;
  co_return files->location.path;
}

Task<Result<>> write_verdict(Job& job, Catalog& catalog, const VerificationResult& verification) {
  const auto upload =
      catalog.get_snapshot().get_index().find_link(verification.location.link.to_text());
  if (!upload) co_return {};
  CO_ASSIGN_OR_RETURN(const wire::Verdict previous,
                      co_await find_verdict(job, catalog.get_snapshot().get_index(), *upload));
  wire::Verdict verdict;
  verdict.set_result(verification.result);
  if (!verification.is_complete && is_good(verdict)) co_return {};
  const std::optional<std::string> path =
      co_await select_path(job, catalog.get_snapshot().get_index(), *upload, verification);
  if (!path) co_return {};
  const bool is_damaged = verdict.result() == "damaged";
  verdict.set_path(path->substr(0, kMaxPathSize));
  if (previous.result() == "damaged" &&
      !(verification.is_complete && is_within_path(previous.path(), verification.location.path))) {
    if (!is_damaged) co_return {};
    verdict.set_path(find_common_path(previous.path(), verdict.path()));
  }
  verdict.set_skipped_count(verification.skipped_count);
  // The later time decides, also between computers whose clocks differ.
  const bool is_same = verdict.result() == previous.result() && verdict.path() == previous.path();
  verdict.set_unix_time_s(std::max(to_unix_seconds(job.get_loop().get_unix_time()),
                                   previous.unix_time_s() + (is_same ? 0 : 1)));
  std::ignore = store_verdict(job, upload->link(), verdict);
  // A routine `verify --all` writes no record.
  if (!is_damaged && upload->verdict().result() != "damaged" &&
      !verdict.result().ends_with("safe_to_erase")) {
    co_return {};
  }
  // A new entry would undo a `rename` or `forget` in an unreadable record.
  CO_RETURN_IF_ERROR(catalog.get_snapshot().check_current());
  bool has_changed = false;
  const auto set_verdict = [&](wire::CatalogEntry& entry) -> Result<> {
    has_changed = entry.link() != upload->link() ||
                  entry.verdict().SerializeAsString() != upload->verdict().SerializeAsString();
    if (has_changed)
      return make_error(ErrorCode::kBusy, "another command has just changed '{}'", entry.name());
    *entry.mutable_verdict() = verdict;
    return {};
  };
  const Result<> result =
      co_await catalog.apply_operation(job, make_modification(upload->link(), set_verdict));
  // The change is usually another card, which leaves the verified part as it was.
  if (result || !has_changed) co_return result;
  co_return co_await write_verdict(job, catalog, verification);
}

}  // namespace

std::vector<std::string> list_damaged_paths(const TreeProbe& probe) {
  std::vector<std::string> paths;
  if (probe.is_single_file) return paths;
  for (const ProbedFile& file : probe.files.list_files()) {
    if (file.chunks.is_damaged()) paths.push_back(file.path);
  }
  return paths;
}

Task<> record_verdict(Job& job, Catalog& catalog, VerificationResult verification) {
  const Result<> outcome = co_await run_with_timeout(job.get_loop(), kRecordTimeout,
                                                     write_verdict(job, catalog, verification));
  if (!outcome) {
    job.log_warning("`ls` on other computers will not show this verdict: {}",
                    outcome.error().message);
  }
}

Task<> record_probe_verdict(Job& job, Catalog& catalog, const ChunkProber& prober,
                            LinkPath location, const Result<TreeProbe>& probe) {
  if (!probe && prober.get_summary().missing_count == 0) co_return;
  VerificationResult verification{.location = std::move(location), .result = "damaged"};
  if (probe) {
    verification.result = probe->chunks.get_result();
    verification.is_complete = probe->chunks.checked_count == probe->chunks.chunk_count;
    verification.damaged_paths = list_damaged_paths(*probe);
  }
  co_await record_verdict(job, catalog, std::move(verification));
}

Task<> record_failed_verification(Job& job) {
  if (!job.get_session().has_secret()) co_return;
  const Result<> result =
      co_await revoke_check_leases(job.get_loop(), job.get_session().get_home());
  if (!result)
    job.log_warning("the queue may still show SAFE TO ERASE: {}", result.error().message);
}

Task<Result<>> resolve_verdicts(Job& job, const CatalogIndex& index,
                                std::span<wire::CatalogEntry> uploads) {
  CO_ASSIGN_OR_RETURN(const LocalVerdicts verdicts, co_await read_local_verdicts(job, index));
  for (wire::CatalogEntry& upload : uploads) {
    apply_local_verdict(verdicts, upload);
    const std::string result = upload.verdict().result();
    if (result == "safe_to_erase") upload.mutable_verdict()->set_result("verified");
    if (result == "writer_reports_safe_to_erase")
      upload.mutable_verdict()->set_result("writer_reports_verified");
  }
  co_return {};
}

Task<Result<bool>> may_lack_chunks(Job& job, const CatalogIndex& index, std::string link) {
  const auto upload = index.find_link(link);
  if (!upload) co_return false;
  CO_ASSIGN_OR_RETURN(const wire::Verdict verdict, co_await find_verdict(job, index, *upload));
  co_return is_bad(verdict);
}

}  // namespace larkspur
