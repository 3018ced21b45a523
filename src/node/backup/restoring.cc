#include <algorithm>
#include <ranges>

#include "ledger/durable_ledger.h"
#include "ledger/entries.h"
#include "ledger/jobs/blobs.h"
#include "ledger/jobs/keys.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/users/tokens.h"
#include "ledger/voters/space_keeper.h"
#include "node/archive/tunables.h"
#include "node/backup/backup.h"
#include "node/backup/errands.h"
#include "node/backup/merging.h"
#include "node/backup/tunables.h"
#include "node/backup/turn.h"
#include "schedule/coordinator/claim.h"
#include "schedule/rooms.h"
#include "schedule/tunables.h"

namespace harrow::backup {
namespace {

using archive::Snapshot;

// Then a job, whose sums and checkpoints are being put in the ledger ahead of it.
constexpr char kStaged[] = "backup/staged/";
constexpr std::size_t kChecksAtOnce = 1024;

class Restorer {
 public:
  Restorer(const NodeParts& parts, const archive::Writer& archive, const Folder& folder,
           const std::stop_token& stop)
      : parts_(parts), archive_(archive), folder_(folder), stop_(stop), turn_(parts.ledger, stop) {}

  Summary restore() {
    if (ledger_.get(kClosedKey)) {
      throw Refused(
          "this cluster was closed by its last backup; restore into another, or run "
          "`harrow reopen` first");
    }
    const Head head = folder_.read_head();
    for (const Piece& volume : head.volumes) examine(volume);
    dispatcher_.run(std::exchange(checks_, {}));
    require_room_in_ledger(ledger_);

    drop_staged_work();
    for (const Piece& volume : head.volumes) add(folder_.read<Volume>(volume));
    archive_all();
    return summary_;
  }

 private:
  void examine(const Piece& piece) try {
    const auto volume = folder_.read<Volume>(piece);
    for (const Item& item : volume) archive::check_snapshot(item.snapshot);
    const std::vector<Snapshot> present = read_snapshots(ledger_, volume);
    for (std::size_t i = 0; i < volume.size(); ++i) {
      require_no_conflict(volume[i].snapshot, present[i]);
      folder_.visit_files(volume[i], [&](const Piece& file) {
        folder_.require(file);
        checks_.emplace_back(Errand::Check{file});
        if (checks_.size() == kChecksAtOnce) dispatcher_.run(std::exchange(checks_, {}));
      });
    }
    require_free_keys(volume, present);
  } catch (const Corrupt& error) {
    throw folder_.damaged(folder_.path_of(piece), fmt::format("makes no sense ({})", error.what()));
  }

  // Or a client that repeats its submission would be given another job than before.
  void require_free_keys(const Volume& volume, const std::vector<Snapshot>& present) const {
    std::vector<JobId> jobs;
    std::vector<std::string> keys;
    for (std::size_t i = 0; i < volume.size(); ++i) {
      const std::optional<JobId> job = volume[i].job();
      if (!job || present[i].stage != archive::kUnknown) continue;
      const auto key =
          archive::record_at<KeyOfJob>(volume[i].snapshot, job_keys::idempotency_of(*job));
      if (!key) continue;
      jobs.push_back(*job);
      keys.push_back(key->key);
    }
    const Reads holders = ledger_.get_all(keys);
    for (std::size_t i = 0; i < jobs.size(); ++i) {
      const std::optional<Entry>& holder = holders[i];
      if (!holder) continue;
      throw Refused(
          "the backup conflicts with this cluster: its job {} has the same idempotency key "
          "as job {} here; delete that one, or restore into another cluster",
          jobs[i], holder->value);
    }
  }

  // That of a restore which was cut short.
  void drop_staged_work() const {
    ledger_.scan(kStaged, [&](const Entry& mark) {
      const JobId job = job_keys::job_in(mark.key, kStaged);
      Transaction change = dropping_work(job);
      change.conditions = {turn_.held(), absent(job_keys::record(job))};
      ledger_.commit_or_throw(change);
      turn_.commit({.deletes = {mark.key}});
    });
  }

