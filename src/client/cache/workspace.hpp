#pragma once

#include "client/cache/caching_source.hpp"
#include "client/cache/version_selector.hpp"

namespace larkspur::cache {

// What an editor reads through: the disk cache, its pins, and projects by name. See
// docs/design/cache.md.
class Workspace {
 public:
  // What a mount shows. Once the ledger has confirmed the name's project, it follows that through
  // renames, for as long as that is listed.
  struct FollowedName {
    std::string text;
    std::optional<ProjectId> project_id{};
  };

  // Uses the home's last cache with the changes of `options`, which the home then keeps. Without a
  // home, only options.directory enables a cache. If the cache is unusable or does not answer, it
  // warns and reads without one. Without a `catalog`, it accepts only links. A server adopts the
  // home's later settings, where `options` has none.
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
  // Returns the present entry of `name`. Fails with kNotFound if the project lacks its path.
  Task<Result<Entry>> open_current_entry(FollowedName& name);

  // These three require a home. A pin by name replaces those by name of the path's earlier
  // versions.
  Task<Result<PinRecord>> pin_path(std::string text);
  // Releases the pins at or below the path. Fails with kNotFound if there is none.
  Task<Result<std::vector<PinRecord>>> unpin_path(std::string text);
  // A pin counts as incomplete if its cache lacks a chunk, is absent, or has not answered.
  Task<std::vector<PinRecord>> check_pins() const;

 private:
  Task<std::vector<PinRecord>> list_pins() const;
  void use_disk(std::shared_ptr<DiskCache> disk);
  Task<> follow_settings(std::filesystem::path home, CacheOptions options,
                         std::string settings_bytes);
  Task<Link> select_version(Link current_link);
  Task<Result<>> wait_for_records(Duration max_age);
  Task<Result<LinkPath>> resolve_name(std::string text);
  Task<Result<LinkPath>> resolve_listed_name(std::string text);
  Task<std::optional<LinkPath>> find_pinned_name(std::string text);
  Task<Result<LinkPath>> resolve_followed_name(FollowedName& name);
  std::string get_account() const;
  bool is_pin_of_upload(const PinRecord& pin, const Link& link) const;
  // Without a network a project shows the version of any one of its pins, so all need the latest.
  Task<Result<>> advance_pins(Link link);
  Task<Result<>> try_advance_pins(Link link);
  Task<Result<>> release_pins(std::vector<PinRecord> pins);

  Job& job_;
  Catalog* catalog_;
  std::optional<HomeRecords> records_;
  Result<std::shared_ptr<DiskCache>> disk_;
  CachingSource source_;
  ArchiveReader reader_;
  std::optional<CatalogFollower> follower_;
  std::shared_ptr<Pinner> pinner_;
  std::shared_ptr<VersionSelector> versions_;
  std::optional<TimePoint> first_name_time_;
  TaskScope tasks_{job_.get_loop()};
};

}  // namespace larkspur::cache
