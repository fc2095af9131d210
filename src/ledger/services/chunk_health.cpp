#include "ledger/services/chunk_health.hpp"

#include "common/core/async.hpp"
#include "ledger/accounting/confirmations.hpp"
#include "ledger/accounting/payments.hpp"
#include "ledger/services/copy_counter.hpp"
#include "ledger/services/outage_ranges.hpp"

namespace larkspur::ledger {
namespace {

using accounting::StoredPayment;
using accounting::UnconfirmedPayment;

// Large, so that one request to a node covers several chunks even among 30,000 nodes.
constexpr size_t kConfirmationPageSize = 256 * kKiB;
// Small, so that payments do not wait for the write lock.
constexpr size_t kConfirmationBatchSize = 2048;
// The sample consists of runs of consecutive addresses.
constexpr size_t kRunCount = 512;
constexpr size_t kRunLength = 4;
constexpr size_t kAtRiskPageSize = 3072;
static_assert(kAtRiskPageSize * 160 <= kMaxBodySize);

template <typename Item>
std::vector<ChunkAddress> list_addresses(const std::vector<Item>& items) {
  std::vector<ChunkAddress> addresses(items.size());
  std::ranges::transform(items, addresses.begin(), &Item::address);
  return addresses;
}

// Draws one run from each of kRunCount equal ranges, so that the sample covers every section.
Result<std::vector<StoredPayment>> draw_sample(sql::Connection& connection, uint64_t seed) {
  ASSIGN_OR_RETURN(const uint64_t payment_count, accounting::count_payments(connection));
  if (payment_count <= kRunCount * kRunLength) {
    return accounting::list_payments(connection, {}, "", payment_count);
  }
  constexpr int kStratumPrefixLength = std::countr_zero(kRunCount);
  const int prefix_length = static_cast<int>(std::bit_width(payment_count / kRunLength)) - 1;
  SeededRandom random(seed);
  std::vector<StoredPayment> sample;
  for (Position stratum = 0; stratum < kRunCount; ++stratum) {
    const Position position =
        std::rotr(random() << kStratumPrefixLength | stratum, kStratumPrefixLength);
    ASSIGN_OR_RETURN(
        const auto run,
        accounting::list_payments(connection, AddressRange::from_prefix(position, prefix_length),
                                  "", kRunLength));
    sample.insert(sample.end(), run.begin(), run.end());
  }
  return sample;
}

Result<std::vector<StoredPayment>> read_page(sql::Connection& connection,
                                             const std::vector<AddressRange>& ranges,
                                             const std::string& after_address) {
  const Position cursor =
      ChunkAddress::from_bytes(after_address).value_or(ChunkAddress()).get_prefix();
  std::vector<StoredPayment> page;
  for (const AddressRange& range : ranges) {
    if (range.get_last() < cursor || page.size() == kAtRiskPageSize) continue;
    ASSIGN_OR_RETURN(
        const auto payments,
        accounting::list_payments(connection, range, after_address, kAtRiskPageSize - page.size()));
    page.insert(page.end(), payments.begin(), payments.end());
  }
  return page;
}

// Returns whether a majority of the group, as it was at the payment, would still have the chunk.
bool has_group_kept_chunks(const Context& context, const NodeSnapshot& snapshot,
                           const StoredPayment& payment) {
  const TimePoint payment_time =
      context.loop.get_time() - (context.loop.get_unix_time() - UnixTime(payment.unix_time_s * 1s));
  const auto has_kept_chunks = [&](const RecordPtr& record) {
    return snapshot.has_kept_chunks_since(record->id, payment_time);
  };
  const auto neighbors = snapshot.get_neighbors(payment.address.get_prefix());
  // The snapshot has forgotten the nodes that departed long ago.
  if (context.loop.get_time() - payment_time > NodeSnapshot::kMaxAbsence ||
      std::ranges::none_of(neighbors, has_kept_chunks))
    return false;
  std::vector<RecordPtr> candidates(neighbors.begin(), neighbors.end());
  for (const NodeSnapshot::DepartedNode& node : snapshot.get_departed_nodes()) {
    if (node.departure_time >= payment_time) candidates.push_back(node.record);
  }
  const NetworkParameters& parameters = context.get_parameters();
  const auto group = rank_nodes(candidates, payment.address.get_prefix(), parameters.group_size,
                                parameters.failure_domain);
  return std::cmp_greater_equal(std::ranges::count_if(group, has_kept_chunks),
                                parameters.get_majority());
}

enum class Delivery { kSent, kUnsent, kUndetermined };

Delivery classify_payment(const Context& context, const NodeSnapshot& snapshot,
                          const StoredPayment& payment, size_t copy_count) {
  if (copy_count > 0) return Delivery::kSent;
  if (payment.unconfirmed_journal_id == accounting::kUndeterminedJournalId)
    return Delivery::kUndetermined;
  if (payment.unconfirmed_journal_id <= 0) return Delivery::kSent;
  return has_group_kept_chunks(context, snapshot, payment) ? Delivery::kUnsent
                                                           : Delivery::kUndetermined;
}

}  // namespace

Task<Result<size_t>> confirm_stored_payments(const Context& context, SnapshotPtr snapshot) {
  const CopySearch search{.max_node_count = context.get_parameters().group_size,
                          .pause = [&context] { return context.yield_to_payments(); }};
  size_t confirmed_count = 0;
  for (UnconfirmedPayment cursor;;) {
    CO_ASSIGN_OR_RETURN(const auto page,
                        co_await context.read_database(accounting::list_unconfirmed, cursor,
                                                       kConfirmationPageSize));
    const auto counts = co_await count_copies(context, snapshot, list_addresses(page), search);
    std::vector<UnconfirmedPayment> batch;
    for (size_t index = 0; index < page.size(); ++index) {
      if (counts[index] > 0) batch.push_back(page[index]);
      if (batch.size() < (index + 1 < page.size() ? kConfirmationBatchSize : 1)) continue;
      confirmed_count += batch.size();
      co_await context.yield_to_payments();
      CO_RETURN_IF_ERROR(
          co_await context.write_expiring(accounting::confirm_payments, std::exchange(batch, {})));
    }
    if (page.size() < kConfirmationPageSize) co_return confirmed_count;
    cursor = page.back();
  }
}

Task<Result<>> sample_copy_counts(const Context& context, SnapshotPtr snapshot,
                                  wire::Census& census) {
  const size_t full_count = context.get_parameters().get_copy_count();
  CO_ASSIGN_OR_RETURN(const auto sample,
                      co_await context.read_database(draw_sample, context.random()));
  const auto counts = co_await count_copies(context, snapshot, list_addresses(sample),
                                            {.sufficient_count = full_count, .pause = [&context] {
                                               return context.yield_to_payments();
                                             }});
  std::vector<int64_t> histogram(full_count + 1);
  for (size_t index = 0; index < sample.size(); ++index) {
    const Delivery delivery = classify_payment(context, *snapshot, sample[index], counts[index]);
    if (delivery == Delivery::kUnsent) {
      census.set_unsent_count(census.unsent_count() + 1);
    } else if (delivery == Delivery::kUndetermined) {
      census.set_undetermined_count(census.undetermined_count() + 1);
    } else {
      ++histogram[std::min(counts[index], full_count)];
    }
  }
  census.mutable_copy_histogram()->Assign(histogram.begin(), histogram.end());
  co_return {};
}

Task<Result<wire::ListAtRiskResponse>> list_chunks_at_risk(const Context& context,
                                                           SnapshotPtr snapshot,
                                                           wire::ListAtRiskRequest request) {
  const AddressRange range{Position{request.first_byte()} << 56, 8};
  std::vector ranges = {range};
  if (request.is_outage_only()) {
    auto find = [snapshot, range, request, copy_count = context.get_parameters().get_copy_count()] {
      return find_outage_ranges(*snapshot, range, copy_count, request.min_copy_count());
    };
    ranges = co_await run_offloaded(context.loop, WorkKind::kCompute, std::move(find));
  }
  CO_ASSIGN_OR_RETURN(const auto page, co_await context.read_database(read_page, std::move(ranges),
                                                                      request.after_address()));
  const auto counts =
      co_await count_copies(context, snapshot, list_addresses(page), {request.min_copy_count()});
  wire::ListAtRiskResponse response;
  response.set_checked_chunk_count(std::ssize(page));
  if (page.size() == kAtRiskPageSize) response.set_last_address(page.back().address.to_bytes());
  for (size_t index = 0; index < page.size(); ++index) {
    if (counts[index] >= request.min_copy_count()) continue;
    wire::ChunkAtRisk& item = *response.add_items();
    item.set_address(page[index].address.to_bytes());
    item.set_payer(page[index].payer.to_text());
    item.set_payment_unix_time_s(page[index].unix_time_s);
    item.set_copy_count(counts[index]);
    const Delivery delivery = classify_payment(context, *snapshot, page[index], counts[index]);
    item.set_is_unsent(delivery == Delivery::kUnsent);
    item.set_is_undetermined(delivery == Delivery::kUndetermined);
  }
  co_return response;
}

}  // namespace larkspur::ledger
