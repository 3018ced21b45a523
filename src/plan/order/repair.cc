#include "plan/order/repair.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>

#include "plan/order/arranger.h"
#include "plan/order/hill.h"
#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

// Where the search of a hill takes its first cut from.
enum class Origin { kMiddle, kSlope, kDrawing };

StepWidths widths_of(const Tree& tree, TensorId step) {
  const auto width = [&](TensorId node) { return tree.nodes()[node].figures.width; };
  const Tree::Node& node = tree.nodes()[step];
  return {width(node.children[0]), width(node.children[1]), width(step),
          width(step) + node.figures.summed};
}

class Repairer {
 public:
  Repairer(Tree& tree, const Shortcuts& shortcuts, Room room, Random& random, Effort& effort)
      : tree_(tree),
        shortcuts_(shortcuts),
        room_(room),
        random_(random),
        effort_(effort),
        promise_(tree.nodes().size(), 1) {
    survey();
  }

  // A long stretch that is a little too dear has no summit, so this takes the whole tree.
  void repair_all(std::size_t states) {
    repair(hill_around(tree_, dearest_, tree_.nodes().size()), Origin::kMiddle, states);
    survey();
  }

  // Until so many repairs in a row have failed, or `done`.
  void repair_until(double most_failures, std::size_t scale, const std::function<bool()>& done) {
    for (double failures = 0; failures < most_failures && !done() && !effort_.exhausted();) {
      const double failure = repair_dearest(scale);
      failures = failure > 0 ? failures + failure : 0;
    }
  }

  bool fits() const { return held_ <= room_.width + kWidthTolerance; }

 private:
  // Returns how much of a failure it was, from 0 to 1.
  double repair_dearest(std::size_t scale) {
    const double look_ahead = scale * std::exp2(random_.between(kLeastLookAhead, kMostLookAhead));
    const Hill hill = hill_around(tree_, dearest_, look_ahead);
    const double before = cost_;
    const double steepness =
        cost_of(hill) / cost_ - static_cast<double>(hill.steps.size()) / tree_.graph().size();
    repair(hill, random_.fraction() < kDrawnShare ? Origin::kDrawing : Origin::kSlope,
           kFirstBeam * std::sqrt(scale));
    const bool failed = cost_ * kRepairGain >= before;
    for (TensorId step : hill.steps) promise_[step] = failed ? promise_[step] / 2 : 1;
    survey();
    return failed ? 1 - kCliffForgiveness * std::max(0.0, steepness) : 0;
  }

  void survey() {
    cost_ = held_ = 0;
    double most_appeal = 0;
    for (TensorId step = tree_.graph().size(); step < promise_.size(); ++step) {
      const StepWidths widths = widths_of(tree_, step);
      const double cost = step_cost(widths, room_);
      cost_ += cost;
      held_ = std::max(held_, room_.held_by(widths));
      const double appeal = cost * promise_[step] * random_.between(1, kRepairGain);
      if (appeal >= most_appeal) std::tie(dearest_, most_appeal) = std::pair(step, appeal);
    }
    effort_.spend(kRotationsPerListedTensor * tree_.graph().size());
  }

  double cost_of(const Hill& hill) const {
    double cost = 0;
    for (TensorId step : hill.steps) cost += step_cost(widths_of(tree_, step), room_);
    return cost;
  }

  Tensors search(Arranger& arranger, const Hill& hill, Origin origin, std::size_t states) {
    const std::size_t size = hill.order.size();
    if (origin == Origin::kMiddle) {
      return arranger.search_outwards(hill.order, wide_window(size, random_), states);
    }
    if (origin == Origin::kSlope) {
      const Window slope =
          random_.below(2) ? Window{1, hill.summit} : Window{hill.summit, size - 1};
      return arranger.search_outwards(hill.order, slope, states);
    }
    // A narrow window, or the cut would slide off into a neck.
    const double middle = random_.between(0.3, 0.7);
    const double reach = random_.between(0.02, 0.1);
    const Window window = Window{0, size}.part(middle - reach, middle + reach);
    return arranger.search_outwards(arranger.drawn_order(), window, states);
  }

  void repair(const Hill& hill, Origin origin, std::size_t states) {
    const double old_cost = cost_of(hill);
    const Graph network = network_of(tree_, hill);
    const Graph closed = with_output(network);
    // Memory costs nodes, so no repair may need more of it than the tree does already.
    Arranger arranger(closed, shortcuts_, room_.narrowed_to(held_), random_, effort_);
    const Tensors order = search(arranger, hill, origin, states);
    const double new_cost = arranger.cost_of(order);
    if (new_cost * kNearlyOne >= old_cost) return;
    tree_.replace_steps(hill.steps, hill.operands, arranged_path(network, closed, order));
    cost_ -= old_cost - new_cost;
  }

  Tree& tree_;
  const Shortcuts& shortcuts_;
  const Room room_;
  Random& random_;
  Effort& effort_;
  // By step. It halves around each failure, so that a step which must be dear hides no others.
  std::vector<double> promise_;
  TensorId dearest_ = 0;  // Step, by its cost times its promise.
  double cost_ = 0;       // Of the whole tree.
  double held_ = 0;       // The most of any step, by Room::held_by().
};

// The least width that is enough for nearly all of the tree's work.
double usual_width(const Tree& tree, Room room) {
  std::map<double, double, std::greater<>> work_by_width;
  for (TensorId step = tree.graph().size(); step < tree.nodes().size(); ++step) {
    work_by_width[room.held_by(widths_of(tree, step))] += tree.nodes()[step].figures.work;
  }
  double rare = kRareWork * tree.totals().work;
  for (auto [width, work] : work_by_width) {
    if ((rare -= work) < 0) return width;
  }
  return 0;
}

Seconds repair_time(const Tree& tree, std::size_t scale) {
  const double tensors = tree.graph().size();
  const double share = std::min(1.0, tensors / kLargeNetwork);
  return scale * share * share * tensors * kFirstRepairTimePerTensor;
}

}  // namespace

void repair_tree(Tree& tree, const Shortcuts& shortcuts, Room room, std::size_t scale,
                 Random& random, Effort& effort) {
  const Scoring& scoring = tree.scoring();
  const Seconds end = effort.spent() + repair_time(tree, scale);
  const auto out_of_time = [&] { return effort.spent() >= end; };
  Repairer cheapen(tree, shortcuts, room, random, effort);
  if (scale > 1) cheapen.repair_all(scale * kFirstBeam);
  cheapen.repair_until(scale * kFirstFailures, scale, out_of_time);

  // A few wide steps add little work, but decide how many nodes the job needs.
  const SsaPath cheapest = tree.path();
  const Score before = scoring.score(tree.totals());
  Repairer narrow(tree, shortcuts, {usual_width(tree, room), room.transient}, random, effort);
  narrow.repair_until(scale * kFirstFailures, scale,
                      [&] { return narrow.fits() || out_of_time(); });
  if (before < scoring.score(tree.totals())) tree = Tree(tree.graph(), scoring, cheapest, {});
}

}  // namespace harrow::order
