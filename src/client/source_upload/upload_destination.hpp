#pragma once

#include "client/archive/graft.hpp"
#include "client/catalog/catalog.hpp"
#include "client/source_upload/upload_log.hpp"

namespace larkspur {

// Of an upload of a release up to 0.3.0. It spares the manifests of other cards with the same name.
inline constexpr uint64_t kMaxSystemMetadataSize = 64 * kMiB;

// A source all of whose chunks are saved.
struct SavedSource {
  std::optional<Link> link;  // Absent if an update has nothing to add.
  std::string name;
  uint64_t size = 0;
  uint64_t chunk_count = 0;
  Amount total_price;  // Of its chunks, whichever upload paid for them.
  const UploadLog& log;
  WriteContext context;               // Saves further chunks as a part of the same upload.
  std::optional<Link> replaced_link;  // Of the listed upload from which the source was read.
  bool is_partial = false;            // See Source.
  // If present, the project has the source already; see GraftPoint::label_entry.
  std::optional<bool> is_verified{};
  LinkPath copy_location{};      // With `is_verified`: the copy that was compared.
  std::filesystem::path root{};  // Of its local files, if it has any.
  uint64_t fingerprint = 0;  // See wire::CatalogEntry. It is 0 unless the source is a directory.
};

// Returns null unless others can write the job's catalog.
std::shared_ptr<ParityAudit> create_parity_audit(Job& job, std::filesystem::path source_root);

// Where `put` lists a source: under its own name in the catalog, or in a directory of a project.
class UploadDestination {
 public:
  // For `project_path` and `project_id`, see PutOptions. With `renames_upload`, a listed source
  // gets its new name.
  UploadDestination(Job& job, Catalog& catalog, const std::optional<std::string>& project_path,
                    std::optional<ProjectId> project_id, bool renames_upload);
  // Returns the destination that adds the entries of a source to the directory `name` in this one.
  UploadDestination select_update_directory(const std::string& name) const;

  bool is_update() const { return stored_names_.has_value(); }
  // Requires is_update. add_source adds the names of its additions.
  StoredNames& get_stored_names() { return *stored_names_; }
  void set_rejected_files(RejectedFiles files) { rejected_files_ = std::move(files); }
  // Returns nullopt without a project.
  Task<Result<std::optional<GraftPoint>>> open_directory();

  Catalog& get_catalog() const { return catalog_; }
  // Returns that of the project once it is found, and after add_source also that of a new upload.
  std::optional<ProjectId> get_project_id() const {
    return listing_id_ ? listing_id_ : project_id_;
  }
  // Returns how many chunks add_source usually stores: a project's directories and their mirror.
  uint64_t estimate_chunk_count() const { return project_name_ ? 2 : 0; }
  // Fails if add_source would refuse the project's path, so that nothing is paid first.
  Task<Result<>> check_project();
  // Returns the listed link and the path of `source` in it.
  Task<Result<LinkPath>> add_source(const SavedSource& source);

 private:
  // The entry of a project that does not exist yet has only a name.
  Result<wire::CatalogEntry> find_project(const CatalogSnapshot& snapshot);
  Task<Result<LinkPath>> add_upload(const SavedSource& source);
  Task<Result<LinkPath>> replace_upload(const SavedSource& source);
  Task<Result<LinkPath>> add_to_project(const SavedSource& source);
  Task<CatalogChange> compute_upload_entry(const SavedSource& source,
                                           const wire::UploadCharge& charge,
                                           const CatalogSnapshot& snapshot);
  Task<Result<wire::UploadCharge>> collect_charge(const SavedSource& source) const;
  // Adds to the cost of `entry` the part of `charge` that no entry has yet, and returns that part.
  Amount add_charge(wire::CatalogEntry& entry, const wire::UploadCharge& charge) const;
  // Returns the entry to write for an upload that already lists the source. It is needed only
  // against a lost record that may return with a removal or a `forget`.
  std::optional<wire::CatalogEntry> reconfirm_upload(const wire::CatalogEntry& upload) const;
  // Fails unless the directory still has all that it had when the update compared it.
  Task<Result<>> check_omitted_files(const GraftPoint& point, const SavedSource& source);
  // An update sets `added_size`.
  Task<Result<LinkPath>> write_addition(const GraftPoint& point, const SavedSource& source,
                                        const Entry& root, uint64_t& added_size);
  // Stores the project with `root` in it, and sets `location` to that of `root`.
  Task<CatalogChange> compute_project_entry(const SavedSource& source, const Entry& root,
                                            LinkPath& location, const CatalogSnapshot& snapshot);
  // The same for an operation that has produced `version`. It adds nothing if the project still has
  // that addition, under whatever path and name.
  Task<CatalogChange> complete_addition(const SavedSource& source, const Entry& root,
                                        LinkPath& location, const CatalogSnapshot& snapshot,
                                        ProjectVersion version);
  // All runs of one upload have the same result for the same content and destination.
  OperationId derive_operation_id(const SavedSource& source) const;

  Job& job_;
  Catalog& catalog_;
  std::optional<std::string> project_name_;
  // Once found, the project is followed by its id, because its name may change during the run.
  std::optional<ProjectId> project_id_;
  std::optional<ProjectId> listing_id_;
  std::string directory_path_;
  bool renames_upload_;
  std::optional<StoredNames> stored_names_;
  RejectedFiles rejected_files_;
  std::shared_ptr<ParityAudit> parity_audit_;  // For all attempts of one add_source.
  std::optional<Entry> compared_directory_;    // What open_directory has first found for an update.
};

}  // namespace larkspur
