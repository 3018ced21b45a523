#include "schedule/files/job_files.h"

#include <spdlog/spdlog.h>

#include <fmt/ranges.h>

#include <algorithm>

#include "base/file_chunks.h"
#include "base/hang_detection/watched_thread.h"
#include "base/rest.h"
#include "execute/leaf_share.h"
#include "ledger/jobs/keys.h"
#include "ledger/tunables.h"
#include "schedule/files/distant_leaves.h"
#include "schedule/tunables.h"
#include "store/roll_call.h"
#include "store/shards/shard_code.h"
#include "store/transfer/spread.h"
#include "store/tunables.h"

namespace harrow::schedule {
namespace {

// If sample_staying_peers() gives fewer, they are all that there are.
constexpr std::size_t kSmallestSample = store::kMostDataShards + store::kParityShards;

// A checkpoint's manifest as repair has left it, and those of its holders that may answer.
struct Located {
  Manifest manifest;
  std::vector<Peer> holders;
};

// For one thread. It follows a repair that moves the shards while it reads.
class SectionReader {
 public:
  using Locate = std::function<Located(const Manifest&)>;

  SectionReader(CaptureStore& store, std::shared_ptr<const Located> located, Locate locate,
                Bytes read_ahead, std::stop_token stop)
      : store_(store), locate_(std::move(locate)), read_ahead_(read_ahead), stop_(std::move(stop)) {
    turn_to(std::move(located));
  }

  void read(Rank section, Bytes offset, std::span<std::byte> into) {
    while (true) {
      try {
        return reader_->read(section, offset, into);
      } catch (const Unavailable& error) {
        const auto& [manifest, holders] = *located_;
        const CaptureHealth health =
            store_.examine(manifest.id, section, manifest.captures[section], holders, stop_);
        // Only now, since old shards are removed after the ledger has the new ones.
        if (follow_repair(section)) continue;
        if (health == CaptureHealth::kLost) throw CheckpointLost("{}", error.what());
        if (health == CaptureHealth::kOutOfReach) throw HoldersAway("{}", error.what());
        throw CheckpointOutOfReach("{}", error.what());
      }
    }
  }

 private:
  void turn_to(std::shared_ptr<const Located> located) {
    located_ = std::move(located);
    reader_ = store_.open(located_->manifest.id, located_->manifest.captures, located_->holders,
                          stop_, read_ahead_);
  }

  bool follow_repair(Rank section) try {
    auto now = std::make_shared<const Located>(locate_(located_->manifest));
    if (now->manifest.captures[section] == located_->manifest.captures[section]) return false;
    turn_to(std::move(now));
    return true;
  } catch (const Unavailable& error) {
    throw CheckpointOutOfReach("{}", error.what());
  }

  CaptureStore& store_;
  const Locate locate_;
  const Bytes read_ahead_;
  const std::stop_token stop_;
  std::shared_ptr<const Located> located_;
  std::unique_ptr<CaptureReader> reader_;
};

class StoredCheckpoint : public Checkpoint {
 public:
  StoredCheckpoint(CaptureStore& store, Located located, SectionReader::Locate locate,
                   OnRestored on_restored, std::stop_token stop)
      : store_(store),
        located_(std::make_shared<const Located>(std::move(located))),
        locate_(std::move(locate)),
        on_restored_(std::move(on_restored)),
        stop_(std::move(stop)) {}

  Position position() const override { return manifest_.position; }
  BlockMap block_map() const override { return BlockMap(manifest_.weights); }
  const Inheritance* inheritance() const override {
    return manifest_.inheritance ? &*manifest_.inheritance : nullptr;
  }

  Reader open(Bytes read_ahead) override {
    const std::shared_ptr<SectionReader> reader(
        new SectionReader(store_, located_, locate_, read_ahead, stop_), [this](auto* ended) {
          delete ended;
          on_restored_(std::nullopt);
        });
    return [this, reader](Rank rank, Bytes offset, std::span<std::byte> into) {
      read(*reader, rank, offset, into);
      on_restored_(bytes_read_ += into.size());
    };
  }

 private:
  void read(SectionReader& reader, Rank rank, Bytes offset, std::span<std::byte> into) const {
    const std::size_t sections = manifest_.captures.size() / manifest_.weights.size();
    for (Rank section = rank * sections; !into.empty(); ++section) {
      if (section == (rank + 1) * sections)
        throw CheckpointLost("the capture of rank {} is too short", rank);
      const Bytes size = manifest_.captures[section].size;
      const Bytes skipped = std::min(offset, size);
      const Bytes count = std::min<Bytes>(size - skipped, into.size());
      if (count > 0) reader.read(section, skipped, into.first(count));
      offset -= skipped;
      into = into.subspan(count);
    }
  }

