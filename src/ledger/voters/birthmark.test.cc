#include "ledger/voters/birthmark.h"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "base/codec.h"

namespace harrow {
namespace {

namespace fs = std::filesystem;

class BirthmarkTest : public testing::Test {
 protected:
  void SetUp() override {
    fs::create_directory(original_);
    ASSERT_FALSE(Birthmark(original_).is_copy());
    if (decode<std::uint64_t>(read_file(original_ / kBirthmarkFile)) == 0) {
      GTEST_SKIP() << "this file system has no birth times";
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));  // They move in ticks.
    fs::copy(original_, copy_);
  }

  const TemporaryFolder root_;
  const Path original_ = root_.path() / "original", copy_ = root_.path() / "copy";
};

TEST_F(BirthmarkTest, ACopyStaysOneAcrossRestartsUntilItIsAdopted) {
  Birthmark(copy_).renew();
  Birthmark mark(copy_);
  EXPECT_TRUE(mark.is_copy());
  mark.adopt();
  EXPECT_FALSE(mark.is_copy());
  EXPECT_FALSE(Birthmark(copy_).is_copy());
}

TEST_F(BirthmarkTest, AFolderThatIsRenamedIsNoCopy) {
  fs::rename(original_, root_.path() / "renamed");
  fs::permissions(root_.path() / "renamed" / kBirthmarkFile, fs::perms::owner_all);
  EXPECT_FALSE(Birthmark(root_.path() / "renamed").is_copy());
}

TEST_F(BirthmarkTest, ACopyShowsThoughItIsWrittenOverTheOriginalsFiles) {
  Birthmark(original_).renew();
  std::ofstream(original_ / kBirthmarkFile) << read_file(copy_ / kBirthmarkFile);
  EXPECT_TRUE(Birthmark(original_).is_copy());
}

TEST_F(BirthmarkTest, WithoutARecordedTimeAFolderCountsAsAnOriginal) {
  for (const std::string& content : {encode(std::uint64_t{0}), std::string("damaged")}) {
    write_file_durably(copy_ / kBirthmarkFile, content);
    EXPECT_FALSE(Birthmark(copy_).is_copy());
  }
  fs::remove(copy_ / kBirthmarkFile);
  EXPECT_FALSE(Birthmark(copy_).is_copy());
}

}  // namespace
}  // namespace harrow
