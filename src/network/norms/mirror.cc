#include "network/norms/mirror.h"

#include <algorithm>
#include <deque>

#include "network/norms/fingerprints.h"
#include "network/tunables.h"

namespace harrow::norms {
namespace {

constexpr std::uint32_t kUnknown = UINT32_MAX;

// All that is known before any guess.
struct Clues {
  const Network& network;
  const Holders& holders;
  Fingerprints fingerprints;
  std::vector<bool> open;  // By index.

  // The tensor at the other end of an index that is on two axes.
  TensorId across(IndexId index, TensorId from) const {
    return holders[index][0] == from ? holders[index][1] : holders[index][0];
  }

  // Indices on many tensors say little about which are neighbours, and are left out.
  std::vector<TensorId> neighbours(TensorId tensor) const {
    std::vector<TensorId> found;
    for (const IndexId index : network.inputs[tensor]) {
      if (holders[index].size() > kMostNeighbourHolders) continue;
      found.insert(found.end(), holders[index].begin(), holders[index].end());
    }
    return found;
  }

  // 2 for one tensor or for neighbours, 1 if they have a neighbour in common, and otherwise 0.
  int closeness(TensorId first, TensorId second) const {
    const std::vector<TensorId> near_first = neighbours(first), near_second = neighbours(second);
    if (std::ranges::count(near_first, second) > 0) return 2;
    return std::ranges::find_first_of(near_first, near_second) != near_first.end();
  }
};

// One attempt, from the guess that two tensors are each other's images.
class Growth {
 public:
  explicit Growth(const Clues& clues)
      : clues_(clues),
        network_(clues.network),
        mirror_{std::vector(network_.inputs.size(), kUnknown),
                std::vector(network_.sizes.size(), kUnknown)} {}

  std::optional<Mirror> from(TensorId ket, TensorId bra) {
    pair_tensors(ket, bra);
    // Doubtful axes wait until all that is certain has been done, which often settles them.
    while (!fresh_.empty() || !doubtful_.empty()) {
      const bool must_guess = fresh_.empty();
      std::deque<TensorId>& queue = must_guess ? doubtful_ : fresh_;
      const TensorId tensor = queue.front();
      queue.pop_front();
      if (!match_axes(tensor, must_guess)) return std::nullopt;
    }
    for (auto* images : {&mirror_.tensors, &mirror_.indices}) {
      for (std::uint32_t item = 0; item < images->size(); ++item) {
        if ((*images)[item] == kUnknown) (*images)[item] = item;
      }
    }
    return maps_graph_onto_itself() ? std::optional(std::move(mirror_)) : std::nullopt;
  }

 private:
  struct Candidate {
    bool values_agree = false;
    int closeness = 0;
    IndexId index = 0;

    auto operator<=>(const Candidate&) const = default;
  };

  void pair_tensors(TensorId first, TensorId second) {
    if (mirror_.tensors[first] == second) return;
    mirror_.tensors[first] = second;
    mirror_.tensors[second] = first;
    if (first != second) fresh_.push_back(first);
  }

  // Returns false if some axis has no possible image.
  bool match_axes(TensorId tensor, bool must_guess) {
    bool doubts = false;
    for (std::size_t axis = 0; axis < network_.inputs[tensor].size(); ++axis) {
      const IndexId index = network_.inputs[tensor][axis];
      if (mirror_.indices[index] != kUnknown) continue;
      std::vector<Candidate> candidates = candidates_for(tensor, axis);
      if (candidates.empty()) return false;
      const bool certain = std::ranges::count(candidates, true, &Candidate::values_agree) == 1;
      if (!certain && !must_guess) {
        doubts = true;
        continue;
      }
      if (!certain) rate_closeness(candidates, index, tensor);
      pair_indices(index, std::ranges::max(candidates).index, tensor);
    }
    if (doubts) doubtful_.push_back(tensor);
    return true;
  }

  std::vector<Candidate> candidates_for(TensorId tensor, std::size_t axis) const {
    const TensorId image = mirror_.tensors[tensor];
    const IndexId index = network_.inputs[tensor][axis];
    std::vector<Candidate> candidates;
    for (std::size_t other = 0; other < network_.inputs[image].size(); ++other) {
      const IndexId candidate = network_.inputs[image][other];
      if (!could_pair(index, candidate, tensor)) continue;
      candidates.push_back(
          {clues_.fingerprints.conjugates(tensor, axis, image, other), 0, candidate});
    }
    return candidates;
  }

  // `index` is on `tensor`, and `other` on its image.
  bool could_pair(IndexId index, IndexId other, TensorId tensor) const {
    if (index == other) return true;
    const std::size_t holders = clues_.holders[index].size();
    if (mirror_.indices[other] != kUnknown || network_.sizes[index] != network_.sizes[other] ||
        clues_.open[index] != clues_.open[other] || holders != clues_.holders[other].size() ||
        holders + clues_.open[index] > 2) {
      return false;
    }
    if (holders == 1) return true;
    const auto [near, far] = ends_beyond(index, other, tensor);
    const std::vector<TensorId>& images = mirror_.tensors;
    return images[near] == far || (images[near] == kUnknown && images[far] == kUnknown);
  }

