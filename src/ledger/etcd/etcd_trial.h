// Harrow reads and writes etcd's own files, and depends on details of its answers. A later patch
// release should change none of that, and is made to show it before a node relies on it.
#pragma once

#include "base/file.h"
#include "wire/address.h"

namespace harrow {

// Throws Unavailable unless the installed etcd is a tested release, or passes a trial. That takes a
// few seconds, on the ports that the member of `node` would have. A pass is noted in the node's
// `folder`, so each release is tried once.
void require_fit_etcd(const Address& node, const Path& folder);

}  // namespace harrow
