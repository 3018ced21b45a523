#include "execute/checks/mean_field.h"

#include <algorithm>

#include "execute/checks/axis.h"
#include "execute/checks/tunables.h"

namespace harrow {
namespace {

void apply_diagonal(std::span<const Complex> state, Axis axis, std::span<Complex> values) {
  axis.for_each_fibre(values.size(), [&](std::uint64_t start) {
    for (std::uint64_t i = 0; i < axis.size; ++i) {
      values[start + i * axis.stride] *= state[i * axis.size + i].real();
    }
  });
}

// Keeps the state exactly Hermitian. A stray phase would be passed to each of a leaf's bonds, and
// so double at every step.
void update_state(std::span<Complex> state, std::span<const Complex> sums, std::uint64_t size,
                  double growth) {
  for (std::uint64_t row = 0; row < size; ++row) {
    // The row's sums have the old diagonal in them already.
    const double diagonal = state[row * size + row].real();
    state[row * size + row] = sums[row * size + row].real() / growth;
    for (std::uint64_t column = row + 1; column < size; ++column) {
      const std::uint64_t i = row * size + column;
      state[i] = diagonal > 0 ? times(state[i] / diagonal, sums[i] / growth) : 0;
      state[column * size + row] = std::conj(state[i]);
    }
  }
}

}  // namespace

MeanField::MeanField(const Network& network, double variance)
    : network_(network),
      variance_(variance),
      ends_left_(count_ends(network)),
      opened_(network.sizes.size()) {}

double MeanField::absorb(const SmallTensor& leaf) {
  for (IndexId index : leaf.axes) {
    open(index);
    --ends_left_[index];
  }
  const std::vector<Complex> product = weighted(leaf);
  double growth = 0;
  for (std::size_t i = 0; i < product.size(); ++i) {
    growth += times(product[i], std::conj(leaf.values[i])).real();
  }
  if (growth > 0) pass_on(leaf, product, growth);
  for (IndexId index : leaf.axes) {
    if (ends_left_[index] == 0 || !(growth > 0)) forget(index);
  }
  return leaf.values.empty() ? 1 : growth;
}

std::span<const Complex> MeanField::state(IndexId index) const {
  const auto found = states_.find(index);
  return found == states_.end() ? std::span<const Complex>() : found->second;
}

// An index starts as the vector of ones, since it is summed over. Each tensor that it is on then
// multiplies its state entry by entry, which makes bonds, hyper-indices and sums one case.
void MeanField::open(IndexId index) {
  if (opened_[index]) return;
  opened_[index] = true;
  const std::uint64_t size = network_.sizes[index];
  if (size > kLargestProbedIndex || state_elements_ + size * size > kHeldElements) return;
  states_.emplace(index, State(size * size, 1));
  state_elements_ += size * size;
}

void MeanField::forget(IndexId index) {
  state_elements_ -= state(index).size();
  states_.erase(index);
}

// The leaf times the states of its indices. Of those that go on only the diagonals count.
std::vector<Complex> MeanField::weighted(const SmallTensor& leaf) const {
  std::vector<Complex> values = leaf.values;
  Axis axis{.stride = values.size()};
  for (IndexId index : leaf.axes) {
    axis = {network_.sizes[index], axis.stride / network_.sizes[index]};
    if (state(index).empty()) continue;
    (ends_left_[index] == 0 ? apply_matrix : apply_diagonal)(state(index), axis, values);
  }
  return values;
}

void MeanField::pass_on(const SmallTensor& leaf, std::span<const Complex> weighted, double growth) {
  Axis axis{.stride = weighted.size()};
  for (IndexId index : leaf.axes) {
    axis = {network_.sizes[index], axis.stride / network_.sizes[index]};
    if (ends_left_[index] == 0 || state(index).empty()) continue;
    State& own = states_.at(index);
    update_state(own, overlap(weighted, leaf.values, axis), axis.size, growth);
    for (std::uint64_t i = 0; i < own.size(); i += axis.size + 1) own[i] *= 1 + variance_;
  }
}

}  // namespace harrow
