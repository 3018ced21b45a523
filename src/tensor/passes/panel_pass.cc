#include "tensor/passes/panel_pass.h"

#include <atomic>

#include "tensor/noise.h"

namespace harrow {
namespace {

enum Tensor { kRowFactor, kColumnFactor, kOutput };

// The size of the fewest equal pieces of at most `most`.
std::uint64_t even_piece(std::uint64_t size, std::uint64_t most) {
  return divide_up(size, divide_up(size, most));
}

// As large as the cache allows, unless that would leave threads without one.
ProductShape panel_of(const ProductShape& shape, unsigned threads) {
  const std::uint64_t share =
      std::max(shape.batch * shape.rows * shape.columns / threads, kElementsPerThread);
  const std::uint64_t columns = even_piece(std::min(shape.rows, shape.columns), kPanelColumns);
  const std::uint64_t most_rows = std::min(kPanelRows, divide_up(share, columns));
  return {.rows = round_up(even_piece(std::max(shape.rows, shape.columns), most_rows), kLanes),
          .inner = even_piece(shape.inner, kPanelInner),
          .columns = columns};
}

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

// One panel of the output, from its first term to its place in memory.
class PanelPass::Panel {
 public:
  Panel(const PanelPass& pass, std::uint64_t number, Row* scratch, Tally& tally)
      : pass_(pass), tally_(tally) {
    const ProductShape &whole = pass.whole_, &panel = pass.panel_;
    const std::uint64_t across = divide_up(whole.columns, panel.columns);
    const std::uint64_t down = divide_up(whole.rows, panel.rows);
    first_column_ = number % across * panel.columns;
    first_row_ = number / across % down * panel.rows;
    columns_ = std::min(panel.columns, whole.columns - first_column_);
    rows_ = std::min(panel.rows, whole.rows - first_row_);
    groups_ = divide_up(rows_, kLanes);
    sums_ = scratch;
    packed_rows_ = sums_ + groups_ * columns_;
    packed_columns_ = reinterpret_cast<Complex*>(packed_rows_ + groups_ * panel.inner);
    locate(Odometer(pass.batch_, number / across / down));
  }

  void compute(const Source& row_factor, const Source& column_factor) {
    Odometer term(pass_.inner_);
    for (std::uint64_t done = 0; done < pass_.whole_.inner; done += inner_) {
      inner_ = std::min(pass_.panel_.inner, pass_.whole_.inner - done);
      terms_in_one_part_ = true;
      for (std::uint64_t k = 0; k < inner_; ++k, term.advance()) {
        terms_in_one_part_ &= part_of(term[kColumnFactor]) == 0;
        row_terms_[k] = {term[kRowFactor], k};
        column_terms_[k] = term[kColumnFactor];
      }
      pack_columns(column_factor);
      pack_rows(row_factor);
      const auto multiply = done == 0 ? simd().multiply : simd().multiply_add;
      multiply({packed_rows_, packed_columns_, sums_, inner_, std::span(group_rows_).first(groups_),
                std::span(column_rows_).first(columns_)});
    }
  }

  void write(std::span<const Part> output) {
    for (std::uint64_t group = 0; group < groups_; ++group) {
      const TilePlaces places{lanes(output_lanes_, group), 0,
                              std::span(output_columns_).first(columns_)};
      tally_.output.include(simd().scatter(sums_ + group_rows_[group], places, output));
    }
  }

 private:
  using RowLocations = std::array<Location, kPanelRows>;

  void locate(const Odometer& batch) {
    Odometer row(pass_.rows_, first_row_);
    for (std::uint64_t i = 0; i < rows_; ++i, row.advance()) {
      factor_lanes_[i] = batch[kRowFactor] + row[kRowFactor];
      output_lanes_[i] = batch[kOutput] + row[kOutput];
    }
    Odometer column(pass_.columns_, first_column_);
    for (std::uint64_t i = 0; i < columns_; ++i, column.advance()) {
      factor_columns_[i] = batch[kColumnFactor] + column[kColumnFactor];
      output_columns_[i] = {column[kOutput], i};
      column_rows_[i] = i;
    }
    for (std::uint64_t group = 0; group < groups_; ++group) group_rows_[group] = group * columns_;
  }

  std::span<const Location> lanes(const RowLocations& locations, std::uint64_t group) const {
    return {&locations[group * kLanes], std::min<std::uint64_t>(kLanes, rows_ - group * kLanes)};
  }

  void pack_column(const Source& factor, Location column, Complex* packed) {
    const std::span terms = std::span(column_terms_).first(inner_);
    if (terms_in_one_part_) {
      const Part& part = factor.parts[part_of(column)];
      const double scale = scale_for(part.magnitude, factor.exp2);
      return simd().pack({part.data + offset_of(column), terms, scale}, packed, weights_.data());
    }
    for (std::uint64_t k = 0; k < inner_; ++k) {
      const Complex value = factor[column + terms[k]];
      weights_[k] += square_of(value);
      packed[k] = value;
    }
  }

