#include "tensor/passes/care.h"

#include "tensor/simd/chunk_copy.h"

namespace harrow {
namespace {

void skip_columns(RowProduct& product, ElementType type, std::size_t columns) {
  const Bytes bytes = columns * product.inner * size_of(type);
  product.matrix += bytes;
  if (product.shared) product.shared += bytes / 2;
}

RowProduct one_matrix(RowProduct product, ElementType type, std::size_t batch) {
  skip_columns(product, type, batch * product.column_rows.size());
  product.input += batch * product.group_rows.size() * product.inner * product.form.lines;
  product.batch_rows = product.batch_rows.subspan(batch, 1);
  return product;
}

// Of a product with one matrix.
RowProduct some_groups(RowProduct product, std::size_t first, std::size_t end) {
  product.input += first * product.inner * product.form.lines;
  product.group_rows = product.group_rows.subspan(first, end - first);
  return product;
}

}  // namespace

Care::Care(ElementType type, const std::byte* elements, std::size_t matrices, std::size_t columns,
           std::size_t terms, const Dither& dither)
    : type_(type) {
  const SimdKernels& kernels = simd(type);
  if (dither.role != Role::kDoubleCheck &&
      !kernels.needs_care(elements, matrices * columns, terms, dither)) {
    return;
  }
  std::size_t first = columns, end = 0;
  for (std::size_t matrix = 0; matrix < matrices; ++matrix) {
    for (std::size_t column = 0; column < columns; ++column, elements += terms * size_of(type)) {
      const int spread = kernels.spread_of_column(elements, terms, dither);
      most_spread_ = std::max(most_spread_, spread);
      if (spread <= kMostSpreadLog2 / 2) {
        usual_spread_ = std::max(usual_spread_, spread);
      } else {
        first = std::min(first, column);
        end = std::max(end, column + 1);
      }
    }
  }
  if (end == 0) return;
  first_lopsided_ = static_cast<std::uint32_t>(first);
  lopsided_columns_ = static_cast<std::uint32_t>(end - first);
}

Care::Need Care::need_for(int spread_of_rows) const {
  if (spread_of_rows + usual_spread_ > kMostSpreadLog2) return Need::kAllColumns;
  return spread_of_rows + most_spread_ > kMostSpreadLog2 ? Need::kLopsidedColumns : Need::kNone;
}

// Only if the rows are too spread as a whole is each group of them looked at by itself.
void Care::correct(const RowProduct& product) const {
  const std::size_t lines =
      product.batch_rows.size() * product.group_rows.size() * product.inner * product.form.lines;
  const Need most = need_for(product.dither.role == Role::kDoubleCheck
                                 ? chunk_kernels(type_).spread_log2({product.input, lines})
                                 : simd(type_).spread_of_rows(product));
  if (most == Need::kNone) return;
  for (std::size_t batch = 0; batch < product.batch_rows.size(); ++batch) {
    const RowProduct one = one_matrix(product, type_, batch);
    most == need_for(0) ? redo(one, most) : correct_one_matrix(one);
  }
}

// Neighbours with the same need share one call, which prepares the columns for all of them.
void Care::correct_one_matrix(const RowProduct& product) const {
  const auto spread_of_rows = simd(type_).spread_of_rows;
  const std::size_t groups = product.group_rows.size();
  std::size_t first = 0;
  Need need = Need::kNone;
  for (std::size_t group = 0; group < groups; ++group) {
    const Need own = need_for(spread_of_rows(some_groups(product, group, group + 1)));
    if (own == need) continue;
    redo(some_groups(product, first, group), need);
    first = group;
    need = own;
  }
  redo(some_groups(product, first, groups), need);
}

void Care::redo(RowProduct product, Need need) const {
  if (need == Need::kNone) return;
  if (need == Need::kLopsidedColumns) {
    skip_columns(product, type_, first_lopsided_);
    product.column_rows = product.column_rows.subspan(first_lopsided_, lopsided_columns_);
  }
  simd(type_).multiply_carefully(product);
}

}  // namespace harrow
