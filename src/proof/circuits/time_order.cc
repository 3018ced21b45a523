#include "proof/circuits/time_order.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

#include "base/confinement.h"
#include "base/hang_detection/tick.h"
#include "proof/circuits/tunables.h"
#include "tensor/correction/operator_norm.h"

namespace harrow::proof {
namespace {

using Edges = std::vector<std::vector<std::uint32_t>>;  // By node: those that come after it.

// The longest path to each node. None if there is a cycle.
std::optional<std::vector<double>> depths_in(const Edges& edges) {
  std::vector<std::uint32_t> waits(edges.size()), ready;
  for (const auto& later : edges) {
    for (const std::uint32_t node : later) ++waits[node];
  }
  for (std::uint32_t node = 0; node < edges.size(); ++node) {
    if (waits[node] == 0) ready.push_back(node);
  }
  std::vector<double> depths(edges.size());
  for (std::size_t done = 0; done < ready.size(); ++done) {
    const std::uint32_t node = ready[done];
    for (const std::uint32_t next : edges[node]) {
      depths[next] = std::max(depths[next], depths[node] + 1);
      if (--waits[next] == 0) ready.push_back(next);
    }
  }
  if (ready.size() < edges.size()) return std::nullopt;
  return depths;
}

// Sets of indices whose directions are tied to each other.
class Directions {
 public:
  struct Tie {
    IndexId root = 0;
    bool reversed = false;
  };

  explicit Directions(std::size_t indices) : ties_(indices), sizes_(indices, 1) {
    for (IndexId index = 0; index < indices; ++index) ties_[index].root = index;
  }

  Tie of(IndexId index) const {
    Tie tie{index};
    for (; ties_[tie.root].root != tie.root; tie.root = ties_[tie.root].root)
      tie.reversed ^= ties_[tie.root].reversed;
    return tie;
  }

  // An earlier tie prevails.
  void tie(IndexId first, IndexId second, bool opposite) {
    Tie major = of(first), minor = of(second);
    if (major.root == minor.root) return;
    if (sizes_[major.root] < sizes_[minor.root]) std::swap(major, minor);
    ties_[minor.root] = {major.root, (major.reversed != minor.reversed) != opposite};
    sizes_[major.root] += sizes_[minor.root];
  }

 private:
  std::vector<Tie> ties_;
  std::vector<std::size_t> sizes_;
};

// A tensor, with its repeated indices taken along their diagonals.
struct Gate {
  struct Leg {
    IndexId index = 0;
    std::size_t size = 0, stride = 0;
    bool is_second_end = false;  // Unless the index is reversed, it is consumed there.
  };

  // `produced` has a bit for each end.
  double gain(unsigned produced) const {
    std::vector<Leg> sides[2];
    for (std::size_t end = 0; end < ends.size(); ++end)
      sides[produced >> end & 1].push_back(ends[end]);
    const std::vector<std::size_t> rows = offsets(sides[1]), columns = offsets(sides[0]);
    std::vector<Complex> matrix;
    double most = 0;
    for (const std::size_t start : offsets(reads)) {
      matrix.clear();
      for (const std::size_t row : rows) {
        for (const std::size_t column : columns) matrix.push_back(entries[start + row + column]);
      }
      most = std::max(most, operator_norm_bound(matrix, columns.size()));
    }
    return most;
  }

  // The same gate, if it only reads those of its ends that have a bit here.
  Gate reading(unsigned read) const {
    Gate gate{{}, reads, entries, exp2};
    for (std::size_t end = 0; end < ends.size(); ++end)
      (read >> end & 1 ? gate.reads : gate.ends).push_back(ends[end]);
    return gate;
  }