  void pack_columns(const Source& factor) {
    std::fill_n(weights_.begin(), inner_, 0);
    Complex* packed = packed_columns_;
    for (const Location column : std::span(factor_columns_).first(columns_)) {
      pack_column(factor, column, packed);
      packed += inner_;
    }
    if (first_row_ > 0) return;
    for (std::uint64_t k = 0; k < inner_; ++k) tally_.column_factor += weights_[k];
  }

  void pack_rows(const Source& factor) {
    for (std::uint64_t group = 0; group < groups_; ++group) {
      Row* packed = packed_rows_ + group * inner_;
      simd().gather(factor, {lanes(factor_lanes_, group), 0, std::span(row_terms_).first(inner_)},
                    packed);
      const WeighedRows weighed = simd().weigh(packed, 1, std::span(weights_).first(inner_));
      tally_.terms += weighed.weighted_squares;
      if (first_column_ == 0) tally_.row_factor += weighed.squares;
    }
  }

  const PanelPass& pass_;
  Tally& tally_;
  std::uint64_t first_row_, first_column_, rows_, columns_, groups_, inner_ = 0;
  bool terms_in_one_part_ = true;  // No summed mode chooses a part of the factor with the columns.
  Row *sums_, *packed_rows_;
  Complex* packed_columns_;
  RowLocations factor_lanes_, output_lanes_;
  std::array<Location, kPanelColumns> factor_columns_;
  std::array<RowPlace, kPanelColumns> output_columns_;
  std::array<std::uint16_t, kPanelColumns> column_rows_;
  std::array<std::uint16_t, kPanelRows / kLanes> group_rows_;
  std::array<RowPlace, kPanelInner> row_terms_;
  std::array<Location, kPanelInner> column_terms_;
  std::array<double, kPanelInner> weights_;
};

std::uint64_t PanelPass::scratch_rows(const ProductShape& shape, unsigned threads) {
  const ProductShape panel = panel_of(shape, threads);
  return panel.rows / kLanes * (panel.columns + panel.inner) +
         divide_up(panel.columns * panel.inner * sizeof(Complex), sizeof(Row));
}

PanelPass::PanelPass(const PassPlan& plan, Layout& layout, const Layout* output)
    : thread_rows_(plan.scratch_rows / plan.threads), threads_(plan.threads) {
  const RunStep& step = plan.steps.front();
  const Layout operand{step.operand, step.strides};
  operand_has_rows_ = volume(step.operand) > volume(layout.modes);
  const Layout& row_factor = operand_has_rows_ ? operand : layout;
  const Layout& column_factor = operand_has_rows_ ? layout : operand;
  const StepModes modes(row_factor.modes, column_factor.modes, step.summed);
  Layout result = output ? *output : Layout::dense(modes.output());

  const auto loops = [&](const Modes& over) {
    return loops_over(over, {&row_factor, &column_factor, &result});
  };
  batch_ = loops(modes.batch);
  rows_ = loops(modes.rest);
  inner_ = loops(modes.summed);
  columns_ = loops(shared_with(result.modes, modes.fresh));
  whole_ = {volume(modes.batch), volume(modes.rest), volume(modes.summed), volume(modes.fresh)};
  panel_ = panel_of(whole_, threads_);
  layout = std::move(result);
}

Magnitude PanelPass::execute(const PassData& data, Workers& workers) const {
  const Magnitude operand = levelled(data.operands.front().magnitude);
  Source row_factor = data.input, column_factor{data.operands, operand.exp2};
  if (operand_has_rows_) std::swap(row_factor, column_factor);

  const std::uint64_t panels = whole_.batch * divide_up(whole_.rows, panel_.rows) *
                               divide_up(whole_.columns, panel_.columns);
  std::atomic<std::uint64_t> next = 0;
  Tally tally = tally_tasks<Tally>(workers, threads_, [&](std::uint64_t task) {
    Tally own;
    take_underflow_flag();
    for (std::uint64_t number = next++; number < panels; number = next++) {
      Panel panel(*this, number, data.scratch + task * thread_rows_, own);
      panel.compute(row_factor, column_factor);
      panel.write(data.output);
    }
    own.underflowed = take_underflow_flag();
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
  set_extent(result, tally.output, shape.batch * shape.rows * shape.columns);
  return result;
}

Bytes PanelPass::table_bytes() const {
  return sizeof(*this) + heap_bytes(batch_) + heap_bytes(rows_) + heap_bytes(inner_) +
         heap_bytes(columns_);
}

}  // namespace harrow
