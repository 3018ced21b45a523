#include "base/file.h"

#include <gtest/gtest.h>

#include "base/checksum.h"

namespace harrow {
namespace {

TEST(WriteBehind, HearsOfEachWholeMebibyteThatIsWrittenInOrder) {
  using Stretches = std::vector<std::pair<Bytes, Bytes>>;
  static Stretches heard;
  set_write_behind([](const File&, Bytes offset, Bytes size) { heard.emplace_back(offset, size); });
  File file = File::unnamed(std::filesystem::temp_directory_path());
  const std::string piece(768 * KiB, 'x');
  for (const Bytes place : {0, 1, 9, 0, 1, 2}) file.write(place * piece.size(), bytes_of(piece));
  set_write_behind(nullptr);
  EXPECT_EQ(heard, (Stretches{{0, MiB}, {MiB, MiB}}));
}

}  // namespace
}  // namespace harrow
