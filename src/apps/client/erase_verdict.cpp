#include "apps/client/erase_verdict.hpp"

#include <spdlog/spdlog.h>

#include <ranges>

#include "apps/client/path_output.hpp"
#include "apps/client/tree_probe.hpp"
#include "apps/client/verdict_log.hpp"
#include "archive/compare.hpp"
#include "core/units.hpp"
#include "mhl/tree_hasher.hpp"

namespace larkspur::client_app {
namespace {

constexpr size_t kMaxDescribedOmissionCount = 20;
// The verdict does not depend on its own record, so a silent ledger must not delay it for long.
constexpr Duration kVerdictRecordTimeout = 10s;

Task<Result<>> compare_source(Session& session, ChunkProber& prober, mhl::TreeHasher& hasher,
                              LinkPath location, const SourceSnapshot& source,
                              CommandOutput& output) {
  CO_RETURN_IF_ERROR(co_await hasher.read_histories());
  CO_ASSIGN_OR_RETURN(Entry root, co_await session.get_reader().open_entry(std::move(location)));
  session.get_progress().start_phase("comparing", source.get_size());
  // The source reproduces most chunks, so their probes need no download.
  CO_ASSIGN_OR_RETURN(FailureList differences,
                      co_await compare_tree(session.get_reader(), std::move(root), source,
                                            session.get_progress().get_callback(),
                                            std::bind_front(&ChunkProber::start_probe, &prober),
                                            std::bind_front(&mhl::TreeHasher::add_piece, &hasher)));
  if (!hasher.get_histories().empty()) {
    const uint64_t match_count = hasher.compare_files(differences);
    hasher.add_absent_files(differences);
    output.json["mhl_verified_count"] = match_count;
    output.text +=
        fmt::format("The ASC MHL history confirms {}.\n", format_count(match_count, "file"));
  }
  add_failures(output, "difference", differences);
  if (differences.count == 0) co_return {};
  const PathFailure& first = differences.listed.front();
  co_return make_error(
      ErrorCode::kSourceChanged, "the source differs in {}; '{}' {}",
      format_count(differences.count, "path"),
      (first.path.empty() ? source.get_root() : source.get_root() / first.path).string(),
      first.error.message);
}

Task<Result<>> check_upload(Session& session, ChunkProber& prober, const LinkPath& location,
                            const SourceSnapshot& source, CommandOutput& output) {
  CO_RETURN_IF_ERROR(check_self_contained(source));
  mhl::TreeHasher hasher(session.get_loop(), source);
  const Result<> comparison =
      co_await compare_source(session, prober, hasher, location, source, output);
  // Once the source has denied the verdict, no further chunk is probed: each would be downloaded.
  TreeProbeOptions options;
  if (!comparison && !is_temporary(comparison.error().code)) options.sample_size = 0;
  const Result<TreeProbe> probe = co_await probe_tree(session, prober, location, options);
  if (probe) report_probe(*probe, output);
  CO_RETURN_IF_ERROR(comparison);
  if (!probe) co_return std::unexpected(probe.error());

  FileHashes hashes;
  for (const ProbedFile& file : probe->files) {
    const auto hashed = hasher.get_files().find(file.path);
    if (hashed != hasher.get_files().end())
      hashes[file.fingerprint] = hashed->second.hashes.at(mhl::HashFormat::kXxh64);
  }
  record_file_hashes(session.get_state(), std::move(hashes));

  CO_RETURN_IF_ERROR(probe->check_complete());
  if (probe->chunks.under_replicated_count == 0) co_return {};
  co_return make_error(ErrorCode::kUnderReplicated,
                       "fewer than {} holders proved possession of {}; verify again later",
                       session.get_network().parameters.group_size,
                       format_count(probe->chunks.under_replicated_count, "chunk"));
}

Task<> publish_verdict(Session& session, Catalog& catalog, const LinkPath& location,
                       const SourceSnapshot& source, bool is_safe) {
  const auto upload = catalog.get_index().find_link(location.link.to_text());
  if (!upload) co_return;
  const wire::Verdict verdict = record_verdict(session, upload->link(), location.path,
                                               is_safe ? "safe_to_erase" : "not_safe_to_erase",
                                               is_safe ? source.get_omissions().size() : 0);
  const auto set_verdict = [&](wire::CatalogEntry& entry) -> Result<> {
    *entry.mutable_verdict() = verdict;
    return {};
  };
  const Result<> result =
      co_await run_with_timeout(session.get_loop(), kVerdictRecordTimeout,
                                catalog.modify_upload(upload->link(), set_verdict));
  if (!result)
    spdlog::warn("`ls` on other computers will not show this verdict: {}", result.error().message);
}

}  // namespace

Result<> check_self_contained(const SourceSnapshot& source) {
  const auto& omissions = source.get_omissions();
  const auto link = std::ranges::find(omissions, OmissionReason::kExternalLink, &Omission::reason);
  if (link != omissions.end()) {
    return make_error(ErrorCode::kSourceUnreadable,
                      "in '{}', {}; save its target as a source, and --exclude the link",
                      source.get_root().string(), describe_omission(*link));
  }
  const auto mount_point =
      std::ranges::find(omissions, OmissionReason::kEmptyMountPoint, &Omission::reason);
  if (mount_point != omissions.end()) {
    return make_error(ErrorCode::kSourceUnreadable, "in '{}', {}; mount its card, or --exclude it",
                      source.get_root().string(), describe_omission(*mount_point));
  }
  const bool is_single_file = source.get_entry_count() == source.get_file_count();
  if (source.has_user_data() || is_single_file) return {};
  return make_error(ErrorCode::kSourceUnreadable,
                    "'{}' has no data to save ({}); check that the card is mounted",
                    source.get_root().string(), describe_source(source));
}

std::string describe_source(const SourceSnapshot& source) {
  const size_t omission_count = source.get_omissions().size();
  return fmt::format(
      "{}, {}{}", format_count(source.get_file_count(), "file"), format_size(source.get_size()),
      omission_count == 0 ? "" : ", WITHOUT " + format_count(omission_count, "skipped path"));
}

void report_source(const SourceSnapshot& source, CommandOutput& output) {
  output.json["file_count"] = source.get_file_count();
  Json& items = output.json["skipped"] = Json::array();
  // The text has room for the largest omissions only.
  std::vector<Omission> omissions = source.get_omissions();
  std::ranges::sort(omissions, [](const Omission& left, const Omission& right) {
    return std::tie(right.size, left.path) < std::tie(left.size, right.path);
  });
  for (const Omission& omission : omissions) {
    Json& item = items.emplace_back();
    set_name_member(item, "path", omission.path);
    item.update({{"reason", get_omission_name(omission.reason)},
                 {"file_count", omission.file_count},
                 {"bytes", omission.size}});
    if (items.size() <= kMaxDescribedOmissionCount)
      output.text += "Skipped: " + escape_text(describe_omission(omission)) + "\n";
  }
  if (items.size() > kMaxDescribedOmissionCount) {
    output.text += fmt::format("Skipped: {} more, which --json lists\n",
                               items.size() - kMaxDescribedOmissionCount);
  }
  for (const std::string& name :
       source.get_empty_children() | std::views::take(kMaxDescribedOmissionCount)) {
    output.text += fmt::format("The directory '{}' is empty.\n", escape_text(name));
  }
}

Task<Result<>> check_safe_to_erase(Session& session, Catalog& catalog, ChunkProber& prober,
                                   LinkPath location, const SourceSnapshot& source,
                                   CommandOutput& output) {
  Result<> result = co_await check_upload(session, prober, location, source, output);
  if (result) result = co_await catalog.replicate_link(location.link);
  co_await publish_verdict(session, catalog, location, source, result.has_value());
  if (!result) co_return result;
  // This comes last, because a camera or another program may have written to the source meanwhile.
  result = co_await source.check_unchanged(session.get_loop());
  if (!result) co_await publish_verdict(session, catalog, location, source, false);
  co_return result;
}

std::string format_verdict_line(bool is_safe, const SourceSnapshot& source) {
  return fmt::format("{}: '{}' ({})\n", is_safe ? "SAFE TO ERASE" : "NOT SAFE TO ERASE",
                     escape_text(source.get_root().string()), describe_source(source));
}

}  // namespace larkspur::client_app
