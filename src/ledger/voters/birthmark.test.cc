#include "ledger/voters/birthmark.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "base/codec.h"

namespace harrow {
namespace {

namespace fs = std::filesystem;

Birthmark mark_of(const Path& folder) {
  return {folder, folder / "log"};
}

void let_a_tick_pass() {
  std::this_thread::sleep_for(std::chrono::milliseconds(20));  // The times of files move in ticks.
}

// As rsync and tar do.
void replace_keeping_its_time(const Path& file, const Path& by) {
  let_a_tick_pass();
  fs::remove(file);
  fs::copy(by, file);
  fs::last_write_time(file, fs::last_write_time(by));
}

class BirthmarkTest : public testing::Test {
 protected:
  void SetUp() override {
    fs::create_directories(original_ / "log");
    write_file_durably(original_ / "log" / "entries", "old");
    ASSERT_FALSE(mark_of(original_).is_copy());
    // As format 9 reads it.
    if (decode<std::uint64_t>(read_file(original_ / kBirthmarkFile)) == 0) {
      GTEST_SKIP() << "this file system has no birth times";
    }
    let_a_tick_pass();
    fs::copy(original_, copy_, fs::copy_options::recursive);
  }

  const TemporaryFolder root_;
  const Path original_ = root_.path() / "original", copy_ = root_.path() / "copy";
};

TEST_F(BirthmarkTest, ACopyStaysOneAcrossRestartsUntilItIsAdopted) {
  mark_of(copy_).renew();
  Birthmark mark = mark_of(copy_);
  EXPECT_TRUE(mark.is_copy());
  mark.adopt();
  EXPECT_FALSE(mark.is_copy());
  EXPECT_FALSE(mark_of(copy_).is_copy());
}

TEST_F(BirthmarkTest, AFolderThatIsRenamedIsNoCopy) {
  fs::rename(original_, root_.path() / "renamed");
  fs::permissions(root_.path() / "renamed" / kBirthmarkFile, fs::perms::owner_all);
  EXPECT_FALSE(mark_of(root_.path() / "renamed").is_copy());
}

TEST_F(BirthmarkTest, ACopyShowsThoughItIsWrittenOverTheOriginalsFiles) {
  mark_of(original_).renew();
  std::ofstream(original_ / kBirthmarkFile) << read_file(copy_ / kBirthmarkFile);
  EXPECT_TRUE(mark_of(original_).is_copy());
}

TEST_F(BirthmarkTest, ItDoesSoEvenIfTheMarkWasNotRenewedInBetween) {
  struct stat status {};
  ASSERT_EQ(::stat((original_ / kBirthmarkFile).c_str(), &status), 0);
  if (status.st_blocks <= 8) GTEST_SKIP() << "this file system reserves no room";
  std::ofstream(original_ / kBirthmarkFile) << read_file(copy_ / kBirthmarkFile);
  EXPECT_TRUE(mark_of(original_).is_copy());
}

TEST_F(BirthmarkTest, ALogThatIsPutBackShowsThoughTheMarkIsLeftAlone) {
  replace_keeping_its_time(original_ / "log" / "entries", copy_ / "log" / "entries");
  Birthmark mark = mark_of(original_);
  EXPECT_TRUE(mark.is_copy());
  mark.adopt();
  EXPECT_FALSE(mark_of(original_).is_copy());
}

// As `rsync --inplace` and `rsync -rc` do.
TEST_F(BirthmarkTest, ItAlsoShowsIfItsFilesAreWrittenInPlaceOrGetNewTimes) {
  struct statfs system {};
  ASSERT_EQ(::statfs(original_.c_str(), &system), 0);
  if (system.f_type != EXT4_SUPER_MAGIC && system.f_type != XFS_SUPER_MAGIC)
    GTEST_SKIP() << "this file system may not tell what has been written";
  const Path path = original_ / "log" / "0.wal";
  for (const auto open : {&File::reopen, &File::create}) {
    fs::remove(path);
    File log = File::create(path);
    ASSERT_EQ(::fallocate(log.descriptor(), 0, 0, 4 * MiB), 0);
    let_a_tick_pass();
    log.write(0, bytes_of(std::string_view("old")));
    const std::string old = read_file(path);
    log.write(3, bytes_of(std::string_view("new")));
    ASSERT_FALSE(mark_of(original_).is_copy());

    let_a_tick_pass();
    open(path).write(0, bytes_of(old));
    Birthmark mark = mark_of(original_);
    EXPECT_TRUE(mark.is_copy());
    mark.adopt();
    EXPECT_FALSE(mark_of(original_).is_copy());
  }
}

TEST_F(BirthmarkTest, NewFilesOfTheLogAndANewOwnerMakeNoCopy) {
  write_file_durably(original_ / "log" / "more", "new");
  let_a_tick_pass();
  for (const auto& entry : fs::recursive_directory_iterator(original_))
    ASSERT_EQ(::chown(entry.path().c_str(), ::getuid(), ::getgid()), 0);
  EXPECT_FALSE(mark_of(original_).is_copy());
}

TEST_F(BirthmarkTest, AMarkThatCannotBeReadDecidesNothingForGood) {
  const Path file = copy_ / kBirthmarkFile, aside = root_.path() / "aside";
  fs::rename(file, aside);
  fs::create_symlink(file, file);  // Any look at it fails.
  EXPECT_TRUE(mark_of(copy_).is_copy());
  EXPECT_TRUE(fs::is_symlink(file));
}

TEST_F(BirthmarkTest, WithoutARecordedTimeAFolderCountsAsAnOriginal) {
  for (const std::string& content : {encode(std::uint64_t{0}), std::string("damaged")}) {
    write_file_durably(copy_ / kBirthmarkFile, content);
    EXPECT_FALSE(mark_of(copy_).is_copy());
  }
  fs::remove(copy_ / kBirthmarkFile);
  EXPECT_FALSE(mark_of(copy_).is_copy());
}

}  // namespace
}  // namespace harrow
