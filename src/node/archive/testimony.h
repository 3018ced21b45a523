// What a node's disk can tell `harrow recover` about the ledger that was lost, and what follows
// from the testimony of all (docs/archive.md).
#pragma once

#include <atomic>
#include <mutex>

#include "ledger/voters/calls.h"
#include "node/archive/quorum.h"
#include "schedule/node_parts.h"
#include "store/spare_room.h"

namespace harrow::archive {

struct Testimony {
  bool has_served = false;  // The disk is not one that was emptied since.
  LeaseId reviewed_under;   // With which the node has last put back all that it holds.
  Trustee self;
  PledgeNote note;
};

struct AskForTestimony {
  static constexpr char kName[] = "ask-for-testimony";
  using Reply = Testimony;
};

// From a PledgeKeeper. It is answered once the note is synced.
struct NotePledge {
  static constexpr char kName[] = "note-pledge";
  struct Reply {
    Trustee self;
    Era era = 0;  // These two are of the note that it has now.
    std::uint64_t serial = 0;
  };

  PledgeNote note;
};

// What these nodes know together of the lost ledger's pledge.
Quorum pledged_quorum(const VoterReports& reports, const std::map<Address, Testimony>& testimonies);

// Why a confirmed change may be on none of these nodes' disks. Empty if each is on one.
std::string doubt_from(const VoterReports& reports,
                       const std::map<Address, Testimony>& testimonies);

// This node's. For any number of threads.
class TestimonyKeeper {
 public:
  // Adds its routes, so before server.start(). The note lies in `folder`, which has the disk's
  // identity too, so that a node that loses it is another trustee.
  TestimonyKeeper(const NodeParts& parts, Trustee self, const Path& folder);

  // Whenever the node is registered.
  void note_service();
  void note_review(LeaseId lease) { reviewed_under_ = lease; }

 private:
  std::optional<PledgeNote> read_note() const;
  PledgeNote learn(const PledgeNote& news);

  const NodeParts& parts_;
  const Trustee self_;
  const Path file_;
  const Path mark_of_service_;
  store::SpareRoom spare_;  // A trustee with a full disk must still be able to consent.
  std::mutex writing_;
  std::atomic<bool> has_served_ = false;
  std::atomic<LeaseId> reviewed_under_;
};

}  // namespace harrow::archive
