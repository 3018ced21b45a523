#include "execute/krylov/search.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/error.h"
#include "execute/krylov/clusters.h"
#include "execute/krylov/exclusion.h"
#include "execute/krylov/places.h"

namespace harrow::krylov {
namespace {

// Shares of the tolerance. A check must agree with the answer 1,024 times better than that. Its own
// residual is smaller again, so that the two cannot share an error.
constexpr double kResidualOfAnswer = 0x1p-14, kResidualOfCheck = 0x1p-18;
constexpr double kResidualForVectors = 0x1p-6;  // A vector's error is its residual over its gap.
constexpr double kTie = 0x1p-6;                 // Moduli that differ by less count as equal.
constexpr double kLoosestTolerance = 1e-4;
// The vectors of eigenvalues that count as equal are mixed, so no tolerance may widen that tie.
constexpr double kLoosestToleranceForVectors = 1e-10;
// Shares of the scale, below which roundings decide.
constexpr double kLeastResidual = 0x1p-50, kLeastTie = 0x1p-48;
// A share of the modulus. No tolerance asks for a narrower tie.
constexpr double kNarrowestTie = 0x1p-46;

// A Ritz value within so many ties of the circle has tied with a wanted one: see places.h.
constexpr double kTiesOfOwnRoot = 16;

// A look at the exclusion takes longer with each root, and so is taken less often.
constexpr std::size_t kRootsPerPause = 64;

// Each entry of the projection is shaken so many times, by so many last places.
constexpr std::uint64_t kShakes = 2;
constexpr double kPlacesOfShake = 256;

Matrix whole_projection(const Search& search) {
  return search.projection.part(0, 0, search.size, search.size);
}

std::vector<Complex> shaken_values(Matrix shaken, double scale, const Dither& dither) {
  for (std::uint64_t place = 0; Complex & entry : shaken.entries) {
    const double angle = static_cast<double>(dither.at(place++).seed) * 0x1p-54;
    entry += std::polar(kPlacesOfShake * 0x1p-53 * scale, angle);
  }
  return Schur(std::move(shaken), /*is_real=*/false).values;
}

auto nearest_to(Complex value, std::vector<Complex>& others) {
  return std::ranges::min_element(others, {}, [&](Complex one) { return std::abs(one - value); });
}

std::vector<double> falling_moduli(std::span<const Complex> values) {
  std::vector<double> moduli;
  for (const Complex value : values) moduli.push_back(std::abs(value));
  std::ranges::sort(moduli, std::greater());
  return moduli;
}

double tolerance_of(const Goal& goal) {
  return std::min(goal.tolerance,
                  goal.gives_vectors ? kLoosestToleranceForVectors : kLoosestTolerance);
}

double residual_at(double modulus, const Goal& goal, double scale) {
  const double share = (goal.is_check ? kResidualOfCheck : kResidualOfAnswer) *
                       (goal.gives_vectors ? kResidualForVectors : 1);
  return std::max(share * tolerance_of(goal) * modulus, kLeastResidual * scale);
}

// For each settled value: how far a last place of the scale may lift the modulus that has its rank.
// That is also how a sensitive eigenvalue shows that roundings have pulled below the wanted ones,
// and which all runs would otherwise overlook.
std::vector<double> rises(const Search& search, const Schur& form, const Dither& dither) {
  std::vector<double> most(search.settled);
  const std::vector<double> before = falling_moduli(form.values);
  const double places_of_column = kPlacesOfShake * std::sqrt(search.size);
  for (std::uint64_t shake = 0; shake < kShakes; ++shake) {
    const std::vector<double> after =
        falling_moduli(shaken_values(whole_projection(search), search.scale, dither.at(shake)));
    for (std::uint32_t i = 0; i < search.settled; ++i)
      most[i] = std::max(most[i], (after.at(i) - before.at(i)) / places_of_column);
  }
  return most;
}

// The settled values, and then all other Ritz values that the search has seen since its last start.
std::vector<Disc> discs_of(const Search& search, const Schur& form, const Dither& dither) {
  std::vector<Complex> values(search.values.begin(), search.values.begin() + search.settled);
  std::vector<Complex> others = form.values;
  for (const Complex value : values) others.erase(nearest_to(value, others));
  values.insert(values.end(), others.begin(), others.end());
  std::vector<Disc> discs;
  for (const double radius : search.radii(values, dither))
    discs.push_back({values[discs.size()], radius});
  for (const Complex root : search.discarded) discs.push_back({root});
  return discs;
}

// The search's own tie, tie_at(), is wider where roundings decide. An `atol` permits that.
Ties ties_of(const Goal& goal, double atol, double scale) {
  const Tie promised = [share = std::max(kTie * tolerance_of(goal), kNarrowestTie)](
                           double modulus) { return share * modulus; };
  return {.promised = promised,
          .permitted = [=](double modulus) { return std::max(promised(modulus), kTie * atol); },
          .conjugate =
              [=](double modulus) { return goal.is_real ? tie_at(modulus, goal, scale) : -1; }};
}

// One call of Search::advance().
class Step {
 public:
  Step(Search& search, const Goal& goal, double norm)
      : search_(search),
        goal_(goal),
        norm_(norm),
        locked_(search.locked),
        size_(search.size - locked_),
        active_(search.projection.part(locked_, locked_, size_, size_), goal.is_real),
        values_(Schur(search.projection.part(0, 0, locked_, locked_), goal.is_real).values) {
    values_.insert(values_.end(), active_.values.begin(), active_.values.end());
    order_ = ranked(values_, locked_);
  }

