#include "queue/copy_drives.hpp"

#include "upload/local_copy.hpp"

namespace larkspur {
namespace {

QueuedJob::Drive find_drive(const std::string& directory) {
  const std::filesystem::path resolved = resolve_existing_prefix(directory);
  QueuedJob::Drive drive;
  for (const std::filesystem::path& path : platform::list_mount_points()) {
    if (std::ranges::mismatch(path, resolved).in1 == path.end() &&
        path.string().size() > drive.mount_point().size()) {
      drive.set_mount_point(path.string());
    }
  }
  drive.set_volume_id(platform::get_volume_id(drive.mount_point()));
  return drive;
}

}  // namespace

void add_copy_drives(QueuedJob& job) {
  for (const std::string& directory : job.options().copy_directories())
    *job.add_copy_drives() = find_drive(directory);
}

Result<> check_copy_drives(const QueuedJob& job) {
  for (int index = 0; index < job.copy_drives_size(); ++index) {
    const std::string& directory = job.options().copy_directories(index);
    const QueuedJob::Drive& expected = job.copy_drives(index);
    const QueuedJob::Drive drive = find_drive(directory);
    // A longer mount point is that of a drive which was absent when the job was added.
    if (drive.mount_point().size() > expected.mount_point().size() ||
        drive.SerializeAsString() == expected.SerializeAsString()) {
      continue;
    }
    return make_error(ErrorCode::kNotFound,
                      "the drive of '{}' is not mounted on '{}', or another is there", directory,
                      expected.mount_point());
  }
  return {};
}

bool shares_copy_drive(const QueuedJob& left, const QueuedJob& right) {
  const auto get_key = &QueuedJob::Drive::mount_point;
  return std::ranges::find_first_of(left.copy_drives(), right.copy_drives(), {}, get_key,
                                    get_key) != left.copy_drives().end();
}

}  // namespace larkspur
