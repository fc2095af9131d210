#include "client/chunk_transfer/coordinator_pool.hpp"

namespace larkspur::chunk_transfer {
namespace {

constexpr size_t kOutsiderSampleCount = 32;
constexpr double kOutsiderCostFactor = 2;
// With a larger dial budget, the client dials a member.
constexpr double kMaxOutsiderDialBudget = 0.75;
constexpr double kUnresponsiveCostFactor = 16;

}  // namespace

std::vector<PeerSelector::Choice> CoordinatorPool::list_choices(const GroupView& view) {
  const std::vector<RecordPtr> members = view.list_members();
  std::vector<PeerSelector::Choice> choices;
  choices.reserve(members.size() + kOutsiderSampleCount);
  for (const RecordPtr& member : members) {
    choices.emplace_back(member, view.is_responsive(member->id) || !view.has_majority_of_quotes()
                                     ? 1
                                     : kUnresponsiveCostFactor);
  }
  if (members.empty() || context_.transport.get_dial_budget() > kMaxOutsiderDialBudget)
    return choices;
  for (RecordPtr& node : sample_outsiders(view.get_address())) {
    if (std::ranges::count(members, node->id, &NodeRecord::id) == 0 && !view.has_failed(node->id)) {
      choices.emplace_back(std::move(node), kOutsiderCostFactor);
    }
  }
  return choices;
}

std::vector<RecordPtr> CoordinatorPool::sample_outsiders(const ChunkAddress& address) {
  const uint64_t suffix_mask = ~uint64_t{0} >> context_.get_parameters().section_depth;
  const auto end = nodes_.upper_bound(address.get_prefix() | suffix_mask);
  std::vector<RecordPtr> nodes;
  for (auto entry = nodes_.lower_bound(address.get_prefix() & ~suffix_mask); entry != end;
       ++entry) {
    nodes.push_back(entry->second);
  }
  std::vector<RecordPtr> sample;
  while (!nodes.empty() && sample.size() < kOutsiderSampleCount) {
    std::swap(nodes[context_.random.generate_below(nodes.size())], nodes.back());
    if (context_.transport.is_connected(nodes.back()->key)) {
      sample.push_back(nodes.back());
    } else {
      nodes_.erase(nodes.back()->id.get_prefix());
    }
    nodes.pop_back();
  }
  return sample;
}

}  // namespace larkspur::chunk_transfer
