#include "tensor/passes/panel_pass.h"

#include <atomic>

#include "base/hang_detection/tick.h"
#include "tensor/noise.h"
#include "tensor/passes/arrangement.h"
#include "tensor/passes/care.h"
#include "tensor/passes/panel_rows.h"
#include "tensor/simd/three.h"

namespace harrow {
namespace {

static_assert(drops_few(kPanelInner, stretches_of(kPanelInner, Role::kAnswer)),
              "the answer takes no care");

enum Tensor { kRowFactor, kColumnFactor, kOutput };

// The size of the fewest equal pieces of at most `most`.
std::uint64_t even_piece(std::uint64_t size, std::uint64_t most) {
  return divide_up(size, divide_up(size, most));
}

std::uint64_t count_panels(const ProductShape& shape, const ProductShape& panel) {
  const auto [shorter, longer] = std::minmax(shape.rows, shape.columns);
  return shape.batch * divide_up(longer, panel.rows * lanes_of(shape.element)) *
         divide_up(shorter, panel.columns);
}

struct Tensors {
  ElementType element;
  Source row_factor, column_factor;
  std::span<const Part> output;
  PartAddresses sources{element, row_factor}, targets{element, output};
};

}  // namespace

struct PanelPass::Tally {
  void include(const Tally& other) {
    row_factor += other.row_factor;
    column_factor += other.column_factor;
    terms += other.terms;
    output.include(other.output);
    underflowed |= other.underflowed;
  }

  double row_factor = 0, column_factor = 0, terms = 0;  // Squares.
  Extent output;
  bool underflowed = false;
};

// One slab of a panel of the output, from its first term to its place in memory.
class PanelPass::Panel {
 public:
  Panel(const PanelPass& pass, std::uint64_t number, std::uint64_t slab, Row* scratch, Tally& tally)
      : pass_(pass),
        simd_(simd(pass.whole_.element)),
        lanes_(lanes_of(pass.whole_.element)),
        tally_(tally),
        dither_(thread_dither().at(number)) {
    const ProductShape &whole = pass.whole_, &panel = pass.panel_;
    const std::uint64_t across = divide_up(whole.columns, panel.columns);
    const std::uint64_t down = divide_up(whole.rows, panel.rows);
    first_column_ = number % across * panel.columns;
    first_row_ = number / across % down * panel.rows;
    columns_ = std::min(panel.columns, whole.columns - first_column_);
    rows_ = std::min(panel.rows, whole.rows - first_row_);
    const std::uint64_t skipped = slab * pass.slab_rows_;
    if (skipped >= rows_) return;
    skipped_groups_ = skipped / lanes_;
    first_row_ += skipped;
    rows_ = std::min(pass.slab_rows_, rows_ - skipped);
    groups_ = divide_up(rows_, lanes_);
    sums_ = scratch;
    packed_rows_ = sums_ + groups_ * columns_;
    packed_columns_ = packed_rows_[groups_in_chunk(0) * panel.inner].bytes;
    locate(Odometer(pass.batch_, number / across / down));
  }

  bool is_empty() const { return groups_ == 0; }

  // Each chunk is written as soon as it has its last terms.
  void compute(const Tensors& tensors) {
    Odometer term(pass_.inner_);
    for (std::uint64_t done = 0; done < pass_.whole_.inner; done += inner_) {
      inner_ = std::min(pass_.panel_.inner, pass_.whole_.inner - done);
      const bool writes = done + inner_ == pass_.whole_.inner;
      row_terms_.clear();
      for (std::uint64_t k = 0; k < inner_; ++k, term.advance()) {
        row_terms_.add(term[kRowFactor]);
        column_terms_[k] = term[kColumnFactor];
      }
      row_terms_.cut();
      pack_columns(tensors.column_factor);
      for (std::uint64_t group = 0; group < groups_; group += kChunkGroups) {
        hang_detection::tick();
        pack_rows(tensors, group);
        multiply(group, lines_ahead(tensors, group, writes), done);
        if (writes) write(tensors, group);
      }
    }
  }

 private:
  using RowLocations = std::array<Location, kPanelGroups * kMostLanes>;

  void locate(const Odometer& batch) {
    Odometer row(pass_.rows_, first_row_);
    for (std::uint64_t i = 0; i < rows_; ++i, row.advance()) {
      factor_lanes_[i] = batch[kRowFactor] + row[kRowFactor];
      output_lanes_[i] = batch[kOutput] + row[kOutput];
    }
    Odometer column(pass_.columns_, first_column_);
    for (std::uint64_t i = 0; i < columns_; ++i, column.advance()) {
      factor_columns_[i] = batch[kColumnFactor] + column[kColumnFactor];
      output_columns_.add(column[kOutput]);
      column_rows_[i] = i * sizeof(Row);
    }
    output_columns_.cut();
    for (std::uint64_t group = 0; group < kChunkGroups; ++group)
      group_rows_[group] = group * columns_ * sizeof(Row);
  }

  std::span<const Location> lanes(const RowLocations& locations, std::uint64_t group) const {
    return {&locations[group * lanes_], std::min<std::uint64_t>(lanes_, rows_ - group * lanes_)};
  }

