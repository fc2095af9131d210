#include "client/queue/card_check.hpp"

#include "client/archive/compare.hpp"
#include "client/source_upload/copied_source.hpp"
#include "client/source_upload/source_identity.hpp"
#include "client/verify/erase_verdict.hpp"

namespace larkspur {
namespace {

Task<> ignore_chunk(ChunkAddress /*address*/, Payload /*chunk*/) { co_return; }

// A job of release 0.4.0 has only the number of its omissions.
bool has_same_omissions(const QueuedJob& record, const SourceSnapshot& source) {
  QueuedJob present;
  record_omissions(present, source.get_omissions());
  return present.skipped_count() == record.skipped_count() &&
         (record.omissions().empty() ||
          std::ranges::is_permutation(present.omissions(), record.omissions()));
}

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
  CO_RETURN_IF_ERROR(check_self_contained(source));
  if (!excluded.empty() && !has_same_omissions(record, source)) co_return false;
  // A file can change and keep its size, its time and the samples of the identity.
  CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(record.link()));
  CO_ASSIGN_OR_RETURN(Entry root, co_await job.get_reader().open_entry({link, record.path()}));
  const StoredNames names;
  const Result<FailureList> differences = co_await compare_tree(
      job.get_reader(), std::move(root), source, [](uint64_t) {}, ignore_chunk, {}, &names);
  if (!differences && differences.error().code != ErrorCode::kSourceChanged)
    co_return std::unexpected(differences.error());
  co_return differences && differences->count == 0;
}

}  // namespace larkspur
