// Puts the items of a backup into the cluster: their files into the store, and then their records
// into the ledger. Neither a drain nor the repairer knows of a file before that. So the transaction
// that names files is made only on evidence that their holders still have them, and stay.
#pragma once

#include "node/backup/backup.h"
#include "node/backup/errands.h"
#include "node/backup/turn.h"

namespace harrow::backup {

// Then a job, whose sums and checkpoints are being put in the ledger ahead of it.
inline constexpr char kStaged[] = "backup/staged/";

// Removes those from the ledger, or the repairer would keep their files for ever.
void drop_staged_work_while(Ledger& ledger, const Condition& condition);

class Adder {
 public:
  // Gives further conditions for adding the items, or throws HttpError.
  using Guard = std::function<std::vector<Condition>(std::span<const Item>)>;

  Adder(const NodeParts& parts, const Folder& folder, const Turn& turn, Dispatcher& dispatcher,
        Summary& summary, std::stop_token stop)
      : parts_(parts),
        folder_(folder),
        turn_(turn),
        dispatcher_(dispatcher),
        summary_(summary),
        stop_(std::move(stop)) {}

  // Adds all or none, and throws HttpError if none. An unfinished job comes alone.
  void add(std::span<Item> items, const Guard& guard);

  // Those of jobs that the cluster still has, of which no holder has a copy. It names the job if
  // the backup has none either.
  void replace_lost_blobs(const Item& item, const archive::Snapshot& present);

  // Throws HttpError if the cluster's job needs a file that is newer than the backup, and is lost.
  void require_newer_blobs(const Item& item, const archive::Snapshot& present) const;

  // That of a restore which was cut short, or of a job that could not be added.
  void drop_staged_work();

 private:
  bool try_to_add(std::span<Item> items, const Guard& guard);
  Revision now() const;
  bool is_out_of_reach(const JobId& job, const BlobRecord& blob) const;
  std::optional<Condition> while_held(const std::set<NodeId>& holders, Revision since) const;
  std::vector<Errand::Reply> load(const std::vector<Errand::Task>& tasks);
  std::set<NodeId> load_blobs(std::span<Item> items);
  Transaction stage_work(const Item& item);
  void stage_sums(const JobId& job, Work& work, Transaction& staging);
  void stage_checkpoint(const JobId& job, schedule::Manifest manifest,
                        const std::vector<Piece>& captures, Transaction& staging);

  const NodeParts& parts_;
  Ledger& ledger_ = parts_.ledger;
  const Folder& folder_;
  const Turn& turn_;
  Dispatcher& dispatcher_;
  Summary& summary_;
  const std::stop_token stop_;
  std::uint64_t last_checkpoint_ = 0;
  // Of the job that is being added.
  std::vector<CheckpointId> staged_checkpoints_;
  std::set<std::vector<NodeId>> holders_of_work_;  // By file.
};

}  // namespace harrow::backup
