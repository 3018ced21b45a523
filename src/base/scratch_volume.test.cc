#include "base/scratch_volume.h"

#include <gtest/gtest.h>

#include <random>

#include "base/checksum.h"
#include "base/error.h"

namespace harrow {
namespace {

TEST(ScratchVolume, AFileReadsLikeARealOneInMemoryOnDiskAndAcrossBoth) {
  for (const Bytes memory : {Bytes{0}, 3 * MiB, 100 * MiB}) {
    const TemporaryFolder folder;
    const ScratchVolume volume(folder.path(), memory);
    std::array files{File::create(volume.path() / "a"), File::create(volume.path() / "b")};
    std::array<std::string, 2> expected;
    std::mt19937_64 random(memory);
    for (int change = 0; change < 150; ++change) {
      const std::size_t which = random() % 2;
      const Bytes offset = random() % (4 * MiB) >> (random() % 2 * 12);
      std::string& content = expected[which];
      if (random() % 4 == 0) {
        files[which].resize(offset);
        content.resize(offset);
      } else {
        const std::string piece(1 + (random() % (2 * MiB) >> (random() % 20)),
                                static_cast<char>(1 + change));
        files[which].write(offset, bytes_of(piece));
        content.resize(std::max(content.size(), offset + piece.size()));
        content.replace(offset, piece.size(), piece);
      }
      ASSERT_TRUE(read_file(files[which].path()) == content) << memory << ", change " << change;
    }
    EXPECT_TRUE(std::filesystem::is_empty(folder.path()));
    std::byte beyond{};
    EXPECT_THROW(files[0].read(files[0].size(), {&beyond, 1}), Corrupt);
  }
}

TEST(ScratchVolume, FilesAreMovedAndCopiedAndGoWithTheirFolder) {
  const ScratchVolume volume(std::filesystem::temp_directory_path(), MiB);
  const Path kept = volume.path() / "kept";
  Path copy;
  {
    const TemporaryFolder folder(volume.path());
    File::create(folder.path() / "first").write(0, bytes_of(std::string_view("text")));
    duplicate_file(folder.path() / "first", copy = folder.path() / "copy");
    move_file(folder.path() / "first", kept);
    EXPECT_FALSE(file_exists(folder.path() / "first"));
    EXPECT_EQ(read_file(copy), "text");
  }
  EXPECT_EQ(read_file(kept), "text");
  EXPECT_THROW(File::open(copy), Unavailable);
}

}  // namespace
}  // namespace harrow
