#pragma once

#include "client/account_api/put.hpp"

// The steps of Account::put_sources that need no network.
namespace larkspur {

// Runs resolve_existing_prefix on a worker thread. The functions below require that of each of
// PutOptions::copy_directories.
Task<std::filesystem::path> resolve_offloaded(EventLoop& loop, std::filesystem::path path);

// Sets `item.source`: the tree at its path, or the record of the copies of a card that is absent.
// If the command resumes several such cards, it appends the others to `further_items`.
Task<Result<>> open_source(Job& job, const PutOptions& options, SourceOutcome& item,
                           std::vector<SourceOutcome>& further_items);

// Follows open_source. Makes the local copies that are not made yet, which then replace the card.
Task<Result<>> make_local_copies(Job& job, const PutOptions& options, SourceOutcome& item);

// Updates `item.copies`, and fails if one of them is incomplete or damaged.
Result<> check_local_copies(SourceOutcome& item);
// The same, after CopiedSource::find_unplugged_copies.
Task<Result<>> refresh_local_copies(Job& job, SourceOutcome& item);
// The same, after CopiedSource::examine_copies.
Task<Result<>> examine_local_copies(Job& job, SourceOutcome& item);

// For an `item` that has failed; see SourceOutcome::is_device_absent.
Task<bool> is_device_absent(Job& job, const PutOptions& options, const SourceOutcome& item);

// Ends the use of the copies in place of an absent card, also those of an earlier command.
Task<Result<>> finish_local_copies(Job& job, const PutOptions& options, const SourceOutcome& item);

}  // namespace larkspur
