#include "base/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <system_error>
#include <utility>

#include <algorithm>
#include "base/checksum.h"
#include "base/confinement.h"
#include "base/error.h"
#include "base/file_chunks.h"
#include "base/hang_detection/tunables.h"
#include "base/hang_detection/watched_thread.h"
#include "base/read_ahead.h"
#include "base/scratch_volume.h"

namespace harrow {
namespace {

std::atomic<WriteBehind> write_behind = nullptr;
std::atomic<ReadAhead> read_ahead = nullptr;

[[noreturn]] void fail(std::string_view action, const Path& path) {
  const std::string cause = std::generic_category().message(errno);
  throw Unavailable("cannot {} {}: {}", action, path.string(), cause);
}

// No one call moves much, so that a long transfer can be told from a hung one.
Bytes piece_of(Bytes size) {
  return std::min(size, hang_detection::kLeastBytes);
}

// Leaves a sync little to wait for. Several pieces are under way, to keep the disk busy.
void write_back_in_pieces(const File& file) {
  constexpr Bytes kPiece = hang_detection::kLeastBytes, kAhead = 4 * kPiece;
  const auto write_back = [&](Bytes offset, unsigned flags) {
    // An error is reported only once, so the sync would not see it again.
    if (::sync_file_range(file.descriptor(), offset, kPiece, flags) != 0 && errno != ENOSYS) {
      fail("sync", file.path());
    }
  };
  const Bytes size = file.size();
  if (size <= kPiece) return;
  for (Bytes offset = 0; offset < size + kAhead; offset += kPiece) {
    heed_confinement();
    if (offset < size) write_back(offset, SYNC_FILE_RANGE_WRITE);
    if (offset < kAhead) continue;
    write_back(offset - kAhead, SYNC_FILE_RANGE_WAIT_BEFORE);
    hang_detection::count_file_bytes(kPiece);
  }
}

}  // namespace

void set_write_behind(WriteBehind function) {
  write_behind = function;
}

void set_read_ahead(ReadAhead function) {
  read_ahead = function;
}

void prepare_to_read(const File& file, Bytes offset, Bytes size) {
  for (Bytes ahead = round_up(offset, MiB); read_ahead && ahead < offset + size; ahead += MiB)
    read_ahead.load()(file, ahead, MiB);
}

File::File(Path path, int flags) : path_(std::move(path)) {
  if (scratch::holds(path_)) {
    scratch_ = (flags & O_CREAT) != 0 ? scratch::create(path_) : scratch::find(path_);
    if (scratch_) return;
  }
  descriptor_ = ::open(path_.c_str(), flags | O_CLOEXEC, 0600);
  if (descriptor_ < 0) fail("open", path_);
}

File File::open(const Path& path) {
  return File(path, O_RDONLY);
}

File File::reopen(const Path& path) {
  return File(path, O_RDWR);
}

File File::create(const Path& path) {
  return File(path, O_RDWR | O_CREAT | O_TRUNC);
}

File File::unnamed(const Path& folder) {
  File file;
  file.path_ = folder / "(scratch)";
  file.descriptor_ = ::open(folder.c_str(), O_RDWR | O_TMPFILE | O_CLOEXEC, 0600);
  if (file.descriptor_ >= 0) return file;
  // Some file systems, such as NFS, have no O_TMPFILE.
  std::string name = folder / "harrow-XXXXXX";
  file.descriptor_ = ::mkostemp(name.data(), O_CLOEXEC);
  if (file.descriptor_ < 0) fail("make a file in", folder);
  ::unlink(name.c_str());
  return file;
}

File::File(File&& other) noexcept
    : path_(std::move(other.path_)),
      descriptor_(std::exchange(other.descriptor_, -1)),
      scratch_(std::move(other.scratch_)) {}

File& File::operator=(File&& other) noexcept {
  std::swap(path_, other.path_);
  std::swap(descriptor_, other.descriptor_);
  std::swap(scratch_, other.scratch_);
  return *this;
}

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

void File::read(Bytes offset, std::span<std::byte> into) const {
  if (scratch_) {
    heed_confinement();
    if (scratch_->read(offset, into)) return;
    throw Corrupt("{} ends before byte {}", path_.string(), offset + into.size());
  }
  while (!into.empty()) {
    heed_confinement();
    const Bytes piece = piece_of(into.size());
    prepare_to_read(*this, offset, piece);
    const ssize_t count = ::pread(descriptor_, into.data(), piece, offset);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) fail("read", path_);
    if (count == 0) throw Corrupt("{} ends before byte {}", path_.string(), offset + into.size());
    offset += count;
    into = into.subspan(count);
    hang_detection::count_file_bytes(count);
  }
}

