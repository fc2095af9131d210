#include "client/source_upload/upload_log.hpp"

#include <set>

#include "client/source_upload/evidence_dictionary.hpp"
#include "client/source_upload/job_charges.hpp"
#include "client/source_upload/receipt_archive.hpp"
#include "common/core/file.hpp"
#include "common/core/random.hpp"

namespace larkspur {
namespace {

using sqlite::Blob;
using sqlite::Database;
using sqlite::Row;

// An uninterrupted upload also relies on all its earlier receipts. After a longer pause they are
// collected again, so that a chunk that the network has lost since is not reported as saved.
constexpr Duration kMaxPauseDuration = 24h;
constexpr size_t kStreamSuffixSize = 8;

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

Result<> add_paid_amount(Database& database, int64_t upload_id, Amount amount) {
  return database.execute(
      "UPDATE unfinished_uploads SET paid_amount = paid_amount + ? WHERE id = ?",
      {amount.value, upload_id});
}

std::string decode_source(std::string_view stored) {
  return std::string(stored.substr(0, stored.find('\0')));
}

Result<> remove_upload(Database& database, int64_t upload_id) {
  RETURN_IF_ERROR(database.execute("DELETE FROM unfinished_uploads WHERE id = ?", {upload_id}));
  for (const char* table :
       {"upload_chunks", "upload_progress", "upload_stripes", "prepaid_chunks", "offered_chunks"}) {
    RETURN_IF_ERROR(
        database.execute(fmt::format("DELETE FROM {} WHERE upload_id = ?", table), {upload_id}));
  }
  return {};
}

}  // namespace

// What the mutations of one run share.
struct UploadLog::Run {
  std::string encode_options() const {
    return upload.options.value_or(wire::UploadOptions()).SerializeAsString();
  }

  // Returns the id of the upload's row. Another process may have finished or merged the previous
  // one.
  Result<int64_t> ensure_row(Database& database) const {
    ASSIGN_OR_RETURN(auto id, database.query_integer(
                                  "SELECT id FROM unfinished_uploads WHERE source = ? AND size = ?",
                                  {Blob{upload.source}, upload.size}));
    if (id) return *id;
    ASSIGN_OR_RETURN(
        id, database.query_integer(
                "INSERT INTO unfinished_uploads (source, name, unix_time_s, size, token, options)"
                " VALUES (?, ?, ?, ?, ?, coalesce(?, x'')) RETURNING id",
                {Blob{upload.source}, Blob{upload.name}, upload.unix_time_s, upload.size,
                 static_cast<int64_t>(tokens()), Blob{encode_options()}}));
    return *id;
  }

  // Clears the options of the earlier attempts at this path that lack one of this run's exclusions,
  // so that no suggested command saves those files. They do not inherit the exclusion, because they
  // may be of another card on the same mount point.
  Result<> clear_outdated_options(Database& database) const {
    if (!upload.options) return {};
    std::vector<int64_t> ids;
    RETURN_IF_ERROR(database.for_each_row(
        "SELECT id, options FROM unfinished_uploads WHERE source = ?", {Blob{upload.source}},
        [&](const Row& row) {
          const auto earlier = parse_message<wire::UploadOptions>(row.get_bytes(1));
          const auto is_new = [&](const std::string& pattern) {
            return !earlier || std::ranges::count(earlier->excluded(), pattern) == 0;
          };
          if (std::ranges::any_of(upload.options->excluded(), is_new))
            ids.push_back(row.get_integer(0));
        }));
    for (const int64_t id : ids) {
      RETURN_IF_ERROR(
          database.execute("UPDATE unfinished_uploads SET options = NULL WHERE id = ?", {id}));
    }
    return {};
  }

  // Returns the id of the upload's row.
  Result<int64_t> add_chunk(Database& database, const ChunkAddress& address) const {
    ASSIGN_OR_RETURN(const int64_t id, ensure_row(database));
    RETURN_IF_ERROR(
        database.execute("INSERT OR IGNORE INTO upload_chunks VALUES (?, ?)", {id, address}));
    return id;
  }

