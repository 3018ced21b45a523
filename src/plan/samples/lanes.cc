// The tree becomes a list of products, to which environments add those of a backward sweep. Chains
// of products with small operands are fused into passes. Each pass then gets its layouts and
// places.
#include "plan/samples/lanes.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "plan/samples/tunables.h"

namespace harrow {
namespace {

using namespace sampling;
using TensorId = std::uint32_t;

bool has(const Indices& indices, IndexId index) {
  return std::ranges::find(indices, index) != indices.end();
}

struct Tensor {
  Indices indices;              // Distinct, and none of size 1.
  std::optional<Indices> axes;  // Its layout, once that is fixed. An index may come twice.
  bool is_kept = false;         // A leaf or an output.
  bool is_levelled = false;
  std::uint32_t uses = 0;
  double roundings = 0;
  LaneTensor place;
};

struct Product {
  TensorId left, right, result;  // The right operand is not the larger.
};

using Chain = std::vector<Product>;

// First fit.
class Arena {
 public:
  LaneTensor take(std::uint32_t rows) {
    const std::uint32_t size = kLaneHeadRows + rows;
    const auto gap = std::ranges::find_if(gaps_, [&](auto& one) { return one.second >= size; });
    const auto [start, length] = *gap;
    gaps_.erase(gap);
    if (length > size) gaps_[start + size] = length - size;
    end_ = std::max(end_, start + size);
    return {start + kLaneHeadRows, rows};
  }

  void give_back(LaneTensor tensor) {
    auto gap = gaps_.emplace(tensor.start - kLaneHeadRows, kLaneHeadRows + tensor.rows).first;
    join_with_next(gap);
    if (gap != gaps_.begin()) join_with_next(std::prev(gap));
  }

  std::uint32_t end() const { return end_; }

 private:
  using Gaps = std::map<std::uint32_t, std::uint32_t>;  // From start to length.

  void join_with_next(Gaps::iterator gap) {
    const auto next = std::next(gap);
    if (gap->first + gap->second != next->first) return;
    gap->second += next->second;
    gaps_.erase(next);
  }

  Gaps gaps_{{0, UINT32_MAX}};
  std::uint32_t end_ = 0;
};

class Compiler {
 public:
  Compiler(const Network& network, Bytes memory)
      : network_(network), parts_(is_real(network.element) ? 1 : 2), memory_(memory) {
    compiled_.program.element = network.element;
  }

  std::optional<CompiledLanes> compile(const SsaPath& path,
                                       const std::vector<Indices>& environments) && {
    table_bytes_ = (environments.empty() ? 1.0 : 3.0) * network_.inputs.size() * kBytesPerLaneStep;
    if (!fits(0)) return std::nullopt;
    for (const Indices& axes : network_.inputs) keep(add_tensor(axes), axes);
    if (!list_forward(path)) return std::nullopt;
    const TensorId one = add_tensor({});
    keep(one, {});
    if (path.empty()) add_product(0, one, network_.output);
    std::vector<TensorId> outputs{products_.back().result};
    keep(outputs.front(), network_.output);
    if (!environments.empty()) list_backward(one, environments, outputs);

    LaneProgram& program = compiled_.program;
    for (TensorId leaf = 0; leaf < network_.inputs.size(); ++leaf) {
      if (!find_place(tensors_[leaf])) return std::nullopt;
      program.leaves.push_back(tensors_[leaf].place);
      compiled_.other_time += tensors_[leaf].place.rows * kLaneLoadTime;
    }
    if (!find_place(tensors_[one])) return std::nullopt;
    program.one = tensors_[one].place;
    for (const Chain& chain : find_chains()) {
      if (!add_pass(chain)) return std::nullopt;
    }
    for (const TensorId output : outputs) {
      program.outputs.push_back(tensors_[output].place);
      table_bytes_ +=
          (kSamplesPerVector + 1) * (program.outputs.back().rows * sizeof(double) + kEvidenceBytes);
      compiled_.roundings = std::max(compiled_.roundings, tensors_[output].roundings);
    }
    if (!fits(0)) return std::nullopt;
    program.rows = arena_.end();
    compiled_.bytes = static_cast<Bytes>(bytes_with(0));
    return std::move(compiled_);
  }

 private:
  double rows_of(const Indices& axes) const { return parts_ * count_elements(network_, axes); }
  double rows_of(TensorId tensor) const { return rows_of(tensors_[tensor].indices); }

  double bytes_with(double rows) const {
    return table_bytes_ + std::max<double>(arena_.end(), rows) * kSamplesPerVector * sizeof(double);
  }
  bool fits(double rows) const { return bytes_with(rows) <= static_cast<double>(memory_); }

  TensorId add_tensor(const Indices& axes) {
    Tensor tensor;
    for (const IndexId index : axes) {
      if (network_.sizes[index] > 1 && !has(tensor.indices, index)) tensor.indices.push_back(index);
    }
    tensors_.push_back(std::move(tensor));
    return tensors_.size() - 1;
  }

