// A small matrix product operator Y that stays above a sweep's tensor X: -Y <= X <= Y, as Hermitian
// matrices between the open kets and the open bras. Then Y has the larger Frobenius norm.
//
// Y is a chain of tensors, one for each open leg, around a *centre* that may have several legs:
//
//     L---L---[ centre ]---R---R        The L and the R are nearly orthonormal bases, so Y has
//     |   |     |    |     |   |        the centre's norm.
//
// The first element of every leg's basis is the identity, and so is that of each L and R, exactly.
// So the centre's first entry is the coefficient of the whole identity. Whatever an operation cuts
// off or rounds, its norm times the identity is added there, and Y stays above X.
// docs/proof-for-norms.md has the proof.
#pragma once

#include <stop_token>
#include <vector>

#include "base/units.h"
#include "proof/positive_sites.h"

namespace harrow::proof {

// A limit or a premise of the proof does not hold. That says nothing about the network's value.
struct GivenUp {};

// What all the chains of one proof may use.
struct Means {
  Workers& workers;
  Bytes memory = 0;
  double flops = 0;  // That are left.
  std::stop_token stop;
};

// Its methods throw GivenUp.
class Majorant {
 public:
  enum class Kind {
    kAbove,
    kNear,  // Nothing is added, so it is only an estimate.
  };

  // It begins as the number 1. Its bonds have up to `bond` + 1 values.
  Majorant(const PositiveSites& sites, Kind kind, std::size_t bond, Means& means);

  // The `state` is as in PositiveSites::map().
  void absorb(TensorId site, std::optional<std::size_t> state = {});
  // From now on Y is above X plus any Hermitian matrix with a norm of up to 2^log2_norm.
  void allow_for(double log2_norm);
  double log2_norm() const;

 private:
  // A left one is [left bond and leg, right bond], and a right one [left bond, leg and right bond].
  struct Link {
    IndexId leg = 0;
    Matrix basis;
  };

  void gather(const Indices& wanted);
  void move_to(std::size_t place);
  Indices arrange(TensorId site, Indices outgoing, bool may_move);
  void count_open_kets(TensorId site, const Indices& outgoing);
  void apply(const SiteMap& map, Indices outgoing);

  void pull_left();
  void pull_right();
  void push_left(IndexId leg);
  void push_right(IndexId leg);
  void reorder(const Indices& legs);
  Matrix split_off_rows();
  Matrix leading_rows(const Matrix& matrix);

  Matrix times(const Matrix& left, const Matrix& right);
  void cover(double error);
  std::size_t size_of(IndexId leg) const { return sites_.graph().sizes[leg]; }

  const PositiveSites& sites_;
  const Kind kind_;
  const std::size_t bond_;
  Means& means_;
  std::vector<bool> absorbed_;      // By site.
  std::vector<Link> left_, right_;  // Each ends beside the centre.
  Matrix centre_;                   // [left bond, legs, right bond], in any number of rows.
  Indices legs_;                    // Of the centre.
  std::size_t left_bond_ = 1, right_bond_ = 1;
  std::int64_t exp2_ = 0;
  double open_kets_ = 1;       // The rows of Y as a matrix, and so the identity's squared norm.
  std::vector<double> noise_;  // Fixed random numbers, from which a basis is first guessed.
};

}  // namespace harrow::proof
