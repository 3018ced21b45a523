// When the ledger has no quorum: whether members may start from their disks, and which. Pure.
//
// An acknowledged write is on three disks, and at most two disks are old, empty or damaged. So once
// every voter has been heard, the newest log holds every such write. Its last entries are copied to
// other voters, until those that are still behind are too few to elect a leader. Then all start,
// and Raft gives no vote to a log behind the voter's own. docs/ledger.md has the whole argument.
//
// For example, write 100 is acknowledged on A, B and C, and then the power fails. B and C come back
// with old disks, so the five logs end at 100, 80, 80, 95 and 95. If all five were started so, the
// last four could elect a leader among themselves, and write 100 would be lost. So D and E are
// first given entries 96 to 100. Now any three voters include one with the write, even if A never
// starts.
//
// A log in a copied folder (birthmark.h) may be of any age, so it is read but never started. If
// that leaves no quorum, the operator decides. The exception is a *whole copy*: every node that the
// roster names has answered, and all that answered are copies, so none holds anything newer.
#pragma once

#include <set>

#include "ledger/voters/calls.h"

namespace harrow {

struct Restart {
  enum class Kind { kWait, kFound, kResume };

  Kind kind = Kind::kWait;
  std::string reason;  // For clients: why the ledger does not serve now.
  Era era = 0;
  // The nodes that should act, each only if those before it do not, so as not to get in their way.
  std::vector<Address> conveners;
  Seconds grace{};             // They first give late nodes this long to answer.
  std::set<Address> stopping;  // All of these must be stopped at one moment.
  Address source = Address();  // It has the newest log, and may be unable to start.
  LogMarks marks;
  // If there is one, the source must first be given it, and the rest decided again.
  std::optional<ClosingEntry> closing;
  // Likewise, this voter must first be given an empty log in place of what it has.
  std::optional<Member> renewing;
  // Those that cannot start until some have been given the source's entries, the newest first.
  std::vector<Address> copying;
  std::set<Address> starting;  // Those that can start as the logs are. Empty if they are no quorum.
  bool whole_copy = false;
};

Restart decide_restart(const VoterReports& reports, const std::vector<Address>& founders);

// Every node that some report takes for a member.
std::set<Address> members_mentioned(const VoterReports& reports);

// The newest that any report has.
std::optional<Roster> newest_roster(const VoterReports& reports);

Era newest_era(const VoterReports& reports);

// The era for a recovery: later than any that these nodes have seen or promised. An earlier
// recovery may have had none of them, so it is also no less than the time, in seconds since 1970.
Era next_era(const VoterReports& reports, std::chrono::system_clock::time_point now);

// Whether a quorum of the newest era has just confirmed a read.
bool has_quorum(const VoterReports& reports);

// Whether the log of `node` ends in a change of members that only another log knows to have
// committed.
bool misses_commit(const Address& node, const VoterReports& reports);

// Whether the node at `node` runs a member at another address than the one that its log gives it.
bool has_moved(const Address& node, const LogSummary& log);

// What becomes of a node's log of `era`, when a ledger with this roster needs the log no longer.
enum class Disposal { kKeep, kSetAside, kDelete };
// `known` is whether that ledger has ever had the log's owner as a member.
Disposal disposal_of(const std::optional<LogSummary>& log, Era era, const Roster& roster,
                     bool known);
// The same for a node that this roster has just made a learner. It may have another member's disk.
Disposal disposal_on_joining(const Address& node, const std::optional<LogSummary>& log, Era era,
                             const Roster& roster, bool known);

// Whether the member at `node`, which `joined` made a learner, is of a ledger that has been left
// behind. It must stop, though it may be unable to read that ledger: its proposals can reach the
// true one, whose members then fail on its id.
bool joined_in_vain(const Address& node, const Roster& joined, const Roster& known);

// The nodes from whose disks an operator's recovery may go on, the best first.
std::vector<Address> survivors(const VoterReports& reports);

// The node whose later entries `survivor` should be given first, if any.
std::optional<Address> source_for(const Address& survivor, const VoterReports& reports);

}  // namespace harrow
