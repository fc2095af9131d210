#include "ledger/accounting/payments.hpp"

#include <set>

#include "ledger/accounting/confirmations.hpp"
#include "ledger/accounting/journal.hpp"
#include "ledger/accounting/spent_earnings.hpp"
#include "ledger/accounting/wallet.hpp"
#include "ledger/accounting/write_off.hpp"

namespace larkspur::accounting {
namespace {

// SQLite keeps the order of a CROSS JOIN, and so always starts from the address.
// The -1 is kUndeterminedJournalId, and the -2 kReportedJournalId.
constexpr std::string_view kSelectPayments = R"(
  SELECT address, price, debit_account, unix_time_s + delay_s, reference,
         (SELECT tag FROM payment_tags WHERE payment_tags.address = payments.address),
         (SELECT unconfirmed.journal_id FROM unconfirmed_payments AS unconfirmed
          WHERE unconfirmed.journal_id IN (payments.journal_id, -1, -2)
            AND unconfirmed.address = payments.address),
         (SELECT base_address FROM payment_tags WHERE payment_tags.address = payments.address)
  FROM payments CROSS JOIN journal WHERE journal.id = journal_id AND )";

Result<StoredPayment> decode_payment(const sql::Row& row) {
  ASSIGN_OR_RETURN(const AccountId payer, AccountId::from_text(row[2].get_text()));
  return StoredPayment{{row[0].get_id<ChunkAddress>(),
                        {row[1].get_integer()},
                        payer,
                        row[3].get_integer(),
                        row[5].find_id<PaymentTag>(),
                        row[7].find_id<ChunkAddress>()},
                       row[4].get_text(),
                       row[6].get_integer()};
}

// The payments and tags that concern a list of orders. It alone decides between variants.
class ContentIndex {
 public:
  static Result<ContentIndex> load(Connection& connection, std::span<const PaymentOrder> orders) {
    sql::Row tags;
    std::vector<ChunkAddress> addresses;
    for (const PaymentOrder& order : orders) {
      addresses.push_back(order.address);
      if (order.tag) tags.emplace_back(*order.tag);
      if (order.base_address && order.base_address != order.address) {
        addresses.push_back(*order.base_address);
      }
    }
    ContentIndex index;
    ASSIGN_OR_RETURN(
        const auto rows,
        connection.query_by_keys("SELECT tag, address FROM payment_tags WHERE tag IN {}", tags));
    for (const sql::Row& row : rows) {
      addresses.push_back(row[1].get_id<ChunkAddress>());
      index.bound_addresses_.emplace(row[0].get_id<PaymentTag>(), addresses.back());
    }
    ASSIGN_OR_RETURN(index.payments_, find_payments(connection, addresses));
    return index;
  }

  std::optional<StoredPayment> find_payment(const PaymentOrder& order) const {
    const auto bound = order.tag ? bound_addresses_.find(*order.tag) : bound_addresses_.end();
    if (bound != bound_addresses_.end()) return find_address(bound->second);
    const auto base = find_address(order.base_address.value_or(order.address));
    return base ? base : find_address(order.address);
  }

  ContentPayments list_payments(std::span<const PaymentOrder> orders) const {
    ContentPayments payments;
    payments.reserve(orders.size());
    for (const PaymentOrder& order : orders) payments.push_back(find_payment(order));
    return payments;
  }

  // Returns a copy of what concerns `orders`. Its changes count only once they are merged.
  ContentIndex select_orders(std::span<const PaymentOrder> orders) const {
    ContentIndex part;
    const auto copy_payment = [&](const ChunkAddress& address) {
      if (const auto found = payments_.find(address); found != payments_.end())
        part.payments_.insert(*found);
    };
    for (const PaymentOrder& order : orders) {
      copy_payment(order.address);
      if (order.base_address) copy_payment(*order.base_address);
      const auto bound = order.tag ? bound_addresses_.find(*order.tag) : bound_addresses_.end();
      if (bound == bound_addresses_.end()) continue;
      part.bound_addresses_.insert(*bound);
      copy_payment(bound->second);
    }
    return part;
  }

  void merge_changes(ContentIndex part) {
    bound_addresses_.merge(part.bound_addresses_);
    for (auto& [address, payment] : part.payments_)
      payments_.insert_or_assign(address, std::move(payment));
  }

  void add_payment(const StoredPayment& payment) { payments_.emplace(payment.address, payment); }

