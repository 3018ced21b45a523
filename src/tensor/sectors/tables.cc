#include "tensor/sectors/tables.h"

#include "base/error.h"
#include "tensor/passes/pass.h"
#include "tensor/sectors/tunables.h"

namespace harrow::sectors {
namespace {

using Axes = std::vector<StatesByCharge::Axis>;

bool touches(std::span<const SectorStep> steps, std::uint32_t index) {
  return std::ranges::any_of(steps, [&](const SectorStep& step) {
    return std::ranges::count(step.operand, index, &OperandLeg::index) > 0;
  });
}

SectorTensor active_part(SectorTensor tensor, const SectorPassShape& pass) {
  std::erase_if(tensor.legs, [&](SectorLeg leg) {
    return std::ranges::count(pass.idle, leg.index) == 0 && !touches(pass.steps, leg.index);
  });
  return tensor;
}

// Those that have rows after the pass. It also counts the elements of the mean block.
std::vector<Charge> sectors_of_lanes(const ChargeTable& charges, const SectorTensor& after,
                                     const Deal& blocks, const SectorPassShape& pass,
                                     std::uint64_t& elements) {
  const SectorLegs active = active_part(after, pass).legs;
  const Sectors rows = sectors_of(charges, active);
  Sectors by_size =
      combined(charges.group, blocks.sectors,
               sectors_of(charges, without(without(after.legs, active), blocks.cut.legs)));
  for (Sector& one : by_size) {
    one.states *= count_states(rows, charges.group.subtract(after.total, one.charge));
    elements += one.states;
  }
  elements = std::max<std::uint64_t>(divide_up(elements, blocks.cut.parts), 1);
  std::ranges::sort(by_size, std::greater(),
                    [](Sector one) { return std::pair(one.states, one.charge); });
  std::vector<Charge> sectors;
  for (const Sector& one : by_size) {
    if (one.states > 0) sectors.push_back(one.charge);
  }
  return sectors;
}

Walk walk_of(const ChargeTable& charges, const Storage& storage, const SectorTensor& active,
             std::vector<Charge> sectors) {
  for (Charge& charge : sectors) charge = charges.group.subtract(active.total, charge);
  return {charges, storage, active.legs, sectors};
}

// In the order of a side on which neighbouring lanes lie together.
LaneTables lanes_of_pass(const ChargeTable& charges, const Walk& input, const Walk& output) {
  const SectorLegs& legs = (input.ends_in_rows() ? output : input).spectators();
  LaneTables lanes{.roots = sectors_of(charges, legs)};
  std::vector<Basis> bases;
  for (const std::span own : fused_levels(charges, legs, kFusedSpectators)) {
    bases.push_back(fused_basis(charges, own));
    lanes.levels.push_back({fused_sums(charges, own, input.key_strides()),
                            fused_sums(charges, own, output.key_strides())});
  }
  std::vector<Charge> totals(lanes.roots.size());
  std::ranges::transform(lanes.roots, totals.begin(), &Sector::charge);
  lanes.trellis = Trellis(charges.group, bases, totals);
  return lanes;
}

// The legs of one step, by what becomes of them, in each of the arrays that has them.
struct StepAxes {
  StepAxes(const ChargeTable& charges, const SectorLegs& before, const SectorStep& step,
           const SectorLegs& after) {
    const Axes in = dense_axes(charges, before), out = dense_axes(charges, after);
    const auto place = [](const SectorLegs& legs, std::uint32_t index) -> std::size_t {
      return std::ranges::find(legs, index, &SectorLeg::index) - legs.begin();
    };
    for (std::size_t i = 0; i < before.size(); ++i) {
      if (std::ranges::count(step.operand, before[i].index, &OperandLeg::index) > 0) continue;
      rest_in.push_back(in[i]);
      rest_out.push_back(out[place(after, before[i].index)]);
    }
    for (const OperandLeg& leg : step.operand) {
      const std::size_t from = place(before, leg.index), to = place(after, leg.index);
      const StatesByCharge::Axis own{&charges.bases[leg.basis], leg.stride};
      if (to == after.size()) {
        summed_in.push_back(in.at(from));
        summed_operand.push_back({in[from].basis, leg.stride});
      } else if (from == before.size()) {
        made_operand.push_back(own);
        made_out.push_back(out[to]);
      } else {
        keep(charges.group, in[from], own, out[to].stride);
      }
    }
  }

