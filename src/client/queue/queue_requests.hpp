#pragma once

#include "client/account_api/put.hpp"
#include "client/home/home.hpp"
#include "client/queue/queued_job.hpp"

// Checks what a user asks the queue to do, and describes it for QueueStore. Needs no network.
namespace larkspur {

inline constexpr Duration kDefaultSettleDuration = 15s;

// Makes the job or watch with `options` one of `team`, unless that is empty. Blocks.
Result<> assign_team(const Home& home, const std::string& team, wire::UploadOptions& options);

// Scans the source, and records its identity.
Task<Result<QueuedJob>> prepare_job(EventLoop& loop, Home home, std::string path,
                                    wire::UploadOptions options);

// Blocks. A file is saved once it has not changed for `settle_duration`.
Result<wire::Watch> prepare_watch(const Home& home, const std::string& directory,
                                  wire::UploadOptions options, Duration settle_duration);

// Returns whether `text` is the id or the directory of `watch`, which may be absent. Blocks.
bool matches_watch(const wire::Watch& watch, const std::string& text);

}  // namespace larkspur
