// Gives a throwaway home the state of an upload of terabytes, so that the real client can be
// measured on it. The chunks that it records do not exist.
#include "client/archive/erasure_code.hpp"
#include "client/archive/writer.hpp"
#include "client/source_upload/receipt_archive.hpp"
#include "client/source_upload/stored_stripes.hpp"
#include "common/cli/program.hpp"
#include "common/transport/asio_loop.hpp"

namespace larkspur {
namespace {

using sqlite::Blob;

constexpr uint64_t kStripeSize = kStripeDataCount * kPieceSize;

// Invents all stripes of one file but the last, and records them and their manifest as saved.
class InventedUpload final : public ChunkSink, public StripeLog {
 public:
  InventedUpload(EventLoop& loop, sqlite::Database& database, int64_t upload_id, uint64_t size,
                 uint64_t version_id)
      : loop_(loop),
        database_(database),
        upload_id_(upload_id),
        size_(size),
        version_id_(version_id) {}

  Task<Semaphore::Permit> reserve_chunk() override { co_return Semaphore::Permit(); }
  Task<Result<ChunkReference>> store_chunk(ChunkAddress address, Payload chunk,
                                           ReferenceCallback /*on_paid*/) override {
    if (chunk.get_size() < kPieceSize) co_return record_chunk(address);
    // The manifest of the invented stripes is written meanwhile.
    co_await sleep_for(loop_, 2s);
    co_return make_error(ErrorCode::kInterrupted, "the rest is left to the client");
  }

  void record_stripe(const SavedStripe& /*stripe*/) override {}
  bool contains_stripe(uint64_t /*plan_id*/) const override {
    return offset_ + kStripeSize < size_;
  }
  Task<std::optional<SavedStripe>> read_stripe(uint64_t plan_id) override {
    SavedStripe stripe{.parity = {record_chunk(random_.generate_id<ChunkAddress>())},
                       .key = random_.generate_id<CipherKey>(),
                       .is_full = true};
    for (; stripe.data.size() < kStripeDataCount; offset_ += kPieceSize) {
      stripe.plan_ids.push_back(combine_hashes({0, version_id_, offset_, kPieceSize}));
      stripe.data.push_back(
          {record_chunk(random_.generate_id<ChunkAddress>()), {random_.generate_id<CipherKey>()}});
    }
    const std::string bytes = encode_saved_stripe(stripe);
    database_
        .execute("INSERT INTO upload_stripes VALUES (?, ?, ?)",
                 {upload_id_, plan_id, Blob{compute_sha256({bytes}).to_bytes() + bytes}})
        .value();
    co_return stripe;
  }
  void adopt_stripe() override {}

 private:
  ChunkReference record_chunk(const ChunkAddress& address) {
    database_
        .execute("INSERT INTO upload_progress VALUES (?, ?, substr(?, 1, 14), 100, 0)",
                 {upload_id_, ++chunk_count_, address})
        .value();
    return {address};
  }

  EventLoop& loop_;
  sqlite::Database& database_;
  int64_t upload_id_;
  uint64_t size_;
  uint64_t version_id_;
  SeededRandom random_{1};
  uint64_t offset_ = 0;
  uint64_t chunk_count_ = 0;
};

Result<CommandOutput> invent_upload(sqlite::Database& database, const std::string& path,
                                    const CipherKey& secret_key) {
  AsioLoop loop({});
  ASSIGN_OR_RETURN(const auto source, loop.run_task(SourceSnapshot::scan_tree(loop, path)));
  SourceWalker walker(loop, source);
  ASSIGN_OR_RETURN(const auto file, loop.run_task(walker.read_next()));
  ASSIGN_OR_RETURN(
      const auto id,
      database.query_integer(
          "INSERT INTO unfinished_uploads (source, name, unix_time_s, size, saved_size, token)"
          " VALUES (?1, '', unixepoch(), ?2, ?2 * 101 / 100, 1) RETURNING id",
          {Blob{source.get_resolved_root().string()}, file->size}));
  InventedUpload upload(loop, database, *id, file->size,
                        source.get_findings().get_version_id(*file));
  std::ignore = loop.run_task(write_tree(
      {.loop = loop, .sink = upload, .secret_key = secret_key, .stripe_log = &upload}, source));
  return CommandOutput();
}

// Repeats the home's last row of receipts under new addresses, and archives all of them.
Result<CommandOutput> invent_receipts(sqlite::Database& database, uint64_t chunk_count) {
  for (uint64_t index = 0; index < chunk_count; index += kReceiptBlockChunkCount) {
    RETURN_IF_ERROR(database.execute(
        "WITH RECURSIVE added(new_address) AS MATERIALIZED"
        " (SELECT randomblob(32) UNION ALL SELECT randomblob(32) FROM added LIMIT ?),"
        " model AS MATERIALIZED (SELECT * FROM saved_chunks ORDER BY rowid DESC LIMIT 1)"
        " INSERT INTO saved_chunks SELECT new_address, 0, size, price, CAST(substr(proof, 1, "
        "instr(proof, address) - 1)"
        " || new_address || substr(proof, instr(proof, address) + 32) AS BLOB), quotes, receipts "
        "FROM model, added",
        {kReceiptBlockChunkCount}));
    RETURN_IF_ERROR(archive_receipts(database, 3, 1));
  }
  return CommandOutput();
}

Result<CommandOutput> fill_home(const std::string& directory, const std::string& path,
                                uint64_t chunk_count) {
  ASSIGN_OR_RETURN(const Home home, Home::locate(directory));
  ASSIGN_OR_RETURN(const Secret secret, home.read_secret());
  ASSIGN_OR_RETURN(auto database,
                   sqlite::Database::open(home.get_state_path(), {.cache_size = kGiB}));
  return database.run_transaction([&] {
    return path.empty() ? invent_receipts(database, chunk_count)
                        : invent_upload(database, path, secret.derive_archive_key());
  });
}

}  // namespace
}  // namespace larkspur

int main(int argument_count, char** arguments) {
  larkspur::Program program("home_benchmark", "Adds invented chunks to a throwaway home");
  std::string home;
  std::string path;
  uint64_t chunk_count = 0;
  CLI::App& root = program.get_root();
  root.add_option("HOME", home, "A home that has saved a file")->required();
  root.add_option("--unfinished", path, "A sparse file, all but whose last stripe count as saved");
  root.add_option("--receipts", chunk_count, "The number of archived chunks to add")
      ->excludes("--unfinished");
  program.set_action(root, "home_benchmark net/client --unfinished sparse.mov",
                     [&] { return larkspur::fill_home(home, path, chunk_count); });
  return program.run(argument_count, arguments);
}
