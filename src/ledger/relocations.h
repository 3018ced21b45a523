// A node that does not vote may return from a power cut at another address. A restart of the ledger
// would wait for it at the old one (docs/ledger.md), so it tells the voters where it is now.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "base/file.h"
#include "ledger/etcd/member.h"

namespace harrow {

struct Relocation {
  Address from, to;
};

// For any number of threads.
class Relocations {
 public:
  // `file` holds the address under which this node last registered.
  Relocations(Path file, Address node);

  // Nothing unless this node has moved, and has not registered since.
  std::optional<Relocation> own() const;
  void note_registration();

  void hear(const Relocation& relocation);
  // Of those among `nodes` that have said that they moved.
  std::set<Address> new_addresses(const std::vector<Address>& nodes) const;

 private:
  void write_address();

  const Path file_;
  const Address node_;
  mutable std::mutex mutex_;
  std::optional<Relocation> own_;
  std::map<Address, Address> heard_;
};

}  // namespace harrow
