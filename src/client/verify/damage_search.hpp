#pragma once

#include "client/archive/link.hpp"
#include "client/verify/damaged_chunks.hpp"
#include "client/verify/manifest_source.hpp"

namespace larkspur {

// Relative to a location, for which itself the path is empty. A directory is among them only if its
// own blocks are damaged, and then stands for all of its files.
using DamagedPaths = std::set<std::string>;

// Finds the entries that need any of a set of chunks, as data, parity or manifest. It reads only
// manifests, and nothing for an empty set. The home keeps the result of each directory and large
// file, so a cancelled search resumes, and a project's next link costs only its changes.
class DamageSearch {
 public:
  DamageSearch(Job& job, AddressPrefixes chunks);

  // Considers the entry at `location` and all below it.
  Task<Result<DamagedPaths>> search_entry(LinkPath location);
  // Returns whether a block that leads from the link to `location` is damaged.
  Task<Result<bool>> has_damaged_parent(LinkPath location);
  // Considers both.
  Task<Result<DamagedPaths>> search_location(LinkPath location);
  // Returns whether a block of a directory at or below `location` is damaged.
  Task<Result<bool>> has_damaged_directory(LinkPath location);
  // search_entry for the root of `link`, which an edit has replaced. A directory that `later_link`
  // has in another version stands for no file, so its entries are searched as far as they can be
  // read. Any other unreadable entry counts as damaged.
  Task<Result<DamagedPaths>> search_replaced_link(Link link, Link later_link);

 private:
  enum class Scope { kAll, kDirectories };

  Task<Result<DamagedPaths>> run_cached(std::string key, Task<Result<DamagedPaths>> search);
  Task<Result<DamagedPaths>> visit_parents(LinkPath location);
  Task<Result<DamagedPaths>> visit_location(LinkPath location, Scope scope);
  Task<Result<DamagedPaths>> visit_entry(const Entry& entry, size_t depth, Scope scope);
  Task<Result<DamagedPaths>> visit_directory(const Entry& directory, size_t depth, Scope scope);
  Task<Result<DamagedPaths>> visit_replaced_entry(const Entry& entry, size_t depth, LinkPath later);
  Task<Result<DamagedPaths>> visit_file(const Entry& file);
  Task<Result<bool>> has_damaged_parity(Slice stripe_block);
  bool is_damaged(const ChunkAddress& address) const;
  bool is_damaged(const Slice& slice) const;
  ArchiveReader create_reader();

  Job& job_;
  ManifestSource source_{job_};
  AddressPrefixes chunks_;
  Digest chunks_digest_;
  bool has_damaged_block_ = false;  // A reader has requested one since it was last reset.
  std::map<CipherKey, bool> stripe_results_;
  ArchiveReader reader_ = create_reader();
};

}  // namespace larkspur
