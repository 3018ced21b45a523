#include "proof/majorant.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "base/confinement.h"
#include "proof/leg_order.h"
#include "proof/tunables.h"

namespace harrow::proof {
namespace {

// The most matrices of one size that an operation holds at once.
constexpr std::size_t kCopies = 8;

bool has(const Indices& legs, IndexId leg) {
  return std::ranges::count(legs, leg) > 0;
}

}  // namespace

Majorant::Majorant(const PositiveSites& sites, Kind kind, std::size_t bond, Means& means)
    : sites_(sites),
      kind_(kind),
      bond_(bond),
      means_(means),
      absorbed_(sites.graph().inputs.size()),
      centre_(1, 1) {
  centre_.entries[0] = 1;
}

void Majorant::absorb(TensorId site, std::optional<std::size_t> state) {
  heed_confinement();
  if (means_.stop.stop_requested()) throw GivenUp();
  Indices incoming, outgoing;
  for (const IndexId leg : sites_.graph().inputs[site])
    (absorbed_[sites_.beyond(site, leg)] ? incoming : outgoing).push_back(leg);
  absorbed_[site] = true;
  gather(incoming);
  outgoing = arrange(site, std::move(outgoing), incoming.empty());
  const SiteMap map = sites_.map(site, legs_, outgoing, state);
  count_open_kets(site, outgoing);
  apply(map, std::move(outgoing));
}

void Majorant::allow_for(double log2_norm) {
  cover(std::exp2(log2_norm - static_cast<double>(exp2_)) + kFloor);
}

double Majorant::log2_norm() const {
  return std::log2(norm_above(centre_.entries)) + static_cast<double>(exp2_);
}

// Afterwards the centre has just these legs. Those that lie between them change places with them.
void Majorant::gather(const Indices& wanted) {
  const auto is_wanted = [&](IndexId leg) { return has(wanted, leg); };
  const auto others = [&] {
    Indices legs = legs_;
    std::erase_if(legs, is_wanted);
    return legs;
  };
  while (std::ranges::any_of(left_, is_wanted, &Link::leg)) {
    while (!others().empty()) push_right(others().back());
    pull_left();
  }
  while (std::ranges::any_of(right_, is_wanted, &Link::leg)) {
    while (!others().empty()) push_left(others().front());
    pull_right();
  }
  while (!legs_.empty() && !is_wanted(legs_.front())) push_left(legs_.front());
  while (!others().empty()) push_right(others().back());
}

// Of a centre without legs.
void Majorant::move_to(std::size_t place) {
  while (left_.size() > place) {
    pull_left();
    push_right(legs_.front());
  }
  while (left_.size() < place) {
    pull_right();
    push_left(legs_.front());
  }
}

Indices Majorant::arrange(TensorId site, Indices outgoing, bool may_move) {
  Indices chain;
  for (const Link& link : left_) chain.push_back(link.leg);
  for (auto link = right_.rbegin(); link != right_.rend(); ++link) chain.push_back(link->leg);
  if (chain.size() + outgoing.size() > kMostOpenLegs) throw GivenUp();
  LegOrder order = order_legs(sites_, absorbed_, site, std::move(outgoing), chain,
                              may_move ? std::nullopt : std::optional(left_.size()));
  move_to(order.place);
  return std::move(order.legs);
}

void Majorant::apply(const SiteMap& map, Indices outgoing) {
  const Matrix& site = map.matrix;
  const std::size_t bonds = left_bond_ * right_bond_;
  centre_.entries = permuted(centre_.entries, {left_bond_, site.rows, right_bond_}, {0, 2, 1});
  centre_.with_rows(bonds);
  const double error = error_of_product(centre_, site) +
                       kErrorOfSite * norm_above(centre_.entries) * norm_above(site.entries);
  centre_ = times(centre_, site);
  centre_.entries = permuted(centre_.entries, {left_bond_, right_bond_, site.columns}, {0, 2, 1});
  legs_ = std::move(outgoing);
  exp2_ += map.exp2;
  cover(error);
}

void Majorant::pull_left() {
  const Link link = std::move(left_.back());
  left_.pop_back();
  const double error = error_of_product(link.basis, centre_.with_rows(left_bond_));
  centre_ = times(link.basis, centre_);
  left_bond_ = link.basis.rows / size_of(link.leg);
  legs_.insert(legs_.begin(), link.leg);
  cover(error);
}

void Majorant::pull_right() {
  const Link link = std::move(right_.back());
  right_.pop_back();
  centre_.with_rows(centre_.entries.size() / right_bond_);
  const double error = error_of_product(centre_, link.basis);
  centre_ = times(centre_, link.basis);
  right_bond_ = link.basis.columns / size_of(link.leg);
  legs_.push_back(link.leg);
  cover(error);
}

void Majorant::push_left(IndexId leg) {
  Indices legs = legs_;
  std::erase(legs, leg);
  legs.insert(legs.begin(), leg);
  reorder(legs);
  centre_ = transposed(centre_.with_rows(left_bond_ * size_of(leg)));
  const Matrix basis = split_off_rows();
  centre_ = transposed(centre_);
  left_.push_back({leg, transposed(basis)});
  left_bond_ = basis.rows;
  legs_.erase(legs_.begin());
}

void Majorant::push_right(IndexId leg) {
  Indices legs = legs_;
  std::erase(legs, leg);
  legs.push_back(leg);
  reorder(legs);
  centre_.with_rows(centre_.entries.size() / right_bond_ / size_of(leg));
  right_.push_back({leg, split_off_rows()});
  right_bond_ = right_.back().basis.rows;
  legs_.pop_back();
}

void Majorant::reorder(const Indices& legs) {
  if (legs == legs_) return;
  std::vector<std::size_t> shape{left_bond_}, order{0};
  for (std::size_t axis = 0; axis < legs.size(); ++axis) {
    shape.push_back(size_of(legs_[axis]));
    order.push_back(1 + (std::ranges::find(legs_, legs[axis]) - legs_.begin()));
  }
  shape.push_back(right_bond_);
  order.push_back(order.size());
  centre_.entries = permuted(centre_.entries, shape, order);
  legs_ = legs;
}

// Writes the centre as a smaller one times the basis that it returns. However that was guessed, all
// that the proof needs of it is established here.
Matrix Majorant::split_off_rows() {
  const Matrix guess = leading_rows(centre_);
  Matrix basis(guess.rows + 1, centre_.columns);
  std::ranges::copy(guess.entries, basis.entries.data() + basis.columns);
  for (std::size_t i = 0; i < basis.rows; ++i) basis.row(i)[0] = i == 0 ? 1 : 0;

  const Matrix columns = transposed(basis);
  Matrix smaller = times(centre_, columns);
  double error = 0;
  if (kind_ == Kind::kAbove) {
    Matrix skew = times(basis, columns);
    for (std::size_t i = 0; i < skew.rows; ++i) skew.row(i)[i] -= 1;
    if (!(norm_above(skew.entries) + error_of_product(basis, columns) <= kMostSkew))
      throw GivenUp();
    Matrix lost = times(smaller, basis);
    std::ranges::transform(lost.entries, centre_.entries, lost.entries.begin(), std::minus());
    error = norm_above(lost.entries) + error_of_product(smaller, basis);
  }
  centre_ = std::move(smaller);
  cover(error);
  return basis;
}

// Of the matrix without its first column, by one round of subspace iteration.
Matrix Majorant::leading_rows(const Matrix& matrix) {
  Matrix rest = matrix;
  for (std::size_t i = 0; i < rest.rows; ++i) rest.row(i)[0] = 0;
  const auto orthonormal = [&](Matrix rows) {
    means_.flops -= 4.0 * static_cast<double>(rows.rows * rows.entries.size());
    return orthonormal_rows(std::move(rows));
  };
  if (rest.rows <= bond_) return orthonormal(std::move(rest));

  Matrix mixing(std::min(bond_, rest.columns) - 1, rest.rows);
  std::minstd_rand random(noise_.size() + 1);
  while (noise_.size() < mixing.entries.size())
    noise_.push_back(static_cast<double>(random()) / std::minstd_rand::modulus - 0.5);
  std::copy_n(noise_.begin(), mixing.entries.size(), mixing.entries.begin());
  const Matrix first = orthonormal(times(mixing, rest));
  return orthonormal(times(transposed(times(rest, transposed(first))), rest));
}

Matrix Majorant::times(const Matrix& left, const Matrix& right) {
  std::size_t held =
      kCopies * std::max({left.rows * right.columns, left.entries.size(), right.entries.size()});
  for (const auto* side : {&left_, &right_}) {
    for (const Link& link : *side) held += link.basis.entries.size();
  }
  means_.flops -= 2.0 * static_cast<double>(left.rows * right.entries.size());
  if (means_.flops < 0 || held * sizeof(double) > means_.memory) throw GivenUp();
  return product(left, right, means_.workers);
}

// The centre is within `error` of one that would do. It also keeps the centre's norm near 1.
void Majorant::cover(double error) {
  double added = 0;
  if (kind_ == Kind::kAbove) added = error * std::sqrt(open_kets_) * kSlack;
  const double size = norm_above(centre_.entries) + added;
  if (!(size < 1 / kFloor) || std::abs(static_cast<double>(exp2_)) > kMostLog2) throw GivenUp();
  const int shift = scale_down(centre_.entries, size);
  exp2_ += shift;
  // The last term is for the rounding of this sum, and for all that the scaling lost to underflow.
  centre_.entries[0] += std::ldexp(added, -shift) + 8 * kUnitRoundoff;
}

void Majorant::count_open_kets(TensorId site, const Indices& outgoing) {
  for (const IndexId leg : sites_.graph().inputs[site]) {
    if (!has(outgoing, leg)) open_kets_ /= static_cast<double>(sites_.ket_size(leg));
  }
  for (const IndexId leg : outgoing) open_kets_ *= static_cast<double>(sites_.ket_size(leg));
  if (open_kets_ > kMostOpenKets) throw GivenUp();
}

}  // namespace harrow::proof