void File::write(Bytes offset, std::span<const std::byte> from) {
  if (scratch_) {
    heed_confinement();
    return scratch_->write(offset, from);
  }
  while (!from.empty()) {
    heed_confinement();
    const ssize_t count = ::pwrite(descriptor_, from.data(), piece_of(from.size()), offset);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) fail("write", path_);
    offset += count;
    from = from.subspan(count);
    hang_detection::count_file_bytes(count);
    if (write_behind) follow_stream(offset - count, offset);
  }
}

void File::follow_stream(Bytes begin, Bytes end) {
  constexpr Bytes kLargestGap = 4 * KiB;  // Such as a header that is written last.
  const std::atomic_ref streamed(streamed_);
  const Bytes before = streamed;
  if (begin > before + kLargestGap || end <= before) return;
  streamed = end;
  const Bytes first = before / MiB * MiB, last = end / MiB * MiB;
  if (first < last) write_behind.load()(*this, first, last - first);
}

void File::resize(Bytes size) {
  if (scratch_) return scratch_->resize(size);
  if (::ftruncate(descriptor_, size) != 0) fail("resize", path_);
}

void File::allocate(Bytes offset, Bytes size) {
  if (scratch_) return resize(std::max(this->size(), offset + size));
  int result;
  do {
    result = ::fallocate(descriptor_, 0, offset, size);
  } while (result != 0 && errno == EINTR);
  if (result != 0 && errno == EOPNOTSUPP) return resize(std::max(this->size(), offset + size));
  if (result != 0) fail("find room for", path_);
}

void File::sync() {
  if (scratch_) return;
  write_back_in_pieces(*this);
  if (::fsync(descriptor_) != 0) fail("sync", path_);
}

Bytes File::size() const {
  if (scratch_) return scratch_->size();
  struct stat status;
  if (::fstat(descriptor_, &status) != 0) fail("measure", path_);
  return status.st_size;
}

std::string read_file(const Path& path) {
  const File file = File::open(path);
  std::string content(file.size(), '\0');
  file.read(0, std::as_writable_bytes(std::span(content)));
  return content;
}

bool file_exists(const Path& path) {
  return scratch::holds(path) ? scratch::find(path) != nullptr : std::filesystem::exists(path);
}

void move_file(const Path& from, const Path& to) {
  scratch::holds(from) ? scratch::rename(from, to) : std::filesystem::rename(from, to);
}

void duplicate_file(const Path& from, const Path& to) {
  File copy = File::create(to);
  for_each_chunk(File::open(from), [&](Bytes offset, std::span<const std::byte> chunk) {
    copy.write(offset, chunk);
  });
}

void publish(File& file, const Path& final_path) {
  file.sync();
  if (::rename(file.path().c_str(), final_path.c_str()) != 0) fail("create", final_path);
  sync_folder(std::filesystem::absolute(final_path).parent_path());
}

void write_file_durably(const Path& path, std::string_view content) {
  File file = File::create(path.string() + ".new");
  file.write(0, bytes_of(content));
  publish(file, path);
}

void sync_folder(const Path& folder) {
  File::open(folder).sync();
}

TemporaryFolder::TemporaryFolder(const Path& parent) {
  if (scratch::holds(parent)) {
    path_ = scratch::new_folder(parent);
    return;
  }
  std::string name = parent / "harrow-XXXXXX";
  if (::mkdtemp(name.data()) == nullptr) fail("make a folder in", parent);
  path_ = name;
}

TemporaryFolder::~TemporaryFolder() {
  const Confined free_to_allocate(nullptr);
  if (scratch::holds(path_)) {
    scratch::remove_folder(path_);
    return;
  }
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace harrow
