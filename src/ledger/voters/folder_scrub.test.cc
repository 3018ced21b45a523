#include "ledger/voters/folder_scrub.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include "base/checksum.h"

namespace harrow {
namespace {

Bytes bytes_read_from_disk() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_inblock * 512;
}

TEST(FolderScrub, ACachedDatabaseIsReadFromTheDiskAndAWriteMeanwhileIsNoDamage) {
  const TemporaryFolder folder;
  File database = File::create(folder.path() / "db");
  std::string content(1 * MiB, 'x');
  database.write(0, bytes_of(content));
  database.sync();
  ::posix_fadvise(database.descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  Bytes before = bytes_read_from_disk();
  read_file(database.path());
  if (bytes_read_from_disk() == before) GTEST_SKIP() << "this file system has no disk";

  before = bytes_read_from_disk();
  compare_disk_with_cache(database.path());
  EXPECT_GE(bytes_read_from_disk() - before, content.size());

  const std::jthread writer([&](std::stop_token stop) {
    for (std::uint64_t count = 0; !stop.stop_requested(); ++count) {
      database.write(count % 256 * 4096, std::as_bytes(std::span(&count, 1)));
    }
  });
  for (int round = 0; round < 20; ++round)
    EXPECT_NO_THROW(compare_disk_with_cache(database.path()));
}

}  // namespace
}  // namespace harrow