  CaptureStore& store_;
  const std::shared_ptr<const Located> located_;
  const Manifest& manifest_ = located_->manifest;
  const SectionReader::Locate locate_;
  const OnRestored on_restored_;
  std::atomic<Bytes> bytes_read_ = 0;
  const std::stop_token stop_;
};

// A ledger that stalls does so for every node, so breaking the gang would gain nothing. If this
// node alone is cut off, its lease ends and its gang is dismissed.
template <typename Read>
auto with_retries(std::stop_token stop, const Read& read) {
  const auto deadline = Clock::now() + kLedgerStallLimit;
  while (true) {
    try {
      return read();
    } catch (const Unavailable&) {
      if (Clock::now() >= deadline || !rest(kCallRetryInterval, stop)) throw;
      hang_detection::beat();
    }
  }
}

// With its holders as repair has left them. The coordinator knows only the first ones.
Manifest as_repaired(Ledger& ledger, const Manifest& manifest) {
  const auto kept =
      decode_entry<Manifest>(ledger.get(job_keys::checkpoint(manifest.id.job, manifest.slot)));
  return kept && kept->id == manifest.id ? *kept : manifest;
}

std::set<NodeId> holders_of(const Manifest& manifest) {
  std::set<NodeId> holders;
  for (const CapturePlacement& capture : manifest.captures) {
    holders.insert(capture.holders.begin(), capture.holders.end());
  }
  return holders;
}

Plan read_plan(const Path& file, const Digest& expected) {
  const std::string bytes = read_file(file);
  if (digest(bytes_of(bytes)) != expected) throw Corrupt("{} is not the job's plan", file.string());
  return decode_checked_plan(bytes);
}

struct DropBlob {
  static constexpr char kName[] = "drop-blob";
  using Reply = Done;

