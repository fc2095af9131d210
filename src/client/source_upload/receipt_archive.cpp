#include "client/source_upload/receipt_archive.hpp"

#include <numeric>

#include "client/source_upload/evidence_dictionary.hpp"
#include "wire/upload_log.pb.h"

namespace larkspur {
namespace {

using sqlite::Blob;
using sqlite::Database;
using sqlite::Row;

constexpr size_t kSealedFieldSize = 32;
constexpr size_t kSignatureSize = 64;
constexpr size_t kMaxBlockSize = 4 * kMiB;

std::unexpected<Error> make_malformed_error(const ChunkAddress& address) {
  return make_error(ErrorCode::kCorruptData, "the archived receipts of chunk {} are malformed",
                    address.to_hex());
}

Result<ChunkEvidence> decode_row(Database& database, const ChunkAddress& address,
                                 const wire::ReceiptBlock::Row& row) {
  ChunkEvidence chunk{address, {row.price()}, {}, {}, {}};
  ASSIGN_OR_RETURN(const std::string receipts, expand_evidence(database, address, row.receipts()));
  if (chunk.proof.ParseFromString(row.proof()) && chunk.receipts.ParseFromString(receipts))
    return chunk;
  return make_malformed_error(address);
}

Result<std::string> read_word(Database& database, uint64_t id) {
  std::string word;
  RETURN_IF_ERROR(database.for_each_row("SELECT word FROM dictionary WHERE id = ?", {id},
                                        [&](const Row& row) { word = row.get_bytes(0); }));
  return word;
}

// Returns a block of `chunk` alone, with the time `unix_time_s` unless that is 0. It is right only
// if expand_chunk restores the chunk.
Result<wire::ReceiptBlock> compact_chunk(Database& database, const ChunkEvidence& chunk,
                                         int64_t unix_time_s) {
  ASSIGN_OR_RETURN(const auto proof, parse_message<wire::PaymentProof>(chunk.proof.body()));
  wire::ReceiptBlock block;
  block.set_unix_time_s(unix_time_s == 0 ? proof.unix_time_s() : unix_time_s);
  block.add_prices(chunk.price.value);
  block.add_time_offsets_s(proof.unix_time_s() - block.unix_time_s());
  std::string content = proof.sealed_payer() + proof.sealed_tag() + proof.sealed_base_address();
  block.add_sealed_counts(content.size() / kSealedFieldSize);
  block.add_receipt_counts(chunk.receipts.statements_size());
  content += chunk.proof.signature();
  wire::Receipt receipt;
  for (const wire::StoredStatement& statement : chunk.receipts.statements()) {
    ASSIGN_OR_RETURN(receipt, parse_message<wire::Receipt>(statement.envelope().body()));
    content += statement.envelope().signature();
    int64_t previous_id = 0;
    for (const std::string& word : {statement.public_key(), statement.salt()}) {
      ASSIGN_OR_RETURN(
          const auto id,
          database.query_integer("SELECT id FROM dictionary WHERE word = ?", {Blob{word}}));
      block.add_word_ids(id.value_or(0) - std::exchange(previous_id, id.value_or(0)));
    }
  }
  block.add_contents(content + receipt.nonce());
  return block;
}

Result<ChunkEvidence> expand_chunk(Database& database, const ChunkAddress& address,
                                   const wire::ReceiptBlock& block, int index) {
  if (const int row_index = index - block.contents_size();
      row_index >= 0 && row_index < block.rows_size())
    return decode_row(database, address, block.rows(row_index));
  if (index < 0 || index >= std::min({block.prices_size(), block.time_offsets_s_size(),
                                      block.sealed_counts_size(), block.receipt_counts_size(),
                                      block.contents_size()})) {
    return make_malformed_error(address);
  }
  const auto& counts = block.receipt_counts();
  const uint64_t first_word =
      2 * std::accumulate(counts.begin(), counts.begin() + index, uint64_t{0});
  const uint64_t end_word = first_word + 2 * uint64_t{counts[index]};
  std::string_view content = block.contents(index);
  const uint64_t nonce_offset = block.sealed_counts(index) * kSealedFieldSize +
                                (counts[index] + uint64_t{1}) * kSignatureSize;
  if (std::cmp_greater(end_word, block.word_ids_size()) || nonce_offset > content.size())
    return make_malformed_error(address);
  const auto take_bytes = [&](size_t size) {
    return std::string(std::exchange(content, content.substr(size)).substr(0, size));
  };

  ChunkEvidence chunk{address, {block.prices(index)}, {}, {}, {}};
  wire::Receipt receipt;
  receipt.set_address(address.to_bytes());
  receipt.set_price(chunk.price.value);
  receipt.set_nonce(std::string(content.substr(nonce_offset)));
  wire::PaymentProof proof;
  proof.set_address(address.to_bytes());
  proof.set_price(chunk.price.value);
  proof.set_unix_time_s(static_cast<int64_t>(static_cast<uint64_t>(block.unix_time_s()) +
                                             block.time_offsets_s(index)));
  if (block.sealed_counts(index) > 0) proof.set_sealed_payer(take_bytes(kSealedFieldSize));
  if (block.sealed_counts(index) > 1) proof.set_sealed_tag(take_bytes(kSealedFieldSize));
  if (block.sealed_counts(index) > 2) proof.set_sealed_base_address(take_bytes(kSealedFieldSize));
  chunk.proof.set_body(proof.SerializeAsString());
  chunk.proof.set_signature(take_bytes(kSignatureSize));
  for (auto word = static_cast<int>(first_word); std::cmp_less(word, end_word); word += 2) {
    wire::StoredStatement& statement = *chunk.receipts.add_statements();
    const uint64_t key_id = block.word_ids(word);
    ASSIGN_OR_RETURN(*statement.mutable_public_key(), read_word(database, key_id));
    ASSIGN_OR_RETURN(*statement.mutable_salt(),
                     read_word(database, key_id + block.word_ids(word + 1)));
    const auto key = PublicKey::from_bytes(statement.public_key());
    if (!key) return make_malformed_error(address);
    receipt.set_node_id(compute_node_id(*key, statement.salt()).to_bytes());
    statement.set_price(chunk.price.value);
    statement.mutable_envelope()->set_body(receipt.SerializeAsString());
    statement.mutable_envelope()->set_signature(take_bytes(kSignatureSize));
  }
  return chunk;
}

// Returns false, and adds nothing, unless the compact form has the very bytes that were signed.
bool append_chunk(Database& database, const ChunkAddress& address,
                  const wire::ReceiptBlock::Row& row, size_t majority, wire::ReceiptBlock& block) {
  Result<ChunkEvidence> chunk = decode_row(database, address, row);
  if (!chunk) return false;
  auto& statements = *chunk->receipts.mutable_statements();
  while (std::cmp_greater(statements.size(), majority)) statements.RemoveLast();
  const auto compact = compact_chunk(database, *chunk, block.unix_time_s());
  if (!compact) return false;
  const auto restored = expand_chunk(database, address, *compact, 0);
  if (!restored || restored->proof.SerializeAsString() != row.proof() ||
      restored->receipts.SerializeAsString() != chunk->receipts.SerializeAsString()) {
    return false;
  }
  block.MergeFrom(*compact);
  return true;
}

}  // namespace

Result<> archive_receipts(Database& database, size_t majority, uint64_t recent_count) {
  ASSIGN_OR_RETURN(
      const auto end_id,
      database.query_integer("SELECT id FROM (SELECT min(rowid) + ? AS id FROM saved_chunks)"
                             " WHERE id + ? <= 1 + (SELECT max(rowid) FROM saved_chunks)",
                             {kReceiptBlockChunkCount, recent_count}));
  if (!end_id) return {};
  wire::ReceiptBlock block;
  std::vector<ChunkAddress> addresses;
  std::vector<ChunkAddress> row_addresses;
  RETURN_IF_ERROR(database.for_each_row(
      "SELECT address, price, proof, receipts FROM saved_chunks WHERE rowid < ?", {*end_id},
      [&](const Row& stored) {
        const auto address = ChunkAddress::from_bytes(stored.get_bytes(0)).value_or(ChunkAddress());
        wire::ReceiptBlock::Row row;
        row.set_price(stored.get_integer(1));
        row.set_proof(std::string(stored.get_bytes(2)));
        row.set_receipts(std::string(stored.get_bytes(3)));
        if (append_chunk(database, address, row, majority, block))
          return addresses.push_back(address);
        *block.add_rows() = std::move(row);
        row_addresses.push_back(address);
      }));
  ASSIGN_OR_RETURN(
      const auto block_id,
      database.query_integer("INSERT INTO receipt_blocks (block) VALUES (?) RETURNING id",
                             {Blob{block.SerializeAsString()}}));
  addresses.insert(addresses.end(), row_addresses.begin(), row_addresses.end());
  for (size_t index = 0; index < addresses.size(); ++index) {
    RETURN_IF_ERROR(database.execute(
        "INSERT OR REPLACE INTO archived_chunks VALUES (?, ?)",
        {addresses[index].get_prefix(), *block_id * kReceiptBlockChunkCount + index}));
  }
  return database.execute("DELETE FROM saved_chunks WHERE rowid < ?", {*end_id});
}

Result<std::optional<ChunkEvidence>> read_archived_receipts(Database& database,
                                                            const ChunkAddress& address) {
  Result<std::optional<ChunkEvidence>> chunk;
  RETURN_IF_ERROR(database.for_each_row(
      "SELECT position % ?2, block FROM archived_chunks JOIN receipt_blocks ON id = position / ?2"
      " WHERE address_prefix = ?1",
      {address.get_prefix(), kReceiptBlockChunkCount}, [&](const Row& row) {
        const std::string_view bytes = row.get_bytes(1);
        wire::ReceiptBlock block;
        if (bytes.size() <= kMaxBlockSize &&
            block.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
          chunk = expand_chunk(database, address, block, static_cast<int>(row.get_integer(0)));
        } else {
          chunk = make_malformed_error(address);
        }
      }));
  return chunk;
}

}  // namespace larkspur
