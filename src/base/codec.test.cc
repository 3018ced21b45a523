#include "base/codec.h"

#include <gtest/gtest.h>

#include <map>
#include <set>
#include <vector>

#include "base/ids.h"

namespace harrow {
namespace {

struct Sample {
  NodeId node;
  std::int64_t signed_number = 0;
  Seconds interval{};
  std::optional<Digest> content;
  std::map<Epoch, std::vector<double>> table;
  std::set<int> members;
  std::variant<int, std::string> either;

  bool operator==(const Sample&) const = default;
};

Sample sample() {
  return {{"n3"}, -7, Seconds(1.5), digest(bytes_of("x")), {{{4}, {1.0, 2.5}}}, {1, 2}, "text"};
}

TEST(Codec, ReturnsWhatWasEncoded) {
  EXPECT_EQ(decode<Sample>(encode(sample())), sample());
}

TEST(Codec, DetectsEveryFlippedByteAndEveryTruncation) {
  const std::string bytes = encode(sample());
  for (std::size_t i = 0; i < bytes.size(); ++i) {
    std::string damaged = bytes;
    damaged[i] ^= 1;
    EXPECT_THROW(decode<Sample>(damaged), Corrupt);
    EXPECT_THROW(decode<Sample>(bytes.substr(0, i)), Corrupt);
  }
}

TEST(Codec, RefusesACountThatTheBytesCannotHold) {
  EXPECT_THROW(decode<std::vector<double>>(encode(std::uint64_t{1} << 50)), Corrupt);
}

}  // namespace
}  // namespace harrow