  // A state of the legs that are on both tensors and not summed.
  struct Kept {
    Charge charge_in = 0, charge_in_operand = 0;
    std::uint32_t in = 0, operand = 0, out = 0;
  };

  void keep(const ChargeGroup& group, StatesByCharge::Axis in, StatesByCharge::Axis own,
            std::uint32_t stride_out) {
    std::vector<Kept> more;
    for (const Kept& one : kept) {
      for (std::uint32_t value = 0; value < in.basis->size(); ++value) {
        more.push_back({group.add(one.charge_in, (*in.basis)[value]),
                        group.add(one.charge_in_operand, (*own.basis)[value]),
                        one.in + value * in.stride, one.operand + value * own.stride,
                        one.out + value * stride_out});
      }
    }
    kept = std::move(more);
  }

  Axes rest_in, rest_out, summed_in, summed_operand, made_operand, made_out;
  std::vector<Kept> kept{Kept{}};
};

// Follows the active legs through the steps, and knows the row of each of their states.
class RowTracker {
 public:
  RowTracker(const ChargeTable& charges, SectorTensor active, std::span<const Charge> lane_charges,
             PassTables& tables, std::uint32_t& most_rows)
      : charges_(charges),
        group_(charges.group),
        lane_charges_(lane_charges),
        tables_(tables),
        most_rows_(most_rows),
        active_(std::move(active)),
        rows_(new_rows(active_.legs)) {
    for_each_tile(active_.legs, [&](std::span<const std::uint32_t> states) {
      note_rows(states.size() + 1);
      for (RowNumber row = 1; const std::uint32_t state : states) rows_[state] = row++;
    });
  }

  // Takes the first few steps, and returns how many.
  std::size_t add_stage(std::span<const SectorStep> steps) {
    std::size_t count = 1;
    if (rows_for(active_, steps.first(1)) > kChunksOfTile * kChunkRows) {
      while (count < steps.size() &&
             rows_for(touched_by(steps.first(count + 1)), steps.first(count + 1)) <= kChunkRows)
        ++count;
    }
    tables_.stages.push_back({static_cast<std::uint32_t>(count)});
    count == 1 ? add(steps.front()) : add_in_chunks(steps.first(count), tables_.stages.back());
    return count;
  }

  void finish(const SectorLegs& order) {
    tables_.output_rows.reserve(rows_.size());
    for_each_tile(order, [&](std::span<const std::uint32_t> states) {
      note_rows(states.size());
      tables_.output_starts.push_back(tables_.output_rows.size());
      for (const std::uint32_t state : states) tables_.output_rows.push_back(rows_[state]);
    });
  }

 private:
  SectorTensor touched_by(std::span<const SectorStep> steps) const {
    SectorTensor part = active_;
    std::erase_if(part.legs, [&](SectorLeg leg) { return !touches(steps, leg.index); });
    return part;
  }

  // The most that a tile or a chunk with these legs has during the steps.
  std::uint64_t rows_for(SectorTensor part, std::span<const SectorStep> steps) const {
    SectorLegs widest = part.legs;
    for (const SectorStep& step : steps) {
      part = after_step(group_, std::move(part), step);
      if (dense_volume(charges_, part.legs) > dense_volume(charges_, widest)) widest = part.legs;
    }
    return std::ranges::max(sectors_of(charges_, widest), {}, &Sector::states).states;
  }

  // Of some legs of a dense array.
  StatesByCharge states_within(const SectorLegs& all, const SectorLegs& some) const {
    const Axes of_all = dense_axes(charges_, all);
    Axes axes;
    for (const SectorLeg leg : some)
      axes.push_back(of_all.at(std::ranges::find(all, leg) - all.begin()));
    return {group_, axes};
  }

