#include "ledger/nodes/full_disks.h"

#include "base/codec.h"

namespace harrow {

std::set<NodeId> read_full_disks(Ledger& ledger) {
  std::set<NodeId> full;
  ledger.scan(kFullDiskPrefix,
              [&](Entry entry) { full.insert({entry.key.substr(kFullDiskPrefix.size())}); });
  return full;
}

void FullDiskMark::set(const LiveNode& self, Bytes free) {
  if (surely_set_for_ == self.incarnation) return;
  key_ = kFullDiskPrefix + self.profile.id.value;
  maybe_set_ = true;
  const Outcome outcome = ledger_.commit_or_throw(
      {.conditions = {still_live(self)}, .puts = {{key_, encode(free), self.lease}}});
  if (outcome.committed()) surely_set_for_ = self.incarnation;
}

void FullDiskMark::clear() {
  if (!maybe_set_) return;
  surely_set_for_.reset();
  ledger_.commit_or_throw({.deletes = {key_}});
  maybe_set_ = false;
}

}  // namespace harrow
