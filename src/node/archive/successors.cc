#include "node/archive/successors.h"

#include <algorithm>

#include "ledger/entries.h"
#include "ledger/jobs/blobs.h"
#include "node/archive/writer.h"

namespace harrow::archive {

bool is_as_safe_without(const Peer& self, const std::vector<Peer>& confirmed) {
  return confirmed.size() >= kBlobCopies &&
         (self.voter || std::ranges::count(confirmed, self.id, &Peer::id) > 0 ||
          std::ranges::none_of(confirmed, &Peer::voter));
}

Successors::Successors(const NodeParts& parts, Peer self, std::vector<Address> voters,
                       std::stop_token stop)
    : parts_(parts),
      voters_(std::move(voters)),
      self_(marked(std::move(self))),
      stop_(std::move(stop)) {}

bool Successors::is_safe(const StoredBlob& file) {
  std::set<NodeId> holders(file.holders.begin(), file.holders.end());
  if (std::ranges::any_of(holders, [&](const NodeId& id) { return silent_.contains(id); })) {
    return false;
  }
  HoldersWord word =
      parts_.blobs.ask_holders(file, peers_of(find_live_nodes(parts_.ledger, holders)), stop_);
  for (Peer& holder : word.confirmed) {
    holders.erase(holder.id);
    holder = marked(holder);
  }
  for (const NodeId& holder : word.lacking) holders.erase(holder);
  silent_.merge(holders);
  return is_as_safe_without(self_, word.confirmed);
}

bool Successors::are_safe(const Subject& first, const Subject& last) {
  Volume volume = volume_of(first);
  while (volume.is_safe && volume.last < last) volume = volume_of(volume.last + '\0');
  return volume.is_safe;
}

// Its range and its file are read together, since it may be split at any time.
Successors::Volume Successors::volume_of(const Subject& subject) {
  for (const Volume& volume : volumes_) {
    if (volume.after < subject && subject <= volume.last) return volume;
  }
  const Page page = parts_.ledger.read_page({kVolumes, kVolumes + subject, 1});
  if (page.entries.empty()) return {};
  const Entry& range = page.entries.front();
  const Subject last = range.key.substr(std::string_view(kVolumes).size());
  const JobId name = Writer::volume_name(last);
  const Reads now = parts_.ledger.get_all({range.key, blob_key(name)});
  const auto file = decode_entry<BlobRecord>(now[1]);
  const bool safe =
      file && now[0] && now[0]->value == range.value && is_safe(stored_blob(name, *file));
  volumes_.push_back({range.value, last, safe});
  return volumes_.back();
}

Peer Successors::marked(Peer peer) const {
  peer.voter = std::ranges::count(voters_, peer.address) > 0;
  return peer;
}

}  // namespace harrow::archive