  // Returns whether this upload can have all the content of an attempt with another size and path:
  // a stream, a part of this source, or a path that was renamed.
  bool can_contain_source(const std::string& source) const {
    return source == "-" ||
           (std::filesystem::path(source).is_absolute() &&
            (source.starts_with((std::filesystem::path(upload.source) / "").string()) ||
             is_absent(source)));
  }

  bool is_same_series(std::string_view source) const {
    return is_serial && source.size() == upload.source.size() &&
           source.starts_with(upload.source.substr(0, source.size() - kStreamSuffixSize));
  }

  // Returns the id of the upload's row.
  Result<int64_t> merge_attempts(Database& database,
                                 std::map<int64_t, Amount> counted_charges) const {
    ASSIGN_OR_RETURN(const int64_t id, ensure_row(database));
    for (const auto& [other_id, chunk_count] : similar_chunk_counts) {
      std::optional<Amount> amount;
      RETURN_IF_ERROR(database.for_each_row(
          "SELECT paid_amount, token, source = ?4 OR size = ?6, source,"
          " source = ?4 AND (?5 OR ?3 = 0) OR size = 0 AND ?3 = 0 OR ?3 BETWEEN 1 AND 2 *"
          "  (SELECT count(*) FROM upload_chunks AS own JOIN upload_chunks AS other"
          "   USING (address) WHERE own.upload_id = ?1 AND other.upload_id = ?2)"
          " FROM unfinished_uploads WHERE id = ?2"
          " AND ?3 = (SELECT count(*) FROM upload_chunks WHERE upload_id = ?2)",
          {id, other_id, chunk_count, Blob{upload.source}, is_file, upload.size},
          [&](const Row& row) {
            const Amount paid_amount{row.get_integer(0)};
            const Amount counted_amount = counted_charges[row.get_integer(1)];
            // An update has none of the chunks of one that was killed after it was listed.
            const bool is_listed = paid_amount > Amount() && counted_amount == paid_amount;
            if ((row.get_integer(4) != 0 || is_listed || is_same_series(row.get_bytes(3))) &&
                (row.get_integer(2) != 0 || can_contain_source(decode_source(row.get_bytes(3))))) {
              amount = paid_amount - counted_amount;
            }
          }));
      if (!amount) continue;
      RETURN_IF_ERROR(add_paid_amount(database, id, *amount));
      RETURN_IF_ERROR(remove_upload(database, other_id));
    }
    return id;
  }