  Rotation decide() {
    const auto known = std::min<std::uint32_t>(wanted(), order_.size());
    for (std::uint32_t i = 0; i < known; ++i) search_.values[i] = values_[order_[i]];
    if (search_.size == goal_.dimension) return finish(known);
    if (search_.products == goal_.most_products) {
      std::uint32_t settled = known;
      while (settled > 0 && !is_settled(settled)) --settled;
      return finish(settled);
    }
    if (search_.products == goal_.most_products / 4 * 3) give_up_on_slow_ones();

    const Places entering = entering_among(wanted());
    if (entering.empty()) {
      const bool looks =
          norm_ == 0 || search_.products % (1 + search_.discarded.size() / kRootsPerPause) == 0;
      if (looks && is_settled(wanted())) return finish(wanted());
      if (norm_ == 0 || has_discarded_too_much()) return lock(active_, 0);
    } else if (Schur front = active_; const std::uint32_t count = converged(front, entering)) {
      return lock(front, count);
    }
    if (search_.size < goal_.vectors) return {search_.size};
    return entering.empty() && may_have_lost(wanted()) ? lock(active_, 0) : shrink(entering.size());
  }

 private:
  std::uint32_t wanted() const { return goal_.eigenvalues - search_.given_up; }

  double tie(double modulus) const { return tie_at(modulus, goal_, search_.scale); }

  Places ranked(const std::vector<Complex>& values, std::uint32_t favoured) const {
    const Tie ties = [this](double modulus) { return tie(modulus); };
    return krylov::ranked(values, favoured, ties, kLeastTie * search_.scale);
  }

  // The active ones among the first `count`, as far as the basis has room to converge them.
  Places entering_among(std::uint32_t count) const {
    const std::size_t most = (goal_.vectors - locked_ - 2) / 2;
    Places entering;
    for (const std::uint32_t place : order_ | std::views::take(count)) {
      if (place >= locked_ && entering.size() < most) entering.push_back(place - locked_);
    }
    return entering;
  }

  // Brings them forward. Returns the number of their vectors, or 0 unless all have converged.
  std::uint32_t converged(Schur& front, const Places& entering) const {
    const double least = std::abs(front.values[entering.back()]);
    const std::uint32_t count = front.bring_forward(entering);
    double last_row = 0;
    for (std::uint32_t i = 0; i < count; ++i)
      last_row = std::hypot(last_row, std::abs(front.vectors(size_ - 1, i)));
    return norm_ * last_row <= residual_at(least, goal_, search_.scale) ? count : 0;
  }

