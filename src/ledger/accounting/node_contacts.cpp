#include "ledger/accounting/node_contacts.hpp"

namespace larkspur::accounting {
namespace {

// The generic cell rate algorithm, with quota_unix_time_s as the theoretical arrival time.
constexpr Duration kChangeInterval = 24h;
constexpr Duration kBurstTolerance = 7 * kChangeInterval;

}  // namespace

Result<ContactMap> select_changed_contacts(Connection& connection, const ContactMap& reported,
                                           int64_t unix_time_s) {
  ContactMap changed = reported;
  std::erase_if(changed, [](const auto& entry) { return entry.second.empty(); });
  const auto compare_row = [&](const sql::Row& row) -> Result<> {
    const auto found = reported.find(row[0].get_id<NodeId>());
    if (found == reported.end()) return {};
    const bool has_quota = row[2].get_integer() <= unix_time_s + kBurstTolerance / 1s;
    if (has_quota && found->second != row[1].get_text()) {
      changed.insert(*found);
    } else {
      changed.erase(found->first);
    }
    return {};
  };
  RETURN_IF_ERROR(connection.for_each_row(
      "SELECT node_id, contact, quota_unix_time_s FROM node_contacts", {}, compare_row));
  if (changed.size() > kPageSize)
    changed.erase(std::next(changed.begin(), kPageSize), changed.end());
  return changed;
}

Result<> store_contacts(Connection& connection, const ContactMap& contacts, int64_t unix_time_s) {
  constexpr std::string_view kStatement = R"(
    INSERT INTO node_contacts (node_id, contact, quota_unix_time_s) VALUES {{}}
    ON CONFLICT (node_id) DO UPDATE SET contact = excluded.contact, quota_unix_time_s = CASE
      WHEN node_contacts.quota_unix_time_s + {0} > excluded.quota_unix_time_s
      THEN node_contacts.quota_unix_time_s + {0} ELSE excluded.quota_unix_time_s END)";
  std::vector<sql::Row> rows;
  rows.reserve(contacts.size());
  for (const auto& [id, contact] : contacts)
    rows.push_back({id, contact, unix_time_s + kChangeInterval / 1s});
  return connection.insert_rows(fmt::format(kStatement, kChangeInterval / 1s), rows);
}

}  // namespace larkspur::accounting
