#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/version.h"
#include "ledger/durable_ledger.h"
#include "ledger/entries.h"
#include "ledger/format_key.h"
#include "ledger/jobs/keys.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/users/tokens.h"
#include "ledger/voters/space_keeper.h"
#include "node/archive/tunables.h"
#include "node/backup/adder.h"
#include "node/backup/backup.h"
#include "node/backup/errands.h"
#include "node/backup/merging.h"
#include "node/backup/tunables.h"
#include "node/backup/turn.h"
#include "schedule/rooms.h"
#include "schedule/tunables.h"

namespace harrow::backup {
namespace {

using archive::Snapshot;

// The time of the backup that was restored while the cluster had no jobs.
constexpr char kFirstKey[] = "backup/first";
constexpr std::size_t kChecksAtOnce = 1024;
constexpr std::size_t kMostReasons = 10;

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
    head_ = folder_.read_head(advance_format(ledger_, own_version()));
    for (std::size_t number = 0; number < head_.volumes.size(); ++number) examine(number);
    dispatcher_.run(std::exchange(checks_, {}));
    require_room_in_ledger(ledger_);

    adder_.drop_staged_work();
    if (!newest_job_.value.empty()) keep_new_ids_above(ledger_, newest_job_);
    origin_ = choose_origin();
    for (const auto& [size, volumes] : by_size_) {
      for (const auto& [number, places] : volumes) add(head_.volumes[number], places);
    }
    archive_all();
    return summary_;
  }

 private:
  void examine(std::size_t number) try {
    auto volume = folder_.read<Volume>(head_.volumes[number]);
    for (const Item& item : volume) archive::check_snapshot(item.snapshot);
    const std::vector<Snapshot> present = read_snapshots(ledger_, volume);
    for (std::size_t i = 0; i < volume.size(); ++i) {
      require_no_conflict(volume[i].snapshot, present[i]);
      newest_job_ = std::max(newest_job_, volume[i].job().value_or(JobId{}));
      subjects_.push_back(checksum(bytes_of(present[i].subject)));
      Bytes size = 0;
      folder_.visit_files(volume[i], [&](const Piece& file) {
        size += file.size;
        folder_.require(file);
        checks_.emplace_back(Errand::Check{file});
        if (checks_.size() == kChecksAtOnce) dispatcher_.run(std::exchange(checks_, {}));
      });
      by_size_[std::bit_width(size)][number].push_back(i);
    }
    Volume unknown;
    for (std::size_t i = 0; i < volume.size(); ++i) {
      if (present[i].stage == archive::kUnknown) unknown.push_back(std::move(volume[i]));
    }
    try {
      while_keys_are_free(unknown);
    } catch (const HttpError& conflict) {
      throw Refused("the backup conflicts with this cluster: {}", conflict.what());
    }
    // Now, since the first jobs that are added will take the memory that this needs.
    try {
      for (Item& item : unknown) fit_plans(item);
    } catch (const HttpError& error) {
      spdlog::info("a plan will be fitted to the nodes later: {}", error.what());
    }
  } catch (const Corrupt& error) {
    throw folder_.damaged(folder_.path_of(head_.volumes[number]),
                          fmt::format("makes no sense ({})", error.what()));
  }

  // Ids tell the jobs' order, unless the cluster had jobs before the first try to add these.
  std::uint64_t choose_origin() const {
    const auto time = static_cast<std::uint64_t>(head_.begun_at / std::chrono::milliseconds(1));
    const auto is_empty = [&] {
      return ledger_.read_page({.prefix = job_keys::kRecords, .limit = 1}).total == 0;
    };
    if (is_empty()) {
      withdraw_unused_ids(ledger_);  // A job that is being planned has no record yet.
      if (is_empty()) turn_.commit({.puts = {{kFirstKey, encode(time)}}});
    }
    return decode_entry<std::uint64_t>(ledger_.get(kFirstKey)) == time ? 0 : time;
  }

  bool is_in_backup(const JobId& job) const {
    return std::ranges::any_of(head_.volumes, [&](const Piece& volume) {
      return std::ranges::count(folder_.read<Volume>(volume), std::optional(job), &Item::job) > 0;
    });
  }

  // Or a client that repeats its submission would be given another job than before. Two jobs of the
  // backup have one key if the first was deleted while that was written. The second then keeps it.
  std::vector<Condition> while_keys_are_free(std::span<const Item> items) const {
    std::vector<JobId> jobs;
    std::vector<std::string> keys;
    for (const Item& item : items) {
      const auto key = archive::idempotency_key_in(item.snapshot);
      if (!key) continue;
      jobs.push_back(item.job().value());
      keys.push_back(*key);
    }
    const Reads holders = ledger_.get_all(keys);
    std::vector<Condition> conditions;
    for (std::size_t i = 0; i < jobs.size(); ++i) {
      const std::optional<Entry>& holder = holders[i];
      conditions.push_back(unchanged(keys[i], holder));
      if (!holder || holder->value == jobs[i].value || is_in_backup({holder->value})) continue;
      throw HttpError(409,
                      "its job {} has the same idempotency key as job {} here; delete that one, or "
                      "restore into another cluster",
                      jobs[i], holder->value);
    }
    return conditions;
  }

