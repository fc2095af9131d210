#include "apps/client/upload_log.hpp"

#include "apps/client/evidence_dictionary.hpp"

namespace larkspur::client_app {
namespace {

using sqlite::Blob;
using sqlite::Database;
using sqlite::Row;

// An uninterrupted upload also relies on receipts that are hours old. Older ones are collected
// again, so that a chunk that the network has lost since is stored instead of reported as saved.
constexpr Duration kMaxReceiptAge = 24h;

Result<std::string> encode_statements(Database& database, const ChunkAddress& address,
                                      const std::vector<NodeStatement>& statements) {
  wire::StoredStatements message;
  std::set<std::string> words;
  for (const NodeStatement& statement : statements) {
    ASSIGN_OR_RETURN(const auto envelope, extract_certificate(*statement.signer));
    ASSIGN_OR_RETURN(const auto certificate, parse_message<wire::Certificate>(envelope.body()));
    wire::StoredStatement& stored = *message.add_statements();
    stored.set_public_key(certificate.public_key());
    stored.set_salt(certificate.salt());
    stored.set_price(statement.price.value);
    *stored.mutable_envelope() = statement.envelope;
    words.insert({certificate.public_key(), certificate.salt(), statement.signer->id.to_bytes()});
  }
  return compress_evidence(database, address, message.SerializeAsString(), words);
}

bool decode_statements(Database& database, const ChunkAddress& address, std::string_view stored,
                       wire::StoredStatements& statements) {
  const Result<std::string> bytes = expand_evidence(database, address, stored);
  return bytes && statements.ParseFromString(*bytes);
}

Result<> mark_successor(Database& database, const ChunkAddress& address, int64_t upload_id) {
  return database.execute(
      "UPDATE unfinished_uploads SET successor_id = ?2 WHERE id != ?2 AND id IN"
      " (SELECT upload_id FROM saved_chunks WHERE address = ?1"
      "  UNION ALL SELECT upload_id FROM prepaid_chunks WHERE address = ?1)",
      {address, upload_id});
}

Result<> add_paid_amount(Database& database, int64_t upload_id, Amount amount) {
  return database.execute(
      "UPDATE unfinished_uploads SET paid_amount = paid_amount + ? WHERE id = ?",
      {amount.value, upload_id});
}

}  // namespace

Task<Result<UploadLog>> UploadLog::begin_upload(StateDatabase& state, UnfinishedUpload upload) {
  return state.run_query([log = UploadLog(state), upload](Database& database) mutable {
    return database.run_transaction([&]() -> Result<UploadLog> {
      ASSIGN_OR_RETURN(
          const auto id,
          database.query_integer(
              "INSERT INTO unfinished_uploads (source, name, unix_time_s, size) VALUES (?, ?, ?, ?)"
              " ON CONFLICT DO UPDATE SET name = excluded.name RETURNING id",
              {Blob{upload.source}, Blob{upload.name}, upload.unix_time_s, upload.size}));
      log.upload_id_ = *id;
      RETURN_IF_ERROR(database.for_each_row(
          "SELECT address, price FROM saved_chunks JOIN unfinished_uploads ON id = upload_id"
          " WHERE id = ? AND abs(unix_time_s - ?) < ?",
          {*id, upload.unix_time_s, kMaxReceiptAge / 1s}, [&](const Row& row) {
            if (const auto address = ChunkAddress::from_bytes(row.get_bytes(0))) {
              log.earlier_chunks_.emplace(*address, Amount{row.get_integer(1)});
            }
          }));
      return std::move(log);
    });
  });
}

std::optional<Amount> UploadLog::find_saved_chunk(const ChunkAddress& address) const {
  const auto chunk = earlier_chunks_.find(address);
  if (chunk == earlier_chunks_.end()) return std::nullopt;
  return chunk->second;
}

void UploadLog::record_payment(const ChunkAddress& address, Amount price, bool is_charged) const {
  auto insert = [id = upload_id_, unattributed = unattributed_addresses_, address, price,
                 is_charged](Database& database) -> Result<> {
    RETURN_IF_ERROR(mark_successor(database, address, id));
    if (is_charged) {
      RETURN_IF_ERROR(add_paid_amount(database, id, price));
    } else {
      ASSIGN_OR_RETURN(
          const auto is_known,
          database.query_integer("SELECT 1 FROM prepaid_chunks WHERE address = ?1"
                                 " UNION ALL SELECT 1 FROM saved_chunks WHERE address = ?1",
                                 {address}));
      if (!is_known) unattributed->insert(address);
    }
    return database.execute("INSERT OR REPLACE INTO prepaid_chunks VALUES (?, ?, ?)",
                            {address, id, price.value});
  };
  state_->submit_mutation(std::move(insert));
}

Task<Result<>> UploadLog::record_saved_chunk(const ChunkAddress& address, size_t size,
                                             SavedChunk chunk) const {
  auto insert = [id = upload_id_, unattributed = unattributed_addresses_, address, size,
                 chunk = std::move(chunk)](Database& database) -> Result<> {
    ASSIGN_OR_RETURN(const std::string quotes, encode_statements(database, address, chunk.quotes));
    ASSIGN_OR_RETURN(const std::string receipts,
                     encode_statements(database, address, chunk.receipts));
    RETURN_IF_ERROR(mark_successor(database, address, id));
    // A chunk that was paid but unsaved was charged to a run that ended before the ledger's answer.
    if (unattributed->erase(address) > 0 && chunk.is_sent && !chunk.is_charged) {
      RETURN_IF_ERROR(add_paid_amount(database, id, chunk.price));
    }
    // Only the run that paid has the quotes, so a later run must not erase them.
    RETURN_IF_ERROR(database.execute(
        "INSERT INTO saved_chunks VALUES (?, ?, ?, ?, ?, ?, ?) ON CONFLICT DO UPDATE SET"
        " upload_id = excluded.upload_id, receipts = excluded.receipts,"
        " quotes = iif(length(quotes) = 0, excluded.quotes, quotes)",
        {address, id, size, chunk.price.value, Blob{chunk.proof.SerializeAsString()}, Blob{quotes},
         Blob{receipts}}));
    return database.execute("DELETE FROM prepaid_chunks WHERE address = ?", {address});
  };
  return state_->submit_mutation(std::move(insert)).wait_for_result();
}

Task<Result<Amount>> UploadLog::read_paid_amount() const {
  return state_->run_query([id = upload_id_](Database& database) -> Result<Amount> {
    ASSIGN_OR_RETURN(
        const auto sum,
        database.query_integer(
            "SELECT sum(paid_amount) FROM unfinished_uploads WHERE ? IN (id, successor_id)", {id}));
    return Amount{sum.value_or(0)};
  });
}

Task<Result<>> UploadLog::finish_upload() const {
  auto remove = [id = upload_id_](Database& database) -> Result<> {
    RETURN_IF_ERROR(
        database.execute("DELETE FROM unfinished_uploads WHERE ? IN (id, successor_id)", {id}));
    return database.execute(
        "DELETE FROM prepaid_chunks WHERE upload_id NOT IN (SELECT id FROM unfinished_uploads)");
  };
  return state_->submit_mutation(remove).wait_for_result();
}

Task<Result<std::vector<UnfinishedUpload>>> list_unfinished_uploads(StateDatabase& state) {
  return state.run_query([](Database& database) -> Result<std::vector<UnfinishedUpload>> {
    std::vector<UnfinishedUpload> uploads;
    RETURN_IF_ERROR(database.for_each_row(
        "SELECT source, name, unix_time_s, size,"
        " (SELECT sum(size) FROM saved_chunks WHERE upload_id = id), paid_amount,"
        " (SELECT sum(price) FROM prepaid_chunks WHERE upload_id = id)"
        " FROM unfinished_uploads WHERE size > 0 OR paid_amount > 0 ORDER BY id",
        {}, [&](const Row& row) {
          uploads.push_back({.source = std::string(row.get_bytes(0)),
                             .name = std::string(row.get_bytes(1)),
                             .unix_time_s = row.get_integer(2),
                             .size = static_cast<uint64_t>(row.get_integer(3)),
                             .saved_size = static_cast<uint64_t>(row.get_integer(4)),
                             .paid_amount = {row.get_integer(5)},
                             .prepaid_amount = {row.get_integer(6)}});
        }));
    return uploads;
  });
}

Task<Result<std::vector<ChunkEvidence>>> read_evidence(StateDatabase& state,
                                                       std::vector<ChunkAddress> addresses) {
  return state.run_query([addresses](Database& database) -> Result<std::vector<ChunkEvidence>> {
    std::vector<ChunkEvidence> chunks;
    bool is_intact = true;
    for (const ChunkAddress& address : addresses) {
      RETURN_IF_ERROR(database.for_each_row(
          "SELECT price, proof, quotes, receipts FROM saved_chunks WHERE address = ?", {address},
          [&](const Row& row) {
            ChunkEvidence& chunk = chunks.emplace_back(address, Amount{row.get_integer(0)});
            is_intact = chunk.proof.ParseFromString(std::string(row.get_bytes(1))) &&
                        decode_statements(database, address, row.get_bytes(2), chunk.quotes) &&
                        decode_statements(database, address, row.get_bytes(3), chunk.receipts);
          }));
      if (!is_intact) {
        return make_error(ErrorCode::kCorruptData, "the stored receipts of chunk {} are malformed",
                          address.to_hex());
      }
    }
    return chunks;
  });
}

}  // namespace larkspur::client_app
