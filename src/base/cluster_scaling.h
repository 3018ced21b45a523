// Stretches a timeout or an interval on a large cluster. For example, {.from_nodes = 128, .most =
// 2} leaves 5 s as it is on up to 128 nodes, makes it 7.5 s on 192, and 10 s on 256 or more.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace harrow {

struct ClusterScaling {
  double from_nodes = 1;
  double most = 1;

  // `time` is what a small cluster uses.
  Seconds stretch(Seconds time, std::size_t cluster_size) const {
    return time * std::clamp(cluster_size / from_nodes, 1.0, most);
  }
};

}  // namespace harrow