  // A *chunk* is a few groups of rows, which stay in the L1 cache while the columns stream past.
  std::uint64_t groups_in_chunk(std::uint64_t first) const {
    return std::min(first + kChunkGroups, groups_) - std::min(first, groups_);
  }

  // The first terms go straight into the sums, and later ones are added to them.
  void multiply(std::uint64_t first_group, LinesAhead ahead, std::uint64_t first_term) {
    constexpr RowOffset kOneBatch[] = {0};
    const std::uint64_t groups = groups_in_chunk(first_group);
    const Dither dither = dither_.at(first_term).at(skipped_groups_ + first_group);
    Row* const sums = sums_ + first_group * columns_;
    const RowProduct product{.input = packed_rows_,
                             .matrix = packed_columns_,
                             .shared = shared_,
                             .output = first_term == 0 ? sums : later_terms_.data(),
                             .inner = inner_,
                             .batch_rows = kOneBatch,
                             .group_rows = std::span(group_rows_).first(groups),
                             .column_rows = std::span(column_rows_).first(columns_),
                             .dither = dither,
                             .ahead = ahead,
                             .stretches = stretches_of(inner_, dither_.role)};
    care_.multiply(product);
    if (first_term == 0) return;
    simd_.add(std::as_writable_bytes(std::span(sums, groups * columns_)), {},
              later_terms_.front().bytes, {}, dither.at(0));
  }

  // Those that a chunk is about to be written to, and those of the next chunk's rows.
  LinesAhead lines_ahead(const Tensors& tensors, std::uint64_t first_group, bool writes) {
    const std::byte** end = lines_.data();
    for (std::uint64_t i = 0; writes && i < groups_in_chunk(first_group); ++i)
      end = output_columns_.list_lines(tensors.output, lanes(output_lanes_, first_group + i), end);
    const std::uint64_t next = first_group + kChunkGroups;
    for (std::uint64_t i = 0; i < groups_in_chunk(next); ++i)
      end = row_terms_.list_lines(tensors.row_factor.parts, lanes(factor_lanes_, next + i), end);
    return {lines_.data(), end};
  }

  void write(const Tensors& tensors, std::uint64_t first_group) {
    for (std::uint64_t i = 0; i < groups_in_chunk(first_group); ++i) {
      const std::uint64_t group = first_group + i;
      tally_.output.include(output_columns_.write(
          sums_ + group * columns_, lanes(output_lanes_, group), tensors.output, tensors.targets));
    }
  }

  void pack_columns(const Source& factor) {
    const MatrixPlaces places{.columns = std::span(factor_columns_).first(columns_),
                              .terms = std::span(column_terms_).first(inner_)};
    simd_.pack(factor, places, packed_columns_, weights_.data());
    care_ = Care(pass_.whole_.element, packed_columns_, columns_, inner_,
                 stretches_of(inner_, dither_.role), dither_);
    shared_ = nullptr;
    if (pass_.seed_for_three_ && care_.at_least() != Summation::kLifted) {
      shared_ = simd_.prepare_three(packed_columns_, columns_, inner_, *pass_.seed_for_three_);
    }
    if (first_row_ > 0) return;
    for (std::uint64_t k = 0; k < inner_; ++k) tally_.column_factor += weights_[k];
  }

  void pack_rows(const Tensors& tensors, std::uint64_t first_group) {
    const std::uint64_t groups = groups_in_chunk(first_group);
    for (std::uint64_t i = 0; i < groups; ++i) {
      row_terms_.read(tensors.row_factor, tensors.sources, lanes(factor_lanes_, first_group + i),
                      packed_rows_ + i * inner_);
    }
    const WeighedRows weighed =
        simd_.weigh(packed_rows_, groups, std::span(weights_).first(inner_));
    tally_.terms += weighed.weighted_squares;
    if (first_column_ == 0) tally_.row_factor += weighed.squares;
  }