  Blob blob;
};

}  // namespace

void answer_drops(const NodeParts& parts) {
  serve<DropBlob>(parts.server, Lane::kSlow, [&blobs = parts.blobs](const DropBlob& request) {
    blobs.remove(request.blob);
    return Done{};
  });
}

ScratchFile::~ScratchFile() {
  std::error_code ignored;
  std::filesystem::remove(path_, ignored);
}

JobFiles::JobFiles(const NodeParts& parts, JobId job, std::span<const Borrowed> gang,
                   std::stop_token stop, std::uint64_t key_offset)
    : parts_(parts),
      job_(std::move(job)),
      gang_(gang),
      stop_(std::move(stop)),
      key_offset_(key_offset) {}

JobFiles::Inputs JobFiles::fetch_inputs(const Digest& plan, const std::optional<Borrowed>& relay) {
  Plan found = read_plan(fetch_all({job_keys::plan_blob(job_, plan)}, relay).front(), plan);
  std::optional<LeafFile> leaves = open_distant_leaves(plan, found);
  if (!leaves) leaves = fetch_all({job_keys::leaves_blob(job_, plan)}, relay).front();
  return {std::move(found), std::move(*leaves)};
}

std::optional<LeafFile> JobFiles::open_distant_leaves(const Digest& hash, const Plan& plan) {
  if (!fetches_leaves_in_parts(plan)) return std::nullopt;
  const BlobRecord record = read_records({job_keys::leaves_blob(job_, hash)}).front();
  const Blob blob = stored_blob(job_, record).blob;
  if (parts_.blobs.find(blob)) return std::nullopt;
  std::vector<Peer> holders =
      store::in_random_order(reachable_among({record.holders.begin(), record.holders.end()}));
  LeafFile leaves(fmt::format("the leaf file of job {}", job_));
  leaves.source = std::make_shared<DistantLeaves>(
      parts_.disk, blob.size,
      [this, blob, holders](Bytes offset, std::span<std::byte> into) mutable {
        parts_.blobs.read_part(blob, holders, offset, into, stop_);
      },
      [this, hash] { return fetch_leaves(hash); });
  return leaves;
}

Plan JobFiles::fetch_plan(const Digest& plan) {
  return read_plan(fetch_plan_file(plan), plan);
}

Path JobFiles::fetch_plan_file(const Digest& plan) {
  return fetch_all({job_keys::plan_blob(job_, plan)}).front();
}

Path JobFiles::fetch_leaves(const Digest& plan) {
  return fetch_all({job_keys::leaves_blob(job_, plan)}).front();
}

Path JobFiles::fetch_submission() {
  return fetch_all({job_keys::submission_blob(job_)}).front();
}

// The ledger is asked where the sum is now only if there is a sign that it has moved.
Path JobFiles::fetch_sum(std::uint64_t task, const BlobRecord& committed,
                         const ScratchFile& scratch) {
  const Blob blob = stored_blob(job_, committed).blob;
  std::vector<Peer> holders = quickest_first(committed.holders);
  if (sums_have_moved_ || holders.size() < committed.holders.size()) {
    holders =
        quickest_first(read_records({job_keys::sum_blob(job_, number_of(task))}).front().holders);
  }
  for (bool is_first_try = true;; is_first_try = false) {
    try {
      const auto began = Clock::now();
      Path path = parts_.blobs.fetch_once(blob, holders, scratch.path(), stop_);
      if (path == scratch.path()) fetch_times_[holders.front().id] = Clock::now() - began;
      return path;
    } catch (const Unavailable& error) {
      const ScratchFile own_disk_has_room(parts_.disk, blob.size);
      const BlobRecord record = read_records({job_keys::sum_blob(job_, number_of(task))}).front();
      sums_have_moved_ = true;
      for (const NodeId& id : record.holders) holders_of_sums_.erase(id);
      const std::vector<Peer> tried = std::exchange(holders, quickest_first(record.holders));
      const auto was_tried = [&](const Peer& holder) {
        const auto one = std::ranges::find(tried, holder.id, &Peer::id);
        return one != tried.end() && one->address == holder.address;
      };
      if (is_first_try && !std::ranges::all_of(holders, was_tried)) continue;
      throw SumsOutOfReach(error.what(), sums_lost_with(task, record));
    }
  }
}

Path JobFiles::fetch_unlisted(const BlobRecord& blob, const ScratchFile& scratch) {
  return parts_.blobs.fetch_once(stored_blob(job_, blob).blob, quickest_first(blob.holders),
                                 scratch.path(), stop_);
}

void JobFiles::drop_unlisted(const BlobRecord& blob) {
  std::vector<Address> holders;
  for (const Peer& peer : quickest_first(blob.holders)) holders.push_back(peer.address);
  call_all(parts_.client, holders, DropBlob{stored_blob(job_, blob).blob}, {kCallTimeout, stop_});
}

Content JobFiles::keep_unlisted(const ScratchFile& file) {
  const File content = File::open(file.path());
  const Blob blob{job_, digest_of(content), content.size()};
  try {
    return keep(file, [](const File&) {});  // Its reader checks it.
  } catch (const Unavailable&) {
    parts_.blobs.remove(blob);
    std::vector<Address> offered;
    for (const Peer& peer : all_staying_peers()) offered.push_back(peer.address);
    call_all(parts_.client, offered, DropBlob{blob}, {kCallTimeout, stop_});
    throw;
  }
}

// Of those that can be reached. One that has not been tried counts as quick.
std::vector<Peer> JobFiles::quickest_first(const std::vector<NodeId>& holders) {
  const auto is_known = [&](const NodeId& id) { return holders_of_sums_.contains(id); };
  if (!std::ranges::all_of(holders, is_known)) {
    const std::vector<Peer> reachable = reachable_among({holders.begin(), holders.end()});
    for (const NodeId& id : holders) holders_of_sums_[id].reset();
    for (const Peer& peer : reachable) holders_of_sums_[peer.id] = peer;
  }
  std::vector<Peer> peers;
  for (const NodeId& id : holders) {
    if (const std::optional<Peer>& peer = holders_of_sums_.at(id)) peers.push_back(*peer);
  }
  std::ranges::stable_sort(peers, {}, [&](const Peer& peer) {
    const auto time = fetch_times_.find(peer.id);
    return time == fetch_times_.end() ? Seconds{} : time->second;
  });
  return peers;
}

// A partition may take many sums at once, and finding each by three failures would take too long.
std::vector<std::uint64_t> JobFiles::sums_lost_with(std::uint64_t task, const BlobRecord& record) {
  std::set<NodeId> others;
  parts_.ledger.scan(job_keys::sum_blobs(job_), [&](const Entry& entry) {
    for (const NodeId& holder : decode<BlobRecord>(entry.value).holders) others.insert(holder);
  });
  for (const NodeId& holder : record.holders) others.erase(holder);
  std::set<NodeId> live;
  for (const Peer& peer : live_among(others)) live.insert(peer.id);

  std::vector<std::uint64_t> tasks{task};
  parts_.ledger.scan(job_keys::sum_blobs(job_), [&](const Entry& entry) {
    const std::uint64_t number = job_keys::number_in(entry.key), other = number - key_offset_;
    if (job_keys::key_offset_in(number) != key_offset_) return;
    const auto lives = [&](const NodeId& holder) { return live.contains(holder); };
    if (other == task || tasks.size() == kSumsPerCommit) return;
    if (std::ranges::none_of(decode<BlobRecord>(entry.value).holders, lives))
      tasks.push_back(other);
  });
  return tasks;
}

std::vector<BlobRecord> JobFiles::read_records(const std::vector<std::string>& keys) {
  return records_in(with_retries(stop_, [&] { return parts_.ledger.get_all(keys); }));
}

std::vector<BlobRecord> JobFiles::records_in(const Reads& entries) const {
  std::vector<BlobRecord> records;
  for (const auto& entry : entries) {
    if (!entry) throw Unavailable("job {} has ended", job_);
    records.push_back(decode<BlobRecord>(entry->value));
  }
  return records;
}

std::vector<Path> JobFiles::fetch_all(const std::vector<std::string>& keys,
                                      const std::optional<Borrowed>& relay) {
  // Each key stands for one file for good, so a record that is out of date can only name other
  // holders.
  const std::vector<BlobRecord> records =
      records_in(with_retries(stop_, [&] { return parts_.ledger.glance_unless_absent(keys); }));
  std::set<NodeId> ids;
  for (const BlobRecord& record : records) ids.insert(record.holders.begin(), record.holders.end());
  std::optional<std::vector<Peer>> live;  // A member that was in an earlier gang need not ask.
  std::vector<Path> files;
  for (const BlobRecord& record : records) {
    const Blob blob = stored_blob(job_, record).blob;
    if (std::optional<Path> own = parts_.blobs.find(blob)) {
      files.push_back(std::move(*own));
      continue;
    }
    if (!live) live = reachable_among(ids);
    std::vector<Peer> holders;
    std::ranges::copy_if(*live, std::back_inserter(holders), [&](const Peer& peer) {
      return std::ranges::find(record.holders, peer.id) != record.holders.end();
    });
    try {
      files.push_back(relay ? parts_.blobs.fetch_through(peer_of(*relay), blob, holders, stop_)
                            : parts_.blobs.fetch(blob, holders, {}, stop_));
    } catch (const Unavailable&) {
      if (!stop_.stop_requested()) check_not_missing(keys[files.size()]);
      throw;
    }
  }
  return files;
}

// A holder that lives and is silent may have it, and the fault be in this node's links.
void JobFiles::check_not_missing(const std::string& key) {
  const StoredBlob stored = stored_blob(job_, read_records({key}).front());
  const std::vector<Peer> live = reachable_among({stored.holders.begin(), stored.holders.end()});
  if (parts_.blobs.ask_holders(stored, live, stop_).lacking.size() < live.size()) return;
  throw InputMissing(
      fmt::format("of the holders of its file {:.12} ({}), {} answer that they have no good copy, "
                  "and {} are not alive",
                  stored.blob.digest.hex(), fmt::join(stored.holders, ", "), live.size(),
                  stored.holders.size() - live.size()),
      key);
}

bool JobFiles::is_held(const std::string& key) {
  const StoredBlob stored = stored_blob(job_, read_records({key}).front());
  const std::vector<Peer> live = reachable_among({stored.holders.begin(), stored.holders.end()});
  const std::vector<Peer> present = call_roll(parts_.client, live, stop_).present;
  return !parts_.blobs.ask_holders(stored, present, stop_).confirmed.empty();
}

bool JobFiles::verify_copies() {
  bool intact = true;
  for (const LocalBlob& copy : parts_.blobs.list(job_)) intact &= parts_.blobs.verify(copy.blob);
  return intact;
}

Content JobFiles::keep(const ScratchFile& file, const WritersCheck& check, BlobKind kind) {
  if (File::open(file.path()).size() <= kInlineBytes) {
    Content content{.bytes = read_file(file.path())};
    check_bytes(content.bytes, check);
    return content;
  }
  // Its operator may have been told already that a drained node is safe to stop.
  const std::vector<Peer> live = with_retries(stop_, [&] {
    return kind == BlobKind::kResult ? sample_staying_peers() : sample_shard_holders();
  });
  return {.blob = record_of(leave_drained(put(file.path(), live, check, kind), kind))};
}

StoredBlob JobFiles::put(const Path& file, const std::vector<Peer>& sample,
                         const WritersCheck& check, BlobKind kind) {
  if (sample.size() < kSmallestSample)
    return parts_.blobs.put(job_, file, sample, stop_, check, kind);
  // A slow holder's copy may yet arrive, so a ledger that does not answer must not end the wait.
  const auto all_staying = [this]() -> std::vector<Peer> {
    try {
      return all_staying_peers();
    } catch (const Unavailable& error) {
      spdlog::debug("job {}: a file is offered only to a sample: {}", job_, error.what());
      return {};
    }
  };
  return parts_.blobs.put(job_, file, sample, stop_, check, kind, all_staying);
}

StoredBlob JobFiles::leave_drained(const StoredBlob& stored, BlobKind kind) try {
  const std::vector<NodeProfile> holders =
      find_known_nodes(parts_.ledger, {stored.holders.begin(), stored.holders.end()});
  if (std::ranges::none_of(holders, &NodeProfile::draining)) return stored;
  std::vector<Peer> peers = all_staying_peers();
  for (const NodeProfile& holder : holders) peers.push_back(peer_of(holder));
  return {stored.blob, parts_.blobs.repair(stored, peers, stop_, kind)};
} catch (const Unavailable& error) {
  if (stop_.stop_requested()) throw;
  spdlog::debug("job {}: a file stays where it is: {}", job_, error.what());
  return stored;
}

std::vector<Peer> JobFiles::sample_staying_peers() {
  std::vector<Peer> peers = sample_peers(parts_.ledger);
  const bool may_be_more = peers.size() == kSampledNodes;
  std::erase_if(peers, std::mem_fn(&Peer::draining));
  return may_be_more && peers.size() < kSmallestSample ? all_staying_peers() : peers;
}

std::vector<Peer> JobFiles::sample_shard_holders() {
  std::vector<Peer> peers = sample_staying_peers();
  if (peers.size() > store::kParityShards) return peers;
  for (const NodeStatus& node : read_all_nodes(parts_.ledger)) {
    if (node.voter && node.profile.leaving)
      peers.emplace_back(peer_of(node.profile)).draining = false;
  }
  return peers;
}

std::vector<Peer> JobFiles::all_staying_peers() {
  std::vector<Peer> peers = peers_of(read_live_nodes(parts_.ledger));
  std::erase_if(peers, std::mem_fn(&Peer::draining));
  return peers;
}

// A member's own drain waits for its gang.
CapturePlacement JobFiles::protect(const CheckpointId& checkpoint, Rank section,
                                   const BodySource& bytes, std::vector<Peer> candidates) {
  while (true) {
    CapturePlacement placement =
        parts_.captures.protect(checkpoint, section, bytes, candidates, stop_);
    std::set<NodeId> outsiders(placement.holders.begin(), placement.holders.end());
    for (const Borrowed& member : gang_) outsiders.erase(member.node.id);
    if (outsiders.empty()) return placement;
    const auto now =
        with_retries(stop_, [&] { return find_known_nodes(parts_.ledger, outsiders); });
    const auto is_drained = [&](const Peer& peer) {
      const auto node = std::ranges::find(now, peer.id, &NodeProfile::id);
      return node != now.end() && node->draining && !node->leaving;
    };
    if (std::erase_if(candidates, is_drained) == 0) return placement;
  }
}

std::unique_ptr<Checkpoint> JobFiles::open(const Manifest& first_placed, OnRestored on_restored) {
  const auto locate = [this](const Manifest& known) {
    Manifest manifest = with_retries(stop_, [&] { return as_repaired(parts_.ledger, known); });
    const std::set<NodeId> holders = holders_of(manifest);
    std::vector<Peer> live = live_among(holders);
    if (!restorable(manifest.captures, live)) add_unlisted(holders, live);
    return Located{std::move(manifest), std::move(live)};
  };
  Located located = locate(first_placed);
  if (!restorable(located.manifest.captures, located.holders)) {
    throw HoldersAway("only {} of the {} nodes that hold the checkpoint at step {} live",
                      located.holders.size(), holders_of(located.manifest).size(),
                      located.manifest.step);
  }
  return std::make_unique<StoredCheckpoint>(parts_.captures, std::move(located), locate,
                                            std::move(on_restored), stop_);
}

bool JobFiles::holders_answer(const Manifest& first_placed) {
  const Manifest manifest = as_repaired(parts_.ledger, first_placed);
  const std::vector<Peer> live = live_among(holders_of(manifest));
  return restorable(manifest.captures, live) &&
         parts_.captures.within_reach(manifest.id, manifest.captures, live, stop_);
}

CaptureHealth JobFiles::ask_for_shards(const Manifest& first_placed, std::set<NodeId>& silent) {
  const Manifest manifest = as_repaired(parts_.ledger, first_placed);
  std::set<NodeId> unlisted = holders_of(manifest);
  std::vector<Peer> asked = peers_of(glance_at_live_nodes(parts_.ledger, unlisted));
  for (const Peer& peer : asked) unlisted.erase(peer.id);
  if (!unlisted.empty()) {
    for (const NodeProfile& node : find_known_nodes(parts_.ledger, unlisted))
      asked.push_back(peer_of(node));
  }
  std::erase_if(asked, [&](const Peer& peer) { return silent.contains(peer.id); });
  auto states = parts_.captures.look_for_shards(manifest.id, manifest.captures, asked, stop_);
  CaptureHealth worst = CaptureHealth::kWhole;
  for (std::size_t rank = 0; rank < states.size(); ++rank) {
    for (std::size_t shard = 0; shard < states[rank].size(); ++shard) {
      if (states[rank][shard] < ShardState::kSilent) continue;
      const NodeId& holder = manifest.captures[rank].holders[shard];
      silent.insert(holder);
      states[rank][shard] = unlisted.contains(holder) ? ShardState::kNotLive : ShardState::kSilent;
    }
    worst = std::max(worst, health_of(states[rank]));
  }
  return worst;
}

std::map<std::uint64_t, bool> JobFiles::ask_for_sums(const std::vector<std::uint64_t>& tasks) {
  if (tasks.empty()) return {};
  std::vector<std::string> keys;
  for (const std::uint64_t task : tasks) keys.push_back(job_keys::sum_blob(job_, number_of(task)));
  const Reads entries = with_retries(stop_, [&] { return parts_.ledger.get_all(keys); });
  std::map<std::uint64_t, bool> known;
  std::map<std::uint64_t, BlobRecord> records;
  std::set<NodeId> ids;
  for (std::size_t i = 0; i < tasks.size(); ++i) {
    if (const auto record = decode_entry<BlobRecord>(entries[i])) {
      ids.insert(record->holders.begin(), record->holders.end());
      records[tasks[i]] = *record;
    } else {
      known[tasks[i]] = true;
    }
  }
  const std::vector<Peer> present = call_roll(parts_.client, live_among(ids), stop_).present;
  for (const auto& [task, record] : records) {
    const HoldersWord word = parts_.blobs.ask_holders(stored_blob(job_, record), present, stop_);
    if (!word.confirmed.empty() || word.lacking.size() == record.holders.size())
      known[task] = !word.confirmed.empty();
  }
  return known;
}

std::vector<Peer> JobFiles::reachable_among(const std::set<NodeId>& holders) {
  std::vector<Peer> live = live_among(holders);
  if (holders.size() - live.size() > kFaultyNodes) add_unlisted(holders, live);
  return live;
}

// A gang holds most of its own shards, so if each member asked the ledger about the others, the
// load would grow with the square of its size. They live, or else the gang ends.
std::vector<Peer> JobFiles::live_among(std::set<NodeId> nodes) {
  std::vector<Peer> live;
  for (const Borrowed& member : gang_) {
    if (nodes.erase(member.node.id)) live.push_back(peer_of(member));
  }
  if (nodes.empty()) return live;
  const auto others =
      with_retries(stop_, [&] { return glance_at_live_nodes(parts_.ledger, nodes); });
  std::ranges::move(peers_of(others), std::back_inserter(live));
  return live;
}

// Healthy nodes can lose their leases all at once, and they serve their files without one.
void JobFiles::add_unlisted(const std::set<NodeId>& holders, std::vector<Peer>& live) {
  std::set<NodeId> missing = holders;
  for (const Peer& peer : live) missing.erase(peer.id);
  const auto known = with_retries(stop_, [&] { return find_known_nodes(parts_.ledger, missing); });
  std::vector<Peer> unlisted;
  for (const NodeProfile& node : known) unlisted.push_back(peer_of(node));
  std::ranges::move(call_roll(parts_.client, unlisted, stop_).present, std::back_inserter(live));
}

}  // namespace harrow::schedule
