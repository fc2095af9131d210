#include "ledger/accounting/payments.hpp"

#include "ledger/accounting/journal.hpp"

namespace larkspur::accounting {
namespace {

// SQLite keeps the order of a CROSS JOIN, and so always starts from the address.
constexpr std::string_view kSelectPayments =
    "SELECT address, price, debit_account, unix_time_s, reference "
    "FROM payments CROSS JOIN journal WHERE journal.id = journal_id AND ";

Result<StoredPayment> decode_payment(const sql::Row& row) {
  ASSIGN_OR_RETURN(const AccountId payer, AccountId::from_text(row[2].get_text()));
  return StoredPayment{
      {row[0].get_id<ChunkAddress>(), {row[1].get_integer()}, payer, row[3].get_integer()},
      row[4].get_text()};
}

Amount sum_prices(std::span<const Payment> payments) {
  Amount total;
  for (const Payment& payment : payments) total += payment.price;
  return total;
}

// `payments` are at least one, and have one payer and one time.
Result<> insert_payments(Connection& connection, std::span<const Payment> payments,
                         const std::string& reference) {
  const Transfer transfer{
      payments.front().unix_time_s, TransferKind::kPayment, payments.front().payer.to_text(),
      std::string(kEscrowAccount),  sum_prices(payments),   reference,
      std::ssize(payments)};
  ASSIGN_OR_RETURN(const int64_t journal_id, post_transfers(connection, {&transfer, 1}));
  std::vector<sql::Row> rows;
  for (const Payment& payment : payments) {
    rows.push_back({payment.address, payment.price.value, journal_id});
  }
  return connection.insert_rows("INSERT INTO payments VALUES {}", rows);
}

}  // namespace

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

Result<BatchOutcome> charge_batch(Connection& connection, const PaymentBatch& batch) {
  ASSIGN_OR_RETURN(PaymentMap payments, find_payments(connection, batch.addresses));
  std::vector<Payment> new_payments;
  for (const auto& [address, price] : batch.prices) {
    const Payment payment{address, price, batch.payer, batch.unix_time_s};
    if (payments.emplace(address, StoredPayment{payment, batch.reference}).second) {
      new_payments.push_back(payment);
    }
  }
  ASSIGN_OR_RETURN(const auto stored_account, find_account(connection, batch.payer.to_text()));
  const Account account = stored_account.value_or(Account());
  const Amount total = sum_prices(new_payments);
  if (!new_payments.empty()) {
    RETURN_IF_ERROR(check_spendable(account, total));
    RETURN_IF_ERROR(insert_payments(connection, new_payments, batch.reference));
  }
  return BatchOutcome{std::move(payments), account.balance - total};
}

Result<std::vector<Payment>> recover_payments(Connection& connection,
                                              std::span<const Payment> payments) {
  std::vector<ChunkAddress> addresses;
  for (const Payment& payment : payments) addresses.push_back(payment.address);
  ASSIGN_OR_RETURN(PaymentMap known, find_payments(connection, addresses));

  // The time is kept, so that the ledger signs the same proof again.
  std::map<std::pair<AccountId, int64_t>, std::vector<Payment>> entries;
  std::vector<Payment> recovered;
  for (const Payment& payment : payments) {
    if (!known.try_emplace(payment.address).second) continue;
    entries[{payment.payer, payment.unix_time_s}].push_back(payment);
    recovered.push_back(payment);
  }
  for (const auto& [key, entry] : entries) {
    RETURN_IF_ERROR(insert_payments(connection, entry, "recovered"));
  }
  return recovered;
}

Result<std::vector<Payment>> sample_payments(Connection& connection, Position random_position) {
  // A range holds fewer than one payment on average. More than this are ground addresses.
  constexpr int kMaxSampleSize = 16;
  ASSIGN_OR_RETURN(const uint64_t payment_count,
                   connection.query_integer("SELECT payment_count FROM books"));
  const auto range =
      AddressRange::from_prefix(random_position, static_cast<int>(std::bit_width(payment_count)));
  const std::string suffix(ChunkAddress::kSize - sizeof(Position), '\xff');
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows(
          std::string(kSelectPayments) + "address BETWEEN $1 AND $2 ORDER BY address LIMIT $3",
          {sql::Blob{encode_big_endian(range.first)},
           sql::Blob{encode_big_endian(range.get_last()) + suffix}, kMaxSampleSize}));
  std::vector<Payment> payments;
  for (const sql::Row& row : rows) {
    ASSIGN_OR_RETURN(payments.emplace_back(), decode_payment(row));
  }
  return payments;
}

}  // namespace larkspur::accounting
