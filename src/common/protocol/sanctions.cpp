#include "common/protocol/sanctions.hpp"

#include <utility>

namespace larkspur {

bool SanctionList::apply(const wire::Revocation& entry) {
  const auto id = NodeId::from_bytes(entry.node_id());
  if (!id || entry.sequence() != sequence_ + 1) return false;
  ++sequence_;
  if (entry.kind() == wire::SANCTION_KIND_REVOKED) {
    revoked_ids_.insert(*id);
    if (const auto key = PublicKey::from_bytes(entry.public_key())) revoked_keys_.insert(*key);
  }
  if (is_revoked(*id) || entry.kind() == wire::SANCTION_KIND_REINSTATED) {
    open_suspensions_.erase(*id);
  } else if (entry.kind() == wire::SANCTION_KIND_SUSPENDED) {
    open_suspensions_.emplace(*id, sequence_);
  }
  return true;
}

bool SanctionList::is_suspended(const NodeId& id, int section_depth) const {
  const auto own = open_suspensions_.find(id);
  if (own == open_suspensions_.end()) return false;
  const auto section = AddressRange::from_prefix(id.get_prefix(), section_depth);
  const auto is_in_section = [&](const auto& entry) {
    return section.contains(entry.first.get_prefix());
  };
  const auto earlier_count = std::count_if(
      std::find_if_not(std::reverse_iterator(own), open_suspensions_.rend(), is_in_section).base(),
      std::find_if_not(own, open_suspensions_.end(), is_in_section),
      [&](const auto& entry) { return entry.second < own->second; });
  return std::cmp_less(earlier_count, get_suspension_limit(section_depth));
}

std::vector<NodeId> SanctionList::list_suspended(int section_depth) const {
  std::vector<NodeId> ids;
  for (const auto& [id, sequence] : open_suspensions_) {
    if (is_suspended(id, section_depth)) ids.push_back(id);
  }
  return ids;
}

}  // namespace larkspur
