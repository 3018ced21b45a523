#include "base/block_checksums.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/error.h"

namespace harrow {
namespace {

constexpr Bytes kBlock = BlockChecksums::kBlock;

TEST(BlockChecksums, AnyReadBeforeAnyMarkGivesWhatWasWrittenOrThrows) {
  std::string content(3 * kBlock + 5, '\0');
  std::ranges::generate(content, std::minstd_rand());
  const std::vector<Bytes> cuts{0, 1, kBlock - 1, kBlock, 2 * kBlock + 7, content.size()};
  BlockChecksums written(content.size());
  std::vector<BlockChecksums::Mark> marks;
  for (const Bytes cut : cuts) {
    written.add(bytes_of(content).first(cut).subspan(written.mark().end));
    marks.push_back(written.mark());
  }
  const TemporaryFolder folder;
  File file = File::create(folder.path() / "file");
  for (const BlockChecksums::Mark mark : marks) {
    for (const Bytes begin : cuts) {
      for (const Bytes end : cuts) {
        if (begin >= end || end > mark.end) continue;
        file.write(0, bytes_of(content));
        std::string bytes(end - begin, '\0');
        const auto into = std::as_writable_bytes(std::span(bytes));
        written.read(file, mark, begin, into);
        EXPECT_TRUE(bytes == content.substr(begin, end - begin));
        file.write(end - 1, bytes_of(std::string(1, content[end - 1] ^ 1)));
        EXPECT_THROW(written.read(file, mark, begin, into), Corrupt);
      }
    }
  }
}

}  // namespace
}  // namespace harrow
