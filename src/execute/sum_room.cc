#include "execute/sum_room.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "execute/sum_file.h"

namespace harrow {
namespace {

// Sizes are doubles here, since a network with many open indices may ask for more than 2^64 bytes.
double result_size(const Network& network) {
  double bytes = size_of(network.element);
  for (const IndexId index : network.output) bytes *= network.sizes[index];
  return bytes;
}

// What the largest disk gets of `bytes`, in files of one size that are spread evenly over the disks
// until each is full.
double share_of_largest(double bytes, double file, std::vector<Bytes> room) {
  std::ranges::sort(room);
  double files = std::ceil(bytes / file);
  for (std::size_t disk = 0; disk + 1 < room.size(); ++disk) {
    files -= std::floor(std::min(files / (room.size() - disk), room[disk] / file));
  }
  return files * file;
}

// Of the disk on which the sums are added up.
double room_needed(const Plan& plan, std::uint32_t runs, const SumDisks& disks) {
  double sums = 0, largest_sum = 0;
  for (std::uint64_t range = 0; range < plan.ranges(); ++range) {
    const double size = sum_file_size(plan, plan.range(range));
    sums += runs * size;
    largest_sum = std::max(largest_sum, size);
  }
  // The total, the result, and the result of a later run to compare with it.
  const double results = (runs > 1 ? 3.0 : 2.0) * sum_file_size(plan, {0, plan.slices});
  if (disks.room.size() == 1) return results + sums;
  return results + largest_sum + share_of_largest(disks.copies * sums, largest_sum, disks.room);
}

[[noreturn]] void refuse(const Network& network, double needed, const SumDisks& disks) {
  throw Refused(
      "the result would take {}, and at least {} of one disk while it is added up from its sums, "
      "but {} has {}; leave fewer indices open, or {}",
      format_bytes(result_size(network)), format_bytes(needed), disks.name,
      format_bytes(std::ranges::max(disks.room)), disks.remedy);
}

}  // namespace

void require_room_for_result(const Network& network, const SumDisks& disks) {
  const double needed = 2 * result_size(network);
  if (needed > std::ranges::max(disks.room)) refuse(network, needed, disks);
}

void fit_sums(Plan& plan, std::uint32_t runs, const SumDisks& disks) {
  double least = INFINITY;
  while (true) {
    least = std::min(least, room_needed(plan, runs, disks));
    if (least <= std::ranges::max(disks.room)) return;
    if (plan.ranges() == 1) refuse(plan.network, least, disks);
    plan.slices_per_range = std::min(2 * plan.slices_per_range, plan.slices);
  }
}

double share_of_room(const Plan& plan, const SumDisks& disks) {
  const double needed = room_needed(plan, std::max<std::size_t>(plan.checks.runs.size(), 1), disks);
  return needed / std::max<double>(needed, std::ranges::max(disks.room));
}

std::uint32_t runs_that_fit(const Plan& plan, std::uint32_t most, const SumDisks& disks) {
  while (most > 0 && room_needed(plan, most, disks) > std::ranges::max(disks.room)) --most;
  return most;
}

}  // namespace harrow