  // The least sets of these ends that it could read, and then have a gain of at most 1.
  std::vector<unsigned> ways_to_read(unsigned among) const {
    if (among == 0) return {0};
    if (ends.size() > kMostEndsOfHiddenReader) return {};
    std::vector<unsigned> ways;
    for (unsigned read = 0; read <= among; ++read) {
      heed_confinement();
      const auto is_within = [&](unsigned way) { return (way & ~read) == 0; };
      if ((read & ~among) != 0 || std::ranges::any_of(ways, is_within)) continue;
      const Gate gate = reading(read);
      // The last end may as well be consumed.
      for (unsigned produced = 0; 2 * produced < 1u << gate.ends.size(); ++produced) {
        if (std::ldexp(gate.gain(produced), exp2) > kAsGoodGain) continue;
        ways.push_back(read);
        break;
      }
    }
    return ways;
  }

  double rms() const {
    double squares = 0, count = 0;
    const std::vector<std::size_t> within = offsets(ends);
    for (const std::size_t start : offsets(reads)) {
      for (const std::size_t offset : within)
        squares += std::norm(entries[start + offset]), ++count;
    }
    return std::sqrt(squares / count);
  }

  static std::vector<std::size_t> offsets(const std::vector<Leg>& legs) {
    std::vector<std::size_t> all{0};
    for (const Leg& leg : legs) {
      const std::size_t before = all.size();
      for (std::size_t i = before; i < before * leg.size; ++i)
        all.push_back(all[i - before] + leg.stride);
    }
    return all;
  }

  std::vector<Leg> ends, reads;
  std::vector<Complex> entries;  // The largest part is about 1.
  int exp2 = 0;
};

class Search {
 public:
  explicit Search(const Network& network)
      : network_(network), ends_(network.sizes.size()), directions_(network.sizes.size()) {}

  std::optional<TimeOrder> run(const ReadTensor& read) {
    if (!find_legs()) return std::nullopt;
    for (std::uint32_t tensor = 0; tensor < gates_.size(); ++tensor) {
      hang_detection::tick();
      if (!take_entries(gates_[tensor], read(tensor))) return std::nullopt;
    }
    if (!find_hidden_readers() || !pair_ends()) return std::nullopt;
    for (const Gate& gate : gates_) tie_ends(gate);
    tie_lines();
    return verified_order();
  }

 private:
  bool find_legs() {
    for (const Indices& axes : network_.inputs) {
      if (count_elements(network_, axes) > kMostGateElements) return false;
      const auto tensor = static_cast<std::uint32_t>(gates_.size());
      Gate& gate = gates_.emplace_back();
      std::map<IndexId, Gate::Leg> legs;
      for (std::size_t axis = axes.size(), stride = 1; axis-- > 0;) {
        Gate::Leg& leg = legs[axes[axis]];
        leg = {axes[axis], network_.sizes[axes[axis]], leg.stride + stride};
        stride *= leg.size;
      }
      for (auto& [index, leg] : legs) {
        if (leg.size == 1) continue;
        const bool is_end = std::ranges::count(axes, index) == 1;
        (is_end ? gate.ends : gate.reads).push_back(leg);
        if (is_end) ends_[index].push_back(tensor);
      }
      if (gate.ends.size() > kMostGateEnds) return false;
    }
    for (const IndexId index : network_.output) ends_[index].push_back(TimeOrder::kOutside);
    for (IndexId index = 0; index < ends_.size(); ++index) {
      if (network_.sizes[index] > 1 && ends_[index].size() < 2) return false;
    }
    return true;
  }

