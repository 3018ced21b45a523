// Gets one blob from the first source that gives a good copy. When a source is silent, the next is
// tried beside it.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "store/blob_store.h"

namespace harrow::store {

// Has a node read its copy through, and then sync it, or remove it if it is damaged.
struct ConfirmBlob {
  static constexpr char kName[] = "confirm-blob";
  using Reply = bool;  // Whether it holds a good copy.
  NodeId node;
  Blob blob;
};

// Asks a relay that has no copy yet whether one is coming.
struct AskRelay {
  static constexpr char kName[] = "ask-relay";
  using Reply = std::optional<Seconds>;  // Downloads::idle_time
  Blob blob;
};

// A node's downloads, each with when it last *moved*: when it began, or bytes came to it or to a
// relay before it. Relays that wait for each other in a circle can only pass old times round, so
// they give up. For any number of threads.
class Downloads {
 public:
  using MovedAt = std::atomic<Clock::time_point>;

  // It is listed for as long as the result is kept.
  std::shared_ptr<MovedAt> add(const Blob& blob);
  // Since one of this blob last moved. None if none is under way.
  std::optional<Seconds> idle_time(const Blob& blob);

 private:
  std::mutex mutex_;
  std::multimap<Blob, std::weak_ptr<MovedAt>> listed_;
};

inline constexpr char kBlobRoute[] = "/cluster/nodes/{node}/blobs/{job}/{digest}";
inline constexpr int kNotHere = 404;
std::string blob_target(const NodeId& node, const Blob& blob);

struct BlobSources {
  std::vector<Peer> in_order;
  bool first_is_relay =
      false;  // It is fetching the blob itself, and is waited for while that moves.
};

// Leaves a checked copy at `path`, unsynced, unless a file is there by then. Throws Unavailable.
void download(HttpClient& client, Disk& disk, Downloads& downloads, const Blob& blob,
              const BlobSources& sources, const Path& path, std::stop_token stop,
              Disk::Need need = Disk::Need::kEssential);

// Fills `into` with bytes that are not checked. The holder that gave them is left first in
// `holders`. Throws Unavailable.
void download_piece(HttpClient& client, const Blob& blob, std::vector<Peer>& holders, Bytes offset,
                    std::span<std::byte> into, std::stop_token stop);

}  // namespace harrow::store
