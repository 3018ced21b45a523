#include "plan/parts/stretches.h"

#include <algorithm>
#include <cmath>
#include <unordered_map>

#include "base/confinement.h"
#include "plan/layout/stem.h"
#include "plan/layout/tunables.h"
#include "plan/parts/tunables.h"

namespace harrow::parts {
namespace {

using layout::ModeTree;
using layout::TreeId;

double work_of_step(const ModeTree& tree, TreeId id) {
  return tree.step_multiply_adds(id) + kWorkOfElement * tree[id].elements + kWorkOfStep;
}

// A mode is on the running tensor at the places [first, last]. Step i leads from place i to i + 1.
struct Life {
  Mode mode;
  std::size_t first = 0;
  std::size_t last = 0;
};

// The steps from one place to another, with some modes fixed.
struct Attempt {
  std::size_t begin = 0, end = 0;
  std::vector<std::size_t> fixed;  // Numbers of lives.
  std::vector<double> sizes;       // Of one part, by place from `begin`.
  std::vector<double> work;        // Of all parts, by step from `begin`.
  double parts = 1;
  double extra_work = 0;
  double waiting = 0;  // Elements beside the running tensor.
  double peak = 0;

  bool has_fixed(std::size_t life) const { return std::ranges::count(fixed, life) > 0; }
};

class StemSearch {
 public:
  // Each of `nodes` is the main child of the next.
  StemSearch(const ModeTree& tree, std::vector<TreeId> nodes, Room room, double most_extra_work)
      : nodes_(std::move(nodes)),
        room_(room),
        most_extra_work_(most_extra_work),
        summed_by_(nodes_.size()) {
    std::unordered_map<std::uint32_t, std::size_t> life_of;
    const auto add = [&](const Modes& modes, std::size_t place) {
      arisen_before_.push_back(lives_.size());
      for (const Mode mode : modes) {
        life_of[mode.id] = lives_.size();
        lives_.push_back({mode, place, nodes_.size() - 1});
      }
      sizes_.push_back(tree[nodes_[place]].elements);
      last_pin_.push_back(tree.pinned(nodes_[place]) || place == 0 ? place : last_pin_.back());
    };
    add(tree[nodes_[0]].modes, 0);
    for (std::size_t step = 0; step + 1 < nodes_.size(); ++step) {
      const layout::StemStep made = layout::step_to(tree, nodes_[step + 1]);
      for (const Mode mode : made.summed) {
        summed_by_[step].push_back(life_of.at(mode.id));
        lives_[summed_by_[step].back()].last = step;
      }
      add(made.added, step + 1);
      work_.push_back(work_of_step(tree, nodes_[step + 1]));
      operands_before_.push_back(operands_before_.back() + tree[made.operand].elements);
    }
    arisen_before_.push_back(lives_.size());
  }

  // The stretches, and in their `peak` only what this stem holds. None if it cannot be made to fit.
  std::optional<std::vector<Attempt>> run() {
    if (sizes_.front() > room_.gang) return std::nullopt;
    ways_.resize(sizes_.size());
    ways_[0].extra_work = 0;
    std::size_t last_fitting = 0, obstacle = 0;  // No whole phase gets beyond the place before it.
    for (std::size_t place = 1; place < sizes_.size(); ++place) {
      if (sizes_[place] > room_.gang) continue;
      if (is_one_phase({}, last_fitting, place)) {
        ways_[place] = {ways_[last_fitting].extra_work, last_fitting};
      } else {
        obstacle = last_fitting + 1;
      }
      if (is_narrow(place)) try_stretches_to(place, obstacle);
      last_fitting = place;
    }
    if (std::isinf(ways_.back().extra_work)) return std::nullopt;
    std::vector<Attempt> stretches;
    for (std::size_t place = ways_.size() - 1; place > 0; place = ways_[place].from) {
      if (ways_[place].stretch) stretches.push_back(std::move(*ways_[place].stretch));
    }
    return stretches;
  }

  layout::Stretch stretch_of(const Attempt& attempt) const {
    layout::Stretch stretch{nodes_[attempt.begin], nodes_[attempt.end]};
    for (const std::size_t life : attempt.fixed)
      (lives_[life].last < attempt.end ? stretch.summed : stretch.kept)
          .push_back(lives_[life].mode);
    stretch.waiting = attempt.waiting;
    stretch.room = room_.gang;
    return stretch;
  }

