#include "proof/norm_bound.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "plan/plan.h"
#include "proof/gauge.h"
#include "proof/testing/lattices.h"

namespace harrow::proof {
namespace {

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

std::optional<TrueNorm> true_norm(const Example& example, Layers layers = Layers::kMerged) {
  const TemporaryFolder folder;
  write_leaves(example, folder.path() / "given");
  LeafReader leaves(folder.path() / "given");
  const Network network = network_of(example);
  return true_norm_of(network,
                      norms::merged_form(network, leaves, norms::Purpose::kValue, 64 * MiB).value(),
                      layers);
}

bool is_true(const Example& example) {
  return true_norm(example).has_value();
}

// A norm in the proof's gauge, swept site by site.
struct Norm {
  explicit Norm(const Example& given, Layers layers = Layers::kMerged)
      : norm(true_norm(given, layers).value()),
        sites(norm, [this](TensorId leaf) { return leaves[leaf]; }) {
    const TemporaryFolder folder;
    const Path given_file = folder.path() / "given", source_file = folder.path() / "source";
    write_leaves(given, given_file);
    HARROW_CHECK(norms::write_leaves(given.network(), given_file, norm.source, source_file, GiB));
    LeafReader source(source_file);
    const std::size_t each = norm.leaves_per_site();
    const auto read = [&](TensorId leaf) {
      std::vector<double> entries;
      for (const Complex value : norms::read_leaf(source, leaf / each))
        entries.push_back(value.real());
      return entries;
    };
    LeafReader given_leaves(given_file);
    const auto merged =
        norms::merged_form(given.network(), given_leaves, norms::Purpose::kValue, GiB);
    gauge = choose_gauge(given.network(), given_leaves, merged.value(), norm, GiB).value();
    HARROW_CHECK(
        write_gauged_leaves({norm, read}, gauge, [&](auto& leaf) { leaves.push_back(leaf); }));
    for (TensorId leaf = 0; leaf < leaves.size(); ++leaf) sweep.leaves.push_back(leaf);
    for (TensorId site = 0; site < norm.sites; ++site) {
      sweep.stages.push_back(
          {site * each, (site + 1) * each, {site}, 14 + std::pow(norm.graph.sizes[0], 3)});
    }
  }

  double in_doubles() const {
    Dense<double> running;
    for (std::size_t leaf = 0; leaf < leaves.size(); ++leaf)
      running = contract(norm.network, running, {norm.network.inputs[leaf], leaves[leaf]});
    return running.entries[0];
  }

  std::optional<double> log2_bound(std::size_t bond, Means& means) const {
    const auto proof = prove_with_bond(sites, sweep, bond, INFINITY, means);
    return proof ? std::optional(proof->log2_error) : std::nullopt;
  }

  bool is_proved(Means& means) const {
    const auto allowance = [](double log2_value) { return log2_value + std::log2(1e-10); };
    return prove_norm(sites, sweep, allowance, means).has_value();
  }

  TrueNorm norm;
  std::vector<std::vector<double>> leaves;
  Gauge gauge;
  PositiveSites sites;
  Sweep sweep;
};

// Only a real state's can be apart.
Layers layers_for(unsigned seed) {
  return seed % 4 == 2 ? Layers::kApart : Layers::kMerged;
}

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
    const Norm norm(lattice(shape, kKinds[seed / 3 % 4], seed), layers_for(seed));
    const Network& network = norm.norm.graph;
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
    const Norm norm(given, layers_for(seed));
    Majorant above(norm.sites, Majorant::Kind::kAbove, 100, means_);
    for (const Stage& stage : norm.sweep.stages) above.absorb(stage.sites[0]);
    EXPECT_NEAR(above.log2_norm(), std::log2(in_long_double(given)), 1e-3) << seed;
  }
}

TEST_F(Proof, TheBoundIsNeverBelowTheErrorOfASweepInDoubles) {
  int inexact = 0;
  for (unsigned seed = 0; seed < 40; ++seed) {
    const Example given = lattice({3, 4, 2, seed % 5 == 0}, kKinds[seed / 4 % 4], seed);
    const Norm norm(given, layers_for(seed));
    const long double exact = in_long_double(given);
    const long double error = std::abs(norm.in_doubles() - exact);
    inexact += error > 1e-10 * exact;
    EXPECT_GE(norm.log2_bound(2 + seed, means_).value(), std::log2(error));
  }
  EXPECT_GT(inexact, 5);
}