  // The items at these places of the volume.
  void add(const Piece& piece, const std::vector<std::uint32_t>& places) {
    auto volume = folder_.read<Volume>(piece);
    Volume items, batch;
    for (const std::uint32_t place : places) items.push_back(std::move(volume[place]));
    const std::vector<Snapshot> present = read_snapshots(ledger_, items);
    std::set<std::string> keys;  // Of the batch.
    for (std::size_t i = 0; i < items.size(); ++i) {
      Item& item = items[i];
      const bool adds = adds_to(item, present[i]);
      or_leave_out(item, [&] {
        adder_.replace_lost_blobs(item, present[i]);
        if (!adds && item.is_unfinished_job()) adder_.require_newer_blobs(item, present[i]);
      });
      if (!adds) continue;
      adapt(item.snapshot, origin_);
      const auto key = archive::idempotency_key_in(item.snapshot);
      if (item.is_unfinished_job() || (key && !keys.insert(*key).second)) {
        add_alone(item);
      } else {
        batch.push_back(std::move(item));
      }
      if (batch.size() == kItemsAtOnce) add_together(std::exchange(batch, {}));
    }
    add_together(std::move(batch));
  }

  void add_together(Volume items) {
    try {
      if (items.size() > 1) return add_all_or_none(items);
    } catch (const HttpError& error) {
      spdlog::info("{} jobs will be restored one by one: {}", items.size(), error.what());
    }
    for (Item& item : items) add_alone(item);
  }

  void add_alone(Item& item) {
    or_leave_out(item, [&] {
      fit_plans(item);
      add_all_or_none({&item, 1});
    });
  }

  void add_all_or_none(std::span<Item> items) {
    if (stop_.stop_requested()) throw Unavailable("the restore was stopped");
    adder_.add(items, std::bind_front(&Restorer::while_keys_are_free, this));
  }

  void or_leave_out(const Item& item, const std::function<void()>& step) try {
    step();
  } catch (const HttpError& error) {
    summary_.warn(item.job().value(),
                  ++summary_.left_out <= kMostReasons ? error.what() : "it is left out too");
  }

  // A job's shape counts nodes of the sizes that it was planned for, and ours may be others.
  void fit_plans(Item& item) {
    if (!item.is_unfinished_job()) return;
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

  bool holds(const JobShape& shape, std::size_t failed_nodes) const {
    schedule::GangCapacity capacity(shape);
    for (const Bytes cap : caps_ | std::views::drop(failed_nodes)) capacity.add(cap);
    return capacity.holds_job();
  }

  void fit(const Item& item, const Digest& plan, JobShape& shape) {
    if (caps_.empty()) {
      for (const LiveNode& node : read_live_nodes(ledger_))
        caps_.push_back(node.profile.memory_cap);
      std::ranges::sort(caps_, std::greater());
    }
    if (holds(shape, schedule::kFaultyNodes) || caps_.empty() || item.lost.contains(plan)) return;
    const JobId job = item.job().value();
    const Piece file = piece_of(job, item.blobs().at(job_keys::plan_blob(job, plan)));
    if (!shapes_.contains(plan)) {
      try {
        shapes_.emplace(plan, dispatcher_.run({Errand::Fit{file, caps_}}).front().shape);
      } catch (const HttpError&) {
        if (holds(shape, 0)) return;  // The nodes are busy, but it can run as it is.
        throw;
      }
    }
    const std::optional<JobShape>& fitted = shapes_.at(plan);
    if (!fitted) {
      if (!unfitted_.insert(job).second) return;
      return summary_.warn(job,
                           "it still needs nodes like its former ones, since none here has the "
                           "memory to read its plan");
    }
    shape.rooms = fitted->rooms;
    shape.min_nodes = fitted->min_nodes;
    shape.nodes_to_resume = fitted->nodes_to_resume;
    shape.gang_size = fitted->gang_size;
    shape.aligned_sizes = fitted->aligned_sizes;
    shape.member_bytes = fitted->member_bytes;
    shape.peak_node_bytes = fitted->peak_node_bytes;
  }

  // Nothing is confirmed before it has its second home (docs/archive.md), whichever try added it.
  void archive_all() {
    std::ranges::sort(subjects_);
    for (std::string from;;) {
      const Page page = ledger_.read_page({archive::kDue, from, 1});
      if (page.entries.empty()) return;
      const std::string& mark = page.entries.front().key;
      const archive::Subject subject = mark.substr(std::string_view(archive::kDue).size());
      if (std::ranges::binary_search(subjects_, checksum(bytes_of(subject)))) {
        archive_.write_volume(subject, stop_);
      } else {
        from = mark + '\0';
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
  std::map<Digest, std::optional<JobShape>> shapes_;  // On those nodes, by plan.
  std::set<JobId> unfitted_;
  Head head_;
  std::vector<Checksum> subjects_;
  JobId newest_job_;
  std::uint64_t origin_ = 0;  // See JobRecord.
  // The items' places, by the binary logarithm of their files' size and by volume. The smaller are
  // added first, so that what fills the disks keeps nothing out that would have fitted.
  std::map<std::uint64_t, std::map<std::size_t, std::vector<std::uint32_t>>> by_size_;
  Summary summary_;
  Adder adder_{parts_, folder_, turn_, dispatcher_, summary_, stop_};
};

}  // namespace

Summary restore_backup(const NodeParts& parts, const archive::Writer& archive, const Folder& folder,
                       const std::stop_token& stop) {
  return Restorer(parts, archive, folder, stop).restore();
}

}  // namespace harrow::backup
