#pragma once

#include "client/account_api/team_fixture.hpp"

namespace larkspur {

// A team with the project "Film", whose members append records without any check of the client.
class ChangedClientTest : public TeamTest {
 protected:
  ChangedClientTest() { EXPECT_TRUE(is_success(put_card(owner, write_card("A001", 1)))); }

  wire::CatalogEntry fetch_entry(Account& account, const std::string& name = "Film") {
    EXPECT_TRUE(is_success(run_as(account, &Account::resolve_location, name)));
    return account.get_catalog().get_snapshot().get_index().find_name(name).value().value();
  }

  Result<> append_ciphertext(Member& member, const std::string& ciphertext) {
    wire::SyncCatalogRequest request;
    for (bool has_more = true; has_more;) {
      const auto page = call_ledger(owner.get_team(), request).value();
      *request.mutable_after() = page.last();
      request.set_roster_version(page.roster_version());
      has_more = page.has_more();
    }
    request.set_team_ciphertext(ciphertext);
    ASSIGN_OR_RETURN(const auto response, call_ledger(member.get_team(), request));
    EXPECT_TRUE(response.has_proof());
    return {};
  }

  Result<> append_entry(Member& member, const wire::CatalogEntry& entry) {
    const CipherKey key = get_known_team(member).get_secrets().secret.derive_catalog_key();
    return append_ciphertext(member, encrypt_catalog_entry(key, entry));
  }

  Result<> replace_project(Member& member, const std::string& link) {
    wire::CatalogEntry entry = fetch_entry(owner.get_team());
    entry.set_replaced_link(entry.link());
    entry.set_link(link);
    return append_entry(member, entry);
  }
};

}  // namespace larkspur
