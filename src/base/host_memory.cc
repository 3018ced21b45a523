#include "base/host_memory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <utility>

namespace harrow {

// Touching a mapping beyond its file's end is fatal. So the file must be ours alone, and have its
// room from the start. Only the first process asks for that: it takes the file's lock, and when
// hundreds start computing at once, each holder waits for a core while the rest wait for the lock.
void* map_host_memory(std::string_view name, std::size_t size) {
  const std::string path = fmt::format("/harrow-{}-{}", name, ::geteuid());
  const int file = ::shm_open(path.c_str(), O_RDWR | O_CREAT, S_IRUSR | S_IWUSR);
  if (file < 0) return nullptr;
  struct stat status {};
  const bool ours = ::fstat(file, &status) == 0 && status.st_uid == ::geteuid() &&
                    status.st_nlink == 1 && (status.st_mode & (S_IRWXG | S_IRWXO)) == 0;
  const bool usable = ours && (std::cmp_greater_equal(status.st_size, size) ||
                               ::posix_fallocate(file, 0, size) == 0);
  void* memory =
      usable ? ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) : MAP_FAILED;
  ::close(file);
  return memory == MAP_FAILED ? nullptr : memory;
}

}  // namespace harrow