  void add_in_chunks(std::span<const SectorStep> steps, Stage& stage) {
    const SectorTensor touched = touched_by(steps);
    const SectorLegs others = without(active_.legs, touched.legs);
    const StatesByCharge read = states_within(active_.legs, touched.legs),
                         chunks = states_within(active_.legs, others);
    Sectors kinds =
        combined(group_, values_of({lane_charges_.begin(), lane_charges_.end()}), chunks.sectors());
    std::erase_if(kinds, [&](Sector kind) {
      return read.with_charge(group_.subtract(touched.total, kind.charge)).empty();
    });
    Basis kind_charges(kinds.size());
    std::ranges::transform(kinds, kind_charges.begin(), &Sector::charge);
    RowTracker within(charges_, touched, kind_charges, tables_, tables_.chunk_rows);
    for (const SectorStep& step : steps) {
      within.add(step);
      active_ = after_step(group_, std::move(active_), step);
    }

    const StepTables& first = *(tables_.steps.end() - std::ssize(steps));
    const StatesByCharge written = states_within(active_.legs, within.active_.legs),
                         chunks_after = states_within(active_.legs, others);
    std::vector<RowNumber> next_rows = new_rows(active_.legs);
    stage.sources.resize(rows_.size());
    std::uint32_t sources = 0;
    const auto note_start = [&] {
      stage.starts.push_back({static_cast<std::uint32_t>(stage.kinds.size()), sources});
    };
    for (const Charge lanes : lane_charges_) {
      note_start();
      std::uint32_t rows_before = 0;
      for (const Sector& own : chunks.sectors()) {
        const Sector* const sum = find_sector(kinds, group_.add(lanes, own.charge));
        if (!sum) continue;
        const std::size_t kind = sum - kinds.data();
        const std::span inputs = read.with_charge(group_.subtract(touched.total, sum->charge)),
                        outputs = written.with_charge(group_.subtract(active_.total, sum->charge));
        for (auto after = chunks_after.with_charge(own.charge).begin();
             const std::uint32_t chunk : chunks.with_charge(own.charge)) {
          stage.kinds.push_back(kind);
          for (auto i = first.starts[kind].source; i < first.starts[kind + 1].source; ++i)
            stage.sources[sources++] = rows_[chunk + inputs[first.sources[i] - 1]];
          for (const std::uint32_t state : outputs) {
            if (const RowNumber row = within.rows_[state])
              next_rows[*after + state] = rows_before + row;
          }
          rows_before += within.written_[kind];
          ++after;
        }
      }
      note_rows(rows_before + 1);
    }
    note_start();
    stage.sources.resize(sources);
    stage.sources.shrink_to_fit();
    rows_ = std::move(next_rows);
  }

  void add(const SectorStep& step) {
    SectorTensor after = after_step(group_, active_, step);
    const StepAxes axes(charges_, active_.legs, step, after.legs);
    const StatesByCharge rest_in(group_, axes.rest_in), rest_out(group_, axes.rest_out);
    const StatesByCharge summed(group_, axes.summed_in), made(group_, axes.made_out);
    StepTables& tables = tables_.steps.emplace_back();
    const std::vector<Block> blocks = add_matrices(step, axes, summed, made, tables);

    std::vector<RowNumber> next_rows = new_rows(after.legs);
    tables.sources.resize(rows_.size());
    written_.clear();
    std::uint32_t sources = 0;
    for (const Charge lanes : lane_charges_) {
      tables.starts.push_back({static_cast<std::uint32_t>(tables.products.size()), sources});
      const Charge tile = group_.subtract(active_.total, lanes);
      std::uint32_t row = 1;
      for (std::uint32_t matrix = 0; matrix < blocks.size(); ++matrix) {
        const Block& block = blocks[matrix];
        const Charge rest = group_.subtract(tile, block.charge);
        const std::span groups = rest_in.with_charge(rest);
        if (groups.empty()) continue;
        tables.products.push_back({matrix, static_cast<std::uint32_t>(groups.size()),
                                   tables.matrices[matrix].first_element,
                                   static_cast<std::uint16_t>(block.terms.size()),
                                   static_cast<std::uint16_t>(block.columns.size())});
        for (const std::uint32_t group : groups) {
          for (const std::uint32_t term : block.terms)
            tables.sources[sources++] = rows_[block.in + group + term];
        }
        for (const std::uint32_t group : rest_out.with_charge(rest)) {
          for (const std::uint32_t column : block.columns)
            next_rows[block.out + group + column] = row++;
        }
      }
      note_rows(row);
      written_.push_back(row - 1);
    }
    tables.starts.push_back({static_cast<std::uint32_t>(tables.products.size()), sources});
    tables.sources.resize(sources);
    tables.sources.shrink_to_fit();
    tables.products.shrink_to_fit();
    rows_ = std::move(next_rows);
    active_ = std::move(after);
  }