  // A network may come with its diagonal gates joined, so that an index lies once on many tensors.
  // A gate is then taken to read as few indices as leave it a gain of 1. A CNOT could read any one
  // of its three, and waits until the other tensors on them have been settled.
  bool find_hidden_readers() {
    std::map<std::uint32_t, std::vector<unsigned>> choices;                   // By gate.
    std::vector<std::size_t> settled(ends_.size()), unsettled(ends_.size());  // Ends, by index.
    for (const IndexId index : network_.output) ++settled[index];
    for (std::uint32_t tensor = 0; tensor < gates_.size(); ++tensor) {
      const Gate& gate = gates_[tensor];
      unsigned shared = 0;
      for (std::size_t end = 0; end < gate.ends.size(); ++end) {
        ++unsettled[gate.ends[end].index];
        if (ends_[gate.ends[end].index].size() > 2) shared |= 1u << end;
      }
      choices[tensor] = gate.ways_to_read(shared);
      if (choices[tensor].empty()) return false;
    }
    bool is_stuck = false;
    for (std::size_t round = 0; !choices.empty(); ++round) {
      if (round > kMostRoundsOfReaders) return false;
      heed_confinement();
      const std::size_t before = choices.size();
      for (auto entry = choices.begin(); entry != choices.end();) {
        Gate& gate = gates_[entry->first];
        std::vector<unsigned>& ways = entry->second;
        for (std::size_t end = 0; end < gate.ends.size(); ++end) {
          const IndexId index = gate.ends[end].index;
          std::erase_if(ways, [&](unsigned read) {
            return read >> end & 1 ? settled[index] + unsettled[index] <= 2 : settled[index] >= 2;
          });
        }
        if (ways.empty()) return false;
        if (ways.size() > 1 && !std::exchange(is_stuck, false)) {
          ++entry;
          continue;
        }
        for (const Gate::Leg& end : gate.ends) --unsettled[end.index];
        gate = gate.reading(ways.front());
        for (const Gate::Leg& end : gate.ends) ++settled[end.index];
        entry = choices.erase(entry);
      }
      is_stuck = choices.size() == before;
    }
    return true;
  }

  bool pair_ends() {
    for (auto& ends : ends_) ends.clear();
    for (std::uint32_t tensor = 0; tensor < gates_.size(); ++tensor) {
      for (Gate::Leg& end : gates_[tensor].ends) {
        end.is_second_end = !ends_[end.index].empty();
        ends_[end.index].push_back(tensor);
      }
    }
    for (const IndexId index : network_.output) ends_[index].push_back(TimeOrder::kOutside);
    for (IndexId index = 0; index < ends_.size(); ++index) {
      if (network_.sizes[index] > 1 && ends_[index].size() != 2) return false;
    }
    return true;
  }

  static bool take_entries(Gate& gate, std::vector<Complex> entries) {
    double largest = 0;
    for (const Complex entry : entries)
      largest = std::max({largest, std::abs(entry.real()), std::abs(entry.imag())});
    if (largest == 0) return false;
    gate.exp2 = std::ilogb(largest);
    for (Complex& entry : entries)
      entry = {std::ldexp(entry.real(), -gate.exp2), std::ldexp(entry.imag(), -gate.exp2)};
    gate.entries = std::move(entries);
    return gate.rms() > 0;
  }

  // Two ends are tied if they lie alike in each division with the least gain. A gate such as iSWAP
  // is unitary in space too, and so ties its ends only in pairs.
  void tie_ends(const Gate& gate) {
    heed_confinement();
    hang_detection::tick();
    const std::size_t ends = gate.ends.size();
    if (ends < 2) return;
    std::vector<double> gains(std::size_t{1} << (ends - 1));
    for (unsigned produced = 0; produced < gains.size(); ++produced)
      gains[produced] = gate.gain(produced);
    const double least = std::ranges::min(gains);
    for (std::size_t a = 0; a < ends; ++a) {
      for (std::size_t b = 0; b < a; ++b) {
        bool seen[2] = {};
        for (unsigned produced = 0; produced < gains.size(); ++produced) {
          if (gains[produced] <= least * kAsGoodGain)
            seen[(produced >> a ^ produced >> b) & 1] = true;
        }
        if (seen[0] && seen[1]) continue;
        const Gate::Leg &one = gate.ends[a], &other = gate.ends[b];
        directions_.tie(one.index, other.index,
                        seen[1] != (one.is_second_end != other.is_second_end));
      }
    }
  }

  bool produces(const Gate::Leg& end) const {
    return end.is_second_end == directions_.of(end.index).reversed;
  }

