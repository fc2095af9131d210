#pragma once

#include <memory>
#include <string>
#include <vector>

#include "protocol/network_context.hpp"

namespace larkspur {

class Database;

// Opens the books at `url`, which is "sqlite:PATH", "sqlite::memory:" or "postgresql://...", and
// creates them if the database is empty. Blocks.
Result<std::shared_ptr<Database>> open_books(const std::string& url, const NetworkId& network_id);

struct LedgerOptions {
  // The only caller that may send administrative requests.
  PublicKey administrator_key;
};

// One ledger process. All durable state is in `database`, which several instances may share and
// which a restarted instance is given again. It serves the requests of `context.transport`, whose
// key is `key_pair`, and runs audits and epochs, from construction to destruction.
class Ledger {
 public:
  Ledger(NetworkContext context, const KeyPair& key_pair, std::shared_ptr<Database> database,
         LedgerOptions options = {});
  ~Ledger();

  // Returns a token that registers `use_count` nodes.
  Task<Result<std::string>> create_invitation(int64_t use_count);
  // Credits `account`, which its owner has opened, once per `reference`. Returns the balance.
  Task<Result<Amount>> deposit_amount(AccountId account, Amount amount, std::string reference);
  // Reads all books, and returns kCorruptData with the differences unless they balance.
  Task<Result<>> check_books();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace larkspur