TEST_F(Proof, AStateWithDecayingWeightsIsProvedAndOneThatCancelsIsNot) {
  const Norm good(lattice({8, 12}, Kind::kDecaying, 1));
  EXPECT_TRUE(good.is_proved(means_));
  const Norm bad(lattice({3, 4}, Kind::kDifference, 1));
  EXPECT_FALSE(bad.is_proved(means_));
}

TEST_F(Proof, ADiagonalGaugeCostsNothing) {
  const Norm plain(lattice({}, Kind::kGaussian, 3)), gauged(lattice({}, Kind::kBadGauge, 3));
  EXPECT_NEAR(plain.log2_bound(32, means_).value(), gauged.log2_bound(32, means_).value(), 0.1);
}

TEST(Gauge, TellsDecayingWeightsFromAnyDiagonalGaugeOfARandomState) {
  EXPECT_GT(Norm(lattice({}, Kind::kDecaying, 3)).gauge.dominance, 0.9);
  EXPECT_LT(Norm(lattice({}, Kind::kBadGauge, 3)).gauge.dominance, 0.7);
}

TEST_F(Proof, GivesUpWithoutTheMemoryOrTheFlops) {
  const Norm norm(lattice({}, Kind::kGaussian, 0));
  for (Means little : {Means{workers_, 4 * KiB, INFINITY}, Means{workers_, 64 * MiB, 1e4}})
    EXPECT_FALSE(norm.log2_bound(16, little));
}

TEST_F(Proof, ThreadsChangeNoBit) {
  const Norm norm(lattice({6, 3}, Kind::kGaussian, 0));
  Workers three(3);
  Means shared{three, 64 * MiB, INFINITY};
  EXPECT_EQ(norm.log2_bound(64, shared).value(), norm.log2_bound(64, means_).value());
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

TEST(TrueNorm, MayHaveOpenSitesButNoOperatorAndNoTwist) {
  Example with_operator = ring({"a", "b", "s"});
  with_operator.add({"s", "s'"}, norms::kPauliY);
  EXPECT_FALSE(is_true(with_operator));

  Example open = ring({"a", "b", "s"});
  open.open({"s", "s'"});
  EXPECT_TRUE(is_true(open));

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
  for (const Layers layers : {Layers::kMerged, Layers::kApart}) {
    const TrueNorm norm = true_norm(lattice({5, 8}, Kind::kGaussian, 0), layers).value();
    const Sweep sweep = sweep_of(norm, make_plan(norm.network, {}, {}).program).value();
    std::vector<TensorId> sites;
    double roundings = 0;
    for (const Stage& stage : sweep.stages) {
      sites.insert(sites.end(), stage.sites.begin(), stage.sites.end());
      roundings += stage.roundings;
      EXPECT_EQ(stage.end, sites.size() * norm.leaves_per_site());
    }
    EXPECT_EQ(norms::distinct(sites).size(), 40);
    EXPECT_EQ(sites.size(), 40);
    // A step that sums n indices of size d has d^n terms, which is at least dn.
    EXPECT_GE(roundings, 6 * 40 + 4.0 * static_cast<double>(norm.graph.sizes.size()));
    EXPECT_FALSE(sweep_of(norm, make_plan(norm.network, {}, {.min_slices = 2}).program));
  }
}

TEST(Sweep, AfterAnotherLayoutHasOnlyTheCutsOfBothAndTheRoundingsOfEither) {
  const Sweep later{
      .leaves = {1, 0, 2, 3, 4},
      .stages = {
          {0, 1, {1}, 6}, {1, 2, {0}, 10}, {2, 3, {2}, 20}, {3, 4, {3}, 30}, {4, 5, {4}, 40}}};
  const Sweep both = going_on_from(later, {0, 1, 2, 3, 4}, {6, 11, 25, 0, 100});
  EXPECT_EQ(roundings_by_place(both), (std::vector<double>{0, 33, 25, 0, 170}));
  EXPECT_EQ(both.stages.back().sites, (std::vector<TensorId>{3, 4}));
}

}  // namespace
}  // namespace harrow::proof
