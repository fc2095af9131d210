#include "client/verify/finding_attribution.hpp"

#include "client/archive/chunk_list.hpp"
#include "client/verify/finding_import.hpp"
#include "client/verify/manifest_source.hpp"
#include "common/core/async.hpp"

namespace larkspur {
namespace {

// The progress is stored after each batch.
constexpr size_t kBatchSize = 64;

// Returns the chunks of the damaged paths that `finding.link` does not need, in ascending order.
// Returns none if a part of a manifest is lost.
Task<Result<std::vector<ChunkAddress>>> list_removed_chunks(Job& job, const Finding& finding) {
  std::set<ChunkAddress> earlier;
  std::set<ChunkAddress> present;
  ManifestSource source(job);
  for (const std::string& link_text : finding.damaged_links) {
    CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(link_text));
    for (const std::string& path : finding.damaged_paths) {
      const Result<ChunkList> list = co_await list_chunks(job.get_loop(), source, {link, path});
      if (!list && list.error().code == ErrorCode::kNotFound) continue;
      CO_RETURN_IF_ERROR(list);
      if (list->manifest_error) {
        for (const ChunkAddress& address : list->unfetched_addresses) {
          if (co_await is_chunk_lost(job, address) == true) co_return {};
        }
        co_return std::unexpected(*list->manifest_error);
      }
      (link_text == finding.link ? present : earlier)
          .insert(list->addresses.begin(), list->addresses.end());
    }
  }
  std::vector<ChunkAddress> removed;
  std::ranges::set_difference(earlier, present, std::back_inserter(removed));
  co_return removed;
}

Task<> collect_unclaimed(Job& job, ChunkAddress address, std::vector<ChunkAddress>& unclaimed) {
  if (!co_await job.get_client().is_chunk_claimed(address)) unclaimed.push_back(address);
}

Task<Result<bool>> has_lost_chunk(Job& job, std::span<const ChunkAddress> addresses) {
  std::vector<ChunkAddress> unclaimed;
  TaskScope tasks(job.get_loop());
  for (const ChunkAddress& address : addresses)
    tasks.spawn(collect_unclaimed(job, address, unclaimed));
  co_await tasks.wait_for_all();
  for (const ChunkAddress& address : unclaimed) {
    CO_ASSIGN_OR_RETURN(const bool is_lost, co_await is_chunk_lost(job, address));
    if (is_lost) co_return true;
  }
  co_return false;
}

// Returns how many chunks are claimed so far, or nullopt if the finding `id` needs no attribution.
Result<std::optional<int64_t>> query_progress(int64_t id, sqlite::Database& database) {
  return database.query_integer(
      "SELECT coalesce((SELECT claimed_count FROM finding_attributions WHERE id = ?1), 0) "
      "WHERE NOT EXISTS (SELECT 1 FROM finding_attributions WHERE id = ?1 AND is_finished) "
      "AND EXISTS (SELECT 1 FROM damaged_chunks WHERE finding_id = ?1)",
      {id});
}

Result<> store_progress(int64_t id, uint64_t claimed_count, sqlite::Database& database) {
  return database.execute(
      "INSERT INTO finding_attributions VALUES (?1, ?2, 0) "
      "ON CONFLICT DO UPDATE SET claimed_count = ?2",
      {id, claimed_count});
}

Result<> finish_attribution(int64_t id, const std::vector<ChunkAddress>& cleared,
                            sqlite::Database& database) {
  for (const ChunkAddress& address : cleared) {
    RETURN_IF_ERROR(
        database.execute("DELETE FROM damaged_chunks WHERE address_prefix = ? AND finding_id = ?",
                         {address.get_prefix(), id}));
  }
  return database.execute("REPLACE INTO finding_attributions VALUES (?, 0, 1)", {id});
}

Task<Result<>> attribute_finding(Job& job, const Finding& finding) {
  StateDatabase& state = job.get_state();
  CO_ASSIGN_OR_RETURN(const std::optional<int64_t> claimed_count,
                      co_await state.run_query([id = finding.id](sqlite::Database& database) {
                        return query_progress(id, database);
                      }));
  if (!claimed_count) co_return {};
  CO_ASSIGN_OR_RETURN(std::vector<ChunkAddress> removed,
                      co_await list_removed_chunks(job, finding));
  for (auto index = static_cast<size_t>(*claimed_count); index < removed.size();) {
    const size_t count = std::min(kBatchSize, removed.size() - index);
    CO_ASSIGN_OR_RETURN(const bool is_damaged,
                        co_await has_lost_chunk(job, std::span(removed).subspan(index, count)));
    if (is_damaged) {
      removed.clear();
      break;
    }
    index += count;
    state.submit_mutation(std::bind_front(store_progress, finding.id, index));
  }
  const SharedResult<void> commit =
      state.submit_mutation(std::bind_front(finish_attribution, finding.id, std::move(removed)));
  co_return co_await commit.wait_for_result();
}

Task<Result<>> attribute_each_finding(Job& job, const CatalogIndex& index) {
  CO_ASSIGN_OR_RETURN(const std::vector<Finding> findings, co_await read_findings(job, index));
  for (const Finding& finding : findings) {
    if (finding.damaged_links.size() > 1) std::ignore = co_await attribute_finding(job, finding);
  }
  co_return {};
}

}  // namespace

Task<> attribute_findings(Job& job, const CatalogIndex& index, Duration timeout) {
  std::ignore =
      co_await run_with_timeout(job.get_loop(), timeout, attribute_each_finding(job, index));
}

}  // namespace larkspur
