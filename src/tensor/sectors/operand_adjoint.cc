#include "tensor/sectors/operand_adjoint.h"

#include <cstring>
#include <memory>
#include <utility>

#include "base/error.h"
#include "tensor/sectors/tile_mover.h"

namespace harrow::sectors {

// One thread's tiles. Each matrix has a sum with its own exponent.
class OperandAdjoint::Worker {
 public:
  Worker(const OperandAdjoint& owner, const BlockTables& block, const Part& before,
         const Part& adjoint, Row* scratch)
      : owner_(owner),
        tables_(owner.tables_),
        step_(tables_.steps.front()),
        input_(tables_, block, Storage::Side::kInput, owner.element_, {&before, 1},
               before.magnitude.exp2),
        output_(tables_, block, Storage::Side::kOutput, owner.element_, {&adjoint, 1},
                adjoint.magnitude.exp2),
        before_(before),
        adjoint_(adjoint) {
    const auto take = [&](std::uint64_t rows) { return std::exchange(scratch, scratch + rows); };
    for (Row** rows : {&read_, &written_, &left_, &right_}) *rows = take(tables_.tile_rows);
    *read_ = Row{};
    places_ = reinterpret_cast<RowNumber*>(take(rows_of_places(tables_)));
    Row* const first_sum = scratch;
    for (std::size_t i = 0; i < step_.matrices.size(); ++i)
      sums_.push_back({take(owner.rows_for(owner.matrix_elements_))->bytes});
    dense_ = take(owner.rows_for(owner.operand_elements_))->bytes;
    std::fill(first_sum, scratch, Row{});
  }

  static std::uint64_t rows_of_places(const PassTables& tables) {
    return divide_up(tables.tile_rows * sizeof(RowNumber), sizeof(Row));
  }

  template <class T>
  void process(const TileLanes& lanes) {
    if (tables_.input.rows(lanes.sector) == 0) return;
    input_.locate(lanes);
    input_.gather(read_ + 1);
    output_.locate(lanes);
    output_.gather(written_);
    const RowNumber* order = &tables_.output_rows[tables_.output_starts[lanes.sector]];
    for (std::uint32_t i = 0; i < tables_.output.rows(lanes.sector); ++i) places_[order[i]] = i;

    const Dither dither = thread_dither().at(lanes.sector).at(lanes.first);
    const StepTables::Start start = step_.starts[lanes.sector];
    const RowNumber *sources = step_.sources.data() + start.source, *places = places_ + 1;
    for (auto number = start.product; number < step_.starts[lanes.sector + 1].product; ++number) {
      const std::uint32_t matrix = step_.products[number].matrix;
      const std::uint32_t groups = step_.products[number].groups;
      const ProductShape shape{.rows = step_.matrices[matrix].terms.size(),
                               .inner = std::uint64_t{groups} * lanes.count,
                               .columns = step_.matrices[matrix].columns.size(),
                               .element = owner_.element_};
      lay_out_factors<T>(shape, lanes.count, sources, places);
      const DitherScope of_product(dither.at(number));
      add_product(shape, {left_->bytes, before_.magnitude}, {right_->bytes, adjoint_.magnitude},
                  sums_[matrix], alone_);
      sources += groups * shape.rows;
      places += groups * shape.columns;
    }
  }

  template <class T>
  Part dense_sum() const {
    if (sums_.empty()) return {dense_};
    const Part dense{dense_, unify(owner_.element_, sums_, owner_.matrix_elements_)};
    for (const Part* sum = sums_.data(); const Matrix& matrix : step_.matrices) {
      const T* element = (sum++)->as<T>();
      for (const Location term : matrix.terms) {
        for (const Location column : matrix.columns) dense.as<T>()[term + column] = *element++;
      }
    }
    return dense;
  }

 private:
  // As left[term, group, lane] and right[group, lane, column].
  template <class T>
  void lay_out_factors(const ProductShape& shape, std::size_t lanes, const RowNumber* sources,
                       const RowNumber* places) {
    const std::size_t groups = shape.inner / lanes, terms = shape.rows, columns = shape.columns;
    std::byte* left = left_->bytes;
    for (std::size_t term = 0; term < terms; ++term) {
      for (std::size_t group = 0; group < groups; ++group, left += lanes * sizeof(T))
        std::memcpy(left, &read_[sources[group * terms + term]], sizeof(Row));
    }
    T* right = reinterpret_cast<T*>(right_);
    for (std::size_t group = 0; group < groups; ++group, right += lanes * columns) {
      for (std::size_t column = 0; column < columns; ++column) {
        const T* const row = reinterpret_cast<const T*>(&written_[*places++]);
#pragma GCC unroll 16
        for (std::size_t lane = 0; lane < sizeof(Row) / sizeof(T); ++lane)
          right[lane * columns + column] = row[lane];  // The next group overwrites spare lanes.
      }
    }
  }

  const OperandAdjoint& owner_;
  const PassTables& tables_;
  const StepTables& step_;
  TileMover input_, output_;
  const Part &before_, &adjoint_;
  Row *read_ = nullptr, *written_ = nullptr;  // The tiles of those two.
  Row *left_ = nullptr, *right_ = nullptr;
  RowNumber* places_ = nullptr;  // In `written_`, of each row that the step writes.
  std::vector<Part> sums_;       // By matrix.
  std::byte* dense_ = nullptr;
  Workers alone_{1};
};

OperandAdjoint::OperandAdjoint(const PassTables& tables, ElementType element,
                               std::uint64_t operand_elements, unsigned threads)
    : tables_(tables), element_(element), operand_elements_(operand_elements), threads_(threads) {
  HARROW_CHECK(tables.steps.size() == 1);
  for (const Matrix& matrix : tables.steps.front().matrices)
    matrix_elements_ = std::max(matrix_elements_, matrix.terms.size() * matrix.columns.size());
}

std::uint64_t OperandAdjoint::thread_rows() const {
  return 4 * tables_.tile_rows + Worker::rows_of_places(tables_) +
         tables_.steps.front().matrices.size() * rows_for(matrix_elements_) +
         rows_for(operand_elements_);
}

void OperandAdjoint::add(const Part& before, const Part& adjoint, std::uint64_t block, Part& sum,
                         std::span<std::byte> workspace, Workers& workers) const {
  void* scratch = workspace.data();
  std::size_t room = workspace.size();
  HARROW_CHECK(std::align(alignof(Row), threads_ * thread_rows() * sizeof(Row), scratch, room));
  const BlockTables of_block = tables_.of_block(block);
  std::vector<Part> terms(threads_);
  workers.for_each(threads_, [&](std::uint64_t task) {
    Worker worker(*this, of_block, before, adjoint,
                  static_cast<Row*>(scratch) + task * thread_rows());
    visit_element(element_, [&]<class T>(T) {
      for_each_tile(tables_, of_block, element_, {task, threads_},
                    [&](const TileLanes& lanes) { worker.process<T>(lanes); });
      terms[task] = worker.dense_sum<T>();
    });
  });
  for (const Part& term : terms) {
    const DitherScope of_term(tables_.sectors.size() + (&term - terms.data()));
    add_to(element_, sum, term, operand_elements_);
  }
}

}  // namespace harrow::sectors
