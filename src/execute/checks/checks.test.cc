#include "execute/checks/checks.h"

#include <gtest/gtest.h>

#include <cmath>

#include "execute/checks/probe.h"
#include "execute/checks/rehearsal.h"
#include "execute/checks/tunables.h"

namespace harrow {
namespace {

constexpr double kAmpleWork = 1e9;

// A vector, 40 matrices with the eigenvalues 1 and 0.6, and another vector. Each matrix is written
// as a rotation, weights on a hyper-index or a diagonal, and the rotation back.
class Chain {
 public:
  enum Start { kFirstEigenvector, kSecondEigenvector };

  Chain(Start start, double angle, Complex phase) {
    const Complex cos = std::cos(angle), sin = std::sin(angle) * phase;
    IndexId wire = new_index();
    add({wire}, start == kFirstEigenvector ? std::vector{cos, -sin} : std::vector{conj(sin), cos});
    for (int step = 0; step < 40; ++step) {
      const IndexId sector = new_index(), next = new_index();
      add({wire, sector}, {cos, sin, -conj(sin), cos});
      step % 2 ? add({sector}, {1, 0.6}) : add({sector, sector}, {1, 7, 7, 0.6});
      add({next, sector}, {cos, conj(sin), -sin, cos});
      wire = next;
    }
    add({wire}, {0.3, phase});
    writer_.finish();
  }

  double probed(double work = kAmpleWork) const {
    LeafReader leaves(leaf_file_);
    return probe_amplification(plan_.network, leaves, work);
  }

  double rehearsed(double work = kAmpleWork) const {
    LeafReader leaves(leaf_file_);
    return rehearse(plan_.network, plan_.path, leaves, work);
  }

  Checks checks(double flops, Verify verify = Verify::kIfAdvisable) {
    plan_.prediction.flops = flops;
    return choose_checks(plan_, leaf_file_, verify);
  }

 private:
  IndexId new_index() {
    plan_.network.sizes.push_back(2);
    return plan_.network.sizes.size() - 1;
  }

  void add(const Indices& axes, const std::vector<Complex>& values) {
    constexpr std::uint32_t kTensors = 2 + 3 * 40;
    const std::uint32_t tensor = plan_.network.inputs.size();
    if (tensor > 0) plan_.path.emplace_back(tensor == 1 ? 0 : kTensors + tensor - 2, tensor);
    plan_.network.inputs.push_back(axes);
    writer_.append(values);
    writer_.end_tensor();
  }

  const TemporaryFolder folder_{std::filesystem::temp_directory_path()};
  const Path leaf_file_ = folder_.path() / "leaves";
  LeafWriter writer_{leaf_file_};
  Plan plan_;
};

const Complex kPhase = std::polar(1.0, 0.4);

TEST(Checks, BothSeeASectorThatAnotherOutgrows) {
  const Chain chain(Chain::kSecondEigenvector, 0.7, kPhase);
  EXPECT_GT(chain.probed(), kSuspectAmplification);
  EXPECT_GT(chain.rehearsed(), kSuspectAmplification);
}

TEST(Checks, NeitherSuspectsTheDominantSector) {
  const Chain chain(Chain::kFirstEigenvector, 0.7, kPhase);
  EXPECT_LT(chain.probed(), 100);
  EXPECT_LT(chain.rehearsed(), 100);
}

TEST(Checks, NeitherSuspectsASectorThatExactZerosKeep) {
  const Chain chain(Chain::kSecondEigenvector, 0, kPhase);
  EXPECT_LT(chain.probed(), 100);
  EXPECT_LT(chain.rehearsed(), 100);
}

TEST(Checks, BothStopAtTheirBudget) {
  const Chain chain(Chain::kSecondEigenvector, 0.7, kPhase);
  EXPECT_LT(chain.probed(100), 100);
  EXPECT_LT(chain.rehearsed(100), 100);
}

TEST(Checks, ALargeJobRunsTwiceOnlyIfAskedOrIfItIsComplexAndSuspect) {
  constexpr double kLarge = 2 * kCheapFlops;
  Chain sound(Chain::kFirstEigenvector, 0.7, kPhase);
  EXPECT_FALSE(sound.checks(kLarge).second_run);
  EXPECT_FALSE(sound.checks(kLarge).complex_step);
  EXPECT_TRUE(sound.checks(kCheapFlops).second_run);
  EXPECT_TRUE(sound.checks(kLarge, Verify::kAlways).second_run);
  EXPECT_TRUE(Chain(Chain::kSecondEigenvector, 0.7, kPhase).checks(kLarge).second_run);

  const Checks real = Chain(Chain::kSecondEigenvector, 0.7, 1).checks(kLarge);
  EXPECT_TRUE(real.complex_step);
  EXPECT_FALSE(real.second_run);
}

}  // namespace
}  // namespace harrow
