#include "network/norms/real_form.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <random>
#include <set>

#include "network/norms/small_tensor.h"

namespace harrow::norms {
namespace {

using Values = std::vector<Complex>;
using Names = std::vector<std::string>;

constexpr Complex kI{0, 1};
const Values kRaising{0, 1, 0, 0}, kPauliY{0, -kI, kI, 0};

// A network with its values. An index is named by a string, and its image by the same with a prime.
class Example {
 public:
  Values random_values(const Names& names) {
    std::uint64_t elements = 1;
    for (const std::string& name : names) elements *= network_.sizes[id(name)];
    std::normal_distribution<double> normal;
    Values values(elements);
    for (Complex& value : values) value = {normal(random_), normal(random_)};
    return values;
  }

  void set_size(const std::string& name, std::uint64_t size) {
    for (const IndexId index : {id(name), id(name + "'")}) network_.sizes[index] = size;
  }

  void add(const Names& names, Values values) {
    network_.inputs.emplace_back();
    for (const std::string& name : names) network_.inputs.back().push_back(id(name));
    values_.push_back(std::move(values));
  }

  // Names that begin with "p" are shared with the bra.
  void add_with_bra(Names names, Values ket = {}) {
    if (ket.empty()) ket = random_values(names);
    add(names, ket);
    for (std::string& name : names) name += name[0] == 'p' ? "" : "'";
    for (Complex& value : ket) value = std::conj(value);
    add(names, ket);
  }

  void open(const Names& names) {
    for (const std::string& name : names) network_.output.push_back(id(name));
  }

  Values& last_values() { return values_.back(); }

  // Shuffles it first. Returns the real form's leaves, or nothing if it has none.
  std::optional<Example> real_form() {
    shuffle();
    const TemporaryFolder folder(std::filesystem::temp_directory_path());
    LeafWriter writer(folder.path() / "given");
    for (const Values& values : values_) writer.append(values), writer.end_tensor();
    writer.finish();
    const std::optional<RealForm> form = RealForm::find(network_, folder.path() / "given");
    if (!form || !form->write(folder.path() / "real")) return std::nullopt;
    Example real;
    real.network_ = form->network();
    LeafReader leaves(folder.path() / "real");
    for (std::size_t leaf = 0; leaf < leaves.tensors(); ++leaf) {
      real.values_.push_back(read_leaf(leaves, leaf));
    }
    return real;
  }

  // The sum over every value of every index.
  Values contracted() const {
    Indices all;
    for (const Indices& axes : network_.inputs) all.insert(all.end(), axes.begin(), axes.end());
    all = distinct(all);
    std::vector<std::vector<std::int64_t>> strides;
    for (const Indices& axes : network_.inputs) strides.push_back(strides_of(network_, axes, all));
    const auto output_strides = strides_of(network_, network_.output, all);
    Values result;
    Odometer place(network_, all);
    do {
      Complex term = 1;
      for (std::size_t t = 0; t < values_.size(); ++t) term *= values_[t][place.offset(strides[t])];
      const std::size_t entry = place.offset(output_strides);
      result.resize(std::max(result.size(), entry + 1));
      result[entry] += term;
    } while (place.advance());
    return result;
  }

  const Network& network() const { return network_; }
  const std::vector<Values>& values() const { return values_; }
  std::uint64_t parts() const { return network_.sizes[network_.output.back()]; }

 private:
  IndexId id(const std::string& name) {
    const auto [entry, is_new] = ids_.try_emplace(name, ids_.size());
    if (is_new) network_.sizes.push_back(2);
    return entry->second;
  }

  void shuffle() {
    for (std::size_t tensor = 0; tensor < values_.size(); ++tensor) {
      const std::size_t other = random_() % (tensor + 1);
      Indices& axes = network_.inputs[tensor];
      Indices shuffled = axes;
      std::ranges::shuffle(shuffled, random_);
      const auto strides = strides_of(network_, axes, shuffled);
      Values values;
      Odometer place(network_, shuffled);
      do values.push_back(values_[tensor][place.offset(strides)]);
      while (place.advance());
      axes = shuffled;
      values_[tensor] = values;
      std::swap(axes, network_.inputs[other]);
      std::swap(values_[tensor], values_[other]);
    }
  }

