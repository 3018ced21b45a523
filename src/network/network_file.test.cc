#include "network/network_file.h"

#include <gmock/gmock.h>

#include <cmath>

#include "base/codec.h"
#include "base/error.h"
#include "network/testing/archives.h"

namespace harrow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class NetworkFile : public testing::Test {
 protected:
  Network unpack() {
    write_archive(npz_, entries_);
    return unpack_network(npz_, leaves_, limits_);
  }

  void expect_refusal(const std::string& words) {
    EXPECT_THAT([&] { unpack(); }, ThrowsMessage<Refused>(HasSubstr(words)));
  }

  TemporaryFolder folder_;
  Path npz_ = folder_.path() / "network.npz";
  Path leaves_ = folder_.path() / "leaves";
  NetworkLimits limits_;
  Entries entries_ = matrix_times_vector();
};

TEST_F(NetworkFile, PromotesValuesToComplexDoubles) {
  const Network network = unpack();
  EXPECT_THAT(network.inputs, ElementsAre(Indices{0, 1}, Indices{1}));
  EXPECT_THAT(network.sizes, ElementsAre(2, 3));
  LeafReader reader(leaves_);
  EXPECT_EQ(reader.read(0, 4)[0], Complex(5, 0));
  EXPECT_EQ(reader.read(1, 2)[0], Complex(3, -3));
}

TEST_F(NetworkFile, ReversesTheIndicesOfAFortranArray) {
  entries_["t0"] = npy("<f4", "(2, 3)", raw<float>({1, 4, 2, 5, 3, 6}), "True");
  EXPECT_EQ(unpack().inputs[0], (Indices{1, 0}));
}

TEST_F(NetworkFile, NamesTheTensorWithAWrongSize) {
  entries_["t1"] = npy("<f8", "(2,)", raw<double>({1, 2}));
  expect_refusal("tensor t1 has size 2 on axis 0, but its index '7' has size 3");
}

TEST_F(NetworkFile, NamesTheTensorThatIsNotFinite) {
  entries_["t1"] = npy("<f8", "(3,)", raw<double>({1, NAN, 2}));
  expect_refusal("tensor t1 holds NaN or infinity, at element 1");
}

TEST_F(NetworkFile, NamesTheTensorThatIsShortOrMissing) {
  entries_["t1"] = npy("<f8", "(3,)", raw<double>({1, 2}));
  expect_refusal("tensor t1 is truncated");
  entries_.erase("t1");
  expect_refusal("tensor t1 is missing");
}

TEST_F(NetworkFile, RefusesMoreThanItsLimits) {
  limits_.value_bytes = 100;
  expect_refusal("take 144 B");
  limits_.memory = 50;
  expect_refusal("the limit is 50 B");
}

TEST_F(NetworkFile, RefusesATruncatedArchive) {
  write_archive(npz_, entries_);
  std::filesystem::resize_file(npz_, std::filesystem::file_size(npz_) / 2);
  EXPECT_THROW(unpack_network(npz_, leaves_), Refused);
}

TEST_F(NetworkFile, NeverHandsOutADamagedLeaf) {
  unpack();
  std::string bytes = read_file(leaves_);
  bytes[3] ^= 1;
  write_file_durably(leaves_, bytes);
  EXPECT_THROW(LeafReader(leaves_).read(0, 0), Corrupt);
}

TEST_F(NetworkFile, NeverBelievesAnIndexThatListsMoreThanItsPages) {
  unpack();
  const std::string bytes = read_file(leaves_);
  const Bytes page = 512 * sizeof(Complex) + sizeof(Checksum);
  const std::string index =
      encode(std::pair(2, std::pair(std::vector<std::uint64_t>{6, 1ULL << 60}, 7)));
  write_file_durably(leaves_, bytes.substr(0, page) + index + raw<Bytes>({page}));
  EXPECT_THAT([&] { LeafReader{leaves_}; }, ThrowsMessage<Corrupt>(HasSubstr("pages for 512")));
}

}  // namespace
}  // namespace harrow
