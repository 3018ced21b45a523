#include "node/backup/adder.h"

#include <algorithm>

#include "ledger/jobs/blobs.h"
#include "ledger/jobs/keys.h"
#include "ledger/jobs/lifecycle.h"
#include "node/backup/merging.h"
#include "node/backup/tunables.h"
#include "schedule/coordinator/claim.h"
#include "schedule/tunables.h"

namespace harrow::backup {
namespace {

constexpr char kWasLost[] = "a file of it was lost before the backup";

BlobRecord record_in(const Errand::Reply& reply) {
  return {reply.piece.digest, reply.piece.size, reply.holders};
}

void keep_trying(const std::function<bool()>& succeeds) {
  for (unsigned tries = 0; tries < kTriesOfAFile; ++tries) {
    if (succeeds()) return;
  }
  throw HttpError(409, "the nodes that took its files have left or failed, {} times in a row",
                  kTriesOfAFile);
}

}  // namespace

void drop_staged_work_while(Ledger& ledger, const Condition& condition) {
  ledger.scan(kStaged, [&](const Entry& mark) {
    const JobId job = job_keys::job_in(mark.key, kStaged);
    const Condition is_as_read = modified_at(mark.key, mark.modified);
    Transaction change = dropping_work(job);
    change.conditions = {condition, is_as_read, absent(job_keys::record(job))};
    change.deletes.push_back(mark.key);
    if (!ledger.commit_or_throw(change).committed() && ledger.get(job_keys::record(job))) {
      ledger.commit_or_throw({.conditions = {is_as_read}, .deletes = {mark.key}});
    }
  });
}

void Adder::add(std::span<Item> items, const Guard& guard) {
  Transaction marking, unmarking, accepting;
  for (const Item& item : items) {
    if (item.blobs().empty()) continue;
    // It keeps the files from being collected until the ledger names them.
    const std::string mark = job_keys::accepting(item.job().value());
    marking.puts.push_back({mark, "", turn_.lease()});
    unmarking.deletes.push_back(mark);
    const std::string record = job_keys::unaccepted(item.job().value());
    marking.puts.push_back({record, ""});
    accepting.deletes.insert(accepting.deletes.end(), {mark, record});
  }
  turn_.commit(marking);
  try {
    keep_trying([&] { return try_to_add(items, guard); });
  } catch (const HttpError&) {
    drop_staged_work();
    turn_.commit(unmarking);
    throw;
  }
  turn_.commit(accepting);
  summary_.checkpoints += std::exchange(staged_checkpoints_, {}).size();
  holders_of_work_.clear();
  for (const Item& item : items) {
    summary_.count(item.snapshot);
    summary_.lost_files += item.lost.size();
    if (!item.lost.empty()) summary_.warn(item.job().value(), kWasLost);
  }
}

// A job's work may not fit one transaction, so that goes first, and the job then appears at once.
bool Adder::try_to_add(std::span<Item> items, const Guard& guard) {
  const Revision began = now();
  const Transaction resuming =
      items.front().is_unfinished_job() ? stage_work(items.front()) : Transaction{};
  const std::set<NodeId> holders = load_blobs(items);
  std::vector<archive::Snapshot> snapshots;
  for (const Item& item : items) snapshots.push_back(item.snapshot);
  while (const std::optional<Condition> held = while_held(holders, began)) {
    Transaction with = resuming;
    with.conditions = guard(items);
    with.conditions.insert(with.conditions.end(), {*held, turn_.held()});
    if (archive::try_to_put_back(ledger_, snapshots, with)) return true;
    turn_.commit();
  }
  drop_staged_work();
  return false;
}

Revision Adder::now() const {
  return ledger_.read_page({.prefix = kStaged, .limit = 1}).revision;
}

// A node that has registered since may have another disk. Staged work, which can be computed again
// and may lie on every node, can spare one holder of each file.
std::optional<Condition> Adder::while_held(const std::set<NodeId>& holders, Revision since) const {
  std::optional<Condition> no_drain_begins = while_none_is_drained(ledger_, holders);
  std::set<NodeId> gone = holders;
  for (const auto& of_file : holders_of_work_) gone.insert(of_file.begin(), of_file.end());
  for (const LiveNode& node : find_live_nodes(ledger_, gone)) {
    if (!node.profile.draining && node.incarnation.value <= since) gone.erase(node.profile.id);
  }
  const auto is_gone = [&](const NodeId& node) { return gone.contains(node); };
  const auto is_frail = [&](const auto& of_file) {
    return std::ranges::count_if(of_file, is_gone) > 1;
  };
  if (std::ranges::any_of(holders, is_gone) || std::ranges::any_of(holders_of_work_, is_frail)) {
    return std::nullopt;
  }
  return no_drain_begins;
}

void Adder::drop_staged_work() {
  drop_staged_work_while(ledger_, turn_.held());
  turn_.commit();
  holders_of_work_.clear();
  // No job has these. The next one needs their room before they would be collected.
  for (const CheckpointId& checkpoint : std::exchange(staged_checkpoints_, {})) {
    parts_.captures.remove_from(peers_of(read_live_nodes(ledger_)), checkpoint);
  }
}

std::vector<Errand::Reply> Adder::load(const std::vector<Errand::Task>& tasks) {
  std::vector<Errand::Reply> replies = dispatcher_.run(tasks);
  for (const Errand::Reply& reply : replies) summary_.bytes += reply.piece.size;
  return replies;
}

// Returns their holders.
std::set<NodeId> Adder::load_blobs(std::span<Item> items) {
  std::vector<Errand::Task> tasks;
  std::vector<std::string*> values;
  for (Item& item : items) {
    for (const auto& [key, blob] : item.blobs()) {
      if (item.lost.contains(blob.digest)) continue;
      tasks.emplace_back(Errand::LoadBlob{piece_of(item.job().value(), blob)});
      values.push_back(&item.snapshot.entries.at(key));
    }
  }
  std::set<NodeId> holders;
  auto value = values.begin();
  for (const Errand::Reply& reply : load(tasks)) {
    **value++ = encode(record_in(reply));
    holders.insert(reply.holders.begin(), reply.holders.end());
  }
  return holders;
}

bool Adder::is_out_of_reach(const JobId& job, const BlobRecord& blob) const {
  const std::vector<Peer> live =
      peers_of(find_live_nodes(ledger_, {blob.holders.begin(), blob.holders.end()}));
  return parts_.blobs.ask_holders(stored_blob(job, blob), live, stop_).confirmed.empty();
}

void Adder::require_newer_blobs(const Item& item, const archive::Snapshot& present) const {
  const Item here{present};
  const auto saved = item.blobs();
  for (const auto& [key, blob] : here.blobs()) {
    if (saved.contains(key) || !is_out_of_reach(here.job().value(), blob)) continue;
    // Meanwhile the job may have ended, or the file may have been moved.
    const std::optional<BlobEntry> entry = read_blob(ledger_, key);
    if (!entry || !is_out_of_reach(here.job().value(), entry->blob)) continue;
    throw HttpError(409,
                    "it has {} since the backup, and no live node has that; start the nodes that "
                    "are off, or restore into another cluster to go on from the backup",
                    here.is_unfinished_job() ? "got another plan" : "got its result");
  }
}

void Adder::replace_lost_blobs(const Item& item, const archive::Snapshot& present) {
  bool is_named = false;
  for (const auto& blob : item.blobs()) {
    const std::string& key = blob.first;
    const auto here = archive::record_at<BlobRecord>(present, key);
    const JobId job = item.job().value();
    if (!here || !is_out_of_reach(job, *here)) continue;
    if (item.lost.contains(blob.second.digest)) {
      ++summary_.lost_files;
      if (!std::exchange(is_named, true)) summary_.warn(job, kWasLost);
      continue;
    }
    if (here->digest != blob.second.digest) {
      throw HttpError(409,
                      "no live node has its result, and a result never changes, but the backup's "
                      "was computed elsewhere and has other bits; restore into another cluster to "
                      "read that");
    }
    keep_trying([&] {
      const Revision began = now();
      const std::vector<NodeId> holders =
          load({Errand::LoadBlob{piece_of(job, *here)}}).front().holders;
      while (const auto held = while_held({holders.begin(), holders.end()}, began)) {
        const std::optional<BlobEntry> entry = read_blob(ledger_, key);
        if (!entry || replace_holders(ledger_, *entry, holders, {*held, turn_.held()})) return true;
        turn_.commit();
      }
      return false;
    });
  }
}

// Returns what lets the job go on from it.
Transaction Adder::stage_work(const Item& item) {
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
  with.deletes.push_back(kStaged + job.value);
  return with;
}

void Adder::stage_sums(const JobId& job, Work& work, Transaction& staging) {
  std::vector<Errand::Task> tasks;
  for (const auto& [task, sum] : work.sums) {
    if (sum.blob) tasks.emplace_back(Errand::LoadBlob{piece_of(job, *sum.blob)});
  }
  const std::vector<Errand::Reply> replies = load(tasks);
  auto reply = replies.begin();
  for (auto& [task, sum] : work.sums) {
    if (sum.blob) {
      holders_of_work_.insert(reply->holders);
      sum.blob = record_in(*reply++);
      staging.puts.push_back({job_keys::sum_blob(job, task), encode(*sum.blob)});
    }
    staging.puts.push_back({job_keys::sum(job, task), encode(sum)});
  }
}

// Its epoch is of this ledger, and below that of any gang which the job will have here.
void Adder::stage_checkpoint(const JobId& job, schedule::Manifest manifest,
                             const std::vector<Piece>& captures, Transaction& staging) {
  manifest.id = {job, Epoch{turn_.began() << schedule::kGangSerialBits}, ++last_checkpoint_};
  staged_checkpoints_.push_back(manifest.id);
  std::vector<Errand::Task> tasks;
  for (Rank rank = 0; rank < captures.size(); ++rank) {
    tasks.emplace_back(Errand::LoadCapture{captures[rank], manifest.id, rank});
  }
  manifest.captures.clear();
  for (const Errand::Reply& reply : load(tasks)) {
    holders_of_work_.insert(reply.holders);
    manifest.captures.push_back({reply.piece.size, reply.holders});
  }
  manifest.lost_capture.reset();
  staging.puts.push_back({job_keys::checkpoint(job, manifest.slot), encode(manifest)});
}

}  // namespace harrow::backup
