#include "network/samples.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace harrow {
namespace {

using Values = std::vector<Complex>;

void write_leaves(const LeafFile& file, const std::vector<Values>& tensors) {
  LeafWriter writer(file);
  for (std::span<const Complex> rest : tensors) {
    for (std::size_t count = 0; !rest.empty(); rest = rest.subspan(count)) {
      count = std::min<std::size_t>(rest.size(), 1501);
      writer.append(rest.first(count));
    }
    writer.end_tensor();
  }
  writer.finish();
}

Values read_all(auto& reader, std::size_t tensor) {
  Values values;
  while (values.size() < reader.elements(tensor)) {
    std::ranges::copy(reader.read(tensor, values.size()), std::back_inserter(values));
  }
  return values;
}

TEST(LeafFile, KeepsAnyMixOfRealAndComplexTensorsAndStoresRealOnesInHalfTheRoom) {
  const TemporaryFolder folder;
  const LeafFile file = LeafFile::fresh(folder.path() / "leaves");
  std::mt19937 random(0);
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<Values> tensors(1 + random() % 6);
    for (Values& values : tensors) {
      values.resize(std::array{1, 3, 511, 1023, 1024, 4099}[random() % 6]);
      for (Complex& value : values) value = random();
      if (random() % 2 == 0) values[random() % values.size()].imag(1);
    }
    write_leaves(file, tensors);
    LeafReader reader(file);
    reader.read_through();
    for (std::size_t i = tensors.size(); i-- > 0;) ASSERT_EQ(read_all(reader, i), tensors[i]);
  }
  write_leaves(file, {{{0, 1}}, Values(MiB / sizeof(double), 1.0)});
  EXPECT_LT(File::open(file.path).size(), 1.02 * MiB);
}

TEST(Samples, EachHasItsOwnElementsWhereverItsIndicesLie) {
  const TemporaryFolder folder;
  Network network = parse_network(R"({"inputs": [["s", "a"], ["a"], ["t", "a", "s"], ["t", "t"]],
      "output": ["t"], "size_dict": {"s": 5, "t": 2, "a": 3}, "sample_index": "s"})");
  std::vector<Values> tensors;
  for (const Indices& axes : network.inputs) {
    Values& values = tensors.emplace_back(count_elements(network, axes));
    std::iota(values.begin(), values.end(), 0.0);
  }
  const LeafFile given = LeafFile::fresh(folder.path() / "given");
  const LeafFile sorted = LeafFile::fresh(folder.path() / "sorted");
  write_leaves(given, tensors);
  const Samples samples = take_samples(network, {0});
  ASSERT_EQ(samples.count(), 10);

  for (const Bytes memory : {Bytes{0}, Bytes{150}, MiB}) {
    sort_by_sample(network, samples, given, sorted, memory);
    SampleReader reader(sorted, network, &samples);
    for (int sample = 0; sample < 10; ++sample) {
      reader.select(sample);
      const double t = sample % 2, s = (sample - t) / 2;
      EXPECT_EQ(read_all(reader, 0), (Values{3 * s, 3 * s + 1, 3 * s + 2}));
      EXPECT_EQ(read_all(reader, 1), tensors[1]);
      EXPECT_EQ(read_all(reader, 2), (Values{15 * t + s, 15 * t + s + 5, 15 * t + s + 10}));
      EXPECT_EQ(read_all(reader, 3), (Values{3 * t}));
    }
  }
}

}  // namespace
}  // namespace harrow
