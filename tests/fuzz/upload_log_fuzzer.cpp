// The stripes and the blocks of receipts in a client's state database.

#include "client/source_upload/receipt_archive.hpp"
#include "client/source_upload/stored_stripes.hpp"
#include "fuzz_target.hpp"
#include "wire/upload_log.pb.h"

namespace larkspur::fuzz {
namespace {

bool read_receipt_block(std::string_view block) {
  auto database = sqlite::Database::open(":memory:").value();
  for (const char* sql :
       {"CREATE TABLE dictionary AS SELECT 1 AS id, zeroblob(32) AS word",
        "CREATE TABLE archived_chunks AS SELECT 0 AS address_prefix, 0 AS position",
        "CREATE TABLE receipt_blocks (id, block)"}) {
    database.execute(sql).value();
  }
  database.execute("INSERT INTO receipt_blocks VALUES (0, ?)", {sqlite::Blob{block}}).value();
  return read_archived_receipts(database, ChunkAddress()).has_value();
}

}  // namespace

std::vector<std::string> generate_seeds() {
  wire::ReceiptBlock block;
  block.add_prices(100);
  block.add_time_offsets_s(0);
  block.add_sealed_counts(2);
  block.add_receipt_counts(1);
  block.add_contents(std::string(208, 'c'));
  block.add_word_ids(1);
  block.add_word_ids(0);
  const SavedStripe stripe{{1}, {{{}, {CipherKey()}}}, {ChunkReference()}, {}};
  return {block.SerializeAsString(), encode_saved_stripe(stripe)};
}

bool run_input(std::string_view input) {
  const std::optional<SavedStripe> stripe = decode_saved_stripe(input);
  if (stripe) {
    const std::string bytes = encode_saved_stripe(*stripe);
    check_invariant(encode_saved_stripe(decode_saved_stripe(bytes).value()) == bytes,
                    "a stripe survives a round trip");
  }
  return read_receipt_block(input) || stripe;
}

}  // namespace larkspur::fuzz
