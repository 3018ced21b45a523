#include "tensor/sectors/slices.h"

#include <map>
#include <utility>

#include "base/hang_detection/tick.h"
#include "tensor/sectors/tunables.h"

namespace harrow {
namespace {

// The input's total, and then each step's.
using Totals = std::vector<Charge>;

void for_each_total(auto& shape, auto visit) {
  visit(shape.input.total, shape.sliced);
  for (auto& pass : shape.passes) {
    for (auto& step : pass.steps) visit(step.total, step.sliced);
  }
}

std::map<Totals, double> variants_of(const ChargeTable& charges, const SectorRunShape& shape) {
  Totals unsliced;
  std::map<std::uint32_t, std::size_t> sizes;  // By sliced index.
  for_each_total(shape, [&](Charge total, const SectorLegs& sliced) {
    unsliced.push_back(total);
    for (const SectorLeg leg : sliced) sizes[leg.index] = charges.bases[leg.basis].size();
  });
  std::map<Totals, double> variants{{unsliced, 1}};
  for (const auto& [index, size] : sizes) {
    for (const auto& [earlier, share] : std::exchange(variants, {})) {
      hang_detection::tick();
      for (std::size_t value = 0; value < size; ++value) {
        Totals totals = earlier;
        Charge* total = totals.data();
        for_each_total(shape, [&, fixed = index](Charge, const SectorLegs& sliced) {
          for (const SectorLeg leg : sliced) {
            if (leg.index == fixed)
              *total = charges.group.subtract(*total, charges.bases[leg.basis][value]);
          }
          ++total;
        });
        variants[std::move(totals)] += share / static_cast<double>(size);
        if (variants.size() > sectors::kMostVariants) throw TooWideForTiles();
      }
    }
  }
  return variants;
}

}  // namespace

bool varies_by_slice(const SectorRunShape& shape) {
  return !sliced_after(shape).empty();
}

SectorLegs sliced_after(const SectorRunShape& shape) {
  SectorLegs all;
  for_each_total(shape, [&](Charge, const SectorLegs& sliced) {
    all.insert(all.end(), sliced.begin(), sliced.end());
  });
  return all;
}

SectorRunShape in_slice(const ChargeTable& charges, SectorRunShape shape,
                        const std::function<std::uint64_t(std::uint32_t)>& value_of) {
  for_each_total(shape, [&](Charge& total, SectorLegs& sliced) {
    for (const SectorLeg leg : std::exchange(sliced, {})) {
      const Basis& basis = charges.bases[leg.basis];
      total = charges.group.subtract(total, basis[value_of(leg.index) % basis.size()]);
    }
  });
  return shape;
}

void for_each_variant(const ChargeTable& charges, const SectorRunShape& shape,
                      const std::function<void(const SectorRunShape&, double)>& visit) {
  if (!varies_by_slice(shape)) return visit(shape, 1);
  SectorRunShape own = shape;
  for (const auto& [totals, share] : variants_of(charges, shape)) {
    const Charge* next = totals.data();
    for_each_total(own, [&](Charge& total, SectorLegs& sliced) {
      total = *next++;
      sliced.clear();
    });
    visit(own, share);
  }
}

std::uint64_t most_stored(const ChargeTable& charges, const SectorTensor& tensor,
                          const SectorLegs& sliced, const Cut& blocks,
                          const std::optional<Cut>& pieces) {
  std::uint64_t most = 0;
  for_each_variant(charges, {.input = tensor, .sliced = sliced},
                   [&](const SectorRunShape& own, double) {
                     most = std::max(most, count_stored(charges, own.input, blocks, pieces));
                   });
  return most;
}

}  // namespace harrow