  // Beyond it an eigenvalue would displace one of the first `count`.
  double radius(std::uint32_t count) const {
    const double modulus = std::abs(values_[order_.at(count - 1)]);
    return modulus + 2 * tie(modulus);
  }

  bool is_settled(std::uint32_t count) const {
    if (!entering_among(count).empty()) return false;
    std::vector<Complex> roots = search_.discarded;
    roots.insert(roots.end(), active_.values.begin(), active_.values.end());
    if (!is_large_outside(roots, radius(count), search_.level)) return false;
    // Until a restart, the shakes at the search's end see all that roundings may have done.
    return search_.discarded.empty() || !may_have_lost(count);
  }

  // Whether roundings may have taken from the start an eigenvalue that would displace one of the
  // first `count`.
  bool may_have_lost(std::uint32_t count) const {
    const double circle = radius(count);
    return log_gain_of_roundings(search_.projection.part(locked_, locked_, size_, size_),
                                 search_.discarded, search_.restart, circle,
                                 kTiesOfOwnRoot * tie(circle)) >
           -std::log(kPlacesOfShake * 0x1p-53 * search_.scale);
  }

  // A root beyond the radius may have wiped out the very eigenvalue that is to be excluded.
  bool has_discarded_too_much() const {
    return std::ranges::any_of(search_.discarded, [most = radius(wanted())](Complex root) {
      return std::abs(root) >= most;
    });
  }

  void give_up_on_slow_ones() {
    for (auto count = std::min<std::uint32_t>(wanted(), order_.size()); count > 0; --count) {
      const Places entering = entering_among(count);
      if (Schur front = active_; entering.empty() || converged(front, entering) > 0) {
        search_.given_up = goal_.eigenvalues - count;
        return;
      }
    }
  }

  // The projection on the locked vectors and the first `count` of `front`.
  Matrix projection_on(const Schur& front, std::uint32_t count) const {
    const Matrix& old = search_.projection;
    Matrix projection{old.rows, old.columns};
    projection.put(0, 0, old.part(0, 0, locked_, locked_));
    projection.put(0, locked_,
                   old.part(0, locked_, locked_, size_) * front.vectors.part(0, 0, size_, count));
    projection.put(locked_, locked_, front.triangle.part(0, 0, count, count));
    return projection;
  }

  // Locked vectors that are no longer among the wanted are let go.
  Rotation lock(const Schur& front, std::uint32_t count) {
    const std::uint32_t all = locked_ + count;
    Schur joint(projection_on(front, count).part(0, 0, all, all), goal_.is_real);
    Places best = ranked(joint.values, 0);
    best.resize(std::min(all, wanted()));
    const std::uint32_t kept = joint.bring_forward(best);
    Matrix joining{search_.size, all};
    joining.put(0, 0, Matrix::identity(locked_));
    joining.put(locked_, locked_, front.vectors.part(0, 0, size_, count));

    std::ranges::fill(search_.projection.entries, Complex());
    search_.projection.put(0, 0, joint.triangle.part(0, 0, kept, kept));
    search_.size = search_.locked = kept;
    search_.needs_start = true;
    if (kept + 4 > goal_.vectors) return finish(0);  // A swap has failed, and left it no room.
    return {0, joining * joint.vectors.part(0, 0, all, kept), /*keeps_next=*/false};
  }

  Rotation shrink(std::size_t entering) {
    Places best;
    for (const std::uint32_t place : ranked(active_.values, 0)) {
      if (best.size() >= std::min<std::size_t>((size_ + entering) / 2, size_ - 2)) break;
      for (const std::uint32_t one : {place, active_.partner(place)}) {
        if (std::ranges::count(best, one) == 0) best.push_back(one);
      }
    }
    const std::uint32_t count = active_.bring_forward(best);
    if (count == size_) return lock(active_, 0);  // A swap has failed.
    const double start_norm = std::sqrt(static_cast<double>(goal_.dimension) / 3);  // About.
    search_.restart = {count, search_.level - std::log(start_norm / kLeastOverlap)};
    search_.projection = projection_on(active_, count);
    search_.size = locked_ + count;
    for (std::uint32_t i = 0; i < count; ++i)
      search_.projection(search_.size, locked_ + i) = norm_ * active_.vectors(size_ - 1, i);
    search_.discarded.insert(search_.discarded.end(), active_.values.begin() + count,
                             active_.values.end());
    return {locked_, active_.vectors.part(0, 0, size_, count)};
  }

