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

struct OldPart {
  int size = 0;
  bool operator==(const OldPart&) const = default;
};

struct Old {
  std::vector<OldPart> parts;
  NodeId node;
  bool operator==(const Old&) const = default;
};

struct GrownPart {
  static constexpr std::size_t kFirstFields = 1;
  int size = 0;
  double weight = 1;
  std::string rack;
  bool operator==(const GrownPart&) const = default;
};

struct Grown {
  static constexpr std::size_t kFirstFields = 2;
  std::vector<GrownPart> parts;
  NodeId node;
  GrownPart spare{.rack = "elsewhere"};
  bool operator==(const Grown&) const = default;
};

Grown grown() {
  return {{{1}, {2, 0.5, "r7"}, {3, 1, "r8"}}, {"n3"}, {4, 2.5, ""}};
}

TEST(Codec, AValueKeepsItsBytesWhenItsStructsGrow) {
  const std::string stored = encode(Old{{{1}, {2}}, {"n3"}});
  const Grown same{{{1}, {2}}, {"n3"}};
  EXPECT_EQ(decode<Grown>(stored), same);
  EXPECT_EQ(encode(same), stored);
}

TEST(Codec, ReturnsAddedFieldsAtEveryDepth) {
  EXPECT_EQ(decode<Grown>(encode(grown()), codec::UnknownFields::kRefuse), grown());
}

TEST(Codec, AnEarlierReleaseSkipsAddedFieldsOrRefusesThem) {
  EXPECT_EQ(decode<Old>(encode(grown())), (Old{{{1}, {2}, {3}}, {"n3"}}));
  EXPECT_THROW(decode<Old>(encode(grown()), codec::UnknownFields::kRefuse), Corrupt);
}

TEST(Codec, RefusesTrailingBytesThatAreNoAppendix) {
  for (const std::array<int, 3> entry : {std::array{1, 0, 0}, {7, 1, 0}, {0, 1, 9}}) {
    EXPECT_THROW(decode<OldPart>(encode(std::pair(5, entry))), Corrupt);
  }
}

}  // namespace
}  // namespace harrow
