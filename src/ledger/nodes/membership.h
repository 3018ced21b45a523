// Who is in the cluster. A live node holds a key under a lease; a second, lasting key remembers it
// after it has gone. Being listed is a hint for placing work and copies: safety never rests on it.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "base/units.h"
#include "ledger/ledger.h"
#include "plan/rates.h"

namespace harrow {

// About the most that a node's store has had for checkpoints since the node started, counting what
// it already held.
struct DiskRoom {
  Bytes own = 0;             // Within its budget.
  Bytes file_system = 0;     // Without a budget. Other nodes of its host may share this,
  std::uint64_t device = 0;  // if they have the same device.

  bool operator==(const DiskRoom&) const = default;
};

// The cluster's one verdict on a node's health: see schedule/allocator/health.h. Each includes what
// follows from those before it.
enum class Standing {
  kSound,
  kSuspect,      // It is lent only to a job that would otherwise wait. This one is not stored.
  kQuarantined,  // It is given a file only if no other node will take it.
  kUnreachable,  // Its copies and shards are made anew.
};

// What a node says about itself.
struct NodeProfile {
  static constexpr std::size_t kFirstFields = 12;

  NodeId id;
  std::string disk;     // Random, and kept in the node's folder: it changes when that is wiped.
  std::string host;     // Nodes with the same one fail together.
  std::string address;  // Of its HTTP server, as "ip:port".
  std::uint32_t pid = 0;
  Bytes memory_cap = 0;
  std::uint32_t threads = 0;
  std::uint32_t host_cores = 0;
  Bytes disk_size = 0;    // What it could hold if it were empty.
  Rates pinned;           // By its operator. For the others, see ledger/nodes/host_rates.h.
  bool draining = false;  // Set in the ledger, by its operator. The node itself does not know.
  DiskRoom disk_room;
  std::uint32_t format = 6;  // Of its build.
  std::string rack;          // Its hosts fail together. Empty if the operator names none.
  bool leaving = false;      // It has set `draining` itself, since it is about to stop.
  // These two are set in the ledger, by the allocator and the repairer, for one incarnation.
  Standing standing = Standing::kSound;
  bool misses_echoes = false;

  bool operator==(const NodeProfile&) const = default;
};

// One unbroken stay in the cluster. A node that restarts, or outlives its lease in a pause,
// registers again under a greater incarnation.
using Incarnation = Id<struct IncarnationTag, Revision>;

struct LiveNode {
  NodeProfile profile;
  Incarnation incarnation;
  LeaseId lease;

  bool operator==(const LiveNode&) const = default;
};

// A row of `harrow nodes`.
struct NodeStatus {
  NodeProfile profile;  // As it last registered.
  bool alive = false;
  bool voter = false;          // Its etcd member has caught up and votes.
  std::uint32_t etcd_pid = 0;  // Of a voter.
};

// Each reads the ledger, and sorts by id. To follow the live nodes, hold a LiveNodes instead.
std::optional<LiveNode> find_live_node(Ledger& ledger, const NodeId& id);
std::vector<LiveNode> find_live_nodes(Ledger& ledger, const std::set<NodeId>& ids);
// The same, but one that has just gone may still be among them: see Ledger::glance.
std::vector<LiveNode> glance_at_live_nodes(Ledger& ledger, const std::set<NodeId>& ids);
std::vector<LiveNode> read_live_nodes(Ledger& ledger);
std::vector<NodeStatus> read_all_nodes(Ledger& ledger);
std::vector<NodeProfile> find_known_nodes(Ledger& ledger, const std::set<NodeId>& ids);
std::optional<NodeProfile> find_known_node(Ledger& ledger, const NodeId& id);

// Up to kSampledNodes of the live nodes, drawn at random: for choosing a few, at a cost that does
// not grow with the cluster.
std::vector<NodeProfile> sample_live_nodes(Ledger& ledger);

// The one that `name` hashes to. A node that comes or goes moves only its own share of the names.
std::optional<NodeProfile> live_node_for(Ledger& ledger, const std::string& name);

// The mark outlasts restarts, and does not change the incarnation. See node/care/drain.h. Neither
// has an effect if `call` has been served: see ledger/calls.h.
void mark_as_draining(Ledger& ledger, const NodeId& id, const std::string& call = {},
                      const Transaction& with = {});
void mark_as_staying(Ledger& ledger, const NodeId& id, const std::string& call = {});
// A node's own mark, which ends with its incarnation. See node/care/hand_over.h.
void mark_as_leaving(Ledger& ledger, const NodeId& id);

// For the transaction that first names the holders of a file, of which a drain knows nothing until
// then. Nothing if one of them is being drained, and so may have been called safe to stop.
std::optional<Condition> while_none_is_drained(Ledger& ledger, const std::set<NodeId>& holders);

// Nor do these change the incarnation. The first two throw Unavailable if it is over.
void set_standing(Ledger& ledger, const LiveNode& node, Standing standing);
void set_misses_echoes(Ledger& ledger, const LiveNode& node, bool misses);
void set_disk_room(Ledger& ledger, const NodeId& id, const DiskRoom& room);

class NameTaken : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

// Makes `profile` live under `lease`, and ends any earlier incarnation at its address with the
// roles that it held. One at another address may be another node, so until its lease ends this
// throws NameTaken. The conditions and puts of `with` are part of the same transaction.
LiveNode register_node(Ledger& ledger, NodeProfile profile, LeaseId lease,
                       const Transaction& with = {});

// Ends this incarnation and its roles without waiting for its lease, as when its port refuses
// connections. A mistake costs only time: the node registers again.
void evict(Ledger& ledger, const LiveNode& node);

// Holds while this incarnation is live.
Condition still_live(const LiveNode& node);

}  // namespace harrow