 private:
  // The cheapest one to a place.
  struct Way {
    double extra_work = INFINITY;
    std::size_t from = 0;
    std::optional<Attempt> stretch;
  };

  bool is_narrow(std::size_t place) const { return sizes_[place] <= kNarrowShare * room_.gang; }

  bool holds_operands(std::size_t from, std::size_t to) const {
    return operands_before_[to] - operands_before_[from] <= kOperandShareOfNode * room_.node;
  }

  double size_in(const Attempt& attempt, std::size_t place) const {
    return attempt.fixed.empty() ? sizes_[place] : attempt.sizes[place - attempt.begin];
  }

  // Whether the tensors between the two places need never be whole. That takes enough modes that
  // those steps do not sum, to cut the widest into small blocks.
  bool is_one_phase(const Attempt& attempt, std::size_t from, std::size_t to) const {
    if (to == from + 1) return true;
    if (to - from > layout::kMostPhaseSteps || !holds_operands(from, to)) return false;
    double blocks = size_in(attempt, from), widest = 0;
    for (std::size_t step = from; step < to; ++step) {
      widest = std::max(widest, size_in(attempt, step + 1));
      for (const std::size_t life : summed_by_[step]) {
        if (lives_[life].first <= from && !attempt.has_fixed(life))
          blocks /= lives_[life].mode.size;
      }
    }
    return widest <= blocks * kBlockShareOfNode * room_.node;
  }

  void try_stretches_to(std::size_t end, std::size_t obstacle) {
    heed_confinement();
    Way& best = ways_[end];
    std::size_t tried = 0;
    for (std::size_t begin = obstacle; begin-- > last_pin_[end - 1] && tried < kMostBeginnings;) {
      if (end - begin > kMostSteps || !holds_operands(begin, end)) return;
      const double before = ways_[begin].extra_work;
      if (!is_narrow(begin) || std::isinf(before)) continue;
      ++tried;
      const double most = std::min(best.extra_work, most_extra_work_) - before;
      if (std::optional<Attempt> found = fix_until_it_fits(begin, end, most))
        best = {before + found->extra_work, begin, std::move(found)};
    }
  }

  std::optional<Attempt> fix_until_it_fits(std::size_t begin, std::size_t end,
                                           double most_extra_work) const {
    Attempt attempt{.begin = begin,
                    .end = end,
                    .sizes = {sizes_.begin() + begin, sizes_.begin() + end + 1},
                    .work = {work_.begin() + begin, work_.begin() + end}};
    const double work_of_part = kWorkOfReadElement * sizes_[begin] + kWorkOfStep * (end - begin);
    while (const std::optional<std::size_t> life = cheapest_to_fix(attempt)) {
      const double parts_before = attempt.parts;
      fix(attempt, *life);
      attempt.extra_work += (attempt.parts - parts_before) * work_of_part;
      if (attempt.parts > kMostParts || attempt.extra_work >= most_extra_work) break;
      if (!fits(attempt)) continue;
      attempt.sizes = attempt.work = std::vector<double>();
      return attempt;
    }
    return std::nullopt;
  }

  // Among equals, one that is kept: its parts need no adding, and less room while they wait.
  std::optional<std::size_t> cheapest_to_fix(const Attempt& attempt) const {
    std::vector<double> work_before{0};
    for (const double work : attempt.work) work_before.push_back(work_before.back() + work);
    std::optional<std::size_t> best;
    std::pair<double, bool> least{INFINITY, true};
    for (std::size_t life = arisen_before_[attempt.begin + 1];
         life < arisen_before_[attempt.end + 1]; ++life) {
      if (attempt.has_fixed(life)) continue;
      const auto [mode, first, last] = lives_[life];
      const double repeated =
          work_before[first - 1 - attempt.begin] +
          (work_before.back() - work_before[std::min(last + 1, attempt.end) - attempt.begin]);
      const std::pair cost(repeated * (mode.size - 1) / std::log2(mode.size), last < attempt.end);
      if (cost < least) std::tie(least, best) = std::pair(cost, life);
    }
    return best;
  }

