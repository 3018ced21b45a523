#include "plan/order/repair.h"

#include <algorithm>
#include <cmath>

#include "plan/order/arrangement.h"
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

Graph network_of(const Tree& tree, const Hill& hill) {
  std::vector<Legs> operands;
  for (TensorId operand : hill.operands) operands.push_back(tree.nodes()[operand].legs);
  return Graph(tree.graph().indices(), std::move(operands));
}

class Repairer {
 public:
  Repairer(Tree& tree, const Shortcuts& shortcuts, Random& random, Effort& effort)
      : tree_(tree),
        shortcuts_(shortcuts),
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

 private:
  double fitting() const { return tree_.scoring().cluster_width(); }

  void survey() {
    cost_ = held_ = 0;
    double most_appeal = 0;
    for (TensorId step = tree_.graph().size(); step < promise_.size(); ++step) {
      const StepWidths widths = widths_of(tree_, step);
      const double cost = step_cost(widths, fitting());
      cost_ += cost;
      held_ = std::max(held_, held_width(widths));
      const double appeal = cost * promise_[step] * random_.between(1, kRepairGain);
      if (appeal >= most_appeal) std::tie(dearest_, most_appeal) = std::pair(step, appeal);
    }
    effort_.spend(kRotationsPerListedTensor * tree_.graph().size());
  }

  double cost_of(const Hill& hill) const {
    double cost = 0;
    for (TensorId step : hill.steps) cost += step_cost(widths_of(tree_, step), fitting());
    return cost;
  }

  Tensors search(Arranger& arranger, const Hill& hill, Origin origin, std::size_t states) {
    const std::size_t size = hill.order.size();
    if (origin == Origin::kMiddle) {
      return arranger.search_outwards(hill.order, wide_window(size, random_), states);
    }
    if (origin == Origin::kSlope) {
      const Window slope = random_.below(2) ? Window{1, hill.summit} : Window{hill.summit, size - 1};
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
    const bool minor = old_cost < kMinorHill * cost_;
    const Graph network = network_of(tree_, hill);
    const Graph closed = with_output(network);
    Arranger arranger(closed, shortcuts_, minor ? std::min(fitting(), held_) : fitting(), random_, effort_);
    const Tensors order = search(arranger, hill, origin, states);
    const double new_cost = arranger.cost_of(order);
    if (new_cost * kNearlyOne >= old_cost) return;
    tree_.replace_steps(hill.steps, hill.operands, arranged_path(network, closed, order));
    cost_ -= old_cost - new_cost;
  }

  Tree& tree_;
  const Shortcuts& shortcuts_;
  Random& random_;
  Effort& effort_;
  // By step. It halves around each failure, so that a step which must be dear hides no others.
  std::vector<double> promise_;
  TensorId dearest_ = 0;  // Step, by its cost times its promise.
  double cost_ = 0;       // Of the whole tree.
  double held_ = 0;       // The most of any step, by held_width().
};

}  // namespace

void repair_tree(Tree& tree, const Shortcuts& shortcuts, std::size_t scale, Random& random,
                 Effort& effort) {
  const double tensors = tree.graph().size();
  const double share = std::min(1.0, tensors / kLargeNetwork);
  const Seconds end = effort.spent() + scale * share * tensors * kFirstRepairTimePerTensor;
  Repairer repairer(tree, shortcuts, random, effort);
  if (scale > 1) repairer.repair_all(scale * kFirstBeam);
  for (double failures = 0;
       failures < scale * kFirstFailures && effort.spent() < end && !effort.exhausted();) {
    const double failure = repairer.repair_dearest(scale);
    failures = failure > 0 ? failures + failure : 0;
  }
}

}  // namespace harrow::order
