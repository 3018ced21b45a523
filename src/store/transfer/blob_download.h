// Gets one blob from the first source that gives a good copy. When a source is silent, the next is
// tried beside it.
#pragma once

#include "store/blob_store.h"

namespace harrow::store {

// Has a node read its copy through, and then sync it, or remove it if it is damaged.
struct ConfirmBlob {
  static constexpr char kName[] = "confirm-blob";
  using Reply = bool;  // Whether it holds a good copy.
  NodeId node;
  Blob blob;
};

inline constexpr char kBlobRoute[] = "/cluster/nodes/{node}/blobs/{job}/{digest}";
inline constexpr int kNotHere = 404;
std::string blob_target(const NodeId& node, const Blob& blob);

struct BlobSources {
  std::vector<Peer> in_order;
  bool first_is_relay = false;  // It is fetching the blob itself, and is worth waiting for.
};

// Leaves a checked copy at `path`, unsynced, unless a file is there by then. Throws Unavailable.
void download(HttpClient& client, Disk& disk, const Blob& blob, const BlobSources& sources,
              const Path& path, std::stop_token stop);

}  // namespace harrow::store
