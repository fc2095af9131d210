#pragma once

#include "cache/caching_source.hpp"
#include "cache/version_selector.hpp"

namespace larkspur::cache {

// What an editor reads through: the disk cache, its pins, and projects by name. See
// docs/design/cache.md.
class Workspace {
 public:
  // Uses the home's last cache with the changes of `options`, which the home then keeps. Without a
  // home, only options.directory enables a cache. If the cache is unusable or does not answer, it
  // warns and reads without one. Without a `catalog`, it accepts only links.
  static Task<std::unique_ptr<Workspace>> open(Job& job, std::optional<std::filesystem::path> home,
                                               Catalog* catalog, CacheOptions options);
  Workspace(Job& job, std::optional<HomeRecords> records, Catalog* catalog,
            Result<std::shared_ptr<DiskCache>> disk);

  ArchiveReader& get_reader() { return reader_; }
  const CachingSource& get_source() const { return source_; }

  // Returns whether `text` is to be looked up in the catalog, and so can have later versions.
  bool is_name(const std::string& text) const;
  // Accepts what resolve_location does. A name gives its project's newest readable version.
  Task<Result<LinkPath>> resolve_text(std::string text);
  // Waits for the next version of the project of `location`, updates that, and returns its entry. A
  // path that has vanished is an empty directory.
  Task<Entry> wait_for_change(LinkPath& location);

  // These three require a home. A pin of a path replaces those of the project's earlier versions.
  Task<Result<PinRecord>> pin_path(std::string text);
  // Releases the pins at or below the path. Fails with kNotFound if there is none.
  Task<Result<std::vector<PinRecord>>> unpin_path(std::string text);
  Task<std::vector<PinRecord>> list_pins() const;

 private:
  // Returns the newest version of the project of `link`, or the pinned one while that is
  // unreadable.
  Task<Link> find_readable_version(Link link);
  Task<Result<LinkPath>> resolve_name(std::string text);
  std::string get_account() const;
  bool is_same_upload(const Link& left, const Link& right) const;
  // Without a network a project shows the version of any one of its pins, so all need the latest.
  Task<Result<>> advance_pins(Link link);
  Task<Result<>> release_pins(std::vector<PinRecord> pins);

  Job& job_;
  Catalog* catalog_;
  std::optional<HomeRecords> records_;
  Result<std::shared_ptr<DiskCache>> disk_;
  CachingSource source_;
  ArchiveReader reader_;
  std::optional<CatalogFollower> follower_;
  std::optional<Pinner> pinner_;
  std::optional<VersionSelector> versions_;
};

}  // namespace larkspur::cache