  // A set of tied indices is a *line*, such as one qubit's wires if all gates between qubits are
  // diagonal. Two lines run the same way if they pass their common gates in the same order.
  void tie_lines() {
    Edges edges(ends_.size());
    for (const Gate& gate : gates_) {
      for (const Gate::Leg& from : gate.ends) {
        for (const Gate::Leg& to : gate.ends) {
          if (!produces(from) && produces(to) && line_of(from.index) == line_of(to.index))
            edges[from.index].push_back(to.index);
        }
      }
    }
    const std::optional<std::vector<double>> depths = depths_in(edges);
    if (!depths) return;
    std::vector<double> lengths(ends_.size());
    for (IndexId index = 0; index < ends_.size(); ++index)
      lengths[line_of(index)] = std::max(lengths[line_of(index)], (*depths)[index]);

    struct Meetings {
      // Lines that meet just once are taken to be both early there, or both late.
      double agreement() const {
        return both - first * second / count + both * kWeightOfOneMeeting;
      }
      double count = 0, first = 0, second = 0, both = 0;
    };
    std::map<std::pair<IndexId, IndexId>, Meetings> pairs;
    for (const Gate& gate : gates_) {
      std::map<IndexId, double> places;  // By line, from its middle.
      const auto place = [&](const Gate::Leg& leg, double shift) {
        const IndexId line = line_of(leg.index);
        places[line] = ((*depths)[leg.index] + shift - lengths[line] / 2) / (lengths[line] + 1);
      };
      for (const Gate::Leg& leg : gate.reads) place(leg, 0);
      for (const Gate::Leg& leg : gate.ends) place(leg, produces(leg) ? -0.5 : 0.5);
      for (const auto& [one, here] : places) {
        for (const auto& [other, there] : places) {
          if (other >= one) break;
          Meetings& sums = pairs[{one, other}];
          sums = {sums.count + 1, sums.first + here, sums.second + there, sums.both + here * there};
        }
      }
    }
    std::vector<std::pair<std::pair<IndexId, IndexId>, Meetings>> ranked(pairs.begin(),
                                                                         pairs.end());
    std::ranges::sort(ranked, {}, [](const auto& pair) {
      return std::pair(-std::abs(pair.second.agreement()), pair.first);
    });
    for (const auto& [lines, meetings] : ranked)
      directions_.tie(lines.first, lines.second, meetings.agreement() < 0);
  }

  IndexId line_of(IndexId index) const { return directions_.of(index).root; }

  std::optional<TimeOrder> verified_order() const {
    TimeOrder order{.wires = std::vector<TimeOrder::Wire>(ends_.size())};
    for (std::uint32_t tensor = 0; tensor < gates_.size(); ++tensor) {
      hang_detection::tick();
      const Gate& gate = gates_[tensor];
      unsigned produced = 0;
      for (std::size_t end = 0; end < gate.ends.size(); ++end) {
        TimeOrder::Wire& wire = order.wires[gate.ends[end].index];
        (produces(gate.ends[end]) ? wire.producer : wire.consumer) = tensor;
        if (produces(gate.ends[end])) produced |= 1u << end;
      }
      for (const Gate::Leg& leg : gate.reads) order.wires[leg.index].readers.push_back(tensor);
      order.log2_gains.push_back(std::log2(gate.gain(produced)) + gate.exp2);
      order.log2_rms.push_back(std::log2(gate.rms()) + gate.exp2);
    }
    Edges edges(gates_.size());
    const auto link = [&](std::uint32_t from, std::uint32_t to) {
      if (from != TimeOrder::kOutside && to != TimeOrder::kOutside) edges[from].push_back(to);
    };
    for (const TimeOrder::Wire& wire : order.wires) {
      link(wire.producer, wire.consumer);
      for (const std::uint32_t reader : wire.readers) {
        link(wire.producer, reader);
        link(reader, wire.consumer);
      }
    }
    if (!depths_in(edges)) return std::nullopt;
    return order;
  }

  const Network& network_;
  std::vector<Gate> gates_;
  std::vector<std::vector<std::uint32_t>> ends_;  // By index.
  Directions directions_;
};

}  // namespace

std::optional<TimeOrder> find_time_order(const Network& network, const ReadTensor& read) {
  return Search(network).run(read);
}

}  // namespace harrow::proof