  const PanelPass& pass_;
  const SimdKernels& simd_;
  const std::uint64_t lanes_;
  Tally& tally_;
  const Dither dither_;
  std::uint64_t first_row_, first_column_, rows_, columns_, groups_ = 0, inner_ = 0;
  std::uint64_t skipped_groups_ = 0;  // In the slabs before it.
  Row *sums_ = nullptr, *packed_rows_ = nullptr;
  std::byte* packed_columns_ = nullptr;
  const std::byte* shared_ = nullptr;  // As in RowProduct.
  Care care_;
  std::array<Row, kChunkGroups * kPanelColumns> later_terms_;
  RowLocations factor_lanes_, output_lanes_;
  std::array<Location, kPanelColumns> factor_columns_;
  PanelRows output_columns_{pass_.whole_.element}, row_terms_{pass_.whole_.element};
  std::array<RowOffset, kPanelColumns> column_rows_;
  std::array<RowOffset, kChunkGroups> group_rows_;
  std::array<Location, kPanelInner> column_terms_;
  std::array<double, kPanelInner> weights_;
  std::array<const std::byte*, kChunkGroups*(kPanelColumns + kPanelInner)> lines_;
};

ProductShape PanelPass::panel_of(const ProductShape& shape, unsigned threads) {
  const std::uint64_t lanes = lanes_of(shape.element);
  const auto [shorter, longer] = std::minmax(shape.rows, shape.columns);
  const std::uint64_t share =
      std::max(shape.batch * shape.rows * shape.columns / lanes / threads, kRowsPerThread);
  const std::uint64_t columns = even_piece(shorter, kPanelColumns);
  const std::uint64_t most_groups = std::min(kPanelGroups, divide_up(share, columns));
  return {.rows = even_piece(divide_up(longer, lanes), most_groups),
          .inner = even_piece(shape.inner, kPanelInner),
          .columns = columns,
          .element = shape.element};
}

std::uint64_t PanelPass::most_threads(const ProductShape& shape, const ProductShape& panel) {
  return count_panels(shape, panel) * divide_up(panel.rows, kLeastSlabGroups);
}

std::uint64_t PanelPass::scratch_rows(const ProductShape& panel) {
  return panel.rows * panel.columns + std::min(panel.rows, kChunkGroups) * panel.inner +
         divide_up(room_for_matrix(panel.element, panel.columns * panel.inner), sizeof(Row));
}

PanelPass::PanelPass(const PassPlan& plan, const Layout& input, const Layout& output)
    : thread_rows_(plan.scratch_rows / plan.threads), threads_(plan.threads) {
  const RunStep& step = plan.steps.front();
  const Layout operand{step.operand, step.strides};
  operand_has_rows_ = volume(step.operand) > volume(input.modes);
  const Layout& row_factor = operand_has_rows_ ? operand : input;
  const Layout& column_factor = operand_has_rows_ ? input : operand;
  const StepModes modes(row_factor.modes, column_factor.modes, step.summed);

  const auto loops = [&](const Modes& over) {
    return loops_over(over, {&row_factor, &column_factor, &output});
  };
  batch_ = loops(modes.batch);
  rows_ = loops(operand_has_rows_ ? modes.rest : outer_spectators(plan, input, output, {}));
  inner_ = loops(modes.summed);
  columns_ = loops(shared_with(output.modes, modes.fresh));
  whole_ = {volume(modes.batch), volume(modes.rest), volume(modes.summed), volume(modes.fresh),
            plan.first_shape.element};
  panel_ = plan.panel;
  panel_.rows *= lanes_of(whole_.element);
  const std::uint64_t slabs =
      std::max<std::uint64_t>(1, threads_ / count_panels(whole_, plan.panel));
  slab_rows_ =
      lanes_of(whole_.element) *
      std::max(kLeastSlabGroups, round_up(divide_up(plan.panel.rows, slabs), kChunkGroups));
  ProductShape by_panels = whole_;
  by_panels.inner = panel_.inner;
  if (three_would_pay(by_panels)) seed_for_three_ = rounding_seed(step.operand);
}

Magnitude PanelPass::execute(const PassData& data, Workers& workers) const {
  const Magnitude operand = levelled(data.operands.front().magnitude);
  Source row_factor = data.input, column_factor{data.operands, operand.exp2};
  if (operand_has_rows_) std::swap(row_factor, column_factor);
  const Tensors tensors{data.element, row_factor, column_factor, data.output};

  const std::uint64_t panels = whole_.batch * divide_up(whole_.rows, panel_.rows) *
                               divide_up(whole_.columns, panel_.columns);
  const std::uint64_t slabs = divide_up(panel_.rows, slab_rows_);
  std::atomic<std::uint64_t> next = 0;
  Tally tally = tally_tasks<Tally>(workers, threads_, [&](std::uint64_t task) {
    Tally own;
    const UnderflowWatch watch;
    for (std::uint64_t number = next++; number < panels * slabs; number = next++) {
      Panel panel(*this, number / slabs, number % slabs, data.scratch + task * thread_rows_, own);
      if (!panel.is_empty()) panel.compute(tensors);
    }
    own.underflowed = watch.underflowed();
    return own;
  });

  ProductShape shape = whole_;
  StepGains::Norms norms{.input = std::sqrt(tally.row_factor),
                         .terms = std::sqrt(tally.terms),
                         .output = tally.output.norm(),
                         .operand = std::sqrt(tally.column_factor)};
  if (operand_has_rows_) {
    std::swap(shape.rows, shape.columns);
    std::swap(norms.input, norms.operand);
  }
  Magnitude result =
      after_step(data.magnitude, operand, StepGains::from(shape, norms, tally.underflowed));
  const std::uint64_t elements = shape.batch * shape.rows * shape.columns;
  set_extent(result, tally.output, elements);
  if (tally.underflowed)
    cover_underflow(data.element, data.output, elements / data.output.size(), result, level_log2());
  return result;
}

Bytes PanelPass::table_bytes() const {
  return sizeof(*this) + heap_bytes(batch_) + heap_bytes(rows_) + heap_bytes(inner_) +
         heap_bytes(columns_);
}

}  // namespace harrow
