// The evidence on which a node gives up a copy of an archive file: the holders of the file that
// takes its place say, now, that they have good copies, and those lie at least as safely.
#pragma once

#include "ledger/archive/keys.h"
#include "schedule/node_parts.h"

namespace harrow::archive {

// Whether `self` may give up a copy of what `confirmed` hold. Unless three copies are off the
// voters, one that is off them stays.
bool is_as_safe_without(const Peer& self, const std::vector<Peer>& confirmed);

// For one review, since it remembers the holders that were silent. Throws Unavailable.
class Successors {
 public:
  Successors(const NodeParts& parts, Peer self, std::vector<Address> voters, std::stop_token stop);

  // Of a file that the ledger names.
  bool is_safe(const StoredBlob& file);

  // Of the volumes that the ledger now names for the subjects from `first` to `last`.
  bool are_safe(const Subject& first, const Subject& last);

  // Call it after reading which subjects are packed: a volume that was seen before may lack them.
  void forget_volumes() { volumes_.clear(); }

 private:
  struct Volume {
    Subject after;
    Subject last;
    bool is_safe = false;
  };

  Volume volume_of(const Subject& subject);
  Peer marked(Peer peer) const;

  const NodeParts& parts_;
  const std::vector<Address> voters_;
  const Peer self_;
  const std::stop_token stop_;
  std::vector<Volume> volumes_;
  std::set<NodeId> silent_;
};

}  // namespace harrow::archive
