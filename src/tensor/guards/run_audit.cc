#include "tensor/guards/run_audit.h"

#include <cmath>

#include "tensor/simd/simd.h"

namespace harrow {
namespace {

// From the heap: for a pass whose audit does not fit beside its input, and for all kept shadows.
constexpr Bytes kMostOwnRoom = 256 * KiB, kMostKeptShadows = 256 * KiB;
// A sound node must not be left out, so a failure must be this far beyond any rounding.
constexpr double kMarginOfGrowthLog2 = 4;
// A sample's rounding error is enlarged up to so many times: see correction/sampling.h.
constexpr double kSlackOfCorrection = 512;

}  // namespace

struct RunAudit::Shadow {
  std::vector<Part> operands;
  std::vector<Row> elements;
  Part part;
};

RunAudit::RunAudit(const RunShape& shape, const Run& run, std::span<const Run::Stop> stops,
                   unsigned threads)
    : shape_(shape), shadows_(stops.size() + 1) {
  RunShape pass{.input = shape.input,
                .input_part_modes = shape.input_part_modes,
                .summed_first = shape.summed_first,
                .element = shape.element};
  const Run::Stop start{0, shape.input},
      finish{shape.steps.size(), shape.output, run.output_staging()};
  const Bytes size = size_of(shape.element);
  const auto end_of = [&](const Run::Stop& stop) {
    return round_up((stop.offset + volume(stop.layout)) * size, kRowBytes);
  };
  first_output_end_ = end_of(stops.empty() ? finish : stops.front());
  Bytes kept = 0;
  for (std::size_t i = 0; i <= stops.size(); ++i) {
    const Run::Stop& from = i == 0 ? start : stops[i - 1];
    const Run::Stop& to = i < stops.size() ? stops[i] : finish;
    const auto steps = std::span(shape.steps).first(to.steps_done).subspan(from.steps_done);
    pass.steps.assign(steps.begin(), steps.end());
    pass.output = to.layout;
    Audited& own = passes_.emplace_back(Audited{PassAudit(pass, run.tile_modes(i), threads),
                                                from.steps_done, steps.size(), volume(pass.input),
                                                from.offset * size, end_of(from)});
    own.keeps_shadow = kept + own.audit.shadow_bytes() <= kMostKeptShadows;
    if (own.keeps_shadow) kept += own.audit.shadow_bytes();
    pass = {.input = to.layout, .element = shape.element};
  }
}

std::span<std::byte> RunAudit::Audited::room_in(std::span<std::byte> workspace) const {
  const std::span after = workspace.subspan(std::min(input_end, workspace.size()));
  return after.size() >= input_at ? after : workspace.first(input_at);
}

Bytes RunAudit::Audited::need() const {
  return audit.room_bytes() + (keeps_shadow ? 0 : audit.shadow_bytes());
}

bool RunAudit::fits(Bytes workspace) const {
  return std::ranges::all_of(passes_, [&](const Audited& pass) {
    return pass.need() <= std::max(pass.input_at, kMostOwnRoom) ||
           pass.input_end + pass.need() <= workspace;
  });
}

double RunAudit::weighted_multiply_adds() const {
  double work = 0;
  for (const Audited& pass : passes_) work += pass.audit.weighted_multiply_adds();
  return work;
}

Bytes RunAudit::table_bytes() const {
  Bytes bytes = 0;
  for (const Audited& pass : passes_) bytes += pass.audit.table_bytes();
  return bytes;
}

void RunAudit::forget_operands() {
  growth_.forget();
  std::ranges::fill(shadows_, nullptr);
}

std::shared_ptr<const RunAudit::Shadow> RunAudit::shadow_of(std::size_t pass,
                                                            std::span<const Part> operands,
                                                            std::span<std::byte> room,
                                                            Workers& workers) const {
  {
    const std::lock_guard lock(mutex_);
    std::shared_ptr<const Shadow>& kept = shadows_[pass];
    if (kept && std::ranges::equal(kept->operands, operands, {}, &Part::data, &Part::data))
      return kept;
    kept.reset();
  }
  const PassAudit& audit = passes_[pass].audit;
  const auto made = std::make_shared<Shadow>();
  made->operands.assign(operands.begin(), operands.end());
  made->elements.resize(audit.shadow_bytes() / sizeof(Row));
  made->part.data = made->elements.front().bytes;
  audit.cast_shadow(operands, made->part, room, workers);
  if (!passes_[pass].keeps_shadow) return made;
  const std::lock_guard lock(mutex_);
  return shadows_[pass] = made;
}

void RunAudit::Execution::before_pass(std::size_t pass, std::span<const Part> input,
                                      PassWatch& watch) {
  const Audited& own = audit_.passes_[pass];
  std::span<std::byte> room = own.room_in(workspace_);
  const std::size_t own_rows = own.need() <= room.size() ? 0 : divide_up(own.need(), sizeof(Row));
  const auto own_room = own_rows == 0 ? nullptr : std::make_unique_for_overwrite<Row[]>(own_rows);
  if (own_room) room = std::as_writable_bytes(std::span(own_room.get(), own_rows));
  const std::span operands = operands_.subspan(own.first_step, own.steps);

  // A tile pass needs its shadow while it uses the workspace, but that is no larger than a tile.
  shadow_.reset();
  Part shadow{room.data()};
  if (own.keeps_shadow || watch.weights) {
    shadow_ = audit_.shadow_of(pass, operands, room, workers_);
    shadow = shadow_->part;
  } else {
    room = room.subspan(own.audit.shadow_bytes());
    own.audit.cast_shadow(operands, shadow, room, workers_);
  }
  if (!watch.weights) return take(own.audit.read(input, shadow, room, workers_));
  watch.shadow = shadow.data;
  (pass == 0 ? watch.input.seals : watch.input.signs) = true;
}

void RunAudit::Execution::after_pass(const PassWatch& watch) {
  if (!watch.weights) return;
  take(audit_.passes_[reading_ ? pass_ + 1 : 0].audit.read(watch, shadow_->part.magnitude));
}

void RunAudit::Execution::take(const PassAudit::Reading& reading) {
  if (reading_) {
    compare(reading.of_input);
    ++pass_;
  } else {
    seal_of_input = reading.seal;
  }
  reading_ = reading;
}

AuditOutcome RunAudit::Execution::finish(const Signature& of_output) {
  compare(of_output);
  return outcome_;
}

void RunAudit::Execution::compare(Signature found) {
  const auto& [input, seal, of_input, expected] = reading_.value();
  if (on_gap) {
    on_gap(pass_, log2_gap(expected, found));
    found.slack *= kSlackOfCorrection;
  }
  const Audited& pass = audit_.passes_[pass_];
  if (!most_log2_gaps.empty() &&
      !(log2_gap(expected, found) <= most_log2_gaps[pass.first_step + pass.steps])) {
    outcome_ = std::max(outcome_, AuditOutcome::kDoubtful);
  }
  if (agree(expected, found)) return;
  const double growth =
      audit_.growth_.log2(pass.first_step, pass.first_step + pass.steps, operands_) +
      kMarginOfGrowthLog2;
  const Magnitude grown{.exp2 = input.exp2 + std::llround(growth), .rms = input.rms};
  const bool is_explained = agree(expected, found + Signature::of(0, grown, pass.input_elements));
  outcome_ = std::max(outcome_, is_explained ? AuditOutcome::kDoubtful : AuditOutcome::kFailed);
}

}  // namespace harrow
