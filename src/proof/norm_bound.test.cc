#include "proof/norm_bound.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "network/testing/mirrored.h"
#include "plan/plan.h"

namespace harrow::proof {
namespace {

using norms::Example;

template <class Number>
struct Dense {
  Indices legs;
  std::vector<Number> entries{1};
};

// Sums all that the two share.
template <class Number>
Dense<Number> contract(const Network& network, const Dense<Number>& a, const Dense<Number>& b) {
  Indices all = a.legs, kept;
  all.insert(all.end(), b.legs.begin(), b.legs.end());
  for (const IndexId leg : all) {
    if (std::ranges::count(all, leg) == 1) kept.push_back(leg);
  }
  all = norms::distinct(all);
  Dense<Number> result{kept, std::vector<Number>(std::llround(count_elements(network, kept)))};
  const auto in_a = norms::strides_of(network, a.legs, all);
  const auto in_b = norms::strides_of(network, b.legs, all);
  const auto in_result = norms::strides_of(network, kept, all);
  norms::Odometer place(network, all);
  do {
    result.entries[place.offset(in_result)] +=
        a.entries[place.offset(in_a)] * b.entries[place.offset(in_b)];
  } while (place.advance());
  return result;
}

enum class Kind { kGaussian, kDecaying, kBadGauge, kDifference };

struct Shape {
  int width = 3, length = 4, bond = 2;
  bool is_cylinder = false;
};

// Each ket is followed by its bra.
Example lattice(Shape shape, Kind kind, unsigned seed) {
  Example example;
  std::mt19937 random(seed);
  std::normal_distribution<double> normal;
  for (int site = 0; site < shape.width * shape.length; ++site) {
    const int row = site / shape.width, column = site % shape.width;
    norms::Names names;
    std::vector<double> ends;  // 1 at a bond's first end, and -1 at its second.
    const auto add = [&](bool exists, char direction, int r, int c, double end) {
      if (!exists) return;
      names.push_back(fmt::format("{}{},{}", direction, r, (c + shape.width) % shape.width));
      example.set_size(names.back(), shape.bond);
      ends.push_back(end);
    };
    add(row > 0, 'v', row - 1, column, -1);
    add(column > 0 || shape.is_cylinder, 'h', row, column - 1, -1);
    add(row + 1 < shape.length, 'v', row, column, 1);
    add(column + 1 < shape.width || shape.is_cylinder, 'h', row, column, 1);

    norms::Values ket;
    const Complex shared[] = {{normal(random), normal(random)}, normal(random)};
    norms::Odometer place(std::vector<std::int64_t>(names.size(), shape.bond));
    do {
      double weight = 1;
      for (std::size_t axis = 0; axis < names.size(); ++axis) {
        if (kind == Kind::kDecaying) weight *= std::pow(0.3, place[axis]);
        if (kind == Kind::kBadGauge) weight *= std::pow(1e3, ends[axis] * double(place[axis]));
      }
      for (const Complex& common : shared) {
        Complex value = Complex(normal(random), seed % 2 * normal(random)) * weight;
        if (kind == Kind::kDifference) {  // Of two product states that are nearly the same.
          const bool is_even = std::ranges::count(place.values(), place[0]) == ssize(names);
          const double sign = site == 0 && place[0] == 1 ? -1 : 1;
          value = is_even && place[0] < 2 ? sign * (common + 1e-5 * value) : 0;
        }
        ket.push_back(value);
      }
    } while (place.advance());
    names.push_back(fmt::format("p{}", site));
    example.add_with_bra(names, ket);
  }
  return example;
}

std::optional<norms::RealForm> form_of(const Example& example) {
  const TemporaryFolder folder(std::filesystem::temp_directory_path());
  const Path file = folder.path() / "given";
  LeafWriter writer(file);
  for (const norms::Values& values : example.values()) writer.append(values), writer.end_tensor();
  writer.finish();
  LeafReader leaves(file);
  return norms::merged_form(example.network(), leaves, norms::Purpose::kValue, 64 * MiB);
}

bool is_true(const Example& example) {
  return is_true_norm(example.network(), form_of(example).value());
}

// A norm in its real form, swept site by site.
struct Norm {
  explicit Norm(const Example& given)
      : real(given.real_form().value()),
        sites(real.network(), [this](TensorId site) { return leaf(site); }) {
    for (TensorId site = 0; site < real.values().size(); ++site)
      sweep.push_back({{site}, 6.0 + std::pow(real.network().sizes[0], 3)});
  }

