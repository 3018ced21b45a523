// Captures: what each member of a gang saves at a checkpoint. The store cuts one into shards on
// several nodes, such that it survives the loss of any two, and reads it back anywhere. A large
// member hands over several sections, and here each is a capture with a rank of its own.
//
// The caller keeps each capture's placement in the checkpoint's manifest. Lists of `live` nodes may
// include this one, and may be out of date. All calls block, and throw Unavailable when stopped.
#pragma once

#include <memory>
#include <stop_token>
#include <vector>

#include "store/disk.h"
#include "store/shard_states.h"
#include "wire/http_client.h"
#include "wire/http_server.h"

namespace harrow {

namespace store {
class Rebuilder;
}

// Never used for two checkpoints.
struct CheckpointId {
  JobId job;
  Epoch epoch;               // Of the gang that took it.
  std::uint64_t number = 0;  // Among that gang's checkpoints.

  auto operator<=>(const CheckpointId&) const = default;
};

struct CapturePlacement {
  Bytes size = 0;
  std::vector<NodeId> holders;  // By shard. All but two of them suffice.

  auto operator<=>(const CapturePlacement&) const = default;
};

struct LocalCheckpoint {
  CheckpointId id;
  Bytes bytes = 0;  // Of the shards on this node.
  Seconds age;      // Since the newest of them came.
};

// Reads the captures of one checkpoint, with about 1 MiB of buffers. For one thread.
class CaptureReader {
 public:
  virtual ~CaptureReader() = default;

  // Checked bytes, rebuilt around dead, paused, wiped or damaged holders. Throws Unavailable if
  // too few shards are left, and Corrupt past the capture's end.
  virtual void read(Rank rank, Bytes offset, std::span<std::byte> into) = 0;
};

// For any number of threads.
class CaptureStore {
 public:
  // Adds its routes, so before server.start(). Stop the server before destroying this.
  CaptureStore(Peer self, Disk& disk, HttpServer& server, HttpClient& client);
  ~CaptureStore();

  // Returns once every shard is synced; call it on a background thread. Throws Unavailable unless
  // at least three nodes take a shard. This node is the first choice, and then `live` in its order.
  // It takes none if `live` says that it is being drained.
  CapturePlacement protect(const CheckpointId& checkpoint, Rank rank, const BodySource& capture,
                           const std::vector<Peer>& live, std::stop_token stop = {});
  // The same for a file, on holders chosen at random. Removes the file whatever happens.
  CapturePlacement protect(const CheckpointId& checkpoint, Rank rank, const Path& file,
                           const std::vector<Peer>& live, std::stop_token stop = {},
                           const WritersCheck& check = {});

  // Has the holders read their own shards through, so that damage on a wire is not taken for damage
  // on a disk. Holders that are not in `live` are not asked.
  ShardStates check_shards(const CheckpointId& checkpoint, Rank rank,
                           const CapturePlacement& placement, const std::vector<Peer>& live,
                           std::stop_token stop = {});
  CaptureHealth examine(const CheckpointId& checkpoint, Rank rank,
                        const CapturePlacement& placement, const std::vector<Peer>& live,
                        std::stop_token stop = {});

  // Has the holders only look for their files, which shows a wiped or old disk but no damage.
  // `placements` and the result are by rank.
  std::vector<ShardStates> look_for_shards(const CheckpointId& checkpoint,
                                           const std::vector<CapturePlacement>& placements,
                                           const std::vector<Peer>& live,
                                           std::stop_token stop = {});
  // A repair may have made shards that it never got recorded. This asks all of `live` for those of
  // the captures at `ranks`, and gives a placement for each that can be read with them.
  std::map<Rank, CapturePlacement> search_for_shards(
      const CheckpointId& checkpoint, const std::vector<CapturePlacement>& placements,
      const std::vector<Rank>& ranks, const std::vector<Peer>& live, std::stop_token stop = {});
  // The checkpoints of which that node has shards, named by a manifest or not. Nothing if it does
  // not say.
  std::optional<std::vector<CheckpointId>> look_for_checkpoints(const Peer& node);
  // By look_for_shards, whether a restore would get an answer now: of each capture, enough shards
  // are on holders that answer, or too many are gone.
  bool within_reach(const CheckpointId& checkpoint, const std::vector<CapturePlacement>& placements,
                    const std::vector<Peer>& live, std::stop_token stop = {});

  // Rebuilds a worn capture, on this disk if it has room, and protects it anew. The old placement
  // stays readable. The new one never has more shards.
  CapturePlacement protect_again(const CheckpointId& checkpoint, Rank rank,
                                 const CapturePlacement& placement, const std::vector<Peer>& live,
                                 std::stop_token stop = {});

  // The same, but if there are other nodes for them, it makes only the shards that are not there or
  // whose holders are being drained. So it takes no more room than the capture had. A drained node
  // that has no shard gets none, since it may have been called safe to stop.
  CapturePlacement mend(const CheckpointId& checkpoint, Rank rank,
                        const CapturePlacement& placement, const ShardStates& states,
                        const std::vector<Peer>& live, std::stop_token stop = {});

  // `placements` is by rank. Holders that are not in `live` count as lost. With
  // `read_ahead`, the reader's buffer may grow to that size.
  std::unique_ptr<CaptureReader> open(const CheckpointId& checkpoint,
                                      std::vector<CapturePlacement> placements,
                                      const std::vector<Peer>& live, std::stop_token stop = {},
                                      Bytes read_ahead = 0);

  // Asks these nodes, briefly, to remove the shards of a capture's codes that are wider than that
  // of `committed`. Since no repair widens a code, that is safe however late they hear of it.
  void remove_wider(const std::vector<Peer>& nodes, const CheckpointId& checkpoint, Rank rank,
                    const CapturePlacement& committed);

  // Asks these nodes, briefly, to remove a checkpoint. What they miss is left for collection.
  void remove_from(const std::vector<Peer>& holders, const CheckpointId& checkpoint);

  // This node's shards.
  std::vector<LocalCheckpoint> list() const;
  void remove(const CheckpointId& checkpoint);

 private:
  Path folder_of(const CheckpointId& checkpoint) const;
  void add_routes(HttpServer& server);
  CapturePlacement spread_capture(const CheckpointId& checkpoint, Rank rank,
                                  const BodySource& capture, std::vector<Peer> candidates,
                                  std::size_t most_shards, std::stop_token stop);
  BodySource rebuild(const CheckpointId& checkpoint, Rank rank, const CapturePlacement& placement,
                     const std::vector<Peer>& live, std::stop_token stop);

  const Peer self_;
  Disk& disk_;
  HttpClient& client_;
  const std::unique_ptr<store::Rebuilder> rebuilder_;
};

// What the shards of a capture take, with enough nodes to spread them on.
Bytes shard_bytes(Bytes capture_size);

// A member's share of the disk for captures of this size: the capture being protected, its shards,
// and those of the checkpoint before.
Bytes checkpoint_disk_need(Bytes capture_size);

// The largest capture that needs no more than `disk`.
Bytes largest_capture(Bytes disk);

// Whether enough holders of every capture are in `live` for a restore to be worth trying.
bool restorable(const std::vector<CapturePlacement>& placements, const std::vector<Peer>& live);

}  // namespace harrow