  // Where a matrix's terms and columns lie among the states.
  struct Block {
    Charge charge = 0;  // Of the legs that the operand has, before the step.
    std::uint32_t in = 0, out = 0;
    std::span<const std::uint32_t> terms, columns;
  };

  std::vector<Block> add_matrices(const SectorStep& step, const StepAxes& axes,
                                  const StatesByCharge& summed, const StatesByCharge& made,
                                  StepTables& tables) {
    const StatesByCharge all_terms(group_, axes.summed_operand),
        all_columns(group_, axes.made_operand);
    tables.dense = {.batch = axes.kept.size(), .inner = 0, .columns = 0};
    for (const Sector& sector : summed.sectors()) tables.dense.inner += sector.states;
    for (const Sector& sector : made.sectors()) tables.dense.columns += sector.states;
    std::vector<Block> blocks;
    std::uint32_t first_term = 0;
    for (const StepAxes::Kept& kept : axes.kept) {
      for (const Sector& sector : summed.sectors()) {
        const Charge left =
            group_.subtract(group_.add(step.total, sector.charge), kept.charge_in_operand);
        const std::span terms = all_terms.with_charge(sector.charge),
                        columns = all_columns.with_charge(left);
        if (columns.empty()) continue;
        if (std::max(terms.size(), columns.size()) > kMostTileExtent) throw TooWideForTiles();
        Matrix matrix{{columns.begin(), columns.end()},
                      {terms.begin(), terms.end()},
                      tables.packed_elements,
                      first_term};
        for (Location& column : matrix.columns) column += kept.operand;
        const std::size_t groups = round_up(divide_up(kRowsAtOnce, terms.size() + 1), kChunkGroups);
        matrix.group_rows.resize(groups);
        for (std::size_t i = 0; i < groups; ++i)
          matrix.group_rows[i] = i * columns.size() * sizeof(Row);
        tables_.picked_rows = std::max<std::uint32_t>(tables_.picked_rows, groups * terms.size());
        tables.matrices.push_back(std::move(matrix));
        tables.packed_elements += terms.size() * columns.size();
        tables.most_terms = std::max<std::uint32_t>(tables.most_terms, terms.size());
        first_term += terms.size();
        blocks.push_back({group_.add(kept.charge_in, sector.charge), kept.in, kept.out,
                          summed.with_charge(sector.charge), made.with_charge(left)});
      }
    }
    return blocks;
  }

  void for_each_tile(const SectorLegs& order, auto visit) const {
    const StatesByCharge states = states_within(active_.legs, order);
    for (const Charge lanes : lane_charges_)
      visit(states.with_charge(group_.subtract(active_.total, lanes)));
  }

  std::vector<RowNumber> new_rows(const SectorLegs& legs) {
    const std::uint64_t states = dense_volume(charges_, legs);
    constexpr Bytes kPerState = 3 * sizeof(RowNumber) + 3 * sizeof(std::uint32_t);
    tables_.building_bytes = std::max(tables_.building_bytes, states * kPerState);
    return std::vector<RowNumber>(states);
  }

