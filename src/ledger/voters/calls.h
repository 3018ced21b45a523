// What nodes say to each other about the voters. Any of it may be served late or twice, so whatever
// starts a member carries a ballot, and works once at most.
#pragma once

#include <map>

#include "base/random.h"
#include "ledger/etcd/etcd_process.h"
#include "ledger/etcd/log_summary.h"
#include "ledger/relocations.h"
#include "ledger/roster.h"
#include "wire/call.h"

namespace harrow {

// A random number that lets an order to start a member work once at most. A node holds one in
// memory: that of the last Freeze, or a fresh one if the node or its etcd has started since.
using Ballot = Id<struct BallotTag, std::uint64_t>;

// A node's account of its etcd member, if any.
struct VoterReport {
  static constexpr std::size_t kFirstFields = 12;

  enum class State {
    kStopped,
    kElecting,   // Running, without a leader.
    kStuck,      // The same, for too long.
    kServing,    // A quorum has just confirmed a read through it.
    kFollowing,  // A voter that takes itself or another for the leader, which proves nothing.
    kLearning,   // A learner that has had a leader. It never notices that it has lost it.
  };

  Ballot ballot;
  State state = State::kStopped;
  Era era = 0;                    // Of the log.
  std::optional<LogSummary> log;  // Left out while serving. Exact only when stopped.
  bool damaged = false;           // The log cannot be read, or etcd has lately failed on this disk.
  bool hung = false;  // Lately stopped as hung. That is judged by time alone, so its log is valid.
  bool may_found = false;
  std::optional<Roster> roster;
  bool failed_recovery = false;       // The last recovery from this disk did not come to serve.
  bool convening = false;             // The node is carrying out a restart.
  std::optional<Address> moved_from;  // Where the node was when it last registered, if elsewhere.
  Era claimed_era = 0;  // The latest that a recovery has claimed here. It may never have begun.
  bool copied = false;  // The node's folder is a copy, of any age: see birthmark.h.
};

using VoterReports = std::map<Address, VoterReport>;  // Of the nodes that answered.

struct AskReport {
  static constexpr char kName[] = "ledger-report";
  using Reply = VoterReport;
};

// Stops the member, and voids every earlier ballot.
struct Freeze {
  static constexpr char kName[] = "ledger-freeze";
  using Reply = VoterReport;
  Ballot ballot;
};

// Part of an encoded LogEntries. One entry can be larger than a call.
struct LogPiece {
  Bytes offset = 0;
  std::string bytes;
  bool last = false;
  LogIndex through = 0;  // The last of all those entries.
};

// To a node that has held `ballot` since it was frozen: the entries that follow `after`.
struct ReadLog {
  static constexpr char kName[] = "ledger-read-log";
  using Reply = LogPiece;
  Ballot ballot;
  LogIndex after = 0;
  Bytes offset = 0;
};

// To another such node. With the last piece, it appends the entries to its log.
struct ExtendLog {
  static constexpr char kName[] = "ledger-extend-log";
  using Reply = VoterReport;
  Ballot ballot;
  LogPiece piece;
};

// An entry of a new term, with which the whole of the newest log commits.
struct ClosingEntry {
  LogPosition position;
  std::optional<Member> updates;  // One that is to be bypassed no longer.
};

// To the frozen node that has that log.
struct CloseLog {
  static constexpr char kName[] = "ledger-close-log";
  using Reply = VoterReport;
  Ballot ballot;
  ClosingEntry entry;
};

// To a frozen node whose disk is of no use: it gives that up, and begins an empty log for its
// voter.
struct RenewLog {
  static constexpr char kName[] = "ledger-renew-log";
  using Reply = VoterReport;
  Ballot ballot;
  Era era = 0;
  MemberId owner;
  std::uint64_t cluster = 0;
};

// To every frozen node, before a recovery begins this era at one of them. That one may be cut off
// before it tells anybody, and the next recovery must still take a later era.
struct ClaimEra {
  static constexpr char kName[] = "ledger-claim-era";
  using Reply = Done;
  Ballot ballot;
  Era era = 0;
};

// What the frozen voters know together.
struct LogMarks {
  LogPosition newest;
  LogIndex committed = 0;  // In a log that ends at `newest`.
  std::uint64_t term = 0;  // None has heard of a later one.
};

// Starts a member, if the node still holds `ballot`. To found or join, it first gives up its data.
struct StartMember {
  static constexpr char kName[] = "ledger-start";
  static constexpr std::size_t kFirstFields = 7;
  using Reply = Done;
  Ballot ballot;
  EtcdLaunch::Mode mode = EtcdLaunch::Mode::kFound;
  Era era = 0;
  Members members;               // To found or join.
  std::optional<Roster> roster;  // To join: the proof that the data discarded is obsolete.
  LogMarks marks;                // To resume.
  // To recover where no log is left: the cluster for which an empty ledger is begun.
  std::optional<std::uint64_t> anew_for;
  bool whole_copy = false;  // To resume from a copy: all of the cluster's folders are copies.
  // To recover: this log is known to have every change. Otherwise the ledger is marked as salvaged.
  bool has_all_changes = false;
};

// From a recovery, which waits until the nodes have put back what their disks hold.
struct AskRestored {
  static constexpr char kName[] = "ledger-restored";
  using Reply = bool;
  Era era = 0;
};

struct TellRoster {
  static constexpr char kName[] = "ledger-tell";
  using Reply = Done;
  Roster roster;
};

// To the membership manager, from a node that has had a doubtful answer from a member.
struct AskAudit {
  static constexpr char kName[] = "ledger-audit";
  using Reply = Done;
};

// From the membership manager: stops this member, whose content is wrong, if the node still runs
// it.
struct Condemn {
  static constexpr char kName[] = "ledger-condemn";
  using Reply = Done;
  MemberId member;
};

struct Fitness {
  bool fit = false;  // It has not withdrawn, and reaches the ledger and those that it manages.
  MemberId missed_leader;  // The leader whose node has lately failed this one, if any.
  MemberId rotten;         // Its own member, if that one's files have failed: see folder_scrub.h.
  std::string padding;     // The question's.
};

// Between voters' nodes: could you manage the members, and do you miss the one who should?
struct AskFitness {
  static constexpr char kName[] = "ledger-fitness";
  using Reply = Fitness;
  // A link may lose only large packets. It then passes every heartbeat, but no job's record.
  std::string padding;
};

struct RosterReply {
  static constexpr std::size_t kFirstFields = 2;

  std::optional<Roster> roster;
  std::string diagnosis;  // From a voter: why the ledger does not serve.
  bool copied = false;    // As in VoterReport.
};

// From a node that cannot reach the ledger: who are the voters now, and why do they not serve?
struct AskRoster {
  static constexpr char kName[] = "ledger-roster";
  using Reply = RosterReply;
  std::optional<Relocation> relocation;  // Its own.
};

}  // namespace harrow
