#include "client/verify/stored_challenges.hpp"

namespace larkspur {
namespace {

using Challenges = std::map<ChunkAddress, ChunkChallenge>;

constexpr Duration kChallengeLifetime = std::chrono::days(14);
constexpr size_t kDigestSize = 32;
// The nonce, and then the digest of the content.
constexpr size_t kEncodedSize = 2 * kDigestSize;

Result<std::optional<ChunkChallenge>> take_challenge(sqlite::Database& database,
                                                     const ChunkAddress& address) {
  std::string bytes;
  RETURN_IF_ERROR(database.for_each_row(
      "SELECT challenges FROM stored_challenges WHERE address_prefix = ?", {address.get_prefix()},
      [&](const sqlite::Row& row) { bytes = row.get_bytes(0); }));
  if (bytes.size() < kEncodedSize) return std::nullopt;
  const std::string_view view = bytes;
  RETURN_IF_ERROR(
      database.execute("UPDATE stored_challenges SET challenges = ? WHERE address_prefix = ?",
                       {sqlite::Blob{view.substr(kEncodedSize)}, address.get_prefix()}));
  return ChunkChallenge{Digest::from_bytes(view.substr(0, kDigestSize)).value(),
                        Digest::from_bytes(view.substr(kDigestSize, kDigestSize)).value()};
}

}  // namespace

SharedResult<void> store_challenges(Job& job, const ChunkAddress& address,
                                    std::span<const ChunkChallenge> challenges) {
  std::string bytes;
  for (const ChunkChallenge& challenge : challenges)
    bytes += challenge.nonce.to_bytes() + challenge.content_digest.to_bytes();
  return job.get_state().submit_mutation(
      [prefix = address.get_prefix(), bytes = std::move(bytes),
       unix_time_s = to_unix_seconds(job.get_loop().get_unix_time())](sqlite::Database& database) {
        return database.execute("REPLACE INTO stored_challenges VALUES (?, ?, ?)",
                                {prefix, unix_time_s, sqlite::Blob{bytes}});
      });
}

Task<Result<Challenges>> take_stored_challenges(Job& job, std::vector<ChunkAddress> addresses) {
  return job.get_state().run_query([addresses = std::move(addresses)](sqlite::Database& database) {
    return database.run_transaction([&]() -> Result<Challenges> {
      Challenges challenges;
      for (const ChunkAddress& address : addresses) {
        ASSIGN_OR_RETURN(const auto challenge, take_challenge(database, address));
        if (challenge) challenges.emplace(address, *challenge);
      }
      return challenges;
    });
  });
}

Task<Result<>> delete_old_challenges(Job& job) {
  const int64_t unix_time_s = to_unix_seconds(job.get_loop().get_unix_time() - kChallengeLifetime);
  return job.get_state().run_query([unix_time_s](sqlite::Database& database) {
    return database.execute("DELETE FROM stored_challenges WHERE unix_time_s < ?", {unix_time_s});
  });
}

}  // namespace larkspur