  void note_rows(std::uint64_t rows) {
    if (rows > std::numeric_limits<RowNumber>::max()) throw TooWideForTiles();
    most_rows_ = std::max<std::uint32_t>(most_rows_, rows);
  }

  const ChargeTable& charges_;
  const ChargeGroup& group_;
  std::span<const Charge> lane_charges_;
  PassTables& tables_;
  std::uint32_t& most_rows_;
  SectorTensor active_;  // With the total of the whole tensor.
  std::vector<RowNumber> rows_;
  std::vector<std::uint32_t> written_;  // By sector: the rows of the last step.
};

}  // namespace

PassTables::PassTables(const ChargeTable& charges, const SectorTensor& before, const Cut& block_cut,
                       const SectorPassShape& shape, const Packing& of_input,
                       const Packing& of_output, Deals& deals)
    : group(charges.group),
      after(after_pass(group, before, shape)),
      stored_input(charges, before, block_cut, of_input, Storage::Side::kInput, deals),
      stored_output(charges, after, block_cut, of_output, Storage::Side::kOutput, deals),
      sectors(
          sectors_of_lanes(charges, after, *deals.of(charges, block_cut), shape, output_elements)),
      input(walk_of(charges, stored_input, active_part(before, shape), sectors)),
      output(walk_of(charges, stored_output, active_part(after, shape), sectors)),
      lanes(lanes_of_pass(charges, input, output)) {
  RowTracker tracker(charges, {input.row_legs(), before.total}, sectors, *this, tile_rows);
  steps.reserve(shape.steps.size());
  for (std::span left(shape.steps); !left.empty();) left = left.subspan(tracker.add_stage(left));
  tracker.finish(output.row_legs());
}

BlockTables PassTables::of_block(std::uint64_t block) const {
  return {stored_input.hand(block), stored_input.slabs(block), stored_output.slabs(block)};
}

Bytes PassTables::block_bytes() const {
  constexpr Bytes kPerPiece = 32;
  Bytes bytes = most_requested_lines() * sizeof(void*);
  for (const Storage* stored : {&stored_input, &stored_output})
    bytes += stored->block_bytes() + stored->pieces() * kPerPiece;
  for (const Walk* walk : {&input, &output}) {
    bytes += walk->most_places() * (walk->ends_in_rows() ? kMostLanes : 1) * sizeof(Place);
    bytes += walk->route_bytes();
  }
  return bytes;
}

std::size_t PassTables::most_requested_lines() const {
  return kRequestedLinesPerRow * tile_rows;
}

std::uint64_t PassTables::thread_rows(ElementType element) const {
  return std::max<std::uint64_t>(2 * (tile_rows + chunk_rows) + picked_rows,
                                 divide_up(stored_output.scratch_elements(), lanes_of(element)));
}

Bytes PassTables::heap_bytes() const {
  using harrow::heap_bytes;
  Bytes bytes = stored_input.heap_bytes() + stored_output.heap_bytes() + input.heap_bytes() +
                output.heap_bytes() + heap_bytes(sectors) + heap_bytes(lanes.roots) +
                lanes.trellis.heap_bytes() + heap_bytes(steps) + heap_bytes(output_starts) +
                heap_bytes(output_rows);
  for (const LaneTables::Level& level : lanes.levels) bytes += 2 * heap_bytes(level.input);
  for (const Stage& stage : stages)
    bytes += 2 * sizeof(stage) + heap_bytes(stage.starts) + heap_bytes(stage.kinds) +
             heap_bytes(stage.sources);
  for (const StepTables& step : steps) {
    bytes += heap_bytes(step.matrices) + heap_bytes(step.starts) + heap_bytes(step.products) +
             heap_bytes(step.sources);
    for (const Matrix& matrix : step.matrices) {
      bytes += sizeof(matrix) + heap_bytes(matrix.columns) + heap_bytes(matrix.terms) +
               heap_bytes(matrix.group_rows);
    }
  }
  return bytes;
}

}  // namespace harrow::sectors
