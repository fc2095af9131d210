#include "client/source_upload/upload_plan.hpp"

#include "client/source_upload/layout_search.hpp"
#include "client/verify/verdict_log.hpp"

namespace larkspur {
namespace {

constexpr size_t kMaxConcurrentClaimCount = 1024;

Task<Result<KnownComparisons>> read_comparisons(StateDatabase& state, uint64_t source_id) {
  return state.run_query([source_id](sqlite::Database& database) -> Result<KnownComparisons> {
    KnownComparisons known;
    RETURN_IF_ERROR(database.for_each_row(
        "SELECT comparison_id FROM compared_files WHERE source_id = ?", {source_id},
        [&](const sqlite::Row& row) { known.ids.insert(row.get_integer(0)); }));
    return known;
  });
}

void record_comparisons(StateDatabase& state, uint64_t source_id, std::vector<uint64_t> ids) {
  state.submit_mutation([source_id, ids = std::move(ids)](sqlite::Database& database) -> Result<> {
    for (const uint64_t id : ids) {
      RETURN_IF_ERROR(
          database.execute("INSERT OR IGNORE INTO compared_files VALUES (?, ?)", {source_id, id}));
    }
    return {};
  });
}

Task<> check_claim(Job& job, ChunkAddress address, bool& has_all_claims) {
  if (!co_await job.get_client().is_chunk_claimed(address)) has_all_claims = false;
  job.get_progress().add_completed(1);
}

Task<bool> are_chunks_claimed(Job& job, const std::set<ChunkAddress>& addresses) {
  if (addresses.empty()) co_return true;
  job.get_progress().start_phase("probing", addresses.size(), ProgressUnit::kChunks);
  bool has_all_claims = true;
  TaskScope checks(job.get_loop());
  for (const ChunkAddress& address : addresses) {
    checks.spawn(check_claim(job, address, has_all_claims));
    co_await checks.wait_until_fewer_than(kMaxConcurrentClaimCount);
    if (!has_all_claims) co_return false;
  }
  co_await checks.wait_for_all();
  co_return has_all_claims;
}

Task<Result<SourceSnapshot>> select_additions(Job& job, const Source& source,
                                              const GraftPoint& point,
                                              UploadDestination& destination) {
  const uint64_t source_id = compute_sha256({source.path}).get_prefix();
  CO_ASSIGN_OR_RETURN(KnownComparisons known,
                      co_await read_comparisons(job.get_state(), source_id));
  if (const Session& session = job.get_session(); session.get_team() != nullptr)
    known.audit_key = session.get_own_secrets().secret.derive_archive_key();
  CO_ASSIGN_OR_RETURN(
      known.is_damage_suspected,
      co_await may_lack_chunks(job, destination.get_catalog().get_snapshot().get_index(),
                               point.get_root_link()->to_text()));
  const Entry& directory = *point.get_stored_directory();
  StoredNames& names = destination.get_stored_names();
  // The audit of the second pass stores the lost chunks again.
  for (;; known.is_damage_suspected = true) {
    job.get_progress().start_phase("comparing", source.get_size());
    names.clear();
    auto additions = co_await select_absent_entries(
        job.get_reader(), directory, *source.additions, job.get_secret().derive_archive_key(),
        job.get_progress().get_callback(), known, names);
    // Such an audit does not show that the nodes have the chunks.
    if (known.audit_key && job.get_restore_mode() == RestoreMode::kCheckPayment)
      known.new_ids.clear();
    record_comparisons(job.get_state(), source_id, std::exchange(known.new_ids, {}));
    destination.set_rejected_files(known.rejected_files);
    if (!additions || known.is_damage_suspected) co_return additions;
    if (co_await are_chunks_claimed(job, known.unaudited_addresses)) co_return additions;
  }
}

}  // namespace

Task<Result<>> plan_upload(Job& job, Source& source, UploadDestination& destination) {
  if (destination.is_update()) {
    CO_ASSIGN_OR_RETURN(const auto point, co_await destination.open_directory());
    if (point->get_stored_directory()) {
      EventLoop& loop = job.get_loop();
      CO_ASSIGN_OR_RETURN(SourceSnapshot additions,
                          co_await select_additions(job, source, *point, destination));
      // From here on, the files that the destination has may change.
      source.additions_identity = source.identity;
      if (!additions.is_recorded()) {
        CO_ASSIGN_OR_RETURN(source.additions_identity, co_await identify_source(loop, additions));
      }
      CO_RETURN_IF_ERROR(co_await check_source_identity(loop, *source.additions, *source.identity));
      source.additions = std::move(additions);
      source.is_partial = true;
      co_return {};
    }
  }
  CO_ASSIGN_OR_RETURN(source.layout, co_await find_earlier_layout(job, source, destination));
  co_return {};
}

}  // namespace larkspur