  void keep(TensorId id, const Indices& axes) {
    tensors_[id].axes = axes;
    tensors_[id].is_kept = tensors_[id].is_levelled = true;
  }

  TensorId add_product(TensorId left, TensorId right, const Indices& indices) {
    if (rows_of(left) < rows_of(right)) std::swap(left, right);
    ++tensors_[left].uses;
    ++tensors_[right].uses;
    products_.push_back({left, right, add_tensor(indices)});
    return products_.back().result;
  }

  bool list_forward(const SsaPath& path) {
    std::vector<std::uint32_t> holders(network_.sizes.size());
    for (const Tensor& leaf : tensors_) {
      for (const IndexId index : leaf.indices) ++holders[index];
    }
    for (const IndexId index : network_.output) ++holders[index];
    for (const auto& [left, right] : path) {
      Indices indices = tensors_[left].indices;
      for (const IndexId index : tensors_[right].indices) {
        if (has(indices, index)) {
          --holders[index];
        } else {
          indices.push_back(index);
        }
      }
      std::erase_if(indices, [&](IndexId index) { return holders[index] == 1; });
      // What is larger than the memory may yet fit, tile by tile.
      if (!fits(rows_of(indices) / kTileRows)) return false;
      add_product(left, right, indices);
    }
    return true;
  }

  // An operand's adjoint is that of the product, times the other operand.
  void list_backward(TensorId one, const std::vector<Indices>& environments,
                     std::vector<TensorId>& outputs) {
    std::vector<TensorId> adjoints(tensors_.size(), one);
    for (std::size_t number = products_.size(); number-- > 0;) {
      const auto [left, right, result] = products_[number];
      for (const auto& [own, other] : {std::pair(right, left), std::pair(left, right)}) {
        if (own != one) adjoints[own] = add_product(adjoints[result], other, tensors_[own].indices);
      }
    }
    for (TensorId leaf = 0; leaf < environments.size(); ++leaf) {
      keep(outputs.emplace_back(adjoints[leaf]), environments[leaf]);
    }
  }

  // The indices that the chain's input passes on to `result`.
  Indices spectators_of(const Chain& chain, TensorId result) const {
    Indices spectators = tensors_[chain.front().left].indices;
    std::erase_if(spectators, [&](IndexId index) { return !has(tensors_[result].indices, index); });
    return spectators;
  }

  double widest_of(const Chain& chain) const {
    double rows = rows_of(chain.front().left);
    for (const Product& product : chain) rows = std::max(rows, rows_of(product.result));
    return rows;
  }

  bool can_extend(const Chain& chain, const Product& next) const {
    const Tensor& between = tensors_[next.left];
    if (between.is_kept || between.uses > 1 || chain.size() == kLongestPass) return false;
    if (std::max(rows_of(chain.front().right), rows_of(next.right)) > kTileRows) return false;
    return std::max(widest_of(chain), rows_of(next.result)) <=
           kTileRows * count_elements(network_, spectators_of(chain, next.result));
  }

  // In the order of their last products.
  std::vector<Chain> find_chains() const {
    std::vector<Chain> by_result(tensors_.size());
    for (const Product& product : products_) {
      Chain& before = by_result[product.left];
      if (!before.empty() && can_extend(before, product)) by_result[product.result].swap(before);
      by_result[product.result].push_back(product);
    }
    std::erase_if(by_result, [](const Chain& chain) { return chain.empty(); });
    return by_result;
  }

  std::uint32_t stride_in(const Tensor& tensor, IndexId index) const {
    std::uint32_t sum = 0, stride = parts_;
    for (const IndexId axis : tensor.axes.value() | std::views::reverse) {
      if (axis == index) sum += stride;
      stride *= network_.sizes[axis];
    }
    return sum;
  }

  // From the outermost in the left operand, and then in the right.
  void sort_as_in(const Product& product, Indices& indices) const {
    std::ranges::sort(indices, std::greater(), [&](IndexId index) {
      return std::tuple(stride_in(tensors_[product.left], index),
                        stride_in(tensors_[product.right], index), index);
    });
  }

  bool find_place(Tensor& tensor) {
    const double rows = rows_of(tensor.axes.value());
    if (!fits(rows)) return false;
    tensor.place = arena_.take(static_cast<std::uint32_t>(rows));
    return fits(0);
  }

  // The outermost spectators, as many as it takes to make the tiles small.
  Indices choose_tiles(const Chain& chain) const {
    if (chain.size() == 1) return {};
    Indices spectators = spectators_of(chain, chain.back().result), chosen;
    sort_as_in(chain.front(), spectators);
    for (const IndexId index : spectators) {
      if (widest_of(chain) > kTileRows * count_elements(network_, chosen)) chosen.push_back(index);
    }
    return chosen;
  }