  void add(Volume volume) {
    if (stop_.stop_requested()) throw Unavailable("the restore was stopped");
    const std::vector<Snapshot> present = read_snapshots(ledger_, volume);
    replace_lost_blobs(volume, present);
    Volume added;
    Transaction marking, unmarking;
    for (std::size_t i = 0; i < volume.size(); ++i) {
      if (!adds_to(volume[i], present[i])) continue;
      const Item& item = added.emplace_back(std::move(volume[i]));
      if (item.blobs().empty()) continue;
      // It keeps the files from being collected until the ledger names them.
      const std::string mark = job_keys::accepting(item.job().value());
      marking.puts.push_back({mark, "", turn_.lease()});
      unmarking.deletes.push_back(mark);
    }
    if (added.empty()) return;
    turn_.commit(marking);
    load_blobs(added);
    std::vector<Snapshot> plain;
    for (Item& item : added) {
      adapt(item.snapshot);
      if (item.job() && item.snapshot.stage == archive::kCreated) {
        fit_plans(item);
        add_unfinished(item);
      } else {
        summary_.count(plain.emplace_back(std::move(item.snapshot)));
      }
    }
    archive::put_back_all(ledger_, plain);
    turn_.commit(unmarking);
  }

  std::vector<Errand::Reply> load(const std::vector<Errand::Task>& tasks) {
    std::vector<Errand::Reply> replies = dispatcher_.run(tasks);
    for (const Errand::Reply& reply : replies) summary_.bytes += reply.piece.size;
    return replies;
  }

  static BlobRecord record_in(const Errand::Reply& reply) {
    return {reply.piece.digest, reply.piece.size, reply.holders};
  }

  void load_blobs(Volume& items) {
    std::vector<Errand::Task> tasks;
    std::vector<std::string*> values;
    for (Item& item : items) {
      for (const auto& [key, blob] : item.blobs()) {
        const JobId job = item.job().value();
        if (item.lost.contains(blob.digest)) {
          ++summary_.lost_files;
          summary_.warn(fmt::format("job {}: a file of it was lost before the backup", job));
          continue;
        }
        tasks.emplace_back(Errand::LoadBlob{piece_of(job, blob)});
        values.push_back(&item.snapshot.entries.at(key));
      }
    }
    auto value = values.begin();
    for (const Errand::Reply& reply : load(tasks)) **value++ = encode(record_in(reply));
    if (!tasks.empty()) turn_.commit();  // So their marks have stood throughout.
  }

  // Those of jobs that the cluster still has, of which no holder has a copy.
  void replace_lost_blobs(const Volume& volume, const std::vector<Snapshot>& present) {
    std::vector<StoredBlob> blobs;
    std::vector<std::string> keys;
    std::set<NodeId> holders;
    for (std::size_t i = 0; i < volume.size(); ++i) {
      for (const auto& [key, saved] : volume[i].blobs()) {
        const auto here = archive::record_at<BlobRecord>(present[i], key);
        if (!here || here->digest != saved.digest || volume[i].lost.contains(saved.digest))
          continue;
        blobs.push_back(stored_blob(volume[i].job().value(), *here));
        keys.push_back(key);
        holders.insert(here->holders.begin(), here->holders.end());
      }
    }
    if (blobs.empty()) return;
    const std::vector<Peer> live = peers_of(find_live_nodes(ledger_, holders));
    for (std::size_t i = 0; i < blobs.size(); ++i) {
      if (!parts_.blobs.ask_holders(blobs[i], live, stop_).confirmed.empty()) continue;
      const Piece piece = piece_of(blobs[i].blob.job, record_of(blobs[i]));
      const Errand::Reply loaded = load({Errand::LoadBlob{piece}}).front();
      while (const std::optional<BlobEntry> entry = read_blob(ledger_, keys[i])) {
        if (replace_holders(ledger_, *entry, loaded.holders, {})) break;
      }
    }
  }

  // A job's shape counts nodes of the sizes that it was planned for, and ours may be others.
  void fit_plans(Item& item) {
    const JobId job = item.job().value();
    auto& entries = item.snapshot.entries;
    auto record = decode<JobRecord>(entries.at(job_keys::record(job)));
    fit(item, Digest::from_hex(entries.at(job_keys::plan_hash(job))), record.shape);
    entries[job_keys::record(job)] = encode(record);
    if (auto second = archive::record_at<Fallback>(item.snapshot, job_keys::fallback(job))) {
      fit(item, second->plan, second->record.shape);
      entries[job_keys::fallback(job)] = encode(*second);
    }
  }

