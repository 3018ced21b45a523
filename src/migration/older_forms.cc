#include "migration/older_forms.h"

#include <algorithm>

#include "network/norms/small_tensor.h"
#include "network/symmetry/symmetry.h"

namespace harrow::norms {
namespace {

// A page at a time, since a merged site can be larger than a member's spare memory.
void for_each_entry(LeafReader& leaves, std::size_t leaf, auto visit) {
  for (std::uint64_t place = 0; place < leaves.elements(leaf);) {
    hang_detection::tick();
    for (const Complex value : leaves.read(leaf, place)) visit(place++, value.real());
  }
}

// Whether it is a Link::kMiddle. Only a parted form has those and a real result, and its mirror was
// tested without signs.
bool is_on_a_chain(const Network& real, LeafReader& leaves, std::size_t leaf) {
  const Indices& axes = real.inputs[leaf];
  if (axes.size() < 3 || real.sizes[axes.back()] != 2 || real.sizes[axes.end()[-2]] != 2)
    return false;
  std::array<double, 4> block{};
  bool rotates = true, is_complex = false;
  for_each_entry(leaves, leaf, [&](std::uint64_t place, double value) {
    block[place % 4] = value;
    if (place % 4 < 3) return;
    rotates &= block[0] == block[3] && block[1] == -block[2];
    is_complex |= block[0] != 0 && block[1] != 0;
  });
  return rotates && is_complex;
}

// A site of a bare norm is zero just where an odd number of its bonds have an *odd* value, at which
// the ket's parity differs from the bra's. An index that leads to a weight or an operator fixes the
// ket's own parity too, and so adds zeros. `odd_values` is by index, and grows from site to site.
bool is_bare_site(const Network& real, LeafReader& leaves, std::size_t leaf,
                  std::vector<std::vector<bool>>& odd_values) {
  const Indices& axes = real.inputs[leaf];
  std::vector<bool> zeros(leaves.elements(leaf));
  for_each_entry(leaves, leaf,
                 [&](std::uint64_t place, double value) { zeros[place] = value == 0; });
  for (const IndexId index : axes) {
    const std::int64_t stride = stride_of(real, axes, index);
    std::vector<bool> odd(real.sizes[index]);
    for (std::size_t value = 0; value < odd.size(); ++value) {
      odd[value] = zeros[value * stride];
      const bool is_diagonal = value * value < odd.size();  // See ends_of_bond().
      if (odd[value] && is_diagonal) return false;
    }
    if (!odd_values[index].empty() && odd_values[index] != odd) return false;
    odd_values[index] = std::move(odd);
  }
  Odometer place(real, axes);
  for (const bool is_zero : zeros) {
    bool is_odd = false;
    for (std::size_t axis = 0; axis < axes.size(); ++axis)
      is_odd ^= odd_values[axes[axis]][place[axis]];
    if (is_zero != is_odd) return false;
    place.advance();
  }
  return true;
}

}  // namespace

bool may_have_lost_imaginary_parts(const Network& real, const LeafFile& leaf_file) {
  LeafReader leaves(leaf_file);
  for (std::size_t leaf = 0; leaf < real.inputs.size(); ++leaf) {
    if (leaves.elements(leaf) == 1 && leaves.read(leaf, 0).front() == 0.0) return true;
  }
  if (!find_symmetry(real, leaf_file)) return false;
  std::vector<std::vector<bool>> odd_values(real.sizes.size());
  bool is_bare = true;
  for (std::size_t leaf = 0; leaf < real.inputs.size(); ++leaf) {
    if (is_on_a_chain(real, leaves, leaf)) return false;
    is_bare = is_bare && is_bare_site(real, leaves, leaf, odd_values);
  }
  return !is_bare;
}

}  // namespace harrow::norms
