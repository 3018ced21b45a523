#include "plan/sectors/choose_order.h"

#include "plan/sectors/tunables.h"

namespace harrow::sectors {

bool is_even(const Schedule& schedule) {
  const double tensors = schedule.sum(&PlannedPass::elements) / schedule.widest();
  return tensors > std::max(kEvenTensors, kEvenShare * schedule.passes.size());
}

std::optional<Schedule> choose_order(const Network& network, const SsaPath& dense_order,
                                     const PlanOptions& options, const Deadline& deadline) {
  std::optional<Schedule> best;
  const auto offer = [&](const SectorOrder& order) {
    std::optional<Schedule> own = schedule_as_asked(network, order, options);
    if (own && (!best || own->work() < best->work())) best = std::move(own);
  };
  const auto is_in_doubt = [&] {
    return !best || options.budget || best->work() > kWorkToTryAllSweeps || !is_even(*best);
  };
  const bool is_norm = !options.symmetry->conjugates.empty();
  const bool has_only_mirror = options.symmetry->charges.group.orders.empty();
  if (options.path) {
    offer({*options.path});
    if (is_norm) offer({*options.path, true});
    return best;
  }
  if (!dense_order.empty()) offer({dense_order});
  const auto is_mirrored = [&] { return best && !best->stem.charges.images.empty(); };
  std::uint64_t sweeps_of_sites = 0;
  const auto offer_sweep = [&](SectorSweep sweep) {
    for (SsaPath& path : sweeps_for_sectors(network, options, sweep, deadline))
      offer({std::move(path), sweep.by_sites});
  };
  const auto sweep_sites = [&] { offer_sweep({true, sweeps_of_sites++, kRepairsOfSweep}); };
  for (std::uint64_t number = 0; number < kSweeps && (number == 0 || is_in_doubt()); ++number) {
    if (is_norm) sweep_sites();
    if (!is_in_doubt() && (number > 0 || is_mirrored())) break;
    if (is_mirrored() && has_only_mirror) continue;
    const std::size_t repairs = is_in_doubt() ? kRepairsOfSweep : 1;
    offer_sweep({false, number, repairs});
  }
  // Only a sweep of whole sites has the mirror, so it mostly wins unless it was drawn badly.
  while (is_norm && options.environments.empty() && best && best->slicing.empty() &&
         !is_mirrored() && best->work() > kWorkToSeekMirror && sweeps_of_sites < kMostSweepsOfSites)
    sweep_sites();
  return best;
}

}  // namespace harrow::sectors