  // Binds the order's tag to its address and returns true if the content is paid under that
  // address, by `payer`. Variant 0 needs no binding, since every order names its address. So the
  // ledger tables hold a tag only for the rare other variants.
  bool bind_tag(const PaymentOrder& order, const AccountId& payer) {
    if (!order.tag || order.base_address == order.address) return false;
    const auto payment = find_payment(order);
    if (!payment || payment->address != order.address || payment->tag || payment->payer != payer) {
      return false;
    }
    payments_[order.address].tag = order.tag;
    payments_[order.address].base_address = order.base_address;
    bound_addresses_.emplace(*order.tag, order.address);
    return true;
  }

 private:
  std::optional<StoredPayment> find_address(const ChunkAddress& address) const {
    const auto found = payments_.find(address);
    return found == payments_.end() ? std::nullopt : std::optional(found->second);
  }

  std::map<PaymentTag, ChunkAddress> bound_addresses_;
  PaymentMap payments_;
};

// `source` is a Payment or a PaymentOrder with a tag.
sql::Row make_tag_row(const auto& source) {
  return {*source.tag, source.address,
          sql::Blob{source.base_address ? source.base_address->to_bytes() : ""}};
}

// The first binding of a tag or of an address stays.
Result<> insert_tags(Connection& connection, std::span<const sql::Row> rows) {
  return connection.insert_rows("INSERT INTO payment_tags VALUES {} ON CONFLICT DO NOTHING", rows);
}

Amount sum_prices(std::span<const Payment> payments) {
  Amount total;
  for (const Payment& payment : payments) total += payment.price;
  return total;
}

// `payments` are at least one, and have one payer and one time.
Transfer make_transfer(std::span<const Payment> payments, const std::string& reference) {
  return {payments.front().unix_time_s, TransferKind::kPayment, payments.front().payer.to_text(),
          std::string(kEscrowAccount),  sum_prices(payments),   reference,
          std::ssize(payments)};
}

void add_payment_rows(std::span<const Payment> payments, PostedEntry entry,
                      std::vector<sql::Row>& rows) {
  for (const Payment& payment : payments) {
    rows.push_back(
        {payment.address, payment.price.value, entry.id, payment.unix_time_s - entry.unix_time_s});
  }
}

Result<> insert_payments(Connection& connection, std::span<const sql::Row> rows) {
  return connection.insert_rows("INSERT INTO payments VALUES {}", rows);
}

// Decides batches in turn, in memory, and then writes all with one statement per table.
class GroupCharge {
 public:
  GroupCharge(Connection& connection, ContentIndex contents, AccountMap accounts,
              int64_t unix_time_s)
      : connection_(connection),
        contents_(std::move(contents)),
        accounts_(std::move(accounts)),
        unix_time_s_(unix_time_s) {}

  // A refused batch changes nothing.
  Result<BatchOutcome> add_batch(const PaymentBatch& batch, const Actor& actor) {
    const Result<> permission = actor.check_role(wire::TEAM_ROLE_WRITER, "a payment");
    ContentIndex index = contents_.select_orders(batch.orders);
    std::map<size_t, std::vector<Payment>> new_payments;  // By label.
    Amount total;
    std::vector<sql::Row> new_tags;
    for (const PaymentOrder& order : batch.orders) {
      if (order.price && !index.find_payment(order)) {
        const Payment payment{order.address, *order.price, batch.payer, unix_time_s_};
        new_payments[order.label_index].push_back(payment);
        total += payment.price;
        index.add_payment({payment, batch.reference});
      }
      if (permission && index.bind_tag(order, batch.payer)) new_tags.push_back(make_tag_row(order));
    }
    const std::string name = batch.payer.to_text();
    Account& account = accounts_[name];
    if (!new_payments.empty()) {
      RETURN_IF_ERROR(permission);
      RETURN_IF_ERROR(check_spendable(account, total));
      RETURN_IF_ERROR(charge_budget(connection_, actor, total));
      if (account.unpaid_earnings > Amount{}) earning_accounts_.insert(name);
    }
    account.balance -= total;
    for (const auto& [label_index, payments] : new_payments)
      add_payments(payments,
                   batch.reference + labels_.add_label(actor, batch.labels.at(label_index)));
    std::ranges::move(new_tags, std::back_inserter(tag_rows_));
    BatchOutcome outcome{index.list_payments(batch.orders), account.balance};
    contents_.merge_changes(std::move(index));
    return outcome;
  }