  void fix(Attempt& attempt, std::size_t life) const {
    const auto [mode, first, last] = lives_[life];
    attempt.fixed.push_back(life);
    attempt.parts *= mode.size;
    for (std::size_t step = attempt.begin; step < attempt.end; ++step) {
      if (first <= step + 1 && step < last) attempt.sizes[step + 1 - attempt.begin] /= mode.size;
      if (first <= step + 1 && step <= last) continue;
      double& work = attempt.work[step - attempt.begin];
      attempt.extra_work += (mode.size - 1) * work;
      work *= mode.size;
    }
  }

  // The last part uses up the input, so as a rule the one before it holds the most. The results of
  // earlier parts wait for their Join, or for the others of one mode that is summed.
  bool fits(Attempt& attempt) const {
    double kept = 1, unsummed = 0;
    for (const std::size_t life : attempt.fixed) {
      const double size = lives_[life].mode.size;
      lives_[life].last < attempt.end ? unsummed += size - 1 : kept *= size;
    }
    const double result = attempt.sizes.back();
    attempt.waiting = (kept + unsummed - 2) * result + std::max(attempt.sizes.front(), result);
    const double operands = operands_before_[attempt.end] - operands_before_[attempt.begin];
    const double beside = attempt.waiting + operands * std::ceil(room_.gang / room_.node);

    std::size_t last_fitting = attempt.begin;
    attempt.peak = 0;
    for (std::size_t place = attempt.begin + 1; place <= attempt.end; ++place) {
      const double held = beside + size_in(attempt, place);
      if (held > room_.gang) continue;
      if (!is_one_phase(attempt, last_fitting, place)) return false;
      attempt.peak = std::max(attempt.peak, held);
      last_fitting = place;
    }
    return last_fitting == attempt.end;
  }

  const std::vector<TreeId> nodes_;  // By place, as are the three vectors below.
  const Room room_;
  const double most_extra_work_;
  std::vector<double> sizes_;
  std::vector<double> operands_before_{0};
  std::vector<std::size_t> arisen_before_;  // How many lives begin before it.
  std::vector<std::size_t> last_pin_;       // Up to each place. No stretch passes over one.
  std::vector<Life> lives_;
  std::vector<double> work_;                         // By step.
  std::vector<std::vector<std::size_t>> summed_by_;  // By step: numbers of lives.
  std::vector<Way> ways_;
};

}  // namespace

std::optional<Stretches> find_stretches(const ModeTree& tree, Room room, double most_growth) {
  double work = 0;
  for (TreeId id = 0; id < tree.size(); ++id)
    work += tree[id].is_leaf() ? 0 : work_of_step(tree, id);
  const auto is_fat = [&](TreeId id) {
    return tree[tree[id].operand].elements > kBlockShareOfNode * room.node;
  };

  Stretches found;
  // The tops of stems, each with the elements that wait while it is computed.
  for (std::vector<std::pair<TreeId, double>> tops{{tree.root(), 0}}; !tops.empty();) {
    const auto [top, waiting] = tops.back();
    tops.pop_back();
    const double left = room.gang - waiting;
    if (tree[top].peak <= left) continue;

    std::vector<TreeId> nodes{top};
    for (; !tree[nodes.back()].is_leaf() && !is_fat(nodes.back());
         nodes.push_back(tree[nodes.back()].main)) {
      tops.emplace_back(tree[nodes.back()].operand, waiting);
    }
    if (const layout::TreeNode& foot = tree[nodes.back()]; !foot.is_leaf()) {
      TreeId first = foot.main, second = foot.operand;
      if (tree[first].leaves < tree[second].leaves) std::swap(first, second);
      if (tree[first].elements + tree[second].elements + foot.elements > left) return std::nullopt;
      tops.emplace_back(first, waiting);
      tops.emplace_back(second, waiting + tree[first].elements);
    }
    std::ranges::reverse(nodes);
    StemSearch search(tree, std::move(nodes), {left, room.node},
                      (most_growth - found.growth) * work);
    const std::optional<std::vector<Attempt>> attempts = search.run();
    if (!attempts) return std::nullopt;
    for (const Attempt& attempt : *attempts) {
      found.all.push_back(search.stretch_of(attempt));
      found.growth += attempt.extra_work / work;
      found.peak = std::max(found.peak, waiting + attempt.peak);
      found.program_bytes +=
          attempt.parts * (kBytesPerPart + kBytesPerStep * (attempt.end - attempt.begin));
    }
  }
  return found;
}

}  // namespace harrow::parts
