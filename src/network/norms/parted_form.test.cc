#include "network/norms/parted_form.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <numeric>

#include "network/testing/mirrored.h"

namespace harrow::norms {
namespace {

// Sites are added row by row. `physical` names some of their physical indices.
Example strip(int width, int length, std::uint64_t across, std::uint64_t along,
              const std::map<int, std::string>& physical = {}) {
  Example example;
  for (int site = 0; site < width * length; ++site) {
    Names names;
    const auto add_bond = [&](char kind, int from, std::uint64_t size) {
      example.set_size(names.emplace_back(fmt::format("{}{}", kind, from)), size);
    };
    if (site % width > 0) add_bond('h', site - 1, across);
    if (site % width < width - 1) add_bond('h', site, across);
    if (site >= width) add_bond('v', site - width, along);
    if (site < width * (length - 1)) add_bond('v', site, along);
    names.push_back(physical.contains(site) ? physical.at(site) : fmt::format("p{}", site));
    example.add_with_bra(names);
  }
  return example;
}

// Two sweeps, from either end, that meet after so many tensors of the first.
SsaPath meeting_sweeps(TensorId tensors, TensorId meeting) {
  SsaPath path;
  const auto absorb = [&](TensorId running, TensorId leaf) -> TensorId {
    path.emplace_back(leaf, running);
    return tensors + path.size() - 1;
  };
  TensorId first = 0, second = tensors - 1;
  for (TensorId leaf = 1; leaf < meeting; ++leaf) first = absorb(first, leaf);
  for (TensorId leaf = tensors - 1; leaf-- > meeting;) second = absorb(second, leaf);
  absorb(first, second);
  return path;
}

void expect_parted(const Example& example, const SsaPath& path) {
  const std::optional<Example> parted = example.real_form(path);
  ASSERT_TRUE(parted);
  EXPECT_GT(parted->values().size(), path.size() + 1);
  EXPECT_LT(parted->error_as_real_form_of(example.contracted()), 1e-12);
  std::vector<bool> used(parted->network().sizes.size());
  for (const Indices& axes : parted->network().inputs) {
    for (const IndexId index : axes) used[index] = true;
  }
  EXPECT_EQ(std::ranges::count(used, false), 0);
}

TEST(PartedForm, KeepsTheValueWithEvenAndOddBonds) {
  expect_parted(strip(3, 4, 2, 2), sweep(12));
  expect_parted(strip(3, 4, 2, 3), sweep(12));
  expect_parted(strip(2, 5, 4, 3), sweep(10));
  expect_parted(strip(2, 4, 5, 4), sweep(8));
  expect_parted(strip(2, 4, 2, 5), sweep(8));
}

TEST(PartedForm, TwoSweepsMayMeetAnywhere) {
  for (TensorId meeting = 1; meeting < 12; ++meeting) {
    expect_parted(strip(3, 4, 2, 3), meeting_sweeps(12, meeting));
  }
}

TEST(PartedForm, KeepsOperatorsAndOpenSites) {
  Example example = strip(3, 3, 2, 2, {{1, "s"}, {3, "t"}, {4, "u"}, {5, "w"}, {6, "x"}});
  example.add({"s'", "s"}, kPauliY);
  example.add({"t'", "t"}, kRaising);
  example.add({"w'", "x'", "w", "x"}, {1, 0, 0, kI, 0, -1, 2, 0, 0, 2, 3, 1, -kI, 0, 1, 1});
  example.open({"u'", "p7", "u"});
  for (TensorId meeting = 1; meeting < 11; ++meeting) {
    expect_parted(example, meeting_sweeps(11, meeting));
  }
}

TEST(PartedForm, ALargeSiteIsPartedEvenWithNoIdleBond) {
  Example pair;
  pair.set_size("a", 5);
  pair.set_size("b", 4);
  pair.add_with_bra({"a", "b", "p1"});
  pair.add_with_bra({"a", "b", "p2"});
  expect_parted(pair, sweep(2));
}

// Any graph, with loops, double bonds, loose ends, indices of size 1 and on three tensors,
// operators and open indices.
Example random_sandwich(std::mt19937& random) {
  Example example;
  std::vector<Names> kets(2 + random() % 5);
  Names open;
  for (std::size_t number = 0; number < 2 * kets.size(); ++number) {
    const bool shared = random() % 4 == 0;
    const std::string name = fmt::format("{}{}", shared ? 'p' : 'b', number);
    example.set_size(name, random() % 8 == 0 ? 1 + random() % 3 : 2);
    const int ends = shared || random() % 4 == 0 ? 1 : 2;
    for (int end = random() % 30 == 0 ? -1 : 0; end < ends; ++end) {
      kets[random() % kets.size()].push_back(name);
    }
    if (ends == 2 || random() % 4 == 0) continue;
    const Names both = shared ? Names{name} : Names{name, name + "'"};
    if (random() % 3 == 0) {
      open.insert(open.end(), both.begin(), both.end());
    } else {
      const bool pauli = !shared && example.random_values(both).size() == 4 && random() % 2 == 0;
      example.add(both, pauli ? kPauliY : example.random_values(both));
    }
  }
  for (const Names& ket : kets) example.add_with_bra(ket);
  std::ranges::shuffle(open, random);
  example.open(open);
  return example;
}

SsaPath random_path(TensorId tensors, std::mt19937& random) {
  std::vector<TensorId> live(tensors);
  std::iota(live.begin(), live.end(), 0);
  SsaPath path;
  while (live.size() > 1) {
    std::shuffle(live.begin(), live.end() - random() % 2, random);
    path.emplace_back(live.end()[-1], live.end()[-2]);
    live.pop_back();
    live.back() = tensors + path.size() - 1;
  }
  return path;
}

TEST(PartedForm, BothFormsKeepTheValueOfAnyNetworkThatHasThem) {
  int merged_forms = 0, parted_forms = 0;
  for (unsigned seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const Example example = random_sandwich(random);
    const auto large = [](const Values& values) { return values.size() > 64; };
    if (std::ranges::any_of(example.values(), large)) continue;
    const std::optional<Example> merged = example.real_form();
    if (!merged) continue;
    const Values expected = example.contracted();
    ++merged_forms;
    if (merged->values().size() == 1) continue;
    EXPECT_LT(merged->error_as_real_form_of(expected), 1e-11);
    if (const auto parted = example.real_form(random_path(merged->values().size(), random))) {
      ++parted_forms;
      EXPECT_LT(parted->error_as_real_form_of(expected), 1e-11);
    }
  }
  EXPECT_GT(merged_forms, 100);
  EXPECT_GT(parted_forms, 30);
}

}  // namespace
}  // namespace harrow::norms