  Result<> write_rows() {
    std::vector<Transfer> transfers;
    transfers.reserve(entries_.size());
    for (const Entry& entry : entries_)
      transfers.push_back(make_transfer(entry.payments, entry.reference));
    ASSIGN_OR_RETURN(const auto posted, post_payments(connection_, transfers));
    std::vector<sql::Row> payment_rows;
    std::vector<sql::Row> unconfirmed_rows;
    for (size_t index = 0; index < entries_.size(); ++index) {
      add_payment_rows(entries_[index].payments, posted[index], payment_rows);
      for (const Payment& payment : entries_[index].payments)
        unconfirmed_rows.push_back({posted[index].id, payment.address});
    }
    RETURN_IF_ERROR(insert_payments(connection_, payment_rows));
    RETURN_IF_ERROR(
        connection_.insert_rows("INSERT INTO unconfirmed_payments VALUES {}", unconfirmed_rows));
    RETURN_IF_ERROR(labels_.store_labels(connection_));
    for (const std::string& name : earning_accounts_)
      RETURN_IF_ERROR(deduct_spent_earnings(connection_, name));
    return insert_tags(connection_, tag_rows_);
  }

 private:
  struct Entry {
    std::string reference;
    std::vector<Payment> payments{};
  };

  void add_payments(std::span<const Payment> payments, const std::string& reference) {
    const auto [position, is_new] =
        entry_indexes_.try_emplace({payments.front().payer, reference}, entries_.size());
    if (is_new) entries_.push_back({reference});
    std::ranges::copy(payments, std::back_inserter(entries_[position->second].payments));
  }

  Connection& connection_;
  ContentIndex contents_;
  AccountMap accounts_;
  int64_t unix_time_s_;
  std::vector<Entry> entries_;
  std::map<std::pair<AccountId, std::string>, size_t> entry_indexes_;
  PaymentLabels labels_;
  std::vector<sql::Row> tag_rows_;
  std::set<std::string> earning_accounts_;
};

// Returns bytes that are equal for the payments of all variants of one content.
std::string get_content_key(const Payment& payment) {
  if (payment.base_address) return payment.base_address->to_bytes();
  return payment.tag ? payment.tag->to_bytes() : payment.address.to_bytes();
}

// Returns the stored payments for the addresses of `payments`, and for their other variants.
Result<PaymentMap> find_variant_payments(Connection& connection,
                                         std::span<const Payment> payments) {
  std::vector<ChunkAddress> addresses;
  sql::Row content_keys;
  for (const Payment& payment : payments) {
    addresses.push_back(payment.address);
    if (payment.base_address) addresses.push_back(*payment.base_address);
    content_keys.emplace_back(sql::Blob{get_content_key(payment)});
  }
  for (const char* query : {"SELECT address FROM payment_tags WHERE base_address IN {}",
                            "SELECT address FROM payment_tags WHERE tag IN {}"}) {
    ASSIGN_OR_RETURN(const auto rows, connection.query_by_keys(query, content_keys));
    for (const sql::Row& row : rows) addresses.push_back(row[0].get_id<ChunkAddress>());
  }
  return find_payments(connection, addresses);
}

}  // namespace

bool StoredPayment::is_known_as_sent() const {
  return unconfirmed_journal_id == 0 || unconfirmed_journal_id == kReportedJournalId;
}

Result<PaymentMap> find_payments(Connection& connection, std::span<const ChunkAddress> addresses) {
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_by_keys(std::string(kSelectPayments) + "address IN {}",
                                            sql::Row(addresses.begin(), addresses.end())));
  PaymentMap payments;
  for (const sql::Row& row : rows) {
    ASSIGN_OR_RETURN(const StoredPayment payment, decode_payment(row));
    payments.emplace(payment.address, payment);
  }
  return payments;
}

Result<ContentPayments> find_content_payments(Connection& connection,
                                              std::span<const PaymentOrder> orders) {
  ASSIGN_OR_RETURN(const ContentIndex index, ContentIndex::load(connection, orders));
  return index.list_payments(orders);
}

Result<std::vector<Result<BatchOutcome>>> charge_batches(Connection& connection,
                                                         std::span<const PaymentBatch> batches) {
  std::vector<PaymentOrder> orders;
  sql::Row payers;
  std::vector<UnconfirmedPayment> saved_payments;
  std::vector<Credential> credentials;
  int64_t unix_time_s = 0;
  for (const PaymentBatch& batch : batches) {
    if (batch.member) credentials.push_back(*batch.member);
    std::ranges::copy(batch.orders, std::back_inserter(orders));
    payers.emplace_back(batch.payer.to_text());
    std::ranges::copy(batch.saved_payments, std::back_inserter(saved_payments));
    unix_time_s = batch.unix_time_s;
  }
  RETURN_IF_ERROR(confirm_payments(connection, saved_payments));
  ASSIGN_OR_RETURN(ContentIndex contents, ContentIndex::load(connection, orders));
  ASSIGN_OR_RETURN(AccountMap accounts, find_accounts(connection, payers));
  // A roster may have changed since its request arrived.
  ASSIGN_OR_RETURN(const auto members, resolve_actors(connection, credentials));
  GroupCharge charge(connection, std::move(contents), std::move(accounts), unix_time_s);
  std::vector<Result<BatchOutcome>> outcomes;
  outcomes.reserve(batches.size());
  for (auto member = members.begin(); const PaymentBatch& batch : batches) {
    const Result<Actor> actor = batch.member ? *member++ : Actor{{batch.payer, {}}, batch.payer};
    if (!actor) {
      outcomes.emplace_back(std::unexpected(actor.error()));
      continue;
    }
    const Result<BatchOutcome>& outcome = outcomes.emplace_back(charge.add_batch(batch, *actor));
    // Unlike a refusal, a failed statement may have ended the transaction.
    if (!outcome && is_temporary(outcome.error().code)) return std::unexpected(outcome.error());
  }
  RETURN_IF_ERROR(charge.write_rows());
  return outcomes;
}

