// A model of nodes, their disks and Raft, around the real rules of voters/. Every step is one small
// action that a random choice picks, so a fault can fall between any two of them. It checks that no
// committed entry is ever replaced. It has no clock: whatever depends on one happens at random.
#pragma once

#include <deque>
#include <random>

#include "ledger/voters/membership_rules.h"
#include "ledger/voters/restart_rules.h"

namespace harrow {

// Mistakes that the rules once made, put back to show that a search finds them.
enum class Flaw {
  kNone,
  kLearnerProvesQuorum,
  kRemovesBeforePromoting,
  kIgnoresLogOfFailedEtcd,
  kAsksNoOtherNode,
  kPassesOnNoCommit,
  kKeepsAMovedLog,
};

class VoterModel {
 public:
  struct Entry {
    std::uint64_t term = 0;
    std::uint64_t id = 0;
    std::size_t members = 0;            // Those after this entry, as a place in `memberships_`.
    std::optional<std::size_t> roster;  // The one that it writes, as a place in `rosters_`.
  };

  struct Disk {
    std::vector<Entry> log;
    MemberId owner;
    Era era = 0;
    std::uint64_t term = 0;
    LogIndex marked = 0;  // The commit mark reaches the disk only with entries.
    std::optional<Roster> roster;
    bool ruined = false;       // The log can be read, but etcd fails on the database.
    bool rolled_back = false;  // Only the model knows.
  };

  struct Node {
    Address address;
    Disk disk;
    bool on = true;
    bool paused = false;
    bool draining = false;
    Ballot ballot;
    bool failed = false;  // Its etcd has lately ended before it served.

    // Of its member.
    bool running = false;
    bool leads = false;
    bool had_leader = false;
    int leaderless_steps = 0;
    LogIndex committed = 0;
    std::map<MemberId, LogIndex> matched;

    bool answers() const { return on && !paused; }
  };

  VoterModel(std::size_t nodes, std::uint64_t seed, Flaw flaw);

  // Throws Error if a committed entry is lost. Two nodes convene at once only if `hasty`.
  void step(bool hasty);
  void switch_off(Node& node);
  void kill_member(Node& node);
  // What `harrow recover` does. The entries that its log lacks no longer count as committed.
  bool recover();

  // Five running voters with the whole log, none of them drained, and no other member.
  bool is_repaired() const;
  std::vector<Node*> members();
  std::vector<Node>& nodes() { return nodes_; }
  std::string describe() const;

 private:
  // A restart that a node is carrying out.
  struct Convening {
    Ballot ballot;
    VoterReports reports;
    std::set<Address> stopping;
    std::vector<Address> to_freeze;
    std::optional<Restart> starting;
  };

  bool chance(double probability) { return std::bernoulli_distribution(probability)(random_); }
  const Node& at(const Address& address) const { return nodes_[address.port]; }
  Node& at(const Address& address) { return nodes_[address.port]; }
  const Members& members_at(const Disk& disk, LogIndex index) const;
  const Members& members_of(const Node& node) const {
    return members_at(node.disk, node.committed);
  }
  bool is_removed(const Node& node) const;
  bool reaches(const Node& from, const Member& member) const;
  bool has_quorum(const Node& leader) const;
  const Node* leader_of(const Node& node) const;

  // Raft.
  void campaign(Node& node);
  void lead(Node& leader);
  void append(Node& leader, std::optional<Members> changed = {}, std::optional<Roster> roster = {});
  void copy(const Disk& from, Disk& to, LogIndex through);
  void commit(Node& leader);
  void add_to_history(const std::vector<Entry>& log, LogIndex through);
  void close(Disk& disk, const ClosingEntry& closing);
  void stop(Node& node);
  void start(Node& node);

  // The nodes.
  void manage(Node& leader);
  MemberView view_of(const Member& member, const Node& leader);
  bool give_up_log(Node& node, const Node& leader);
  void hear(Node& node, const std::optional<Roster>& roster);
  void seek_quorum(Node& node, bool hasty);
  bool convene(Convening& convening);
  bool is_beyond_the_model(const Restart& restart, const VoterReports& reports) const;
  VoterReport report(const Node& node) const;
  VoterReports survey(const Node& node) const;

  const Flaw flaw_;
  std::mt19937_64 random_;
  std::vector<Node> nodes_;
  std::vector<Address> founders_;
  std::deque<Members> memberships_;
  std::deque<Roster> rosters_;
  std::map<Address, Convening> convenings_;
  std::uint64_t last_id_ = 100;
  Era era_ = 0;
  std::vector<Entry> history_;  // All that has committed.
};

}  // namespace harrow
