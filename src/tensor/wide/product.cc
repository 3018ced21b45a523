#include "tensor/wide/product.h"

#include <numeric>

#include "tensor/noise.h"

namespace harrow::wide {
namespace {

enum : std::size_t { kFirst, kSecond, kOutput };

ProductShape panel_of(const ProductShape& shape) {
  const std::uint64_t parts = parts_of(shape.element);
  ProductShape panel{.inner = std::min<std::uint64_t>(shape.inner, kStretchTerms / parts),
                     .columns = std::min(shape.columns, kPanelColumns / parts),
                     .element = shape.element};
  const std::uint64_t groups = kFilledPanelRows / (parts * (panel.inner + panel.columns));
  panel.rows = std::min<std::uint64_t>(shape.rows, std::max(groups, kPanelGroups) * kLanes);
  return panel;
}

Loops loop(std::uint64_t size, Locations strides) {
  Loops loops;
  loops.push_back({size, strides});
  return loops;
}

Span stretch_of(const Loops& loops, std::uint64_t number, std::uint64_t length) {
  return {loops, number * length, std::min(length, iterations(loops) - number * length)};
}

std::span<const Location> lanes_of_group(std::span<const Location> all, std::size_t group) {
  return all.subspan(group * kLanes, std::min(kLanes, all.size() - group * kLanes));
}

}  // namespace

// One thread's work, a panel of the output at a time.
class Product::Panel {
 public:
  Panel(const Product& product, const Tensors& tensors, Row* scratch)
      : product_(product),
        tensors_(tensors),
        parts_(parts_of(product.shape_.element)),
        most_terms_(parts_ * product.panel_.inner),
        most_columns_(parts_ * product.panel_.columns),
        groups_(divide_up(product.panel_.rows, kLanes)),
        input_(scratch),
        output_(input_ + groups_.size() * most_terms_),
        matrices_(matrices_at(output_ + groups_.size() * most_columns_, 1, most_terms_)),
        counting_(std::max(most_terms_, most_columns_)) {
    std::iota(counting_.begin(), counting_.end(), 0);
  }

  void compute(std::uint64_t number, Tally& tally) {
    const ProductShape &whole = product_.shape_, &panel = product_.panel_;
    const std::uint64_t down = divide_up(whole.rows, panel.rows);
    const std::uint64_t across = divide_up(whole.columns, panel.columns);
    const Odometer batch(product_.batch_, number / down / across);
    const Span rows = stretch_of(product_.rows_, number % down, panel.rows);
    const Span columns = stretch_of(product_.columns_, number / down % across, panel.columns);
    list_elements(rows, kFirst, parts_, batch[kFirst], input_lanes_);
    list_elements(rows, kOutput, parts_, batch[kOutput], output_lanes_);
    list_numbers(columns, kOutput, parts_, output_rows_);
    const std::size_t groups = divide_up(rows.count, kLanes), width = output_rows_.size();
    for (std::size_t group = 0; group < groups; ++group) {
      groups_[group] = {static_cast<std::uint32_t>(group * most_terms_),
                        static_cast<std::uint32_t>(group * width)};
    }
    const Dither dither = tensors_.dither.at(number);
    take_underflow_flag();
    if (tensors_.adds) gather(tensors_.output, output_lanes_, output_rows_, output_, width);

    for (std::uint64_t stretch = 0; stretch * panel.inner < whole.inner; ++stretch) {
      const Span terms = stretch_of(product_.inner_, stretch, panel.inner);
      list_numbers(terms, kFirst, parts_, input_rows_);
      gather(tensors_.first, input_lanes_, input_rows_, input_, most_terms_);
      if (panel.inner < whole.inner || packed_for_ != number / down) {
        pack_matrix(terms, columns, batch[kSecond]);
        packed_for_ = number / down;
      }
      if (rows.first == 0) tally.second += packed_squares_;
      Weighed weighed = kernels_.multiply({.input = input_,
                                           .output = output_,
                                           .matrices = matrices_,
                                           .groups = std::span(groups_).first(groups),
                                           .terms = std::span(counting_).first(input_rows_.size()),
                                           .columns = std::span(counting_).first(width),
                                           .scale = tensors_.scale,
                                           .adds = tensors_.adds || stretch > 0,
                                           .noise = noise_of(dither),
                                           .seed = dither.at(stretch).seed});
      if (columns.first > 0) weighed.input = {};
      tally.first.include(weighed);
    }
    if (packing_underflowed_) flag_underflow();
    tally.underflowed |=
        cover_any_underflow({output_, groups * width}, dither, tensors_.boost_log2);
    for (std::size_t group = 0; group < groups; ++group) {
      tally.output.include(kernels_.scatter(output_ + group * width,
                                            {lanes_of_group(output_lanes_, group), output_rows_},
                                            tensors_.output));
    }
  }

 private:
  void gather(std::span<const Stored> tensor, std::span<const Location> lanes,
              std::span<const Location> rows, Row* into, std::size_t rows_per_group) const {
    for (std::size_t group = 0; group * kLanes < lanes.size(); ++group)
      kernels_.gather(tensor, {lanes_of_group(lanes, group), rows}, into + group * rows_per_group);
  }

