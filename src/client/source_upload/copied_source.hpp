#pragma once

#include <mutex>

#include "client/archive/check_result.hpp"
#include "client/source_upload/local_copy.hpp"

namespace larkspur {

// A card as its SourceRecord describes it. Each MiB comes from the first copy in which it has the
// card's checksum, or else from the card's path, so no read returns anything but the card's bytes.
class CopiedSource : public std::enable_shared_from_this<CopiedSource> {
 public:
  CopiedSource(SourceRecord record, const Home& home)
      : record_(std::move(record)), store_(home, record_.root) {}

  const SourceRecord& get_record() const { return record_; }
  SourceSnapshot make_snapshot(PathPatterns excluded);

  // Checks the sizes of the files of each copy, also of one that was absent. Blocks.
  void examine_copies();
  // The part of that which tells an unplugged drive from one that has failed. Blocks.
  void find_unplugged_copies();
  // A copy that an earlier run has found damaged stays so, unless this rereads all of it as equal.
  Task<> reread_damaged_copies(Job& job, bool trusts_cache);
  // Applies to `copy` what that check and the reads have found.
  void update_status(LocalCopy& copy) const;

  // Marks the record in `home` if the card is at its path and has changed. Returns whether
  // something else is there. Without change times it samples each file, or with `progress` reads
  // it.
  Task<Result<bool>> examine_card(EventLoop& loop, Home home, Progress* progress = nullptr);
  // Runs examine_card for each byte.
  Task<Result<>> reread_card(Job& job);
  // Fails if the card contradicts its MHL lists, or has been seen changed, now or earlier.
  Task<CheckOutcome> check_original(Job& job, bool& has_other_card);

 private:
  Result<Payload> read_range(size_t entry_index, uint64_t offset, size_t size);
  Result<Payload> read_piece(const std::filesystem::path& root, size_t entry_index,
                             size_t piece_index) const;
  Result<Payload> read_file_piece(const std::filesystem::path& path, size_t entry_index,
                                  size_t piece_index) const;
  // Returns whether `access` to the copy `root` succeeds, and otherwise adds it to `failures_`.
  bool access_copy(const std::filesystem::path& root, const std::function<Result<>()>& access);
  Result<> check_sizes(const std::filesystem::path& root) const;
  Task<Result<>> reread_copy(Job& job, std::filesystem::path root, bool trusts_cache);
  bool is_card_present() const;
  bool has_renamed_clip() const;
  // Returns kSourceUnreadable if a read has failed, and no other has found a difference.
  Task<Result<bool>> has_same_content(EventLoop& loop, Progress* progress);

  const SourceRecord record_;
  const SourceRecordStore store_;
  mutable std::mutex mutex_;
  // By the path of the copy. Nullopt if that path was absent.
  std::map<std::filesystem::path, std::optional<Error>> failures_;
  std::set<std::filesystem::path> unplugged_roots_;
};

// Belongs to each scan of the resolved `root`, and concerns the cards at, above or below it. Ends
// their SAFE TO ERASE, and applies CopiedSource::examine_card to the unfinished uploads, so that
// removing a changed card does not make it safe to erase.
Task<Result<>> examine_copied_cards(EventLoop& loop, Home home, std::filesystem::path root);

}  // namespace larkspur
