#include "client/chunk_transfer/group_view.hpp"

#include <algorithm>

#include "common/protocol/placement.hpp"
#include "common/rpc/error_class.hpp"

namespace larkspur::chunk_transfer {

void GroupView::set_candidates(const std::vector<RecordPtr>& records) {
  for (auto& [id, candidate] : candidates_) candidate.is_unconfirmed = true;
  for (const RecordPtr& record : records) add_candidate(record).is_unconfirmed = false;
}

void GroupView::add_unconfirmed_nodes(const std::vector<RecordPtr>& records) {
  for (const RecordPtr& record : records) {
    candidates_.try_emplace(record->id, Candidate{.record = record, .is_unconfirmed = true});
  }
}

void GroupView::remove_unconfirmed_nodes() {
  std::erase_if(candidates_, [](const auto& entry) { return entry.second.is_unconfirmed; });
}

void GroupView::add_attestation(VerifiedAttestation attestation) {
  Candidate& candidate = add_candidate(attestation.signer);
  if (attestation.quote && attestation.quote->is_refusal) {
    candidate.refusal = std::move(attestation.quote);
    return add_error(attestation.signer->id,
                     {ErrorCode::kNetworkFull,
                      fmt::format("node {} is full", attestation.signer->endpoint.to_text())});
  }
  candidate.error.reset();
  candidate.error_answer.reset();
  if (!candidate.receipt) failed_ids_.erase(attestation.signer->id);
  if (attestation.quote) candidate.quote = std::move(attestation.quote);
  if (attestation.receipt) candidate.receipt = std::move(attestation.receipt);
  if (!payment_) payment_ = std::move(attestation.payment);
}

void GroupView::add_error(const NodeId& id, Error error) {
  failed_ids_.insert(id);
  if (const auto entry = candidates_.find(id); entry != candidates_.end()) {
    if (error.is_answer) entry->second.error_answer = error;
    entry->second.error = std::move(error);
  }
}

void GroupView::clear_quotes() {
  for (auto& [id, candidate] : candidates_) {
    candidate.quote.reset();
    candidate.refusal.reset();
  }
}

std::vector<RecordPtr> GroupView::rank_candidates(size_t count) const {
  const Position target = address_.get_prefix();
  std::vector<RecordPtr> records;
  for (const auto& [id, candidate] : candidates_) {
    const auto distance = compute_distance(*candidate.record, target, PositionSet::kActive);
    if (distance && is_plausible_distance(*distance, beacon_.body) && !is_dropped(candidate)) {
      records.push_back(candidate.record);
    }
  }
  return rank_nodes(records, target, count, parameters_.failure_domain);
}

std::vector<RecordPtr> GroupView::list_members() const {
  std::vector<RecordPtr> nodes = list_ranked_nodes();
  std::erase_if(nodes,
                [&](const RecordPtr& node) { return candidates_.at(node->id).is_unconfirmed; });
  return nodes;
}

std::vector<RecordPtr> GroupView::list_unconfirmed_nodes() const {
  std::vector<RecordPtr> nodes = list_ranked_nodes();
  std::erase_if(nodes,
                [&](const RecordPtr& node) { return !candidates_.at(node->id).is_unconfirmed; });
  return nodes;
}

std::vector<RecordPtr> GroupView::list_standbys() const {
  std::vector<RecordPtr> standbys;
  const std::vector<RecordPtr> holders = rank_candidates(parameters_.get_copy_count());
  for (size_t rank = parameters_.group_size; rank < holders.size(); ++rank) {
    if (!candidates_.at(holders[rank]->id).is_unconfirmed) standbys.push_back(holders[rank]);
  }
  return standbys;
}

std::vector<RecordPtr> GroupView::list_silent_members() const {
  std::vector<RecordPtr> members = list_members();
  std::erase_if(members, [&](const RecordPtr& member) { return has_attestation(member->id); });
  return members;
}

bool GroupView::has_majority_of_quotes() const {
  const auto quote_count = std::ranges::count_if(list_members(), [&](const RecordPtr& member) {
    return candidates_.at(member->id).quote.has_value();
  });
  return std::cmp_greater_equal(quote_count, parameters_.get_majority());
}

bool GroupView::has_syncing_member() const {
  return std::ranges::any_of(list_members(), [&](const RecordPtr& member) {
    const std::optional<Error>& error = candidates_.at(member->id).error_answer;
    return error && error->code == ErrorCode::kSyncing;
  });
}

bool GroupView::has_receipt(const NodeId& id) const {
  const auto entry = candidates_.find(id);
  return entry != candidates_.end() && entry->second.receipt && payment_ &&
         entry->second.receipt->price == payment_->price;
}

bool GroupView::is_confirmed() const {
  const std::vector<RecordPtr> members = list_members();
  return has_majority_of_quotes() && std::ranges::all_of(members, [&](const RecordPtr& member) {
           const std::optional<VerifiedQuote>& quote = candidates_.at(member->id).quote;
           return !quote || std::ranges::equal(quote->group, members, {}, {}, &NodeRecord::id);
         });
}

Result<Agreement> GroupView::compute_agreement(bool is_final) const {
  std::vector<VerifiedQuote> quotes;
  for (const RecordPtr& member : list_members()) {
    const Candidate& candidate = candidates_.at(member->id);
    if (const auto& quote = candidate.quote ? candidate.quote : candidate.refusal)
      quotes.push_back(*quote);
  }
  // A lookup also returns the standbys.
  const bool is_only_group =
      is_final && parameters_.standby_count > 0 &&
      rank_candidates(parameters_.group_size + 1).size() <= parameters_.group_size;
  Result<Agreement> agreement =
      larkspur::compute_agreement(address_, quotes, parameters_, beacon_.body, is_only_group);
  if (agreement) return agreement;
  Error error{ErrorCode::kUnavailable, fmt::format("the group of chunk {} has no price: {}",
                                                   address_.to_hex(), agreement.error().message)};
  // One member must not choose the code, because the code decides what the caller does next.
  std::map<ErrorCode, size_t> counts;
  for (const RecordPtr& member : list_members()) {
    const Candidate& candidate = candidates_.at(member->id);
    if (candidate.quote || !candidate.error) continue;
    const size_t count = ++counts[candidate.error->code];
    if (count == 1) error.message += "; " + candidate.error->message;
    if (count == parameters_.get_majority()) error.code = candidate.error->code;
  }
  return std::unexpected(std::move(error));
}

std::vector<NodeStatement> GroupView::list_quotes(const Agreement& agreement) const {
  std::vector<NodeStatement> statements;
  statements.reserve(agreement.quotes.size());
  for (const VerifiedQuote& quote : agreement.quotes) {
    statements.emplace_back(candidates_.at(quote.node_id).record, quote.price, quote.envelope);
  }
  return statements;
}

std::vector<NodeStatement> GroupView::list_receipts() const {
  std::vector<NodeStatement> receipts;
  for (const RecordPtr& member : list_members()) {
    if (has_receipt(member->id)) receipts.push_back(*candidates_.at(member->id).receipt);
  }
  return receipts;
}

std::string GroupView::describe_refusals() const {
  std::string text;
  std::set<ErrorCode> codes;
  for (const RecordPtr& member : list_members()) {
    const std::optional<Error>& error = candidates_.at(member->id).error_answer;
    if (error && !has_receipt(member->id) && codes.insert(error->code).second)
      text += "; " + error->message;
  }
  return text;
}

GroupView::Candidate& GroupView::add_candidate(const RecordPtr& record) {
  Candidate& candidate = candidates_[record->id];
  if (!candidate.record || candidate.record->sequence < record->sequence) candidate.record = record;
  return candidate;
}

bool GroupView::is_dropped(const Candidate& candidate) const {
  return candidate.error && !is_caused_by_load(*candidate.error) &&
         (candidate.is_unconfirmed || is_omitted_by_majority(candidate.record->id));
}

bool GroupView::is_omitted_by_majority(const NodeId& id) const {
  const auto omission_count = std::ranges::count_if(candidates_, [&](const auto& entry) {
    const std::optional<VerifiedQuote>& quote = entry.second.quote;
    return quote && std::ranges::count(quote->group, id) == 0;
  });
  return std::cmp_greater_equal(omission_count, parameters_.get_majority());
}

}  // namespace larkspur::chunk_transfer
