// Adds a finished slice's result to its range's sum, which rank 0 keeps.
#pragma once

#include <functional>

#include "execute/context.h"
#include "execute/range_sum.h"

namespace harrow {

// Every member calls it; only rank 0 has a `sum`. A blocked result passes through rank 0 one block
// at a time, so the output need not fit one node.
void collect_result(Context& context, const SumLayout& layout, std::uint64_t slice, RangeSum* sum);

// Likewise for what a slice adds to one leaf's environment.
void collect_environment(Context& context, const SumLayout& layout, const Collect& collect,
                         std::uint64_t slice, RangeSum* sum);

// Every member calls it, and so uses the value up. Rank 0 takes each block, with its number.
void pass_through_rank_0(Context& context, ValueId id,
                         const std::function<void(std::uint64_t, const Part&)>& take);

// Adds a term of so many elements, to the chunks from `chunk` on.
void add_to_sum(Context& context, const SumLayout& layout, RangeSum& sum, std::uint64_t chunk,
                const Part& term, std::uint64_t elements);

}  // namespace harrow
