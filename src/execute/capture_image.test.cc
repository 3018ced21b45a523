#include "execute/capture_image.h"

#include <gtest/gtest.h>

#include <future>

#include "base/error.h"
#include "execute/transfers.h"

namespace harrow {
namespace {

// A pool that is full of pieces, each filled with its own number, and an image of them in two
// sections.
class CaptureImageTest : public testing::Test {
 protected:
  static constexpr std::size_t kPieces = 64;
  static constexpr std::uint64_t kElements = 8192;
  static constexpr Bytes kRecord =
      sizeof(Magnitude) + kElements * sizeof(Complex) + sizeof(Checksum);

  CaptureImageTest() {
    std::vector<File> files;
    for (const char* name : {"0", "1"}) {
      files.push_back(File::create(folder_.path() / name));
      files.back().resize(kPieces / 2 * kRecord);
    }
    image_ = std::make_unique<CaptureImage>(std::move(files), kPieces);
    for (std::size_t i = 0; i < kPieces; ++i) {
      pieces_[i].elements = filled_with(i + 1);
      const RecordIdentity identity{.number = i};
      ChecksumStream stream = identity.begin_checksum();
      stream.add(bytes_at(pieces_[i].magnitude));
      stream.add(pieces_[i].elements.stretches()[0]);
      image_->refer_to(pieces_[i], identity, stream.finish());
    }
    image_->start(*pool_, 1);
  }

  Allocation filled_with(double value) {
    Allocation allocation = pool_->allocate(kElements * sizeof(Complex));
    std::fill_n(reinterpret_cast<Complex*>(allocation.writable_data()), kElements, value);
    return allocation;
  }

  // As a phase does: each output takes the room of an input.
  void overwrite_all() {
    for (Piece& piece : pieces_) {
      piece = {};
      piece.elements = filled_with(-1);
    }
  }

  void expect_as_captured(std::size_t section) {
    for (std::size_t i = 0; i < kPieces / 2; ++i) {
      std::vector<Complex> elements(kElements);
      image_->read(section, i * kRecord + sizeof(Magnitude),
                   std::as_writable_bytes(std::span(elements)));
      const Complex expected(section * kPieces / 2 + i + 1);
      ASSERT_EQ(std::ranges::count(elements, expected), std::ssize(elements)) << "piece " << i;
    }
  }

  bool was_spilled(const char* name) const {
    return read_file(folder_.path() / name).find_first_not_of('\0') != std::string::npos;
  }

  TemporaryFolder folder_;
  std::unique_ptr<CaptureImage> image_;
  std::unique_ptr<Pool> pool_ = std::make_unique<Pool>(0, kPieces* kElements * sizeof(Complex));
  std::vector<Piece> pieces_{kPieces};
};

TEST_F(CaptureImageTest, NothingIsWrittenWhileThePoolNeedsNoRoom) {
  pieces_.clear();
  expect_as_captured(0);
  expect_as_captured(1);
  EXPECT_FALSE(was_spilled("0") || was_spilled("1"));
  EXPECT_EQ(pool_->free_bytes(), kPieces * kElements * sizeof(Complex));
}

TEST_F(CaptureImageTest, KeepsItsBytesWhileTheGangOverwritesAFullPool) {
  auto reading = std::async(std::launch::async, [&] {
    for (int round = 0; round < 10; ++round) expect_as_captured(round % 2);
  });
  overwrite_all();
  reading.get();
  expect_as_captured(0);
  expect_as_captured(1);
  EXPECT_TRUE(was_spilled("0") && was_spilled("1"));
  image_->finish(0);
}

TEST_F(CaptureImageTest, ASectionThatHasBeenSentIsNotSpilled) {
  image_->finish(1);
  overwrite_all();
  expect_as_captured(0);
  EXPECT_FALSE(was_spilled("1"));
}

// As a bug or a faulty memory might. The first section is spilled, and the second is sent.
TEST_F(CaptureImageTest, ASectionIsNotSavedIfAPieceHasChangedBehindThePoolsBack) {
  for (const std::size_t piece : {std::size_t{3}, kPieces - 3})
    only_to_read(pieces_[piece].elements.stretches()[0]).back() ^= std::byte{1};
  EXPECT_THROW(image_->finish(1), Unavailable);
  overwrite_all();
  EXPECT_THROW(image_->finish(0), Unavailable);
  EXPECT_EQ(image_->write_failure(), "");
}

TEST_F(CaptureImageTest, DamageToWhatWasSpilledIsFound) {
  overwrite_all();
  std::string bytes = read_file(folder_.path() / "0");
  bytes[bytes.size() / 2] ^= 1;
  File::create(folder_.path() / "0").write(0, bytes_of(bytes));
  EXPECT_THROW(image_->finish(0), Corrupt);
}

// The disk gives a wrong bit once, when the bytes are read to be sent, and the right one
// afterwards.
TEST_F(CaptureImageTest, BytesThatTheDiskMisreadsAreNotSent) {
  overwrite_all();
  File file = File::reopen(folder_.path() / "0");
  std::byte right, sent;
  file.read(kRecord / 2, {&right, 1});
  const std::byte wrong = right ^ std::byte{1};
  file.write(kRecord / 2, {&wrong, 1});
  EXPECT_THROW(image_->read(0, kRecord / 2, {&sent, 1}), Corrupt);
  file.write(kRecord / 2, {&right, 1});
  expect_as_captured(0);
}

TEST_F(CaptureImageTest, CannotBeReadOnceItsPoolHasEnded) {
  pieces_.clear();
  pool_.reset();
  std::byte byte;
  EXPECT_THROW(image_->read(1, 0, {&byte, 1}), Unavailable);
  image_.reset();
  EXPECT_TRUE(std::filesystem::is_empty(folder_.path()));
}

}  // namespace
}  // namespace harrow
