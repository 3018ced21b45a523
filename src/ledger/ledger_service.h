// All that a node does about the ledger: it finds the voters, stays registered, and runs an etcd
// member whenever it is a voter. It does so on threads of its own. See docs/ledger.md.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "ledger/nodes/membership.h"
#include "wire/address.h"
#include "wire/tls/trust.h"

namespace harrow {

class ClusterStamp;
class HttpServer;
struct Roster;

struct LedgerConfig {
  NodeProfile self = NodeProfile();    // `disk` and `pid` are filled in here.
  Path folder;                         // For the ledger alone, inside the node's folder.
  Path stamp;                          // The file that names the cluster. By default in `folder`.
  std::string secret;                  // The cluster's.
  std::shared_ptr<const Trust> trust;  // If nodes speak TLS to each other.

  // HTTP addresses ("ip:port") of the first five voters: the same list on every node, at every
  // start. A node whose own address is among them is a founder. etcd takes the ports 1000 and 2000
  // above. Fewer than four give a ledger that takes no writes until it has grown.
  std::vector<std::string> founders;
  // Further nodes to ask who the voters are, for joining when no founder is left.
  std::vector<std::string> contacts;

  // The folder is all that a founder has, so five empty ones look like a new cluster. Only with
  // this set do they found one. Pass it at the first start; it is harmless while any founder
  // remembers the cluster.
  bool may_found = true;

  // Why this node is unfit for work, if it is. It then holds no lease. Must not block.
  std::function<std::string()> ailment = [] { return std::string(); };

  // Is told why, from another thread, if the ledger has another format. Must not block.
  std::function<void(std::string)> turned_away = [](const std::string&) {};

  // The nodes keep an archive (docs/archive.md), so a recovered ledger waits to be restored.
  bool has_archive = false;

  bool starts_closed = false;  // See require_opened().
};

class LedgerService {
 public:
  // Adds its routes to `server`, and returns at once. The server must stop before this ends.
  LedgerService(LedgerConfig config, HttpServer& server);
  // Leaves the cluster, and ends this node's etcd.
  ~LedgerService();

  // Leaves the cluster ahead of time. From then on every use of the ledger fails at once, so that
  // the node's other parts can stop without waiting for it.
  void leave();

  // Usable at once; it is Unavailable until a quorum has been found. It takes writes only once
  // there are four voters: see durable_ledger.h.
  Ledger& ledger();

  // Takes writes before that too. Only for restoring what stays on other disks meanwhile.
  Ledger& unguarded_ledger();

  // This node's profile, completed.
  const NodeProfile& profile() const;

  const ClusterStamp& stamp() const;

  // This node's current incarnation. Empty before it has registered, and from when it learns that
  // its lease has ended until it has registered again.
  std::optional<LiveNode> self() const;

  // The nodes that have ever registered, as last counted. Zero at first.
  std::size_t cluster_size() const;

  // Whether this node's etcd member has caught up and votes.
  bool is_voter() const;

  // Whether its folder is a copy, and the ledger still counts on its vote, which it may not cast.
  bool holds_idle_vote() const;

  // The newest that this node has heard of. Empty if none.
  Roster roster() const;
  // Of the nodes that vote or are about to, in the newest roster that this node has heard of.
  std::vector<Address> voters() const;
  // Whether the newest roster that this node has heard of names it as the leader's.
  bool leads() const;

  // Of the newest roster that this node has heard of: see roster.h.
  std::uint32_t era() const;

  // Throws Unavailable if what the ledger says of jobs and users may be long past. One restored
  // disk is enough to restart a ledger of under four voters. So a node that starts in such a ledger
  // believes it only once it has grown, or an operator has recovered it. A recovered ledger is
  // believed once it has been restored. May read the ledger.
  void require_present() const;

  // A part of that. A new cluster that is to be filled from a backup would deny its jobs and
  // tokens, and give their keys to others. So its nodes start closed, and this throws until it is
  // opened.
  void require_opened() const;

  // Empty while the ledger answers and this node is fit. Otherwise a sentence for clients.
  std::string trouble() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace harrow
