#include "node/retention/copy_monitor.hpp"

#include <algorithm>

#include "common/core/scope_exit.hpp"
#include "common/core/task_scope.hpp"
#include "node/placement/slot_ranking.hpp"
#include "node/replication/stored_sections.hpp"

namespace larkspur::retention {
namespace {

constexpr size_t kMaxUnconfirmedCount = 65'536;
// After a check of all chunks, the next one waits for this many times its duration.
constexpr int kFullCheckDelayFactor = 20;
constexpr size_t kMaxConcurrentQueryCount = 32;

std::pair<NodeId, uint64_t> get_version(const RecordPtr& record) {
  return {record->id, record->sequence};
}

}  // namespace

Task<Result<std::vector<ChunkAddress>>> CopyMonitor::find_unconfirmed_chunks() {
  const TimePoint start_time = context_.get_time();
  if (start_time >= full_check_time_) forget_confirmations();
  const bool is_full_check = confirmed_views_.empty();
  bool is_finished = false;
  const ScopeExit discard_partial_result([&] {
    if (!is_finished) forget_confirmations();
  });
  std::vector<ChunkAddress> addresses;
  CO_ASSIGN_OR_RETURN(const auto sections,
                      co_await replication::list_stored_sections(
                          store_, context_.get_parameters().section_depth, std::nullopt));
  for (const AddressRange section : sections)
    CO_RETURN_IF_ERROR(co_await check_section(section, addresses));
  is_finished = addresses.size() < kMaxUnconfirmedCount;
  const TimePoint now = context_.get_time();
  if (is_full_check) full_check_time_ = now + kFullCheckDelayFactor * (now - start_time);
  unconfirmed_addresses_ = addresses;
  co_return addresses;
}

Task<Result<>> CopyMonitor::check_section(AddressRange section,
                                          std::vector<ChunkAddress>& addresses) {
  CO_ASSIGN_OR_RETURN(auto records, co_await verifier_.list_other_nodes(section));
  std::set<NodeId> changed_ids;
  TaskScope queries(context_.loop);
  for (const RecordPtr& record : records) {
    co_await queries.wait_until_fewer_than(kMaxConcurrentQueryCount);
    queries.spawn(update_loss_count(record, loss_counts_[section][record->id], changed_ids));
  }
  co_await queries.wait_for_all();
  const auto has_lost_chunks = [&](const RecordPtr& node) {
    return changed_ids.contains(node->id);
  };
  const placement::SectionView view =
      placement::make_listed_view(std::move(records), context_.get_parameters());
  const placement::SectionView confirmed_view = std::exchange(confirmed_views_[section], view);
  const bool has_confirmations = !confirmed_view.nodes.empty();
  // A node with another record may have restarted with an empty disk.
  const auto get_node_version = [](const auto& node) { return get_version(node.record); };
  if (has_confirmations && unconfirmed_addresses_.empty() && changed_ids.empty() &&
      std::ranges::equal(view.nodes, confirmed_view.nodes, {}, get_node_version, get_node_version))
    co_return {};

  placement::SlotRanking ranking(view);
  placement::SlotRanking confirmed_ranking(confirmed_view);
  const auto rank_holders = [&](placement::SlotRanking& slot_ranking, const ChunkAddress& address) {
    std::vector<RecordPtr> holders;
    for (const auto& holder : slot_ranking.rank_holders(
             address.get_prefix(), placement::Scope::kServing, view.parameters.get_copy_count()))
      holders.push_back(holder.node->record);
    return holders;
  };
  std::vector<replication::Offer> offers;
  for (std::optional<ChunkAddress> after; addresses.size() < kMaxUnconfirmedCount;) {
    CO_ASSIGN_OR_RETURN(
        const auto entries,
        co_await store_.list_chunks(section, after, kMaxOfferedAddressCount - offers.size()));
    for (const auto& [address, size] : entries) {
      after = address;
      std::vector<RecordPtr> holders = rank_holders(ranking, address);
      if (!has_confirmations || std::ranges::binary_search(unconfirmed_addresses_, address) ||
          std::ranges::any_of(holders, has_lost_chunks) ||
          !std::ranges::equal(holders, rank_holders(confirmed_ranking, address), {}, get_version,
                              get_version))
        offers.push_back({address, std::move(holders)});
    }
    if (entries.empty() || offers.size() >= kMaxOfferedAddressCount / 2)
      std::ranges::copy(co_await query_holders(std::exchange(offers, {})),
                        std::back_inserter(addresses));
    if (entries.empty()) break;
  }
  co_return {};
}

// A node that does not answer is asked again in the next check, unless it has left the section.
Task<> CopyMonitor::update_loss_count(RecordPtr node, uint64_t& loss_count,
                                      std::set<NodeId>& changed_ids) {
  const auto reply =
      co_await call_rpc(context_.transport, get_destination(*node), wire::GetRepairStatusRequest(),
                        {.timeout = replication::kQueryTimeout});
  if (reply && std::exchange(loss_count, reply->body.loss_count()) != reply->body.loss_count())
    changed_ids.insert(node->id);
}

Task<std::vector<ChunkAddress>> CopyMonitor::query_holders(std::vector<replication::Offer> offers) {
  const auto results = co_await sender_.send_offers(offers, replication::OfferKind::kQuery);
  std::vector<ChunkAddress> addresses;
  for (size_t index = 0; index < offers.size(); ++index) {
    if (results[index].stored_count < context_.get_parameters().group_size)
      addresses.push_back(offers[index].address);
  }
  co_return addresses;
}

}  // namespace larkspur::retention
