#pragma once

#include "client/network_session/job.hpp"
#include "client/source_upload/source_record.hpp"
#include "client/source_upload/upload_log.hpp"

// A copied card is pending for a destination from its copy until a command has saved it there, and
// verified it if it was asked to. It is an unfinished upload meanwhile, so `ls` shows it and
// `forget` removes it. Only a pending card's record may stand in for an absent card. A queued job
// names its card, and needs none of this.
namespace larkspur {

// Returns the store of the commands with `options`, for the resolved path `root`.
SourceRecordStore open_record_store(Job& job, const wire::UploadOptions& options,
                                    const std::filesystem::path& root);

// A card at the resolved path `root`, and the destination in `options`.
struct PendingCard {
  std::string root;
  SourceIdentity identity;
  wire::UploadOptions options;

  bool is_listed_in(const std::vector<UnfinishedUpload>& uploads) const;
};

Task<Result<>> add_pending_card(Job& job, PendingCard card, std::string name, uint64_t size);
// Also finishes the card's record, unless it is pending for another destination.
Task<Result<>> remove_pending_card(Job& job, PendingCard card);
// Finishes the record of a card whose `upload` has been forgotten.
Task<Result<>> finish_forgotten_record(Job& job, UnfinishedUpload upload);

// Erases the entry of each pending card that another entry describes, with its progress.
void erase_repeated_cards(std::vector<UnfinishedUpload>& uploads);

}  // namespace larkspur
