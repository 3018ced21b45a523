#include "node/backup/folder.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/own_folder.h"
#include "base/random.h"
#include "base/version.h"
#include "ledger/jobs/keys.h"
#include "node/backup/tunables.h"
#include "store/folders.h"

namespace harrow::backup {
namespace {

namespace fs = std::filesystem;

constexpr char kHeadName[] = "harrow-backup";
constexpr char kFilesName[] = "harrow-files";
constexpr char kDraftExtension[] = ".part";

// File systems and file managers leave these about.
bool is_litter(const std::string& name) {
  return name.starts_with('.') || name == "lost+found";
}

void make_closed_folder(const Path& folder) {
  if (::mkdir(folder.c_str(), S_IRWXU) == 0 || (errno == EEXIST && fs::is_directory(folder)))
    return;
  throw Refused("the nodes cannot make the folder {}: {}", folder.string(),
                std::generic_category().message(errno));
}

void require_readable(const Path& file) {
  if (::access(file.c_str(), R_OK) == 0 || errno != EACCES) return;
  throw Refused("the nodes may not read {}; give the folder to their user, number {}",
                file.string(), ::geteuid());
}

// Whoever can write a backup can give themselves a token.
void require_not_open_to_all(const Path& file) {
  check_not_planted(file);
  if ((fs::status(file).permissions() & fs::perms::others_write) == fs::perms::none) return;
  throw Refused(
      "every user of this machine may change {}; if nobody has, run `chmod -R o-w` on the backup",
      file.string());
}

}  // namespace

std::optional<JobId> Item::job() const {
  const std::string_view kind = archive::kJobKind;
  if (!snapshot.subject.starts_with(kind)) return std::nullopt;
  return JobId{snapshot.subject.substr(kind.size())};
}

std::string Item::plan() const {
  return is_unfinished_job() ? snapshot.entries.at(job_keys::plan_hash(job().value())) : "";
}

std::map<std::string, BlobRecord> Item::blobs() const {
  std::map<std::string, BlobRecord> found;
  for (const auto& [key, value] : snapshot.entries) {
    if (key.starts_with(job_keys::kBlobs)) found[key] = decode<BlobRecord>(value);
  }
  return found;
}

Folder::Folder(const std::string& path) : path_(path) {
  if (!path_.is_absolute() || path.find('\0') != std::string::npos) {
    throw Refused("a backup's folder needs an absolute path, not '{:.200}'", path.c_str());
  }
  if (!path_.has_filename()) path_ = path_.parent_path();
}

Path Folder::head_path() const {
  return path_ / kHeadName;
}

Path Folder::files() const {
  return path_ / kFilesName;
}

Path Folder::path_of(const Piece& piece) const {
  const std::string owner = piece.job.value.empty() ? "records" : store::checked_name(piece.job);
  return files() / (owner + "-" + piece.digest.hex());
}

bool Folder::has_head() const {
  return fs::is_regular_file(head_path());
}

void Folder::refuse_without_head() const {
  const std::string name = path_.string();
  const auto suggest = [&](const Path& other) {
    std::error_code unreadable;
    if (!fs::is_regular_file(other / kHeadName, unreadable)) return;
    throw Refused("{} is not a backup, but {} is", name, other.string());
  };
  if (!fs::exists(path_)) {
    throw Refused("the nodes find no folder {}; it must have that path on every host", name);
  }
  if (path_.filename() == kHeadName || path_.filename() == kFilesName) suggest(path_.parent_path());
  if (!fs::is_directory(path_)) {
    throw Refused("{} is a file, and a backup is a folder; if it is an archive, unpack it", name);
  }
  if (fs::exists(files())) {
    throw Refused(
        "the backup in {} is partial: it has no file {}, so it was not finished, or not "
        "copied whole",
        name, kHeadName);
  }
  for (const Path& inner : fs::directory_iterator(path_)) suggest(inner);
  throw Refused("{} is not a backup: it has no file {}", name, kHeadName);
}

Head Folder::read_head(std::uint32_t of_cluster) const {
  require_readable(head_path());
  if (!has_head()) refuse_without_head();
  require_not_open_to_all(head_path());
  Head head;
  try {
    if (fs::file_size(head_path()) > kLargestRecordFile) throw Corrupt("too large");
    head = decode<Head>(read_file(head_path()));
  } catch (const Corrupt&) {
    throw damaged(head_path(), "fails its checksum");
  }
  if (!can_open(head.format)) {
    throw Refused(
        "the backup in {} has format {}, which Harrow {} cannot open; upgrade the cluster",
        path_.string(), head.format, own_version().text());
  }
  if (head.format > of_cluster) {
    throw Refused(
        "the backup in {} has format {}, but this cluster still has {}; finish the upgrade first",
        path_.string(), head.format, of_cluster);
  }
  return head;
}

Damaged Folder::damaged(const Path& file, std::string_view how) const {
  return Damaged("the backup in {} is damaged: {} {}; copy the whole folder again, byte for byte",
                 path_.string(), file.lexically_relative(path_).string(), how);
}

void Folder::require(const Piece& piece) const {
  const Path file = path_of(piece);
  require_readable(file);
  if (!fs::is_regular_file(file)) throw damaged(file, "is missing");
  require_not_open_to_all(file);
  if (const Bytes size = fs::file_size(file); size != piece.size) {
    throw damaged(file, fmt::format("has {} bytes instead of {}", size, piece.size));
  }
}

std::string Folder::read_records(const Piece& piece) const {
  require(piece);
  if (piece.size > kLargestRecordFile) throw damaged(path_of(piece), "is too large");
  std::string bytes = read_file(path_of(piece));
  if (digest(bytes_of(bytes)) != piece.digest) throw damaged(path_of(piece), "fails its checksum");
  return bytes;
}

std::size_t Folder::visit_files(const Item& item,
                                const std::function<void(const Piece&)>& visit) const {
  const std::optional<JobId> job = item.job();
  if (!job) return 0;
  for (const auto& [key, blob] : item.blobs()) {
    if (!item.lost.contains(blob.digest)) visit(piece_of(*job, blob));
  }
  std::size_t checkpoints = 0;
  for (const Piece& piece : item.work) {
    visit(piece);
    const auto work = read<Work>(piece);
    for (const auto& [task, sum] : work.sums) {
      if (sum.blob) visit(piece_of(*job, *sum.blob));
    }
    for (const Piece& capture : work.captures) visit(capture);
    checkpoints += work.checkpoint.has_value();
  }
  return checkpoints;
}

void Folder::prepare() const {
  check_not_planted(path_);
  std::error_code reported_below;
  std::vector<Path> changed{path_.parent_path()};
  while (changed.back().has_relative_path() && !fs::exists(changed.back(), reported_below)) {
    changed.push_back(changed.back().parent_path());
  }
  fs::create_directories(path_.parent_path(), reported_below);
  make_closed_folder(path_);
  check_not_planted(files());
  if (!fs::exists(files())) {
    for (const Path& entry : fs::directory_iterator(path_)) {
      if (is_litter(entry.filename())) continue;
      throw Refused("{} holds other files, such as {}; name a new or empty folder", path_.string(),
                    entry.filename().string());
    }
  }
  make_closed_folder(files());
  fs::permissions(files(), fs::perms::owner_all);  // A copy may have lost its modes.
  for (const Path& parent : changed) sync_folder(parent);
}

Path Folder::draft_path() const {
  return files() / (random_hex(16) + kDraftExtension);
}

Piece Folder::write_records(const JobId& job, const std::string& bytes) const {
  HARROW_CHECK(bytes.size() <= kLargestRecordFile);
  Piece piece{job, digest(bytes_of(bytes)), bytes.size()};
  File file = File::create(draft_path());
  file.write(0, bytes_of(bytes));
  publish(file, path_of(piece));
  return piece;
}

Path Folder::draft_head(const Head& head) const {
  const std::string bytes = encode(head);
  HARROW_CHECK(bytes.size() <= kLargestRecordFile);
  File file = File::create(draft_path());
  file.write(0, bytes_of(bytes));
  file.sync();
  return file.path();
}

void Folder::commit(const Path& draft) const {
  store::move_file(draft, head_path());
  sync_folder(path_);
}

void Folder::for_each_file(const std::function<void(const Path&)>& visit) const {
  for (const Path& file : fs::directory_iterator(files())) visit(file);
}

}  // namespace harrow::backup
