#include "network/symmetry/mirror_check.h"

#include <gtest/gtest.h>

#include "network/symmetry/charge_check.h"
#include "network/testing/mirrored.h"

namespace harrow::symmetry {
namespace {

using namespace norms;

// Two sites with two bonds between them, and a weight on the first site's own index.
class MirrorCheck : public testing::Test {
 protected:
  MirrorCheck() {
    for (const Names& names : {Names{"a", "b", "p"}, Names{"a", "b", "p2"}}) {
      Values ket = example_.random_values(names);
      for (unsigned entry = 0; entry < ket.size(); ++entry) ket[entry] *= std::popcount(entry) % 2;
      ket[1] *= 1e-200;
      example_.add_with_bra(names, ket);
    }
    example_.add({"p"}, {1, -2});
    values_ = example_.values();
  }

  bool holds(const MirrorSigns& signs = {}) const {
    LeafReader leaves(written());
    return mirror_holds(example_.network(), leaves, mirror_, signs);
  }

  Path written() const {
    Path file = folder_.path() / "leaves";
    std::filesystem::remove(file);
    LeafWriter writer(file);
    for (const Values& values : values_) writer.append(values), writer.end_tensor();
    writer.finish();
    return file;
  }

  static MirrorSigns leaving(TensorId first, TensorId second) {
    return {std::vector<std::uint64_t>(6, 0b10), {first, second, 0, first, second, 0}};
  }

  const TemporaryFolder folder_{std::filesystem::temp_directory_path()};
  Example example_;
  std::vector<Values> values_;
  Mirror mirror_{{1, 0, 3, 2, 4}, {3, 4, 2, 0, 1, 5}};
};

TEST_F(MirrorCheck, OneBitOfTheSmallestEntryBreaksTheMirror) {
  EXPECT_TRUE(holds());
  values_[3][1].imag(std::nextafter(values_[3][1].imag(), 0));
  EXPECT_FALSE(holds());
}

TEST_F(MirrorCheck, ChargesMustBeConservedByTheTiniestEntryAndCancelOnEachBond) {
  Symmetry parity;
  parity.charges.group.orders = {2};
  parity.charges.bases = {{0, 1}, {0, 0}};
  for (const Indices& axes : example_.network().inputs) {
    TensorCharges& own = parity.tensors.emplace_back();
    own.total = axes.size() > 1;
    for (const IndexId index : axes) own.axes.emplace_back(index, axes.size() == 1);
  }
  const auto is_conserved = [&] {
    LeafReader leaves(written());
    return charges_are_conserved(example_.network(), leaves, parity);
  };
  EXPECT_TRUE(is_conserved());
  values_[2][0] = 1e-320;
  EXPECT_FALSE(is_conserved());
  values_[2][0] = values_[4][1] = 0;
  parity.tensors[4].axes[0].second = 0;
  EXPECT_FALSE(is_conserved());
}

TEST_F(MirrorCheck, WronglyPairedIndicesAreFound) {
  mirror_.indices = {4, 3, 2, 1, 0, 5};
  EXPECT_FALSE(holds());
}

TEST_F(MirrorCheck, SignsMustBeThoseOfTheBondsDirections) {
  EXPECT_TRUE(holds(leaving(0, 2)));
  EXPECT_FALSE(holds(leaving(0, 0)));
  for (const TensorId bra : {1, 3}) {  // The parity of the bond "a".
    for (Complex& value : std::span(values_[bra]).last(4)) value *= -1;
  }
  EXPECT_TRUE(holds(leaving(0, 0)));
  EXPECT_FALSE(holds(leaving(0, 2)));
  EXPECT_FALSE(holds());
}

TEST_F(MirrorCheck, AnImaginaryWeightIsNoRealOne) {
  for (const Complex weight : {Complex(-2), kI}) {
    values_.back().back() = weight;
    EXPECT_EQ(holds(), weight != kI);
    EXPECT_EQ(holds(leaving(0, 2)), weight != kI);
    LeafReader leaves(written());
    EXPECT_EQ(lone_tensors_are_hermitian(example_.network(), leaves, mirror_.indices),
              weight != kI);
  }
}

}  // namespace
}  // namespace harrow::symmetry