  Network network_;
  std::vector<Values> values_;
  std::map<std::string, IndexId> ids_;
  std::mt19937 random_;
};

// In several shufflings. `parts` is 1 if the result must be known to be real, and otherwise 2.
void expect_real_form(Example example, std::size_t tensors, std::uint64_t parts) {
  const Values expected = example.contracted();
  double largest = 0;
  for (const Complex value : expected) largest = std::max(largest, std::abs(value));
  for (int shuffling = 0; shuffling < 5; ++shuffling) {
    const std::optional<Example> real = example.real_form();
    ASSERT_TRUE(real);
    EXPECT_EQ(real->values().size(), tensors);
    ASSERT_EQ(real->parts(), parts);
    for (const Values& leaf : real->values()) {
      EXPECT_TRUE(std::ranges::all_of(leaf, [](Complex value) { return value.imag() == 0; }));
    }
    const Values found = real->contracted();
    ASSERT_EQ(found.size(), expected.size() * parts);
    for (std::size_t entry = 0; entry < expected.size(); ++entry) {
      const Complex value = found[entry * parts] + (parts == 2 ? kI * found[2 * entry + 1] : 0);
      EXPECT_LT(std::abs(value - expected[entry]), 1e-11 * largest) << "entry " << entry;
    }
  }
}

// Three sites in a ring, with bonds of 2, 2 and 3, and these physical indices.
Example ring(const std::string& first, const std::string& second, const std::string& third) {
  Example example;
  example.set_size("c", 3);
  example.add_with_bra({"a", "b", first});
  example.add_with_bra({"b", "c", second});
  example.add_with_bra({"c", "a", third});
  return example;
}

// A torus of 4 x 4 copies of one tensor, which is too large to be summed by brute force.
Example torus(const Values& site) {
  Example example;
  const auto name = [](char kind, int row, int column) {
    return std::string{kind, char('0' + row % 4), char('0' + column % 4)};
  };
  for (int row = 0; row < 4; ++row) {
    for (int column = 0; column < 4; ++column) {
      example.add_with_bra({name('h', row, column), name('v', row, column),
                            name('h', row, column + 1), name('v', row + 1, column),
                            name('p', row, column)},
                           site);
    }
  }
  return example;
}

TEST(RealForm, ANormIsRealWithOneTensorForEachSite) {
  expect_real_form(ring("p1", "p2", "p3"), 3, 1);
}

TEST(RealForm, AHermitianOperatorGoesIntoItsSite) {
  Example example = ring("s", "p2", "p3");
  example.add({"s'", "s"}, kPauliY);
  expect_real_form(example, 3, 1);
}

TEST(RealForm, OperatorsThatAreNotHermitianGiveAnImaginaryPart) {
  Example example = ring("s", "t", "u");
  example.add({"s'", "s"}, kRaising);
  example.add({"t'", "m"}, example.random_values({"t'", "m"}));
  example.add({"m", "t"}, kPauliY);
  example.add({"u'", "u"}, example.random_values({"u'", "u"}));
  expect_real_form(example, 3, 2);
}

TEST(RealForm, AnOperatorOnTwoSitesIsASiteOfItsOwn) {
  Example hermitian = ring("s", "t", "p"), general = hermitian;
  hermitian.add({"s'", "t'", "s", "t"}, {1, 0, 0, kI, 0, -1, 2, 0, 0, 2, 3, 1, -kI, 0, 1, 1});
  expect_real_form(hermitian, 4, 1);
  general.add({"s'", "t'", "s", "t"}, general.random_values({"s'", "t'", "s", "t"}));
  expect_real_form(general, 4, 2);
}

TEST(RealForm, AMatrixProductOperatorAndADiagonalOneStayBetweenTheLayers) {
  Example example = ring("s", "t", "p");
  example.add({"w", "s'", "s"}, {1, 0, 0, 1, 0, -kI, kI, 0});
  example.add({"w", "t'", "t"}, {0, 1, 1, 0, 1, 0, 0, -1});
  example.add({"p"}, {0.5, -2});
  expect_real_form(example, 6, 1);
}

TEST(RealForm, OpenSitesComeBackInTheUsersBasisAndOrder) {
  Example example = ring("s", "t", "p");
  example.open({"t'", "s", "p", "s'", "t"});
  expect_real_form(example, 5, 2);
}

TEST(RealForm, MatricesAndVectorsOnTheKetAreAbsorbed) {
  Example example;
  example.set_size("a", 3);
  example.add_with_bra({"a", "b", "e", "s"});
  example.add_with_bra({"c", "b", "p1"});
  example.add_with_bra({"a", "c"});
  example.add_with_bra({"e"});
  example.add_with_bra({"p2", "s"});
  expect_real_form(example, 2, 1);
}

TEST(RealForm, AComplexFactorIsKept) {
  Example example = ring("p1", "p2", "p3");
  example.add({}, {{0.5, 2}});
  expect_real_form(example, 4, 2);
}

TEST(RealForm, OneBraThatIsOffInItsLastBitIsTakenAsItIs) {
  Example example = ring("p1", "p2", "p3");
  example.last_values()[5] *= 1 + 0x1p-52;
  expect_real_form(example, 3, 2);
}

TEST(RealForm, BrasThatAreNotConjugatesHaveNone) {
  Example example;
  for (const Names& names : {Names{"a", "b", "p"}, {"a'", "b'", "p"}}) {
    example.add(names, example.random_values(names));
  }
  example.add({"a", "b"}, {1, 2, 3, kI});
  example.add({"a'", "b'"}, {1, 2, 3, kI});
  EXPECT_FALSE(example.real_form());
}

TEST(RealForm, EqualTensorsArePairedWithTheirOwnBras) {
  Values generic = Example().random_values({"l", "u", "r", "d", "p"}), symmetric(32), chiral(32);
  for (unsigned entry = 0; entry < 32; ++entry) {
    const double ones = std::popcount(entry / 2), spin = entry % 2;
    symmetric[entry] = {1 + ones, spin - ones};
    // Its conjugate is itself, reflected from left to right.
    chiral[entry] = {1 + ones + spin, (entry >> 4) - static_cast<double>(entry >> 2 & 1)};
  }
  for (const Values& site : {generic, symmetric, chiral}) {
    Example example = torus(site);
    for (int shuffling = 0; shuffling < 10; ++shuffling) {
      const std::optional<Example> real = example.real_form();
      ASSERT_TRUE(real);
      EXPECT_EQ(real->parts(), 1);
      EXPECT_EQ(real->values().size(), 16);
      for (const Values& leaf : real->values()) ASSERT_EQ(leaf.size(), 256);
    }
  }
}

// Two sites with one bond. The first has the entries <a|b> of the vectors (1 + e, 1) and
// (1 - e, -1), so that -e^2 is all that is left off its diagonal.
TEST(RealForm, AnEntryIsRightToItsLastBitHoweverMuchItsTermsCancel) {
  for (const double e : {0x1p-20, 0x1p-40, 0x1p-52}) {
    Example example;
    example.set_size("p0", 1);
    example.add_with_bra({"a", "p0", "p1"}, {kI * (1 + e), kI, kI * (1 - e), -kI});
    example.add_with_bra({"a", "p2", "p3"});
    const std::optional<Example> real = example.real_form();
    ASSERT_TRUE(real);
    const auto off_diagonal = [&](const Values& leaf) {
      return (leaf[1] == -e * e || leaf[1] == -2 * e * e) && leaf[2] == 0.0;
    };
    EXPECT_EQ(std::ranges::count_if(real->values(), off_diagonal), 1) << e;
  }
}

TEST(RealForm, EqualSitesAreRoundedIndependentlyAndRightOnAverage) {
  // Its square is 1 + 2^-26 + 2^-54, a quarter of the way from one double to the next.
  const Complex value = kI * (1 + 0x1p-27);
  Example example;
  constexpr int kSites = 1000;
  for (int site = 0; site < kSites; ++site) {
    example.add_with_bra({"b" + std::to_string(site), "b" + std::to_string(site + 1),
                          "p" + std::to_string(site)},
                         {value, 0, 0, 0, 0, 0, 0, 0});
  }
  const std::optional<Example> real = example.real_form();
  ASSERT_TRUE(real);
  std::map<double, int> counts;
  for (const Values& leaf : real->values()) ++counts[leaf[0].real()];
  EXPECT_NEAR(counts[1 + 0x1p-26], 0.75 * kSites, 60);
  EXPECT_NEAR(counts[1 + 0x1p-26 + 0x1p-52], 0.25 * kSites, 60);
}

TEST(RealForm, ValuesWhoseSquaresAreBeyondTheDoublesHaveNone) {
  for (const double scale : {1e-170, 1e170}) {
    Example example;
    example.add_with_bra({"a", "p1"}, {scale * kI, scale, 2 * scale, -scale});
    example.add_with_bra({"a", "p2", "p3"});
    EXPECT_FALSE(example.real_form());
  }
}

}  // namespace
}  // namespace harrow::norms
