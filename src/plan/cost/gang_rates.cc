#include "plan/cost/gang_rates.h"

#include <algorithm>
#include <cmath>

#include "plan/memory_bound.h"
#include "plan/tunables.h"
#include "tensor/matrix_product.h"

namespace harrow {
namespace {

// The kernels leave a pass to one thread where more would not pay.
double shared_seconds(double on_one_thread, double passes, unsigned threads) {
  const double waits = passes * kSharedPassTime.count() * std::log2(threads);
  return std::min(on_one_thread, kSharingSlowdown * on_one_thread / threads + waits);
}

}  // namespace

double count_pieces(std::span<const Mode> from, std::span<const Mode> to) {
  double pieces = 1;
  for (Mode mode : from) pieces *= mode.size;
  for (Mode mode : to) {
    if (std::ranges::find(from, mode) == from.end()) pieces *= mode.size;
  }
  return pieces;
}

// Think of a block's number as a fraction, whose digits are its modes. A digit that is replaced
// moves the block by about a third of the cell that the digits before it leave open. It changes
// owner for certain if that is more than a member's range, and in proportion if it is less.
double share_sent(std::span<const Mode> from, std::span<const Mode> to, Rank gang_size) {
  if (from.empty()) return 0;
  if (to.empty()) return gang_size - 1.0;
  double staying = 1;
  std::uint64_t cells = 1;
  bool aligned = true;
  for (std::size_t i = 0; i < std::max(from.size(), to.size()); ++i) {
    if (aligned && cells % gang_size == 0) break;
    const bool in_both = i < from.size() && i < to.size();
    const double size = i < from.size() ? from[i].size : to[i].size;
    aligned = aligned && in_both && from[i].size == to[i].size;
    if (!aligned || from[i] != to[i]) {
      const double members_in_cell = static_cast<double>(gang_size) / cells;
      staying *= 1 - std::min(1 - 1 / size, members_in_cell * (1 - 1 / (size * size)) / 3);
    }
    cells *= static_cast<std::uint64_t>(size);
  }
  return std::min(1 - staying, 1 - 1.0 / gang_size);
}

std::uint64_t blocks_per_message(double block, double part, double blocks) {
  const double in_turn =
      std::clamp(part * blocks / kLeastMessages, kMessageBytes / 2, kMessageBytes);
  return static_cast<std::uint64_t>(
      std::max(std::min({block / part, in_turn / part, blocks}), 1.0));
}

double concurrent_nodes(const ClusterProfile& profile) {
  if (profile.cores == 0) return INFINITY;
  return static_cast<double>(profile.cores) / profile.threads;
}

GangRates::GangRates(const ClusterProfile& profile, ElementType element, Rank gang_size,
                     double gangs)
    : profile_(profile),
      element_size_(size_of(element)),
      gang_size_(gang_size),
      crowding_(std::max(1.0, gang_size * gangs / concurrent_nodes(profile))) {}

double GangRates::turns(double blocks, double at_once) const {
  const double each = blocks / gang_size_ / at_once;
  return std::max(std::ceil(each), each * crowding_);
}

double GangRates::run(const RunCost& cost, double steps, unsigned threads) const {
  const double on_one_thread =
      profile_.threads * (arithmetic(cost.weighted_multiply_adds) + memory(cost.elements_moved));
  const double passes = std::max(1.0, steps / kStepsInPass);
  return shared_seconds(on_one_thread, passes, threads) + run_overhead(steps);
}

double GangRates::arithmetic(double multiply_adds) const {
  return kFlopsPerMultiplyAdd * multiply_adds /
         (profile_.rates.run_flops_per_core * profile_.threads);
}

double GangRates::product(double multiply_adds, unsigned threads) const {
  const double on_one_thread = kFlopsPerMultiplyAdd * multiply_adds / profile_.rates.flops_per_core;
  return shared_seconds(on_one_thread, 1, threads) + run_overhead(1);
}

double GangRates::memory(double elements_moved) const {
  return elements_moved * element_size_ / (profile_.rates.memory_bytes_per_core * profile_.threads);
}

double GangRates::disk(double elements) const {
  return elements * element_size_ / profile_.rates.disk_bytes_per_node;
}

double GangRates::network(double elements, double messages, double busy_links) const {
  const double rate = std::min(profile_.rates.network_bytes_per_node,
                               std::max(1.0, busy_links) * profile_.rates.network_bytes_per_link);
  return elements * element_size_ / rate + messages * kMessageTime.count();
}

double GangRates::run_overhead(double steps) {
  return kRunTime.count() + steps * kRunStepTime.count();
}

double GangRates::meeting() const {
  const double messages = profile_.rates.network_messages_per_node;
  return messages > 0 ? kMeetingsPerExchange * (gang_size_ - 1) / messages : 0;
}

double GangRates::exchange(std::span<const Mode> from, std::span<const Mode> to,
                           double elements) const {
  if (from.empty() || std::ranges::equal(from, to)) return 0;
  const double blocks = count_pieces(from, {});
  const double pieces_per_block = count_pieces(from, to) / blocks;
  const double share = share_sent(from, to, gang_size_);
  const double block = elements / blocks;
  const double parts = to.empty() ? 1 : std::min<double>(pieces_per_block, gang_size_);
  const double links = share * parts;
  const double bytes = block * element_size_;
  const double messages = links / blocks_per_message(bytes, bytes / parts, blocks / gang_size_);
  const double per_block = pieces_per_block * kPieceTime.count() +
                           network(share * block, messages, std::max(links, kLeastBusyLinks));
  return turns(blocks) * per_block + (share > 0 ? kExchangeLatency.count() + meeting() : 0);
}

double GangRates::overlapped(double computing, double traffic, double turns) const {
  return std::max(computing + profile_.rates.network_load * traffic, computing / turns + traffic);
}

// Disks, links and the member's streams all work at once, so the slowest decides.
double GangRates::checkpoint_transfer(double elements) const {
  const double bytes = elements * element_size_;
  const unsigned streams = std::max(count_large_streams(bytes, profile_.threads), 1u);
  const double hardware = std::max(disk(elements), network(elements, 0, gang_size_));
  return std::max(hardware / kCheckpointEfficiency, bytes / (streams * kStreamRate));
}

double GangRates::mark_interval(double elements) const {
  const double held = elements / gang_size_;
  // However fast the disk, a capture may have to be copied to it and then sent, by one thread each.
  const double streaming = 2 * held * element_size_ / kStreamRate;
  return std::max({kMarkInterval.count(), disk(held), streaming});
}

double GangRates::forming() const {
  return (gang_size_ - 1) * kFormingTimePerMember.count();
}

}  // namespace harrow
