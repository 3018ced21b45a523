#include "tensor/piece_order.h"

#include "tensor/passes/arrangement.h"
#include "tensor/passes/copy_cost.h"

namespace harrow {
namespace {

// Another order must save this share of the copies, since their cost is only roughly known.
constexpr double kLeastSaving = 0.05;

Layout with_piece(const Modes& modes, std::size_t part_modes, const Modes& piece) {
  return Layout::dense(followed_by(without(modes, piece), piece), part_modes);
}

// The writer's last two passes, and the reader's first, are all that the order bears on.
class PieceOrders {
 public:
  PieceOrders(const RunShape& writer, const RunShape& reader)
      : writer_(writer),
        reader_(reader),
        writing_(RunPlan(writer, 1)),
        reading_(RunPlan(reader, 1)),
        before_(Layout::dense(writer.input, writer.input_part_modes)) {
    const std::vector<PassPlan>& passes = writing_.passes();
    for (std::size_t i = 0; i + 2 < passes.size(); ++i)
      before_ = layout_between(before_, passes[i], passes[i + 1], nullptr);
  }

  Modes best() const {
    const Modes given(reader_.input.begin() + reader_.input_part_modes, reader_.input.end());
    Modes best = given;
    double least = (1 - kLeastSaving) * cost_of(given);
    const auto consider = [&](const Modes& kind) {
      if (volume(kind) < lanes_of(writer_.element)) return;
      Modes order = ending_with(given, lane_modes(kind, 2 * lanes_of(writer_.element)));
      if (order == given) return;
      if (const double cost = cost_of(order); cost < least) {
        least = cost;
        best = std::move(order);
      }
    };

    // The writer's spectators are best left in their order, and its other modes as it makes them.
    const PassPlan& last = writing_.passes().back();
    Modes written = shared_with(given, touched_by(last));
    for (const RunStep& step : last.steps) written = ending_with(written, step.operand);
    const Modes watching = ending_with(without(given, written), before_.modes);
    const Modes read = touched_by(reading_.passes().front());
    for (const Modes& kind : {written, watching}) {
      consider(without(kind, read));
      consider(shared_with(kind, read));
    }
    return best;
  }

 private:
  double cost_of(const Modes& piece) const {
    const Layout output = with_piece(writer_.output, writer_.output_part_modes, piece);
    const Layout input = with_piece(reader_.input, reader_.input_part_modes, piece);
    const double reading = cost_of_copies(reading_.passes().front(), input, nullptr);
    const std::vector<PassPlan>& passes = writing_.passes();
    if (passes.size() == 1) return reading + cost_of_copies(passes.back(), before_, &output);
    const PassPlan& earlier = passes[passes.size() - 2];
    const Layout between = layout_between(before_, earlier, passes.back(), &output);
    return reading + cost_of_copies(earlier, before_, &between) +
           cost_of_copies(passes.back(), between, &output);
  }

  const RunShape &writer_, &reader_;
  const RunPlan writing_, reading_;
  Layout before_;  // What the first of the writer's last two passes reads.
};

}  // namespace

Modes best_piece_order(const RunShape& writer, const RunShape& reader) {
  return PieceOrders(writer, reader).best();
}

}  // namespace harrow
