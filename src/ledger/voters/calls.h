// What nodes say to each other about the voters. Any of it may be served late or twice, so whatever
// starts a member carries a ballot, and works once at most.
#pragma once

#include <map>

#include "base/random.h"
#include "ledger/etcd/etcd_process.h"
#include "ledger/etcd/log_summary.h"
#include "ledger/roster.h"
#include "wire/call.h"

namespace harrow {

// A random number that lets an order to start a member work once at most. A node holds one in
// memory: that of the last Freeze, or a fresh one if the node or its etcd has started since.
using Ballot = Id<struct BallotTag, std::uint64_t>;

// A node's account of its etcd member, if any.
struct VoterReport {
  enum class State {
    kStopped,
    kElecting,  // Running, without a leader.
    kStuck,     // The same, for too long.
    kServing,
  };

  Ballot ballot;
  State state = State::kStopped;
  Era era = 0;                    // Of the log.
  std::optional<LogSummary> log;  // Left out while serving. Exact only when stopped.
  bool damaged = false;           // The log cannot be read, or etcd has lately failed on this disk.
  bool hung = false;  // Lately stopped as hung. That is judged by time alone, so its log is valid.
  bool may_found = false;
  std::optional<Roster> roster;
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

// Starts a member, if the node still holds `ballot`. To found or join, it first discards its data.
struct StartMember {
  static constexpr char kName[] = "ledger-start";
  using Reply = Done;
  Ballot ballot;
  EtcdLaunch::Mode mode = EtcdLaunch::Mode::kFound;
  Era era = 0;
  Members members;               // To found or join.
  std::optional<Roster> roster;  // To join: the proof that the data discarded is obsolete.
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
  bool fit = false;        // The node has not withdrawn as hung, and reaches the ledger.
  MemberId missed_leader;  // The leader whose node has lately failed this one, if any.
};

// Between voters' nodes: could you manage the members, and do you miss the one who should?
struct AskFitness {
  static constexpr char kName[] = "ledger-fitness";
  using Reply = Fitness;
};

struct RosterReply {
  std::optional<Roster> roster;
  std::string diagnosis;  // From a voter: why the ledger does not serve.
};

// From a node that cannot reach the ledger: who are the voters now, and why do they not serve?
struct AskRoster {
  static constexpr char kName[] = "ledger-roster";
  using Reply = RosterReply;
};

}  // namespace harrow