  void fit(const Item& item, const Digest& plan, JobShape& shape) {
    if (caps_.empty()) {
      for (const LiveNode& node : read_live_nodes(ledger_))
        caps_.push_back(node.profile.memory_cap);
      std::ranges::sort(caps_, std::greater());
    }
    schedule::GangCapacity after_failures(shape);
    for (const Bytes cap : caps_ | std::views::drop(schedule::kFaultyNodes))
      after_failures.add(cap);
    if (after_failures.holds_job() || caps_.empty() || item.lost.contains(plan)) return;
    const JobId job = item.job().value();
    const Piece file = piece_of(job, item.blobs().at(job_keys::plan_blob(job, plan)));
    const std::optional<JobShape> fitted =
        dispatcher_.run({Errand::Fit{file, caps_}}).front().shape;
    if (!fitted) {
      return summary_.warn(
          fmt::format("job {}: it still needs nodes like its former ones, since "
                      "none here had the memory to read its plan",
                      job));
    }
    shape.rooms = fitted->rooms;
    shape.min_nodes = fitted->min_nodes;
    shape.gang_size = fitted->gang_size;
    shape.aligned_sizes = fitted->aligned_sizes;
    shape.member_bytes = fitted->member_bytes;
    shape.peak_node_bytes = fitted->peak_node_bytes;
  }

  // Its work may not fit one transaction, so that goes first, and the job then appears at once.
  void add_unfinished(const Item& item) {
    const JobId job = item.job().value();
    schedule::TaskSet done;
    std::vector<std::uint64_t> places;
    for (const Piece& piece : item.work) {
      auto work = folder_.read<Work>(piece);
      Transaction staging{.conditions = {absent(job_keys::record(job))},
                          .puts = {{kStaged + job.value, ""}}};
      stage_sums(job, work, staging);
      for (const auto& [task, sum] : work.sums) done.insert(task);
      if (work.checkpoint) {
        stage_checkpoint(job, *work.checkpoint, work.captures, staging);
        places.push_back(work.checkpoint->slot);
      }
      turn_.commit(staging);
    }
    Transaction with = going_on(job, item.snapshot, done, places);
    with.conditions.push_back(turn_.held());
    with.deletes.push_back(kStaged + job.value);
    if (archive::put_back(ledger_, item.snapshot, with)) summary_.count(item.snapshot);
  }

  void stage_sums(const JobId& job, Work& work, Transaction& staging) {
    std::vector<Errand::Task> tasks;
    for (const auto& [task, sum] : work.sums) {
      if (sum.blob) tasks.emplace_back(Errand::LoadBlob{piece_of(job, *sum.blob)});
    }
    const std::vector<Errand::Reply> replies = load(tasks);
    auto reply = replies.begin();
    for (auto& [task, sum] : work.sums) {
      if (sum.blob) {
        sum.blob = record_in(*reply++);
        staging.puts.push_back({job_keys::sum_blob(job, task), encode(*sum.blob)});
      }
      staging.puts.push_back({job_keys::sum(job, task), encode(sum)});
    }
  }

  // Its epoch is of this ledger, and below that of any gang which the job will have here.
  void stage_checkpoint(const JobId& job, schedule::Manifest manifest,
                        const std::vector<Piece>& captures, Transaction& staging) {
    manifest.id = {job, Epoch{turn_.began() << schedule::kGangSerialBits}, ++summary_.checkpoints};
    std::vector<Errand::Task> tasks;
    for (Rank rank = 0; rank < captures.size(); ++rank) {
      tasks.emplace_back(Errand::LoadCapture{captures[rank], manifest.id, rank});
    }
    manifest.captures.clear();
    for (const Errand::Reply& reply : load(tasks)) {
      manifest.captures.push_back({reply.piece.size, reply.holders});
    }
    manifest.lost_capture.reset();
    staging.puts.push_back({job_keys::checkpoint(job, manifest.slot), encode(manifest)});
  }

  // Nothing is confirmed before it has its second home: docs/archive.md.
  void archive_all() const {
    const Revision added_by = ledger_.read_page({.prefix = archive::kDue, .limit = 1}).revision;
    for (std::string from;;) {
      const Page page = ledger_.read_page({archive::kDue, from, 1});
      if (page.entries.empty()) return;
      const Entry& mark = page.entries.front();
      if (mark.modified > added_by || mark.modified < turn_.began()) {
        from = mark.key + '\0';
      } else {
        archive_.write_volume(mark.key.substr(std::string_view(archive::kDue).size()), stop_);
      }
      if (stop_.stop_requested()) throw Unavailable("the restore was stopped");
    }
  }

  const NodeParts& parts_;
  Ledger& ledger_ = parts_.ledger;
  const archive::Writer& archive_;
  const Folder& folder_;
  const std::stop_token stop_;
  const Turn turn_;
  Dispatcher dispatcher_{parts_, folder_, stop_};
  std::vector<Errand::Task> checks_;
  std::vector<Bytes> caps_;  // Of the live nodes, descending, once they are needed.
  Summary summary_;
};

}  // namespace

Summary restore_backup(const NodeParts& parts, const archive::Writer& archive, const Folder& folder,
                       const std::stop_token& stop) {
  return Restorer(parts, archive, folder, stop).restore();
}

}  // namespace harrow::backup
