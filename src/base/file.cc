#include "base/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <system_error>
#include <utility>

#include "base/checksum.h"
#include "base/error.h"

namespace harrow {
namespace {

[[noreturn]] void fail(std::string_view action, const Path& path) {
  const std::string cause = std::generic_category().message(errno);
  throw Unavailable("cannot {} {}: {}", action, path.string(), cause);
}

}  // namespace

File::File(Path path, int flags)
    : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, 0600)) {
  if (descriptor_ < 0) fail("open", path_);
}

File File::open(const Path& path) {
  return File(path, O_RDONLY);
}

File File::create(const Path& path) {
  return File(path, O_RDWR | O_CREAT | O_TRUNC);
}

File::File(File&& other) noexcept
    : path_(std::move(other.path_)), descriptor_(std::exchange(other.descriptor_, -1)) {}

File& File::operator=(File&& other) noexcept {
  std::swap(path_, other.path_);
  std::swap(descriptor_, other.descriptor_);
  return *this;
}

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

void File::read(Bytes offset, std::span<std::byte> into) const {
  while (!into.empty()) {
    const ssize_t count = ::pread(descriptor_, into.data(), into.size(), offset);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) fail("read", path_);
    if (count == 0) throw Corrupt("{} ends before byte {}", path_.string(), offset + into.size());
    offset += count;
    into = into.subspan(count);
  }
}

void File::write(Bytes offset, std::span<const std::byte> from) {
  while (!from.empty()) {
    const ssize_t count = ::pwrite(descriptor_, from.data(), from.size(), offset);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) fail("write", path_);
    offset += count;
    from = from.subspan(count);
  }
}

void File::resize(Bytes size) {
  if (::ftruncate(descriptor_, size) != 0) fail("resize", path_);
}

void File::sync() {
  if (::fsync(descriptor_) != 0) fail("sync", path_);
}

Bytes File::size() const {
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
  std::string name = parent / "harrow-XXXXXX";
  if (::mkdtemp(name.data()) == nullptr) fail("make a folder in", parent);
  path_ = name;
}

TemporaryFolder::~TemporaryFolder() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace harrow