  bool add_pass(const Chain& chain) {
    const Indices tiles = choose_tiles(chain);
    const auto tile_rows = static_cast<std::uint32_t>(
        chain.size() == 1 ? 0 : widest_of(chain) / count_elements(network_, tiles));
    const LaneTensor turns[] = {arena_.take(tile_rows), arena_.take(tile_rows)};
    Tensor& result = tensors_[chain.back().result];
    LanePass pass;
    for (const Product& product : chain) {
      Tensor& made = tensors_[product.result];
      const Roles roles = roles_in(product, tiles);
      if (!made.axes) {
        made.axes = &made == &result ? tiles : Indices();
        for (const Indices* some : {&roles.batch, &roles.rows, &roles.columns}) {
          made.axes->insert(made.axes->end(), some->begin(), some->end());
        }
      }
      made.place = turns[pass.steps.size() % 2];
      if (&made == &result && !find_place(made)) return false;
      if (!count_costs(product, roles, tiles)) return false;
      pass.steps.push_back(make_step(product, roles, tiles));
    }
    pass.result = result.place;
    pass.levels = result.is_levelled = result.is_levelled || result.place.rows <= kTileRows;
    pass.clears = result.place.rows != rows_of(result.indices);
    compiled_.program.passes.push_back(std::move(pass));
    for (const double rows : {rows_of(chain.front().left), rows_of(result.indices)}) {
      compiled_.other_time += rows * (rows > kCachedRows ? kUncachedMoves : 1) * kLaneMoveTime;
    }

    for (const LaneTensor turn : turns) arena_.give_back(turn);
    release(chain.front().left);
    for (const Product& product : chain) release(product.right);
    return true;
  }

  void release(TensorId id) {
    if (--tensors_[id].uses == 0 && !tensors_[id].is_kept) arena_.give_back(tensors_[id].place);
  }

  struct Roles {
    Indices batch, rows, columns, terms;
  };

  Roles roles_in(const Product& product, const Indices& tiles) const {
    const Tensor &left = tensors_[product.left], &right = tensors_[product.right];
    const Indices& kept = tensors_[product.result].indices;
    Indices all;
    for (const Indices* some : {&left.indices, &right.indices, &kept}) {
      for (const IndexId index : *some) {
        if (!has(all, index) && !has(tiles, index)) all.push_back(index);
      }
    }
    sort_as_in(product, all);
    Roles roles;
    for (const IndexId index : all) {
      if (!has(kept, index)) {
        roles.terms.push_back(index);
      } else if (!has(left.indices, index)) {
        roles.columns.push_back(index);
      } else {
        (has(right.indices, index) ? roles.batch : roles.rows).push_back(index);
      }
    }
    return roles;
  }

  bool count_costs(const Product& product, const Roles& roles, const Indices& tiles) {
    for (const Indices* some : {&roles.batch, &roles.rows, &roles.columns, &roles.terms}) {
      table_bytes_ += count_elements(network_, *some) * sizeof(LaneOffsets);
    }
    const double terms = count_elements(network_, roles.terms), rows = rows_of(product.result);
    tensors_[product.result].roundings =
        tensors_[product.left].roundings + tensors_[product.right].roundings + terms + 1;
    compiled_.multiply_adds += terms * rows / parts_;
    compiled_.arithmetic_time += rows * (terms * parts_ * kLaneProductTime + kLaneRowTime);
    compiled_.other_time += count_elements(network_, tiles) * kLaneStepTime;
    return fits(0) && compiled_.multiply_adds <= kMostLaneMultiplyAdds;
  }

  LaneStep make_step(const Product& product, const Roles& roles, const Indices& tiles) const {
    const Tensor &left = tensors_[product.left], &right = tensors_[product.right],
                 &result = tensors_[product.result];
    const auto loops = [&](const Indices& indices) {
      std::vector<LaneLoop> made;
      for (const IndexId index : indices) {
        made.push_back(
            {static_cast<std::uint32_t>(network_.sizes[index]),
             {stride_in(left, index), stride_in(right, index), stride_in(result, index)}});
      }
      return made;
    };
    return {.start = {left.place.start, right.place.start, result.place.start},
            .batch = loops(roles.batch),
            .rows = loops(roles.rows),
            .columns = loops(roles.columns),
            .terms = loops(roles.terms),
            .tiles = loops(tiles)};
  }

  const Network& network_;
  const std::uint32_t parts_;
  const Bytes memory_;
  std::vector<Tensor> tensors_;
  std::vector<Product> products_;
  Arena arena_;
  double table_bytes_ = 0;
  CompiledLanes compiled_;
};

}  // namespace

std::optional<CompiledLanes> compile_lanes(const Network& network, const SsaPath& path,
                                           const std::vector<Indices>& environments, Bytes memory) {
  return Compiler(network, std::min(memory, kMostLaneBytes)).compile(path, environments);
}

}  // namespace harrow
