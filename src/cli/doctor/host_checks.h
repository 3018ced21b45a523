// The checks of this host alone. They see the limits of this process, so the doctor should run as
// the node does.
#pragma once

#include <optional>

#include "base/file.h"
#include "cli/doctor/finding.h"

namespace harrow::doctor {

Finding check_vector_instructions();
Finding check_blas();
Finding check_descriptors();
Finding check_etcd();
Finding check_memory(Bytes cap);

// The folder need not exist yet, and is left as it was. A `memory_cap` of 0 is unknown.
Finding check_disk(const Path& folder, std::optional<Bytes> budget, Bytes memory_cap);

// Whether OpenBLAS's `kernel` makes use of vectors of this many doubles.
Finding judge_blas(const std::string& kernel, std::size_t vector_width, double flops_per_second);

}  // namespace harrow::doctor
