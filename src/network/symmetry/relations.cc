#include "network/symmetry/relations.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace harrow::symmetry {
namespace {

std::int32_t narrowed(std::int64_t number) {
  if (std::abs(number) > INT32_MAX) throw Relations::TooHard{};
  return static_cast<std::int32_t>(number);
}

}  // namespace

Unknown Relations::add_unknowns(std::size_t count) {
  entries_.resize(entries_.size() + count);
  return entries_.size() - count;
}

void Relations::require_zero(const Sum& sum) {
  if (in_generators(sum).empty()) return;
  reduce(expanded_);
  while (!pending_.empty()) {
    in_generators(pending_.back());
    pending_.pop_back();
    if (!expanded_.empty()) reduce(expanded_);
  }
}

std::vector<Term> Relations::generators() const {
  std::vector<Term> found;
  for (Unknown unknown = 0; unknown < entries_.size(); ++unknown) {
    if (!is_defined(unknown)) found.push_back({unknown, entries_[unknown].order});
  }
  return found;
}

const Sum& Relations::in_generators(const Sum& sum) {
  for (const Term& term : sum) flatten(term.unknown);
  expand(sum);
  return expanded_;
}

// Rewrites its definition in generators. Chains of definitions can be too long for recursion.
void Relations::flatten(Unknown unknown) {
  for (stack_.assign(1, unknown); !stack_.empty();) {
    const Unknown top = stack_.back();
    const Sum& definition = entries_[top].definition;
    const auto defined = [this](const Term& term) { return is_defined(term.unknown); };
    const auto deep = std::ranges::find_if(definition, [&](const Term& term) {
      return std::ranges::any_of(entries_[term.unknown].definition, defined);
    });
    if (deep != definition.end()) {
      stack_.push_back(deep->unknown);
      continue;
    }
    if (std::ranges::any_of(definition, defined)) {
      expand(definition);
      define(top, expanded_);
    }
    stack_.pop_back();
  }
}

// Into `expanded_`. The definitions of its unknowns must be in generators.
void Relations::expand(const Sum& sum) {
  expanded_.clear();
  const auto add = [&](Unknown unknown, std::int64_t times) {
    if (--work_left_ < 0) throw TooHard{};
    auto place = std::ranges::lower_bound(expanded_, unknown, {}, &Term::unknown);
    if (place == expanded_.end() || place->unknown != unknown) {
      place = expanded_.insert(place, Term{unknown, 0});
    }
    const std::int32_t order = entries_[unknown].order;
    times += place->times;
    place->times = narrowed(order == 0 ? times : times % order);
  };
  for (const Term& term : sum) {
    const Entry& entry = entries_[term.unknown];
    if (entry.order != kDefined) add(term.unknown, term.times);
    for (const Term& inner : entry.definition) {
      add(inner.unknown, std::int64_t{term.times} * inner.times);
    }
  }
  expanded_.erase(std::ranges::remove(expanded_, 0, &Term::times).begin(), expanded_.end());
}

// What its order said must then hold of its definition.
void Relations::define(Unknown unknown, const Sum& definition) {
  Entry& entry = entries_[unknown];
  const auto on_heap = [](const Sum& sum) {
    return sum.size() > Sum::static_capacity ? std::ssize(sum) : 0;
  };
  memory_left_ -= on_heap(definition) - on_heap(entry.definition);
  if (memory_left_ < 0) throw TooHard{};
  if (entry.order > kDefined) pending_.push_back({Term{unknown, entry.order}});
  entry.definition = definition;
  entry.order = kDefined;
}

// One step of Euclid's algorithm. The newest unknown goes first, since the fewest depend on it.
void Relations::reduce(const Sum& sum) {
  const Term pivot = std::ranges::min(sum, {}, [this](const Term& term) {
    return std::tuple(std::abs(term.times), entries_[term.unknown].order != 0, ~term.unknown);
  });
  if (sum.size() == 1) {
    std::int32_t& order = entries_[pivot.unknown].order;
    order = std::gcd(order, pivot.times);  // An order of 1 defines it as zero.
    return;
  }
  Sum definition;
  for (const Term& term : sum) {
    if (term.unknown != pivot.unknown)
      definition.push_back({term.unknown, -(term.times / pivot.times)});
  }
  if (std::abs(pivot.times) == 1) return define(pivot.unknown, definition);
  definition.push_back({add_unknowns(1), 1});
  define(pivot.unknown, definition);
  pending_.push_back(sum);
}

}  // namespace harrow::symmetry
