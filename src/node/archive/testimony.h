// What a node's disk can tell `harrow recover` about the ledger that was lost, and what follows
// from the testimony of all (docs/archive.md).
#pragma once

#include <atomic>
#include <mutex>

#include "ledger/voters/calls.h"
#include "schedule/node_parts.h"

namespace harrow::archive {

struct Testimony {
  bool has_served = false;           // The disk is not one that was emptied since.
  bool voters_are_released = false;  // They may have confirmed changes alone: see outsiders.h.
  bool saw_no_pledge = false;        // The cluster was too small to have one.
  LeaseId reviewed_under;            // With which the node has last put back all that it holds.
};

struct AskForTestimony {
  static constexpr char kName[] = "ask-for-testimony";
  using Reply = Testimony;
};

// From the archivist. It is answered once the note is synced.
struct NoteRelease {
  static constexpr char kName[] = "note-release";
  using Reply = Done;

  Revision pledge = 0;  // The one that is about to end.
};

// Why a confirmed change may be on none of these nodes' disks. Empty if each is on one.
std::string doubt_from(const VoterReports& reports,
                       const std::map<Address, Testimony>& testimonies);

// This node's. For any number of threads.
class TestimonyKeeper {
 public:
  enum class Note { kNone, kTooFewForPledge, kReleased };  // What its file holds.

  // Adds its routes, so before server.start().
  explicit TestimonyKeeper(const NodeParts& parts);

  // Whenever the node is registered.
  void note_service();
  void note_review(LeaseId lease) { reviewed_under_ = lease; }
  // Brings the note into line with the ledger, if a glance at kPledgeKey shows that it differs.
  void follow(const std::optional<Entry>& pledge, const std::vector<Address>& voters);

 private:
  Note note_on(const std::optional<Entry>& pledge, const std::vector<Address>& voters) const;
  void write(Note note);

  const NodeParts& parts_;
  const Path file_;
  std::mutex writing_;
  std::optional<Revision> ending_;  // Guarded by it. That pledge does not take the note back.
  std::atomic<bool> has_served_ = false;
  std::atomic<Note> note_ = Note::kNone;
  std::atomic<LeaseId> reviewed_under_;
};

}  // namespace harrow::archive