  Rotation finish(std::uint32_t settled) {
    search_.is_finished = true;
    search_.settled = settled;
    return {search_.size};
  }

  Search& search_;
  const Goal& goal_;
  const double norm_;
  const std::uint32_t locked_, size_;  // The second counts the active vectors.
  Schur active_;
  std::vector<Complex> values_;  // The locked, and then the active.
  Places order_;                 // Of those.
};

}  // namespace

double tie_at(double modulus, const Goal& goal, double scale) {
  return std::max({kTie * tolerance_of(goal) * modulus, kLeastTie * scale, 0x1p-500});
}

void Search::start(double norm) {
  HARROW_CHECK(needs_start && size == locked);
  needs_start = false;
  discarded.clear();
  restart = {};
  // A start that has vanished shows nothing.
  level = norm > 0 ? std::log(norm / kLeastOverlap) : INFINITY;
}

std::vector<double> Search::radii(std::span<const Complex> ritz_values,
                                  const Dither& dither) const {
  std::vector<double> most(ritz_values.size(), 0x1p-53 * scale);
  for (std::uint64_t shake = 0; shake < kShakes; ++shake) {
    std::vector<Complex> shaken = shaken_values(whole_projection(*this), scale, dither.at(shake));
    for (std::size_t i = 0; const Complex value : ritz_values) {
      most[i] = std::max(most[i], std::abs(*nearest_to(value, shaken) - value) / kPlacesOfShake);
      ++i;
    }
  }
  return most;
}

std::vector<double> Search::doubts(const Goal& goal, double atol, const Dither& dither) const {
  if (settled == 0) return std::vector<double>(values.size());
  const Schur form(whole_projection(*this), /*is_real=*/false);
  std::vector<Disc> discs = discs_of(*this, form, dither);
  for (Disc& disc : std::span(discs).first(settled)) {
    const double modulus = std::abs(disc.value);
    const double allowed = std::max(goal.tolerance * modulus, atol);
    disc.width = width_of_cluster(form, disc.value,
                                  {.error = residual_at(modulus, goal, scale),
                                   .shake = kPlacesOfShake * 0x1p-53 * scale,
                                   .tie = tie_at(modulus, goal, scale),
                                   .tolerance = std::min(allowed, kLoosestTolerance * modulus)});
  }
  std::vector<double> found = doubts_of_places(discs, settled, ties_of(goal, atol, scale));
  const std::vector<double> lifts = rises(*this, form, dither);
  for (std::uint32_t i = 0; i < settled; ++i)
    found[i] = std::max({found[i], discs[i].width, lifts[i]});
  found.resize(values.size());
  return found;
}

Rotation Search::advance(const Goal& goal, std::span<const Complex> overlaps, double norm) {
  HARROW_CHECK(!needs_start && !is_finished && size < goal.vectors && overlaps.size() == size + 1);
  if (products++ == 0) {
    projection = {goal.vectors + 1, goal.vectors};
    values.resize(goal.eigenvalues);
  }
  double whole = norm;
  for (std::uint32_t i = 0; i <= size; ++i) {
    projection(i, size) = overlaps[i];
    whole = std::hypot(whole, std::abs(overlaps[i]));
  }
  HARROW_CHECK(std::isfinite(whole));
  projection(size + 1, size) = norm;
  ++size;
  scale = std::max(scale, whole);
  level += std::log(norm);
  return Step(*this, goal, norm).decide();
}

}  // namespace harrow::krylov
