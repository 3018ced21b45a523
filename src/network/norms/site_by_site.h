// Makes a path absorb its leaves one at a time.
//
// A good path for merged sites often multiplies a few of them together before the running tensor
// absorbs them, as at the end of a row. Only a site that is absorbed by itself can be parted.
#pragma once

#include "network/network.h"

namespace harrow::norms {

// The same tree but for its smallest subtrees, whose leaves join the running tensor in turn.
SsaPath site_by_site(const Network& network, const SsaPath& path);

}  // namespace harrow::norms
