#include "execute/sum_room.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/error.h"
#include "execute/samples/records.h"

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

// The smallest of the disks that would hold a file's copies, if it had the largest ones.
double room_of_last_holder(const SumDisks& disks) {
  std::vector<Bytes> room = disks.room;
  std::ranges::sort(room, std::greater());
  return room[disks.copies - 1];
}

struct Sums {
  double total = 0;  // Of one copy of each.
  double largest = 0;
  double result = 0;
  std::uint32_t runs = 0;
};

Sums sums_of(const Plan& plan, std::uint32_t runs) {
  if (plan.has_whole_samples()) runs = 1;
  Sums sums{.result = 1.0 * result_file_size(plan), .runs = runs};
  for (std::uint64_t task = 0; task < plan.tasks_per_run(); ++task) {
    const double size = task_sum_size(plan, task);
    sums.total += runs * size;
    sums.largest = std::max(sums.largest, size);
  }
  return sums;
}

double even_share(const Sums& sums, const SumDisks& disks) {
  return share_of_largest(disks.copies * sums.total, sums.largest, disks.room);
}

struct Needs {
  double of_adder = 0;    // The disk on which the sums are added up.
  double of_holders = 0;  // Each of those that get a copy of the result.

  // Not above zero if they fit.
  double excess(const SumDisks& disks) const {
    return std::max(of_adder - std::ranges::max(disks.room),
                    of_holders - room_of_last_holder(disks));
  }
};

// Copies go to any disk with room, so the largest ones may happen to get none. At worst each of the
// smaller disks gets just so many that it cannot take the result, and the last holder gets the
// rest.
double sums_on_last_holder(const Sums& sums, const SumDisks& disks) {
  std::vector<Bytes> smaller = disks.room;
  std::ranges::sort(smaller);
  smaller.resize(smaller.size() - disks.copies);
  double rest = disks.copies * sums.total;
  for (const Bytes room : smaller) {
    if (room < sums.result) continue;
    rest -= (std::floor((room - sums.result) / sums.largest) + 1) * sums.largest;
  }
  return std::clamp(rest, 0.0, sums.total);
}

Needs needs_of(const Sums& sums, const SumDisks& disks) {
  // The total, the result, and the result of a later run to compare with it.
  const double results = (sums.runs > 1 ? 3 : 2) * sums.result;
  if (disks.room.size() == 1) return {.of_adder = results + sums.total};
  // A disk takes at most one copy of each sum.
  return {.of_adder = results + sums.largest + std::min(even_share(sums, disks), sums.total),
          .of_holders = sums.result + sums_on_last_holder(sums, disks)};
}

double excess_on(const Sums& sums, const SumDisks& disks) {
  return needs_of(sums, disks).excess(disks);
}

SumDisks with_absent_back(SumDisks disks) {
  disks.room.insert(disks.room.end(), disks.absent.begin(), disks.absent.end());
  return disks;
}

// The copies of a file allow for the loss of all but one of its holders, and so does this.
SumDisks after_failures(SumDisks disks) {
  std::ranges::sort(disks.room);
  disks.room.resize(std::max(disks.room.size() - (disks.copies - 1), disks.copies));
  return disks;
}

[[noreturn]] void refuse(double result_bytes, const Needs& needs, const SumDisks& disks) {
  if (needs.of_adder > std::ranges::max(disks.room)) {
    throw Refused(
        "the result would take {}, and at least {} of one disk while it is added up from its sums, "
        "but {} has {}; leave fewer indices open, or {}",
        format_bytes(result_bytes), format_bytes(needs.of_adder), disks.name,
        format_bytes(std::ranges::max(disks.room)), disks.remedy);
  }
  throw Refused(
      "the result would take {}, and it is kept in {} copies, which with its sums need at least {} "
      "of each of {} disks, but the smallest of the {} largest has {}; leave fewer indices open, "
      "or {}",
      format_bytes(result_bytes), disks.copies, format_bytes(needs.of_holders), disks.copies,
      disks.copies, format_bytes(room_of_last_holder(disks)), disks.remedy);
}

}  // namespace

void require_room_for_result(const Network& network, const SumDisks& disks) {
  const SumDisks all = with_absent_back(disks);
  const Needs needs{.of_adder = 2 * result_size(network), .of_holders = result_size(network)};
  if (needs.excess(all) > 0) refuse(result_size(network), needs, all);
}

void fit_sums(Plan& plan, std::uint32_t runs, const SumDisks& disks) {
  const SumDisks all = with_absent_back(disks), surviving = after_failures(disks);
  std::optional<Needs> least;
  // Of the lengths that fit all disks, the one that comes closest to fitting those that survive.
  std::optional<std::pair<double, std::uint64_t>> best;
  while (true) {
    const Sums sums = sums_of(plan, runs);
    const Needs needs = needs_of(sums, all);
    if (!least || needs.excess(all) < least->excess(all)) least = needs;
    if (needs.excess(all) <= 0) {
      const std::pair choice(excess_on(sums, surviving), plan.slices_per_range);
      if (choice.first <= 0) return;
      best = std::min(best.value_or(choice), choice);
    }
    if (plan.ranges() == 1) break;
    plan.slices_per_range = std::min(2 * plan.slices_per_range, plan.slices);
  }
  if (!best) refuse(result_size(plan.network), *least, all);
  plan.slices_per_range = best->second;
}

void require_room_for_sums(const Plan& plan, std::uint32_t runs, const SumDisks& disks) {
  const SumDisks all = with_absent_back(disks);
  const Needs needs = needs_of(sums_of(plan, runs), all);
  if (needs.excess(all) > 0) refuse(result_file_size(plan), needs, all);
}

double share_of_room(const Plan& plan, const SumDisks& disks) {
  const auto part = [](double needed, double room) { return needed / std::max(needed, room); };
  const bool is_checked = plan.checks.goal.verify != false;
  const Sums sums =
      sums_of(plan, is_checked ? std::max<std::size_t>(plan.checks.runs.size(), 1) : 1);
  return std::max(part(needs_of(sums, disks).of_adder, std::ranges::max(disks.room)),
                  part(sums.result + even_share(sums, disks), room_of_last_holder(disks)));
}

std::uint32_t runs_that_fit(const Plan& plan, std::uint32_t least, std::uint32_t most,
                            const SumDisks& disks) {
  // A job that must wait for absent disks anyway may as well count on them.
  const bool waits = excess_on(sums_of(plan, least), disks) > 0;
  const SumDisks counted = waits ? with_absent_back(disks) : disks;
  while (most > least && excess_on(sums_of(plan, most), counted) > 0) --most;
  return most;
}

}  // namespace harrow
