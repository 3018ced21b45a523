// One member's part of a search for eigenvalues (plan/krylov/product.h). Rank 0 decides
// (search.h), and tells the others what to do with their parts of the vectors (basis.h). So members
// whose processors round differently cannot part ways.
#pragma once

#include "execute/context.h"
#include "execute/range_sum.h"

namespace harrow::krylov {

void execute_step(Context& context, const KrylovStep& step);

// After a slice. If the search has ended, adds its eigenvalues to the `sum` that rank 0 has.
bool collect_if_finished(Context& context, const LeafFile& leaf_file, const SumLayout& layout,
                         RangeSum* sum);

}  // namespace harrow::krylov
