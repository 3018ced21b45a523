// Writes the leaves of a real form.
#pragma once

#include <stop_token>

#include "base/file.h"
#include "network/leaf_file.h"
#include "network/norms/real_form.h"

namespace harrow::norms {

struct LeafCost {
  double elements = 0;
  double products = 0;  // In double-double arithmetic.
};

LeafCost cost_of_leaves(const Network& given, const RealForm& form);

// Returns false if some entry cannot be computed (site_entries.h), or if it was stopped.
bool write_leaves(const Network& given, const LeafFile& given_file, const RealForm& form,
                  const LeafFile& real_file, Bytes memory, std::stop_token stop = {});

}  // namespace harrow::norms
