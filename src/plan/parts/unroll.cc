#include "plan/parts/unroll.h"

#include <algorithm>
#include <map>

#include "base/confinement.h"
#include "plan/geometry.h"
#include "plan/layout/tunables.h"

namespace harrow::parts {
namespace {

class Unroller {
 public:
  Unroller(Program& program, const layout::ModeTree& tree, const layout::Stretch& stretch,
           const layout::Stem& stem, const layout::Route& route, const StretchValues& values)
      : program_(program),
        tree_(tree),
        stretch_(stretch),
        stem_(stem),
        route_(route),
        values_(values),
        fixed_(stretch.fixed()) {}

  // The summed modes vary fastest, so that their parts wait the shortest.
  std::vector<Operation> run() {
    if (stretch_.kept.empty()) {
      add_up(0, values_.result);
    } else {
      join(stretch_.kept, 0, values_.result);
    }
    return std::move(operations_);
  }

 private:
  // Each of the parts is a sum over the summed modes from this one on.
  void join(const Modes& modes, std::size_t first_summed, ValueId result) {
    Join join{.fixed = modes, .result = result};
    while (join.parts.size() < volume(modes)) {
      join.parts.push_back(add_value({}));
      add_up(first_summed, join.parts.back());
    }
    Value whole = program_.values[join.parts.front()];
    whole.modes = followed_by(modes, whole.modes);
    if (whole.blocked()) whole.piece_modes += modes.size();
    program_.values[result] = std::move(whole);
    operations_.push_back({std::move(join)});
  }

  // An ordinary phase does the adding, so that the audits and the error bounds cover it.
  void add_up(std::size_t summed, ValueId result) {
    if (summed == stretch_.summed.size()) return run_next_part(result);
    const Modes mode{stretch_.summed[summed]};
    const ValueId terms = add_value({});
    join(mode, summed + 1, terms);
    Value& sum = program_.values[result] = route_.results.back();
    sum.piece_modes = 0;  // Each Join multiplies the pieces.
    operations_.push_back({Phase{
        .input = terms, .block_modes = sum.block_modes, .summed_first = mode, .result = result}});
  }

  void run_next_part(ValueId result) {
    heed_confinement();
    std::vector<ValueId> operands = values_.operands;
    for (std::size_t step = 0; step < operands.size(); ++step)
      operands[step] = part_of(operands[step], tree_[stem_.steps[step].operand].modes);
    ValueId running = values_.input;
    for (std::size_t i = 0; i < route_.segments.size(); ++i) {
      const layout::Segment& segment = route_.segments[i];
      Phase phase{.input = running, .block_modes = segment.block_modes};
      phase.steps.reserve(segment.end - segment.begin);
      for (std::size_t step = segment.begin; step < segment.end; ++step)
        phase.steps.push_back({operands[step], stem_.steps[step].summed});
      running = phase.result = i + 1 < route_.segments.size() ? add_value({}) : result;
      program_.values[running] = route_.results[i];
      operations_.push_back({std::move(phase), segment.end - segment.begin});
    }
    ++part_;
  }

  ValueId part_of(ValueId operand, const Modes& modes) {
    const Modes own = shared_with(fixed_, modes);
    if (own.empty()) return operand;
    const std::uint64_t number = Projection(fixed_, own)(part_);
    const auto [taken, is_new] = taken_.try_emplace({operand, number});
    if (is_new) {
      taken->second = add_value({.modes = without(modes, own)});
      operations_.push_back({Take{operand, own, number, taken->second}});
    }
    return taken->second;
  }

  ValueId add_value(Value value) {
    program_.values.push_back(std::move(value));
    return static_cast<ValueId>(program_.values.size() - 1);
  }

  Program& program_;
  const layout::ModeTree& tree_;
  const layout::Stretch& stretch_;
  const layout::Stem& stem_;
  const layout::Route& route_;
  const StretchValues& values_;
  const Modes fixed_;
  std::uint64_t part_ = 0;  // The next one's number.
  std::map<std::pair<ValueId, std::uint64_t>, ValueId> taken_;
  std::vector<Operation> operations_;
};

}  // namespace

layout::Stem stem_of_part(const layout::ModeTree& tree, const layout::Stretch& stretch) {
  const Modes fixed = stretch.fixed();
  layout::Stem stem{.start = tree[stretch.bottom].modes, .room = stretch.room - stretch.waiting};
  for (layout::TreeId id = stretch.top; id != stretch.bottom; id = tree[id].main) {
    layout::StemStep& step = stem.steps.emplace_back(layout::step_to(tree, id));
    for (Modes* modes : {&step.summed, &step.added, &step.kept}) *modes = without(*modes, fixed);
  }
  std::ranges::reverse(stem.steps);
  return stem;
}

void merge_tiny_pieces(layout::Route& route) {
  Value result = route.results.back();
  const double piece =
      layout::elements_of({result.modes.begin() + result.piece_modes, result.modes.end()});
  if (result.piece_modes == 0 || piece >= layout::kSmallPieceElements) return;
  result.piece_modes = 0;
  const std::uint32_t end = route.segments.back().end;
  route.segments.push_back({end, end, result.block_modes});
  route.results.push_back(std::move(result));
}

std::vector<Operation> unroll(Program& program, const layout::ModeTree& tree,
                              const layout::Stretch& stretch, const layout::Stem& stem,
                              const layout::Route& route, const StretchValues& values) {
  return Unroller(program, tree, stretch, stem, route, values).run();
}

}  // namespace harrow::parts