Result<std::vector<Payment>> recover_payments(Connection& connection,
                                              std::span<const Payment> payments) {
  ASSIGN_OR_RETURN(PaymentMap known, find_variant_payments(connection, payments));
  std::set<std::pair<AccountId, std::string>> paid_contents;
  for (const auto& [address, payment] : known)
    paid_contents.emplace(payment.payer, get_content_key(payment));

  // The time is kept, so that the ledger signs the same proof again.
  std::map<std::pair<AccountId, int64_t>, std::vector<Payment>> entries;
  std::vector<Payment> recovered;
  std::vector<sql::Row> tags;
  std::vector<Transfer> refunds;
  for (const Payment& payment : payments) {
    if (payment.tag) tags.push_back(make_tag_row(payment));
    if (!known.try_emplace(payment.address).second) continue;
    entries[{payment.payer, payment.unix_time_s}].push_back(payment);
    recovered.push_back(payment);
    if (paid_contents.emplace(payment.payer, get_content_key(payment)).second) continue;
    refunds.push_back({payment.unix_time_s, TransferKind::kRefund, std::string(kEscrowAccount),
                       payment.payer.to_text(), payment.price, payment.address.to_hex()});
  }
  for (const auto& [key, entry] : entries) {
    const Transfer transfer = make_transfer(entry, "recovered");
    ASSIGN_OR_RETURN(const int64_t journal_id, post_transfers(connection, {&transfer, 1}));
    std::vector<sql::Row> rows;
    add_payment_rows(entry, {journal_id, transfer.unix_time_s}, rows);
    RETURN_IF_ERROR(insert_payments(connection, rows));
    RETURN_IF_ERROR(add_recovered_spending(connection, key.first, sum_prices(entry)));
  }
  if (!refunds.empty()) RETURN_IF_ERROR(post_transfers(connection, refunds));
  for (const auto& [key, entry] : entries) {
    RETURN_IF_ERROR(deduct_spent_earnings(connection, key.first.to_text()));
    RETURN_IF_ERROR(write_off_overdraft(connection, key.first.to_text(), key.second));
  }
  RETURN_IF_ERROR(insert_tags(connection, tags));
  return recovered;
}

Result<int64_t> count_payments(Connection& connection) {
  return connection.query_integer("SELECT payment_count FROM books");
}

Result<std::vector<StoredPayment>> list_payments(Connection& connection, AddressRange range,
                                                 const std::string& after_address, size_t limit) {
  // Blobs compare as bytes, so a position sorts before every address that starts with it.
  const std::string suffix(ChunkAddress::kSize - sizeof(Position), '\xff');
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows(
          std::string(kSelectPayments) + "address > $1 AND address <= $2 ORDER BY address LIMIT $3",
          {sql::Blob{std::max(encode_big_endian(range.first), after_address)},
           sql::Blob{encode_big_endian(range.get_last()) + suffix}, limit}));
  std::vector<StoredPayment> payments;
  for (const sql::Row& row : rows) {
    ASSIGN_OR_RETURN(payments.emplace_back(), decode_payment(row));
  }
  return payments;
}

Result<std::vector<StoredPayment>> sample_payments(Connection& connection,
                                                   Position random_position) {
  // A range holds fewer than one payment on average. More than this are ground addresses.
  constexpr size_t kMaxSampleSize = 16;
  ASSIGN_OR_RETURN(const uint64_t payment_count, count_payments(connection));
  const auto range =
      AddressRange::from_prefix(random_position, static_cast<int>(std::bit_width(payment_count)));
  return list_payments(connection, range, "", kMaxSampleSize);
}

}  // namespace larkspur::accounting