  void rate_closeness(std::vector<Candidate>& candidates, IndexId index, TensorId tensor) const {
    constexpr int kSettled = 3;
    for (Candidate& candidate : candidates) {
      if (candidate.index == index) {
        candidate.closeness = kSettled;
      } else if (clues_.holders[index].size() == 2) {
        const auto [near, far] = ends_beyond(index, candidate.index, tensor);
        candidate.closeness = mirror_.tensors[near] == far ? kSettled : clues_.closeness(near, far);
      }
    }
  }

  void pair_indices(IndexId index, IndexId other, TensorId tensor) {
    mirror_.indices[index] = other;
    mirror_.indices[other] = index;
    if (index == other || clues_.holders[index].size() == 1) return;
    const auto [near, far] = ends_beyond(index, other, tensor);
    pair_tensors(near, far);
  }

  std::pair<TensorId, TensorId> ends_beyond(IndexId index, IndexId other, TensorId tensor) const {
    return {clues_.across(index, tensor), clues_.across(other, mirror_.tensors[tensor])};
  }

  bool maps_graph_onto_itself() const {
    for (TensorId tensor = 0; tensor < network_.inputs.size(); ++tensor) {
      Indices images = network_.inputs[tensor];
      for (IndexId& index : images) index = mirror_.indices[index];
      if (!std::ranges::is_permutation(images, network_.inputs[mirror_.tensors[tensor]])) {
        return false;
      }
    }
    return true;
  }

  const Clues& clues_;
  const Network& network_;
  Mirror mirror_;
  std::deque<TensorId> fresh_;     // Paired, with axes that have not been looked at.
  std::deque<TensorId> doubtful_;  // Paired, with axes for which several images would do.
};

// The first few that look like conjugates of `tensor`, going outward from it.
std::vector<TensorId> nearest_conjugates(const Clues& clues, TensorId tensor) {
  std::vector<TensorId> reached{tensor}, found;
  std::vector<bool> seen(clues.network.inputs.size());
  seen[tensor] = true;
  for (std::size_t next = 0; next < reached.size() && found.size() < kBrasTried; ++next) {
    if (next > 0 && clues.fingerprints.conjugates(tensor, reached[next])) {
      found.push_back(reached[next]);
    }
    for (const TensorId neighbour : clues.neighbours(reached[next])) {
      if (!seen[neighbour]) reached.push_back(neighbour);
      seen[neighbour] = true;
    }
  }
  return found;
}

// The least is the best.
struct Flaws {
  std::size_t unlike_images = 0;
  // Of all tensors, once each is merged with its image. A lattice of equal tensors may also be
  // mirrored from left to right, which would pair tensors that share no index.
  double elements = 0;

  auto operator<=>(const Flaws&) const = default;
};

Flaws flaws_of(const Mirror& mirror, const Clues& clues) {
  Flaws flaws;
  for (TensorId tensor = 0; tensor < mirror.tensors.size(); ++tensor) {
    const TensorId image = mirror.tensors[tensor];
    flaws.unlike_images += !clues.fingerprints.conjugates(tensor, image);
    if (image < tensor) continue;
    double elements = 1;
    for (const IndexId index : clues.network.inputs[tensor]) {
      const double size = clues.network.sizes[index];
      if (image == tensor) elements *= size;
      if (std::ranges::count(clues.network.inputs[image], index) == 0) elements *= size * size;
    }
    flaws.elements += elements;
  }
  return flaws;
}

}  // namespace

Holders holders_of(const Network& network) {
  Holders holders(network.sizes.size());
  for (TensorId tensor = 0; tensor < network.inputs.size(); ++tensor) {
    for (const IndexId index : network.inputs[tensor]) holders[index].push_back(tensor);
  }
  return holders;
}

std::optional<Mirror> find_mirror(const Network& network, const Holders& holders,
                                  LeafReader& leaves) {
  return find_mirror(network, holders, Fingerprints(network, leaves));
}

std::optional<Mirror> find_mirror(const Network& network, const Holders& holders,
                                  Fingerprints fingerprints) {
  Clues clues{network, holders, std::move(fingerprints), std::vector<bool>(network.sizes.size())};
  for (const IndexId index : network.output) clues.open[index] = true;

  // An operator that occurs twice has a conjugate too. But it is its own, which a complex site
  // seldom is, and it mostly has fewer axes.
  std::vector<TensorId> kets = clues.fingerprints.matched_tensors();
  std::ranges::stable_sort(kets, std::greater(), [&](TensorId tensor) {
    return std::pair(!clues.fingerprints.conjugates(tensor, tensor), network.inputs[tensor].size());
  });
  kets.resize(std::min(kets.size(), kKetsTried));

  std::optional<Mirror> best;
  Flaws least;
  for (const TensorId ket : kets) {
    for (const TensorId bra : nearest_conjugates(clues, ket)) {
      std::optional<Mirror> mirror = Growth(clues).from(ket, bra);
      if (!mirror) continue;
      if (const Flaws flaws = flaws_of(*mirror, clues); !best || flaws < least) {
        best = std::move(mirror);
        least = flaws;
      }
    }
    if (best && least.unlike_images == 0) break;
  }
  return best;
}

}  // namespace harrow::norms