  // Every panel that uses the matrix must learn of its underflow, whichever packed it.
  void pack_matrix(const Span& terms, const Span& columns, Location start) {
    list_elements(terms, kSecond, parts_, start, matrix_terms_);
    list_elements(columns, kSecond, parts_, 0, matrix_columns_);
    const bool had_underflowed = take_underflow_flag();
    matrices_.has_low_parts = false;
    packed_squares_ = pack(tensors_.second, matrix_terms_, matrix_columns_, parts_, 0, matrices_);
    packing_underflowed_ = take_underflow_flag();
    if (had_underflowed || packing_underflowed_) flag_underflow();
  }

  const Product& product_;
  const Tensors& tensors_;
  const Kernels& kernels_ = kernels();
  const std::uint64_t parts_, most_terms_, most_columns_;
  std::vector<Sums::Group> groups_;
  Row *const input_, *const output_;
  Matrices matrices_;
  std::vector<Location> counting_;  // 0, 1, 2 and so on.
  std::vector<Location> input_lanes_, input_rows_, output_lanes_, output_rows_;
  std::vector<Location> matrix_terms_, matrix_columns_;
  std::uint64_t packed_for_ = UINT64_MAX;  // The batch and the columns.
  double packed_squares_ = 0;
  bool packing_underflowed_ = false;
};

void Product::Tally::include(const Tally& other) {
  first.include(other.first);
  second += other.second;
  output.include(other.output);
  underflowed |= other.underflowed;
}

Product::Product(ElementType type, Loops batch, Loops rows, Loops inner, Loops columns)
    : batch_(std::move(batch)),
      rows_(std::move(rows)),
      inner_(std::move(inner)),
      columns_(std::move(columns)),
      shape_{iterations(batch_), iterations(rows_), iterations(inner_), iterations(columns_), type},
      panel_(panel_of(shape_)) {}

Product::Product(const ProductShape& shape)
    : Product(shape.element,
              loop(shape.batch, {shape.rows * shape.inner, shape.inner * shape.columns,
                                 shape.rows * shape.columns}),
              loop(shape.rows, {shape.inner, 0, shape.columns}),
              loop(shape.inner, {1, shape.columns, 0}), loop(shape.columns, {0, 1, 1})) {}

std::uint64_t Product::scratch_rows(const ProductShape& shape) {
  const ProductShape panel = panel_of(shape);
  const std::uint64_t parts = parts_of(shape.element);
  return divide_up(panel.rows, kLanes) * parts * (panel.inner + panel.columns) +
         rows_for_matrices(1, parts * panel.inner, parts * panel.columns);
}

std::uint64_t Product::panels(const ProductShape& shape) {
  const ProductShape panel = panel_of(shape);
  return shape.batch * divide_up(shape.rows, panel.rows) * divide_up(shape.columns, panel.columns);
}

double Product::cost(const ProductShape& shape) {
  const ProductShape panel = panel_of(shape);
  const double parts = parts_of(shape.element), groups = divide_up(shape.rows, kLanes);
  const double terms = parts * shape.inner, columns = parts * shape.columns;
  const double stretches = divide_up(shape.inner, panel.inner);
  const double packings = stretches > 1 ? divide_up(shape.rows, panel.rows) : 1;
  const double moved = terms * divide_up(shape.columns, panel.columns) + columns;
  const double per_group =
      kCostOfRowTerm * terms * columns + kCostOfRow * stretches * columns + kCostOfMovedRow * moved;
  return shape.batch * (groups * per_group + kCostOfCoefficient * packings * terms * columns) +
         kCostOfPanel * stretches * panels(shape);
}

Product::Tally Product::compute(const Tensors& tensors, std::uint64_t share, std::uint64_t shares,
                                Row* scratch) const {
  Panel panel(*this, tensors, scratch);
  Tally tally;
  const std::uint64_t count = panels(shape_);
  for (auto number = count * share / shares; number < count * (share + 1) / shares; ++number)
    panel.compute(number, tally);
  return tally;
}

Bytes Product::table_bytes() const {
  return sizeof(Loop) *
         (batch_.capacity() + rows_.capacity() + inner_.capacity() + columns_.capacity());
}

std::vector<Number> multiply_doubles(const ProductShape& shape, const double* left,
                                     const double* right) {
  const std::uint64_t numbers = parts_of(shape.element) * shape.batch;
  const auto widened = [](const double* from, std::uint64_t count) {
    std::vector<Number> wide(count);
    for (std::uint64_t i = 0; i < count; ++i) wide[i].high = from[i];
    return wide;
  };
  std::vector<Number> first = widened(left, numbers * shape.rows * shape.inner);
  std::vector<Number> second = widened(right, numbers * shape.inner * shape.columns);
  std::vector<Number> result(numbers * shape.rows * shape.columns);
  const Stored stored[] = {{first.data()}, {second.data()}, {result.data()}};
  std::vector<Row> scratch(Product::scratch_rows(shape));
  const bool had_underflowed = take_underflow_flag();
  const Product::Tally tally = Product(shape).compute(
      {{&stored[0], 1}, {&stored[1], 1}, {&stored[2], 1}}, 0, 1, scratch.data());
  if (had_underflowed || tally.underflowed) flag_underflow();
  return result;
}

}  // namespace harrow::wide
