#include "base/own_folder.h"

#include <sys/stat.h>
#include <unistd.h>

#include <optional>

#include "base/error.h"

namespace harrow {
namespace {

namespace fs = std::filesystem;

constexpr int kMostLinks = 40;  // As in the kernel.

std::optional<struct stat> status_of_name(const Path& path) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0 ? std::optional(status) : std::nullopt;
}

// In a user namespace root has another number, which is that of the owner of "/".
bool is_trusted(const struct stat& status) {
  const uid_t owner = status.st_uid;
  return owner == ::geteuid() || owner == 0 || owner == status_of_name("/").value().st_uid;
}

[[noreturn]] void refuse_owner(const Path& path, const struct stat& status) {
  throw Refused(
      "{} belongs to another user (number {}), who could get the cluster's secrets through it; "
      "choose another folder, or chown it",
      path.string(), status.st_uid);
}

[[noreturn]] void refuse_open(const Path& folder) {
  throw Refused(
      "every user of this machine may replace what is in {0}; choose another folder, or run "
      "`chmod o-w {0}`",
      folder.string());
}

// Returns where the path leads. With `makes`, folders are made on the way, whatever the umask.
Path walk(const Path& path, bool makes, int links = 0) {
  if (links > kMostLinks) throw Refused("{} leads through too many links", path.string());
  Path reached = "/";
  for (const Path& name : fs::absolute(path).relative_path()) {
    if (name == "..") reached = reached.parent_path();
    if (name.empty() || name == "." || name == "..") continue;
    const auto folder = status_of_name(reached);
    const bool is_open = folder && (folder->st_mode & S_IWOTH);
    if (is_open && !(folder->st_mode & S_ISVTX)) refuse_open(reached);
    reached /= name;
    if (makes && !status_of_name(reached) && ::mkdir(reached.c_str(), 0755) != 0 &&
        errno != EEXIST) {
      throw fs::filesystem_error("cannot make a folder", reached, {errno, std::system_category()});
    }
    const auto status = status_of_name(reached);
    if (!status) continue;
    if (is_open && !is_trusted(*status)) refuse_owner(reached, *status);
    if (S_ISLNK(status->st_mode)) {
      reached = walk(reached.parent_path() / fs::read_symlink(reached), false, links + 1);
    }
  }
  return reached;
}

struct stat make_and_check_owner(const Path& folder) {
  const auto status = status_of_name(walk(folder, true));
  if (!status || !S_ISDIR(status->st_mode)) throw Refused("{} is not a folder", folder.string());
  if (status->st_uid != ::geteuid()) refuse_owner(folder, *status);
  return *status;
}

void check_content(const Path& folder) {
  for (const Path& path :
       fs::recursive_directory_iterator(folder, fs::directory_options::skip_permission_denied)) {
    const auto status = status_of_name(path);
    if (status && !is_trusted(*status)) refuse_owner(path, *status);
  }
}

}  // namespace

void check_not_planted(const Path& path) {
  walk(path, false);
}

void make_own_folder(const Path& folder) {
  if (make_and_check_owner(folder).st_mode & S_IWOTH) refuse_open(folder);
}

void make_private_folder(const Path& folder) {
  if ((make_and_check_owner(folder).st_mode & ACCESSPERMS) == S_IRWXU) return;
  check_content(folder);  // So that a folder that is refused stays open, and is refused again.
  fs::permissions(folder, fs::perms::owner_all);
  check_content(folder);
}

}  // namespace harrow