  std::vector<double> leaf(TensorId site) const {
    std::vector<double> entries;
    for (const Complex value : real.values()[site]) entries.push_back(value.real());
    return entries;
  }

  Example real;
  PositiveSites sites;
  Sweep sweep;
};

long double in_long_double(const Example& example) {
  Dense<std::complex<long double>> running;
  for (std::size_t tensor = 0; tensor < example.values().size(); ++tensor) {
    const norms::Values& values = example.values()[tensor];
    running = contract(example.network(), running,
                       {example.network().inputs[tensor], {values.begin(), values.end()}});
  }
  return running.entries[0].real();
}

class Proof : public testing::Test {
 protected:
  Workers workers_{1};
  Means means_{workers_, 64 * MiB, INFINITY};
};

constexpr Kind kKinds[] = {Kind::kGaussian, Kind::kDecaying, Kind::kBadGauge, Kind::kDifference};

TEST_F(Proof, AMajorantHasTheLargerNormInAnyOrderAndHoweverSmallItsBond) {
  int estimates_below = 0;
  for (unsigned seed = 0; seed < 48; ++seed) {
    const Shape shape = seed % 3 == 0 ? Shape{2, 3, 3} : Shape{3, 3, 2, seed % 3 == 1};
    const Norm norm(lattice(shape, kKinds[seed / 3 % 4], seed));
    const Network& network = norm.real.network();
    std::vector<TensorId> order(network.inputs.size());
    std::iota(order.begin(), order.end(), 0);
    std::swap(order[seed % order.size()], order[(seed + 2) % order.size()]);
    Majorant above(norm.sites, Majorant::Kind::kAbove, 1 + seed % 7, means_);
    Majorant near(norm.sites, Majorant::Kind::kNear, 1 + seed % 7, means_);
    Dense<long double> exact;
    for (const TensorId site : order) {
      const SiteMap map = norm.sites.map(site, {}, network.inputs[site]);
      Dense<long double> dense{network.inputs[site], {}};
      for (const long double entry : map.matrix.entries)
        dense.entries.push_back(std::ldexp(entry, static_cast<int>(map.exp2)));
      exact = contract(network, exact, dense);
      long double squares = 0;
      for (const long double entry : exact.entries) squares += entry * entry;
      above.absorb(site);
      near.absorb(site);
      ASSERT_GE(above.log2_norm(), std::log2(squares) / 2) << seed;
      estimates_below += near.log2_norm() < std::log2(squares) / 2;
    }
  }
  EXPECT_GT(estimates_below, 50);  // So it is the added identity that keeps it above.
}

TEST_F(Proof, AChainThatCutsNothingOffGivesTheNorm) {
  for (unsigned seed = 0; seed < 6; ++seed) {
    const Example given = lattice({2, 3, 2 + int(seed) / 3}, kKinds[seed % 3], seed);
    const Norm norm(given);
    Majorant above(norm.sites, Majorant::Kind::kAbove, 100, means_);
    for (const Stage& stage : norm.sweep) above.absorb(stage.sites[0]);
    EXPECT_NEAR(above.log2_norm(), std::log2(in_long_double(given)), 1e-3) << seed;
  }
}

TEST_F(Proof, TheBoundIsNeverBelowTheErrorOfASweepInDoubles) {
  int inexact = 0;
  for (unsigned seed = 0; seed < 40; ++seed) {
    const Example given = lattice({3, 4, 2, seed % 5 == 0}, kKinds[seed / 2 % 4], seed);
    const Norm norm(given);
    const long double exact = in_long_double(given);
    const long double error = std::abs(norm.real.contracted()[0].real() - exact);
    inexact += error > 1e-10 * exact;
    EXPECT_GE(log2_error_bound(norm.sites, norm.sweep, 2 + seed, means_).value(), std::log2(error));
  }
  EXPECT_GT(inexact, 5);
}

TEST_F(Proof, AStateWithDecayingWeightsIsProvedAndOneThatCancelsIsNot) {
  const Norm good(lattice({8, 12}, Kind::kDecaying, 1));
  EXPECT_TRUE(prove_norm(good.sites, good.sweep, 1e-10, means_));
  const Norm bad(lattice({3, 4}, Kind::kDifference, 1));
  EXPECT_FALSE(prove_norm(bad.sites, bad.sweep, 1e-10, means_));
}

TEST_F(Proof, ADiagonalGaugeCostsNothing) {
  const Norm plain(lattice({}, Kind::kGaussian, 3)), gauged(lattice({}, Kind::kBadGauge, 3));
  EXPECT_NEAR(log2_error_bound(plain.sites, plain.sweep, 32, means_).value(),
              log2_error_bound(gauged.sites, gauged.sweep, 32, means_).value(), 0.1);
}

TEST_F(Proof, GivesUpWithoutTheMemoryOrTheFlops) {
  const Norm norm(lattice({}, Kind::kGaussian, 0));
  for (Means little : {Means{workers_, 4 * KiB, INFINITY}, Means{workers_, 64 * MiB, 1e4}})
    EXPECT_FALSE(log2_error_bound(norm.sites, norm.sweep, 16, little));
}

TEST_F(Proof, ThreadsChangeNoBit) {
  const Norm norm(lattice({6, 3}, Kind::kGaussian, 0));
  Workers three(3);
  Means shared{three, 64 * MiB, INFINITY};
  EXPECT_EQ(log2_error_bound(norm.sites, norm.sweep, 64, shared).value(),
            log2_error_bound(norm.sites, norm.sweep, 64, means_).value());
}

Example ring(const norms::Names& first) {
  Example example;
  example.add_with_bra(first);
  example.add_with_bra({"b", "c", "p1"});
  example.add_with_bra({"c", "a", "p2"});
  return example;
}

TEST(TrueNorm, IsRecognisedInAnyOrder) {
  Example example = lattice({}, Kind::kGaussian, 1);
  for (int shuffling = 0; shuffling < 10; ++shuffling) EXPECT_TRUE(is_true(example.shuffle()));
}

TEST(TrueNorm, HasNoOperatorNoOpenIndexAndNoTwist) {
  Example with_operator = ring({"a", "b", "s"});
  with_operator.add({"s", "s'"}, norms::kPauliY);
  EXPECT_FALSE(is_true(with_operator));

  Example open = ring({"a", "b", "s"});
  open.open({"s", "s'"});
  EXPECT_FALSE(is_true(open));

  // The ket's ring goes on into the bra's.
  Example twisted;
  norms::Values ket = twisted.random_values({"a'", "b", "p0"});
  twisted.add({"a'", "b", "p0"}, ket);
  for (Complex& value : ket) value = std::conj(value);
  twisted.add({"a", "b'", "p0"}, ket);
  twisted.add_with_bra({"b", "c", "p1"});
  twisted.add_with_bra({"c", "a", "p2"});
  EXPECT_FALSE(is_true(twisted));

  // The ket and the bra exchange two indices.
  Example exchanged = ring({"a", "b", "d", "p0"});
  ket = exchanged.random_values({"d", "s", "s'"});
  exchanged.add({"d", "s", "s'"}, ket);
  for (Complex& value : ket) value = std::conj(value);
  exchanged.add({"d'", "s'", "s"}, ket);
  EXPECT_FALSE(is_true(exchanged));
}

TEST(Sweep, HasEverySiteOnceAndChargesEveryTermOfItsSums) {
  Network network = form_of(lattice({5, 8}, Kind::kGaussian, 0)).value().network;
  const Program program = make_plan(network, {}, {}).program;
  std::vector<TensorId> sites;
  double roundings = 0;
  for (const Stage& stage : sweep_of(network, program).value_or(Sweep())) {
    sites.insert(sites.end(), stage.sites.begin(), stage.sites.end());
    roundings += stage.roundings;
  }
  EXPECT_EQ(norms::distinct(sites).size(), 40);
  EXPECT_EQ(sites.size(), 40);
  // A step that sums n bonds has 4^n terms, which is at least 4n.
  EXPECT_GE(roundings, 5 * 40 + 4.0 * static_cast<double>(network.sizes.size()));
  EXPECT_FALSE(sweep_of(network, make_plan(network, {}, {.min_slices = 2}).program));
}

}  // namespace
}  // namespace harrow::proof
