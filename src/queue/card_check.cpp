#include "queue/card_check.hpp"

#include "archive/compare.hpp"
#include "upload/copied_source.hpp"
#include "upload/source_identity.hpp"
#include "verify/erase_verdict.hpp"

namespace larkspur {
namespace {

// A recorder without a clock gives a later take the name, size and time of an earlier one. A time
// this close to the job's comes from a clock that runs.
constexpr int64_t kMaxRecentAgeS = 30 * (24h / 1s);

Task<Result<SourceSnapshot>> select_undated_files(EventLoop& loop, const SourceSnapshot& source,
                                                  int64_t unix_time_s) {
  PathSelection selection;
  for (SourceWalker walker(loop, source);;) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry) co_return co_await source.select_entries(loop, std::move(selection));
    const int64_t time_s = entry->metadata.modification_time.value_or(FileTime()).seconds;
    if (entry->size > 0 &&
        (time_s < unix_time_s - kMaxRecentAgeS || time_s > unix_time_s + kMaxRecentAgeS))
      selection.add_path(entry->relative_path);
  }
}

Task<> ignore_chunk(ChunkAddress /*address*/, Payload /*chunk*/) { co_return; }

}  // namespace

Task<Result<bool>> is_same_card(Job& job, QueuedJob record) {
  if (record.options().is_update())
    co_return make_error(ErrorCode::kNotChecked,
                         "job {} is an update; add its card again to check it", record.id());
  EventLoop& loop = job.get_loop();
  const auto& excluded = record.options().excluded();
  CO_ASSIGN_OR_RETURN(
      const SourceSnapshot source,
      co_await scan_source_tree(job, record.source(), {excluded.begin(), excluded.end()}));
  CO_ASSIGN_OR_RETURN(const SourceIdentity identity, co_await identify_source(loop, source));
  CO_RETURN_IF_ERROR(co_await examine_copied_cards(loop, job.get_session().get_home(),
                                                   source.get_resolved_root()));
  if (identity != SourceIdentity{record.volume_id(), record.fingerprint()}) {
    if (source.has_user_data()) co_return false;
    co_return make_error(ErrorCode::kSourceUnreadable, "no card is mounted on '{}'",
                         record.source());
  }
  CO_ASSIGN_OR_RETURN(const SourceSnapshot undated,
                      co_await select_undated_files(loop, source, record.add_unix_time_s()));
  if (undated.get_file_count() == 0) co_return true;
  CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(record.link()));
  CO_ASSIGN_OR_RETURN(Entry root, co_await job.get_reader().open_entry({link, record.path()}));
  const StoredNames names;
  CO_ASSIGN_OR_RETURN(
      const FailureList differences,
      co_await compare_tree(
          job.get_reader(), std::move(root), undated, [](uint64_t) {}, ignore_chunk, {}, &names));
  co_return differences.count == 0;
}

}  // namespace larkspur
