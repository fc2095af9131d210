#pragma once

#include "client/archive/check_result.hpp"
#include "client/archive/tree_update.hpp"
#include "client/catalog/catalog.hpp"
#include "client/mhl/tree_records.hpp"
#include "client/verify/listed_files.hpp"
#include "client/verify/tree_probe.hpp"

// Whether a source may be erased because an upload has all of it.
namespace larkspur {

// Another upload may just have written the directories of a project's present link.
inline constexpr Duration kMinListingSettleDuration = 10s;

// Omits the home, which the command itself changes.
Task<Result<SourceSnapshot>> scan_source_tree(
    Job& job, std::string path, std::vector<std::string> excluded,
    MetadataPolicy metadata_policy = MetadataPolicy::kOmit,
    std::shared_ptr<const PathSelection> selection = {});

// Fails if `source` is at or below the mount point of an absent drive, so that its files are not
// those of the card.
Task<Result<>> check_source_mounted(Job& job, const SourceSnapshot& source);

// Fails if a read of `source` may come from a cache instead of its device.
Result<> check_uncached(const SourceSnapshot& source);

// Fails if no upload can make `source` safe to erase, because the footage is probably elsewhere:
// the directory has no data, or has an omission that may hide some and that the user has not asked
// for.
Result<> check_self_contained(const SourceSnapshot& source);

// Returns, for example, "312 files, 61.0 GiB".
std::string describe_source(const SourceSnapshot& source);
// Requires at least one path, which is relative to `root`.
Error describe_unchecked(const FailureList& unchecked, const std::filesystem::path& root);

// Of the errors that end a read of a source, only kSourceChanged shows that it differs.
CheckOutcome classify_source_error(Result<> result);
CheckOutcome summarize_comparison(const Result<CheckFindings>& findings,
                                  const SourceSnapshot& source);

// Returns the stable hash of a path below the location of an update.
uint64_t hash_stored_path(const std::string& path);

// Returns once the catalog has been read again, and the recovery key leads to `link`, whatever
// record is lost or returns.
Task<Result<>> confirm_catalog_entry(Job& job, Catalog& catalog, Link link);
// Probes those chunks of `files` that `prober` has not seen, after it has probed the entry that was
// sought. These are the directories that lead to the files now, and the files that were rewritten.
Task<CheckOutcome> probe_listing(Job& job, ChunkProber& prober, const ListedFiles& files,
                                 Duration settle_duration);

// What the checks of a source have found. A member is absent unless its check has ended.
struct EraseEvidence {
  std::optional<CheckFindings> findings;
  std::optional<mhl::MatchCounts> mhl_counts;  // Also absent if the source has no MHL list.
  std::optional<TreeProbe> probe;              // Of its files, only the damaged ones.
  // Of an update, unless it has too many: hash_stored_path of its files and their directories.
  std::set<uint64_t> path_hashes;
  std::string listed_path;  // See ListedFiles::path.
};

// The verdict on one source. Each step records it in the catalog. The arguments must outlive it.
class EraseVerdict {
 public:
  struct Options {
    bool trusts_cache = false;
    // See ChunkProber.
    ProbeCallback on_probed{};
    Duration settle_duration{};
    // Prepares for confirm_holders, and requires confirm_content.
    bool is_reported_later = false;
    // Prepares for later checks without the source.
    bool stores_challenges = false;
    // Runs once the whole source is compared, and returns the location that the verdict is about.
    std::function<Task<LinkPath>(CheckResult comparison)> on_compared{};
    // Present if the location is the result of an update. Its other entries are then ignored.
    std::optional<StoredNames> stored_names{};
    // Required. Passes only if the card is unchanged and still the one that was scanned. For a
    // recorded source it also checks the MHL lists.
    std::function<Task<CheckOutcome>()> check_original{};
    // Required for a recorded source. Makes check_original cover each byte of a present card.
    std::function<Task<Result<>>()> reread_original{};
  };

  EraseVerdict(Job& job, Catalog& catalog, LinkPath location, const SourceSnapshot& source,
               Options options);

  // Rereads the source, and passes only if it is safe to erase. Fills `evidence` as it proceeds.
  Task<CheckOutcome> check_source(EraseEvidence& evidence);
  // These renew a verdict of check_source that has aged, in this order. They reread a card without
  // change times, challenge all holders again, read the catalog again, and check the card and its
  // name in the catalog as last read.
  Task<CheckOutcome> confirm_content();
  Task<CheckOutcome> confirm_holders(EraseEvidence& evidence);
  Task<CheckOutcome> confirm_catalog();
  Task<CheckOutcome> confirm_unchanged();

 private:
  Task<CheckOutcome> check_upload(EraseEvidence& evidence);
  Task<Result<TreeProbe>> probe_upload(std::optional<uint64_t> sample_size = {},
                                       FileVisitor on_file = {});
  Task<CheckOutcome> check_content();
  Task<Result<>> reread_source();
  void record_read(UnixTime start_unix_time);
  Task<CheckOutcome> check_listed();
  Task<CheckOutcome> check_present_state();
  Task<> publish_verdict(bool is_safe);
  Task<CheckOutcome> run_checks(EraseEvidence& evidence);
  // Records the failure unless `outcome` has passed.
  Task<CheckOutcome> renew_verdict(CheckOutcome outcome);

  Job& job_;
  Catalog& catalog_;
  LinkPath location_;
  const SourceSnapshot& source_;
  Options options_;
  ChunkProber prober_;
  bool is_partial_ = false;  // The location has further files, which are not checked.
  bool is_probe_complete_ = false;
  std::optional<PathSelection> selection_;  // The stored paths of an update's source.
  std::vector<std::string> updated_files_;  // The files among them.
  std::optional<std::vector<std::string>> damaged_paths_;  // Present if a chunk is missing.
  std::optional<Link> probed_link_;  // The present link as of the last probe_listing.
  std::string listed_path_;
  uint64_t content_hash_ = 0;  // The sum of hash_file over the compared files.
  // From then on, the last read of the whole card is older than its own duration.
  UnixTime reread_unix_time_;
};

}  // namespace larkspur
