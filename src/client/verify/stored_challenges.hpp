#pragma once

#include <map>

#include "client/network_session/job.hpp"

// Possession challenges that were computed while a chunk was at hand, so that a later check needs
// neither the card nor a download. A node could store an answer, so each is used only once.
namespace larkspur {

inline constexpr size_t kStoredChallengeCount = 3;  // For each chunk.

// Replaces the stored challenges of `address`. The result is set once they are durable.
SharedResult<void> store_challenges(Job& job, const ChunkAddress& address,
                                    std::span<const ChunkChallenge> challenges);
// Returns one challenge for each of `addresses` that has one left, after it has durably deleted it.
Task<Result<std::map<ChunkAddress, ChunkChallenge>>> take_stored_challenges(
    Job& job, std::vector<ChunkAddress> addresses);
// Deletes the challenges that are older than 14 days, which bounds their size.
Task<Result<>> delete_old_challenges(Job& job);

}  // namespace larkspur
