// One member's part of a Load: reads a leaf into a value, and gives it its exponent. Here alone are
// values perturbed for the checks on rounding, alike on any gang.
#pragma once

#include <optional>

#include "execute/accuracy/gauge.h"
#include "execute/accuracy/perturbation.h"
#include "execute/array_map.h"
#include "execute/context.h"
#include "execute/operations/leaf_cache.h"
#include "network/samples.h"

namespace harrow {

class Loader {
 public:
  Loader(Context& context, const LeafFile& leaf_file);

  void load(const Load& load, std::uint64_t slice, std::uint32_t run, std::uint64_t sample);

  // Null unless the run has one.
  const Gauge* gauge(std::uint32_t run) {
    if (!has_gauge(context_.plan, run)) return nullptr;
    if (!gauge_) gauge_.emplace(context_.plan);
    return &*gauge_;
  }

  void forget_leaves() {
    cache_.clear();
    reader_.forget();
  }

 private:
  void read(const Load& load, const ArrayMap& map, std::uint64_t slice, std::uint32_t run);
  GaugeWalk gauge_of(const Load& load, std::uint32_t run, std::uint64_t slice, std::uint64_t block);
  void set_magnitude(Part& part, std::uint64_t elements, std::uint32_t run, const LeafPlace& place,
                     GaugeWalk gauge) const;

  Context& context_;
  SampleReader reader_;
  LeafCache cache_;
  std::optional<Gauge> gauge_;  // From the first run that has one.
  std::uint32_t cached_run_ = 0;
  std::uint64_t sample_ = 0;
};

}  // namespace harrow