  // The source of a stream or a copied card has a zero byte and a suffix, which make its row
  // unique.
  UnfinishedUpload upload;
  bool is_file = false;
  bool is_serial = false;       // A stream with a `card_id`.
  mutable SeededRandom tokens;  // Each new row gets another.
  // By id, for the other uploads of the same path or of at most this size: their chunk count when
  // this run began.
  std::map<int64_t, int64_t> similar_chunk_counts{};
  int64_t token = 0;        // Of the row `first_id`.
  int64_t first_id = 0;     // Of the row with which this run began.
  int64_t pause_count = 0;  // Of the pauses of kMaxPauseDuration before this run.
  std::string payment_label{};
};

const std::string& UploadLog::get_payment_label() const { return run_->payment_label; }

int64_t UploadLog::get_token() const { return run_->token; }

Task<Result<UploadLog>> UploadLog::begin_upload(StateDatabase& state, Random& random,
                                                UnfinishedUpload upload, bool is_file) {
  const bool is_serial = upload.source == "-" && !upload.card_id.empty();
  if (upload.source == "-") upload.card_id += random.generate_bytes(kStreamSuffixSize);
  if (!upload.card_id.empty()) upload.source += '\0' + upload.card_id;
  co_await state.wait_for_commits();
  co_return co_await state.run_query([log = UploadLog(state), upload, is_file, is_serial,
                                      seed = random()](Database& database) mutable {
    return database.run_transaction([&]() -> Result<UploadLog> {
      const auto run = std::make_shared<Run>(upload, is_file, is_serial, SeededRandom(seed));
      log.run_ = run;
      RETURN_IF_ERROR(run->clear_outdated_options(database));
      ASSIGN_OR_RETURN(const int64_t id, run->ensure_row(database));
      RETURN_IF_ERROR(database.execute(
          "UPDATE unfinished_uploads SET name = ?, options = coalesce(?, x'') WHERE id = ?",
          {Blob{upload.name}, Blob{run->encode_options()}, id}));
      RETURN_IF_ERROR(database.for_each_row(
          "SELECT id, (SELECT count(*) FROM upload_chunks WHERE upload_id = id)"
          " FROM unfinished_uploads WHERE id != ? AND (source = ? OR size <= ?)",
          {id, Blob{upload.source}, upload.size}, [&](const Row& row) {
            run->similar_chunk_counts[row.get_integer(0)] = row.get_integer(1);
          }));
      ASSIGN_OR_RETURN(
          const auto pause_count,
          database.query_integer(
              "WITH pause AS (SELECT abs(coalesce(progress_unix_time_s, unix_time_s) - ?1) >= ?2"
              " AS is_long FROM unfinished_uploads WHERE id = ?3)"
              " UPDATE unfinished_uploads SET pause_count = pause_count + is_long,"
              " progress_unix_time_s = iif(is_long, ?1, progress_unix_time_s)"
              " FROM pause WHERE id = ?3 RETURNING pause_count",
              {upload.unix_time_s, kMaxPauseDuration / 1s, id}));
      ASSIGN_OR_RETURN(
          const auto token,
          database.query_integer("SELECT token FROM unfinished_uploads WHERE id = ?", {id}));
      if (upload.make_payment_label) run->payment_label = upload.make_payment_label(token.value());
      run->token = token.value();
      run->first_id = id;
      run->pause_count = *pause_count;
      ASSIGN_OR_RETURN(
          const auto saved_count,
          database.query_integer("SELECT count(*) FROM upload_progress WHERE upload_id = ?", {id}));
      log.earlier_chunks_ = std::make_shared<EarlierChunks>(*saved_count);
      RETURN_IF_ERROR(database.for_each_row(
          "SELECT address_prefix, price, pause_count FROM upload_progress WHERE upload_id = ?",
          {id}, [&](const Row& row) {
            log.earlier_chunks_->add_chunk(row.get_bytes(0), {row.get_integer(1)},
                                           row.get_integer(2) == pause_count);
          }));
      RETURN_IF_ERROR(database.for_each_row(
          "SELECT plan_id FROM upload_stripes WHERE upload_id = ?", {id},
          [&](const Row& row) { log.earlier_plan_ids_.insert(row.get_integer(0)); }));
      return std::move(log);
    });
  });
}

std::optional<Amount> UploadLog::find_saved_chunk(const ChunkAddress& address) const {
  const EarlierChunks::Chunk* chunk = earlier_chunks_->find_chunk(address);
  if (chunk == nullptr || !chunk->is_recent) return std::nullopt;
  return chunk->price;
}

SharedResult<void> UploadLog::record_stripe(uint64_t plan_id, std::string bytes) const {
  return state_->submit_mutation(
      [run = run_, plan_id, bytes = std::move(bytes)](Database& database) -> Result<> {
        ASSIGN_OR_RETURN(const int64_t id, run->ensure_row(database));
        return database.execute("INSERT OR REPLACE INTO upload_stripes VALUES (?, ?, ?)",
                                {id, plan_id, Blob{bytes}});
      });
}

Task<Result<std::string>> UploadLog::read_stripe(uint64_t plan_id) const {
  return state_->run_query(
      [id = run_->first_id, plan_id](Database& database) -> Result<std::string> {
        std::string bytes;
        RETURN_IF_ERROR(database.for_each_row(
            "SELECT stripe FROM upload_stripes WHERE upload_id = ? AND plan_id = ?", {id, plan_id},
            [&](const Row& row) { bytes = row.get_bytes(0); }));
        return bytes;
      });
}

void UploadLog::record_offer(const ChunkAddress& address) const {
  state_->submit_mutation([run = run_, address](Database& database) -> Result<> {
    ASSIGN_OR_RETURN(const int64_t id, run->ensure_row(database));
    return database.execute("INSERT OR IGNORE INTO offered_chunks VALUES (?, ?)", {address, id});
  });
}

Task<Result<UnansweredBatches>> UploadLog::list_unanswered_offers() const {
  const auto batches = std::make_shared<UnansweredBatches>();
  auto select = [run = run_, batches](Database& database) -> Result<> {
    ASSIGN_OR_RETURN(const int64_t id, run->ensure_row(database));
    batches->clear();
    return database.for_each_row(
        "SELECT batch_id, upload_id, address FROM unanswered_payments"
        " JOIN offered_chunks USING (address)",
        {}, [&](const Row& row) {
          const int64_t upload_id = row.get_integer(1);
          const auto address = ChunkAddress::from_bytes(row.get_bytes(2));
          if (address && (upload_id == id || run->similar_chunk_counts.contains(upload_id)))
            (*batches)[std::string(row.get_bytes(0))].push_back({upload_id, *address});
        });
  };
  CO_RETURN_IF_ERROR(co_await state_->submit_mutation(std::move(select)).wait_for_result());
  co_return std::move(*batches);
}

void UploadLog::record_late_charge(std::string batch_id, UnansweredPayment payment,
                                   Amount price) const {
  auto update = [batch_id = std::move(batch_id), payment, price](Database& database) -> Result<> {
    const auto& [id, address] = payment;
    // The upload may be running, and have got the answer meanwhile.
    RETURN_IF_ERROR(
        database.execute("DELETE FROM unanswered_payments WHERE address = ? AND batch_id = ?",
                         {address, Blob{batch_id}}));
    if (database.get_changed_row_count() == 0) return {};
    RETURN_IF_ERROR(database.execute(
        "INSERT INTO prepaid_chunks VALUES (?1, ?2, ?3, ?2)"
        " ON CONFLICT DO UPDATE SET payer_id = ?2, price = ?3 WHERE payer_id IS NULL",
        {address, id, price.value}));
    return database.get_changed_row_count() == 0 ? Result<>()
                                                 : add_paid_amount(database, id, price);
  };
  state_->submit_mutation(std::move(update));
}

void UploadLog::record_payment(const ChunkAddress& address, Amount price, bool is_charged) const {
  auto insert = [run = run_, address, price, is_charged](Database& database) -> Result<> {
    ASSIGN_OR_RETURN(const int64_t id, run->add_chunk(database, address));
    // payer_id is null while no upload has the charge, and 0 if the chunk was saved before.
    int64_t payer_id = 0;
    Amount old_price;
    RETURN_IF_ERROR(database.for_each_row(
        "INSERT INTO prepaid_chunks VALUES (?1, ?2, ?3, (SELECT 0 FROM saved_chunks WHERE "
        "address = ?1))"
        " ON CONFLICT DO UPDATE SET upload_id = ?2 RETURNING coalesce(payer_id, 0), price",
        {address, id, price.value}, [&](const Row& row) {
          payer_id = row.get_integer(0);
          old_price = {row.get_integer(1)};
        }));
    if (!is_charged && price == old_price) return {};
    if (is_charged)
      RETURN_IF_ERROR(add_job_charge(database, run->upload.charge_key, address, price));
    // A concurrent upload of the same chunk may have taken this charge for its own. The price
    // differs if a restored ledger has lost the earlier charge.
    RETURN_IF_ERROR(add_paid_amount(database, payer_id, Amount() - old_price));
    RETURN_IF_ERROR(add_paid_amount(database, is_charged ? id : payer_id, price));
    return database.execute(
        "UPDATE prepaid_chunks SET payer_id = iif(?, ?, payer_id), price = ? WHERE address = ?",
        {is_charged, id, price.value, address});
  };
  state_->submit_mutation(std::move(insert));
}

Task<Result<std::vector<std::string>>> UploadLog::list_unanswered_batches(
    const ChunkAddress& address) const {
  const auto ids = std::make_shared<std::vector<std::string>>();
  // As a mutation, it follows the record of the payment.
  auto select = [address, ids](Database& database) {
    return database.for_each_row(
        "SELECT batch_id FROM unanswered_payments JOIN prepaid_chunks USING (address)"
        " WHERE address = ? AND payer_id IS NULL",
        {address}, [&](const Row& row) { ids->emplace_back(row.get_bytes(0)); });
  };
  CO_RETURN_IF_ERROR(co_await state_->submit_mutation(std::move(select)).wait_for_result());
  co_return std::move(*ids);
}

Task<Result<>> UploadLog::record_transfer(const ChunkAddress& address) const {
  auto update = [run = run_, address](Database& database) -> Result<> {
    ASSIGN_OR_RETURN(const int64_t id, run->ensure_row(database));
    ASSIGN_OR_RETURN(const auto price,
                     database.query_integer("UPDATE prepaid_chunks SET payer_id = ? WHERE address "
                                            "= ? AND payer_id IS NULL AND address IN (SELECT "
                                            "address FROM unanswered_payments) RETURNING price",
                                            {id, address}));
    if (!price) return {};
    return add_paid_amount(database, id, {*price});
  };
  return state_->submit_mutation(std::move(update)).wait_for_result();
}

Task<Result<>> UploadLog::record_saved_chunk(const ChunkAddress& address, size_t size,
                                             SavedChunk chunk, int64_t unix_time_s) const {
  auto insert = [run = run_, address, size, unix_time_s,
                 chunk = std::move(chunk)](Database& database) -> Result<> {
    ASSIGN_OR_RETURN(const std::string quotes, encode_statements(database, address, chunk.quotes));
    ASSIGN_OR_RETURN(const std::string receipts,
                     encode_statements(database, address, chunk.receipts));
    ASSIGN_OR_RETURN(const int64_t id, run->add_chunk(database, address));
    RETURN_IF_ERROR(database.execute(
        "UPDATE unfinished_uploads SET progress_unix_time_s = ?, pause_count = ? WHERE id = ?",
        {unix_time_s, run->pause_count, id}));
    RETURN_IF_ERROR(database.execute(
        "INSERT INTO upload_progress VALUES (?1, (SELECT coalesce(max(sequence), 0) + 1"
        " FROM upload_progress WHERE upload_id = ?1), ?2, ?3, ?4)",
        {id, Blob{address.get_view().substr(0, sizeof(EarlierChunks::Prefix))}, chunk.price.value,
         run->pause_count}));
    // Only the run that paid has the quotes, so a later run must not erase them.
    RETURN_IF_ERROR(database.execute(
        "INSERT INTO saved_chunks VALUES (?, ?, ?, ?, ?, ?, ?) ON CONFLICT DO UPDATE SET"
        " upload_id = excluded.upload_id, receipts = excluded.receipts,"
        " quotes = iif(length(quotes) = 0, excluded.quotes, quotes)",
        {address, id, size, chunk.price.value, Blob{chunk.proof.SerializeAsString()}, Blob{quotes},
         Blob{receipts}}));
    for (const char* table : {"unanswered_payments", "offered_chunks", "prepaid_chunks"}) {
      RETURN_IF_ERROR(
          database.execute(fmt::format("DELETE FROM {} WHERE address = ?", table), {address}));
    }
    return {};
  };
  return state_->submit_mutation(std::move(insert)).wait_for_result();
}

Task<Result<wire::UploadCharge>> UploadLog::collect_charge(
    std::map<int64_t, Amount> counted_charges) const {
  const auto charge = std::make_shared<wire::UploadCharge>();
  auto collect = [run = run_, charge,
                  counted_charges = std::move(counted_charges)](Database& database) -> Result<> {
    ASSIGN_OR_RETURN(const int64_t id, run->merge_attempts(database, counted_charges));
    return database.for_each_row("SELECT token, paid_amount FROM unfinished_uploads WHERE id = ?",
                                 {id}, [&](const Row& row) {
                                   charge->set_token(row.get_integer(0));
                                   charge->set_amount(row.get_integer(1));
                                 });
  };
  CO_RETURN_IF_ERROR(co_await state_->submit_mutation(std::move(collect)).wait_for_result());
  co_return *charge;
}

Task<Result<>> UploadLog::finish_upload() const {
  auto remove = [run = run_](Database& database) -> Result<> {
    ASSIGN_OR_RETURN(const int64_t id, run->merge_attempts(database, {}));
    return remove_upload(database, id);
  };
  return state_->submit_mutation(remove).wait_for_result();
}

SharedResult<void> record_payment_batch(StateDatabase& state, std::string batch_id,
                                        std::vector<ChunkAddress> addresses, bool is_answered) {
  return state.submit_mutation([batch_id = std::move(batch_id), addresses = std::move(addresses),
                                is_answered](Database& database) -> Result<> {
    for (const ChunkAddress& address : addresses) {
      RETURN_IF_ERROR(database.execute(
          is_answered ? "DELETE FROM unanswered_payments WHERE address = ? AND batch_id = ?"
                      : "INSERT INTO unanswered_payments VALUES (?, ?)",
          {address, Blob{batch_id}}));
    }
    return {};
  });
}

Task<Result<std::vector<UnfinishedUpload>>> list_unfinished_uploads(StateDatabase& state) {
  return state.run_query([](Database& database) -> Result<std::vector<UnfinishedUpload>> {
    std::vector<UnfinishedUpload> uploads;
    RETURN_IF_ERROR(database.for_each_row(
        "SELECT source, name, unix_time_s, size,"
        " saved_size, paid_amount,"
        " (SELECT sum(price) FROM prepaid_chunks WHERE upload_id = id), options NOT NULL, options"
        " FROM unfinished_uploads WHERE size > 0 OR paid_amount > 0 ORDER BY id",
        {}, [&](const Row& row) {
          uploads.push_back({.source = decode_source(row.get_bytes(0)),
                             .name = std::string(row.get_bytes(1)),
                             .unix_time_s = row.get_integer(2),
                             .size = static_cast<uint64_t>(row.get_integer(3)),
                             .saved_size = static_cast<uint64_t>(row.get_integer(4)),
                             .paid_amount = {row.get_integer(5)},
                             .prepaid_amount = {row.get_integer(6)}});
          if (const size_t end = row.get_bytes(0).find('\0'); end != std::string_view::npos)
            uploads.back().card_id = row.get_bytes(0).substr(end + 1);
          auto options = parse_message<wire::UploadOptions>(row.get_bytes(8));
          if (options && row.get_integer(7) != 0) uploads.back().options = *std::move(options);
        }));
    return uploads;
  });
}

Task<Result<bool>> forget_unfinished_uploads(StateDatabase& state, UploadFilter is_selected) {
  return state.run_query([is_selected](Database& database) {
    return database.run_transaction([&]() -> Result<bool> {
      std::vector<int64_t> ids;
      RETURN_IF_ERROR(database.for_each_row(
          "SELECT source, name, id FROM unfinished_uploads WHERE size > 0 OR paid_amount > 0", {},
          [&](const Row& row) {
            if (is_selected(decode_source(row.get_bytes(0)), row.get_bytes(1)))
              ids.push_back(row.get_integer(2));
          }));
      for (const int64_t id : ids) RETURN_IF_ERROR(remove_upload(database, id));
      return !ids.empty();
    });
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
      if (chunks.empty() || chunks.back().address != address) {
        ASSIGN_OR_RETURN(auto archived, read_archived_receipts(database, address));
        if (archived) chunks.push_back(*std::move(archived));
      }
      if (!is_intact) {
        return make_error(ErrorCode::kCorruptData, "the stored receipts of chunk {} are malformed",
                          address.to_hex());
      }
    }
    return chunks;
  });
}

}  // namespace larkspur
