#include "ledger/testing/voter_model.h"

#include <algorithm>
#include <ranges>

#include "ledger/durable_ledger.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

using State = VoterReport::State;

// Stands for kElectionAllowance, which outlasts many elections.
constexpr int kStepsToElect = 15;

LogPosition end_of(const VoterModel::Disk& disk) {
  return {disk.log.empty() ? 0 : disk.log.back().term, disk.log.size()};
}

bool votes(const Members& members, MemberId id) {
  const Member* member = find_member(members, id);
  return member && !member->learner;
}

template <typename Counts>
bool are_quorum(const Members& members, Counts counts) {
  std::size_t voters = 0, counted = 0;
  for (const Member& member : members) {
    voters += !member.learner;
    counted += !member.learner && counts(member);
  }
  return counted >= quorum_of(voters);
}

}  // namespace

VoterModel::VoterModel(std::size_t nodes, std::uint64_t seed, Flaw flaw)
    : flaw_(flaw), random_(seed), memberships_(2), history_{{2, 1, 1}} {
  for (std::uint16_t i = 0; i < nodes; ++i) nodes_.push_back({.address = {"n", i}});
  for (Node& node : std::span(nodes_).first(kFullSet)) {
    founders_.push_back(node.address);
    node.disk = {.log = history_, .owner = {++last_id_}, .term = 2, .marked = 1};
    memberships_[1].push_back({node.disk.owner, node.address});
    start(node);
  }
}

void VoterModel::step(bool hasty) {
  Node& node = nodes_[random_() % nodes_.size()];
  if (!node.answers()) return;
  if (chance(0.05)) node.failed = false;
  const Node& other = nodes_[random_() % nodes_.size()];
  if (other.answers()) hear(node, other.disk.roster);

  if (const auto own = convenings_.find(node.address); own != convenings_.end()) {
    if (!convene(own->second)) convenings_.erase(own);
  } else if (node.running && node.disk.ruined) {
    kill_member(node);
  } else if (node.running && is_removed(node)) {
    node.disk.marked = node.committed;
    stop(node);
  } else if (node.leads) {
    lead(node);
  } else if (!node.running || !leader_of(node)) {
    if (node.running && chance(0.5)) return campaign(node);
    ++node.leaderless_steps;
    const bool listed = node.disk.roster && find_member(node.disk.roster->members, node.address);
    if (node.disk.owner != MemberId{} || listed) seek_quorum(node, hasty);
  }
}

void VoterModel::switch_off(Node& node) {
  stop(node);
  node.on = node.paused = node.failed = false;
  node.ballot = {++last_id_};
  convenings_.erase(node.address);
}

void VoterModel::kill_member(Node& node) {
  if (node.running && !node.had_leader) node.failed = true;
  stop(node);
}

bool VoterModel::recover() {
  VoterReports reports;
  for (Node& node : nodes_) {
    if (!node.answers()) continue;
    stop(node);
    node.ballot = {++last_id_};
    reports[node.address] = report(node);
  }
  for (const Address& address : survivors(reports)) {
    Node& node = at(address);
    if (node.disk.ruined) continue;
    if (const auto source = source_for(address, reports)) {
      copy(at(*source).disk, node.disk, at(*source).disk.log.size());
    }
    memberships_.push_back({{node.disk.owner, address}});
    node.disk.log.push_back({node.disk.term, ++last_id_, memberships_.size() - 1});
    node.disk.marked = node.disk.log.size();
    node.disk.era = era_ = newest_era(reports) + 1;
    history_ = node.disk.log;
    hear(node, Roster{.era = era_, .members = memberships_.back(), .leader = address});
    start(node);
    return true;
  }
  return false;
}

bool VoterModel::is_repaired() const {
  const auto leader = std::ranges::find_if(nodes_, [&](const Node& node) {
    return node.leads && node.answers() && node.disk.era == era_ && has_quorum(node);
  });
  if (leader == nodes_.end() || !convenings_.empty()) return false;
  const Members& members = members_of(*leader);
  if (members.size() != kFullSet || members != members_at(leader->disk, leader->disk.log.size())) {
    return false;
  }
  return std::ranges::all_of(members, [&](const Member& member) {
    const Node& node = at(member.node);
    return !member.learner && reaches(*leader, member) && !node.draining && !node.disk.ruined &&
           node.disk.roster && node.disk.roster->members == members &&
           node.committed == leader->committed && node.committed >= history_.size();
  });
}

std::vector<VoterModel::Node*> VoterModel::members() {
  std::vector<Node*> found;
  for (const Member& member : memberships_[history_.back().members]) {
    found.push_back(&at(member.node));
  }
  return found;
}

std::string VoterModel::describe() const {
  std::string text;
  for (const Node& node : nodes_) {
    const Disk& disk = node.disk;
    text += fmt::format("\n{} {}{}{}{}{}: member {}, era {}, log to {} of term {}, marked {}, of",
                        node.address.text(), node.on ? "on" : "off", node.running ? ", runs" : "",
                        node.leads ? ", leads" : "", disk.ruined ? ", ruined" : "",
                        disk.rolled_back ? ", rolled back" : "", disk.owner, disk.era,
                        disk.log.size(), end_of(disk).term, disk.marked);
    for (const Member& member : members_at(disk, disk.log.size())) {
      text += fmt::format(" {}@{}{}", member.id, member.node.port, member.learner ? "?" : "");
    }
    if (node.answers()) text += "; " + decide_restart(survey(node), founders_).reason.substr(0, 60);
  }
  return text;
}

const Members& VoterModel::members_at(const Disk& disk, LogIndex index) const {
  return memberships_[index == 0 ? 0 : disk.log[index - 1].members];
}

bool VoterModel::is_removed(const Node& node) const {
  const auto lists = [&](const Entry& entry) {
    return find_member(memberships_[entry.members], node.disk.owner) != nullptr;
  };
  return !find_member(members_of(node), node.disk.owner) &&
         std::ranges::any_of(std::span(node.disk.log).first(node.committed), lists);
}

bool VoterModel::reaches(const Node& from, const Member& member) const {
  const Node& node = at(member.node);
  return node.answers() && node.running && node.disk.owner == member.id &&
         node.disk.era == from.disk.era;
}

bool VoterModel::has_quorum(const Node& leader) const {
  return votes(members_of(leader), leader.disk.owner) &&
         are_quorum(members_of(leader), [&](const Member& member) {
           return reaches(leader, member) && at(member.node).disk.term <= leader.disk.term;
         });
}

const VoterModel::Node* VoterModel::leader_of(const Node& node) const {
  for (const Node& each : nodes_) {
    if (each.leads && each.answers() && each.disk.term >= node.disk.term &&
        each.disk.era == node.disk.era && find_member(members_of(each), node.disk.owner) &&
        has_quorum(each)) {
      return &each;
    }
  }
  return nullptr;
}

// ---- Raft ----

// As in etcd, a member goes by the changes that it knows to have committed.
void VoterModel::campaign(Node& node) {
  if (!votes(members_of(node), node.disk.owner)) return;
  std::set<Address> granted;
  std::uint64_t term = node.disk.term;
  for (const Member& member : members_of(node)) {
    const Disk& disk = at(member.node).disk;
    if (member.learner || !reaches(node, member) || end_of(disk) > end_of(node.disk)) continue;
    granted.insert(member.node);
    term = std::max(term, disk.term);
  }
  if (!are_quorum(members_of(node), [&](auto& member) { return granted.contains(member.node); })) {
    return;
  }
  for (const Address& voter : granted) {
    at(voter).disk.term = term + 1;
    at(voter).leads = false;
  }
  node.leads = node.had_leader = true;
  node.leaderless_steps = 0;
  node.matched.clear();
  append(node);
}

void VoterModel::lead(Node& leader) {
  if (!has_quorum(leader) && chance(0.3)) {
    leader.leads = false;
    return;
  }
  for (const Member& member : members_of(leader)) {
    Node& follower = at(member.node);
    if (!reaches(leader, member) || follower.disk.term > leader.disk.term || chance(0.3)) continue;
    const LogIndex size = leader.disk.log.size();
    LogIndex& matched = leader.matched[member.id];
    matched = std::max(matched, chance(0.8) ? size : 1 + random_() % size);
    if (&follower == &leader) continue;
    // A recovery takes a snapshot, and from then on an empty log is sent the leader's database.
    if (follower.disk.log.empty() && leader.disk.era > 0) {
      matched = std::max(matched, leader.committed);
    }
    const LogPosition before = end_of(follower.disk);
    copy(leader.disk, follower.disk, matched);
    follower.disk.term = leader.disk.term;
    follower.committed = std::max(follower.committed, std::min(leader.committed, matched));
    if (end_of(follower.disk) != before) follower.disk.marked = follower.committed;
    follower.leads = false;
    follower.leaderless_steps = 0;
    follower.had_leader = true;
  }
  commit(leader);
  if (chance(0.2)) return append(leader);
  if (leader.disk.log[leader.committed - 1].term == leader.disk.term) manage(leader);
}

void VoterModel::append(Node& leader, std::optional<Members> changed,
                        std::optional<Roster> roster) {
  Entry entry{leader.disk.term, ++last_id_, leader.disk.log.back().members};
  if (changed) {
    entry.members = memberships_.size();
    memberships_.push_back(*changed);
  }
  if (roster) {
    entry.roster = rosters_.size();
    rosters_.push_back(*roster);
  }
  leader.disk.log.push_back(entry);
  leader.disk.marked = leader.committed;
}

void VoterModel::copy(const Disk& from, Disk& to, LogIndex through) {
  for (LogIndex i = 0; i < through; ++i) {
    if (i < to.log.size() && to.log[i].id == from.log[i].id) continue;
    if (i < to.marked) throw Error("committed entry {} was replaced", i + 1);
    to.log.resize(i);
    to.log.push_back(from.log[i]);
  }
  to.term = std::max(to.term, end_of(to).term);
}

// Entries that follow a change may commit with it, by the quorum from before it.
void VoterModel::commit(Node& leader) {
  const std::vector<Entry>& log = leader.disk.log;
  for (LogIndex index = log.size(); index > leader.committed; --index) {
    const auto holds = [&](const Member& member) { return leader.matched[member.id] >= index; };
    if (log[index - 1].term != leader.disk.term || !are_quorum(members_of(leader), holds)) continue;
    for (LogIndex i = leader.committed; i < index; ++i) {
      if (log[i].roster) hear(leader, rosters_[*log[i].roster]);
    }
    // After a recovery, clients may write from the first roster of four voters on.
    const std::optional<Roster>& roster = leader.disk.roster;
    const bool durable =
        leader.disk.era == 0 || (roster && roster->era == leader.disk.era &&
                                 voters_among(roster->members).size() >= kDurableVoters);
    if (durable && std::ranges::count_if(members_of(leader), holds) < 3) {
      throw Error("an entry has committed on fewer than three disks");
    }
    leader.committed = index;
    if (leader.disk.era == era_) add_to_history(log, index);
    return;
  }
}

// An entry's predecessors are the same wherever it is.
void VoterModel::add_to_history(const std::vector<Entry>& log, LogIndex through) {
  const LogIndex common = std::min<LogIndex>(through, history_.size());
  if (log[common - 1].id != history_[common - 1].id) throw Error("a committed entry was lost");
  history_.insert(history_.end(), log.begin() + common, log.begin() + through);
}

// A crash may leave the entry written, but not marked.
void VoterModel::close(Disk& disk, const ClosingEntry& closing) {
  const Entry entry{closing.position.term, ++last_id_, disk.log.back().members};
  disk.log.push_back(entry);
  disk.term = entry.term;
  if (chance(0.2)) return;
  disk.marked = disk.log.size();
  add_to_history(disk.log, disk.marked);
}

void VoterModel::stop(Node& node) {
  node.running = node.leads = false;
}

void VoterModel::start(Node& node) {
  node.ballot = {++last_id_};
  node.running = true;
  node.leads = node.had_leader = node.failed = false;
  node.leaderless_steps = 0;
  node.committed = node.disk.marked;
}

// ---- The nodes ----

void VoterModel::manage(Node& leader) {
  const auto pending = std::span(leader.disk.log).subspan(leader.committed);
  const Members& members = members_of(leader);
  if (!has_quorum(leader) || members != members_at(leader.disk, leader.disk.log.size()) ||
      std::ranges::any_of(pending, [](const Entry& entry) { return entry.roster.has_value(); })) {
    return;
  }
  std::vector<Candidate> candidates;
  Roster roster{leader.disk.era, leader.committed, members, leader.address, {}, leader.disk.term};
  for (const Node& node : nodes_) {
    if (!node.answers()) continue;
    candidates.push_back({.node = node.address, .host = "host", .draining = node.draining});
    if (!node.draining) roster.contacts.push_back(node.address);
  }
  const std::optional<Roster>& known = leader.disk.roster;
  if (!known || known->members != members || known->index == 0 ||
      known->contacts.size() < roster.contacts.size()) {
    return append(leader, {}, roster);
  }
  std::ranges::shuffle(candidates, random_);

  std::vector<MemberView> views;
  for (const Member& member : members) {
    Node& node = at(member.node);
    hear(node, node.answers() && chance(0.5) ? known : std::nullopt);
    if (member.learner && node.answers() && node.disk.owner != member.id && chance(0.8) &&
        give_up_log(node, leader)) {
      node.disk.owner = member.id;
      node.disk.era = leader.disk.era;
      return start(node);
    }
    views.push_back(view_of(member, leader));
  }
  Move move = next_move(views, candidates, kFullSet);
  if (flaw_ == Flaw::kRemovesBeforePromoting && move.promote && members.size() > kFullSet) {
    const auto drained =
        std::ranges::find_if(views, [](auto& view) { return view.draining && !view.leads; });
    if (drained != views.end()) move = {.remove = drained->member.id};
  }
  Members changed = members;
  if (move.remove) {
    std::erase_if(changed, [&](const Member& member) { return member.id == move.remove; });
  } else if (move.add) {
    changed.push_back({.id = {++last_id_}, .node = *move.add, .learner = true});
  } else if (move.promote) {
    std::ranges::find(changed, *move.promote, &Member::id)->learner = false;
  } else if (move.hand_over) {
    campaign(at(find_member(members, *move.hand_over)->node));
  }
  if (changed != members) append(leader, changed);
}

MemberView VoterModel::view_of(const Member& member, const Node& leader) {
  const Node& node = at(member.node);
  MemberView view{.member = member,
                  .host = node.answers() ? "host" : "",
                  .leads = &node == &leader,
                  .draining = node.answers() && node.draining};
  if (!reaches(leader, member)) {
    view.health = chance(0.5) ? Health::kLost : Health::kDoubtful;
    view.ended = !node.paused;
  } else if (member.learner && node.disk.log.size() < leader.committed) {
    view.health = Health::kDoubtful;
  }
  return view;
}

bool VoterModel::give_up_log(Node& node, const Node& leader) {
  const bool known = std::ranges::any_of(leader.disk.log, [&](const Entry& entry) {
    return entry.roster && find_member(rosters_[*entry.roster].members, node.disk.owner);
  });
  stop(node);
  const Roster& roster = *leader.disk.roster;
  const std::optional<LogSummary> log = report(node).log;
  const bool joins = find_member(roster.members, node.address) && flaw_ != Flaw::kKeepsAMovedLog;
  const Disposal disposal =
      joins ? disposal_on_joining(node.address, log, node.disk.era, roster, known)
            : disposal_of(log, node.disk.era, roster, known);
  if (disposal == Disposal::kKeep) return false;
  hear(node, roster);
  node.disk = {.roster = node.disk.roster};
  return true;
}

void VoterModel::hear(Node& node, const std::optional<Roster>& roster) {
  if (roster && (!node.disk.roster || roster->newer_than(*node.disk.roster))) {
    node.disk.roster = roster;
  }
}

void VoterModel::seek_quorum(Node& node, bool hasty) {
  for (const Node& leader : nodes_) {
    if (!leader.leads || !leader.answers() || !has_quorum(leader)) continue;
    const std::optional<Roster>& roster = leader.disk.roster;
    if (!roster || roster->era < std::max(era_, node.disk.era)) continue;
    const bool is_thin = voters_among(roster->members).size() < quorum_of(kFullSet);
    if (!find_member(roster->members, node.address) && !is_thin) give_up_log(node, leader);
    return;
  }
  if (!convenings_.empty() && !(hasty && chance(0.1))) return;
  VoterReports reports = survey(node);
  if (node.running && flaw_ != Flaw::kPassesOnNoCommit && misses_commit(node.address, reports)) {
    node.committed = std::max(node.committed, reports.at(node.address).log->last_change);
  }
  const Restart restart = decide_restart(reports, founders_);
  if (restart.kind != Restart::Kind::kResume ||
      std::ranges::count(restart.conveners, node.address) == 0 ||
      is_beyond_the_model(restart, reports)) {
    return;
  }
  convenings_[node.address] = {.ballot = {++last_id_},
                               .reports = std::move(reports),
                               .stopping = restart.stopping,
                               .to_freeze = {restart.stopping.begin(), restart.stopping.end()}};
}

// One call of `carry_out`. Returns whether there are more.
bool VoterModel::convene(Convening& own) {
  const auto obeys = [&](const Address& node) {
    return at(node).answers() && at(node).ballot == own.ballot;
  };
  if (!own.to_freeze.empty()) {
    Node& node = at(own.to_freeze.back());
    own.to_freeze.pop_back();
    if (!node.answers()) return false;
    stop(node);
    node.ballot = own.ballot;
    own.reports[node.address] = report(node);
    return !own.to_freeze.empty() || std::ranges::all_of(own.stopping, obeys);
  }
  if (own.starting) {
    std::set<Address>& left = own.starting->starting;
    Node& node = at(left.extract(std::next(left.begin(), random_() % left.size())).value());
    if (!obeys(node.address)) return !left.empty();
    const LogMarks& marks = own.starting->marks;
    node.disk.term = std::max(node.disk.term, marks.term);
    if (end_of(node.disk) == marks.newest) node.disk.marked = marks.committed;
    start(node);
    return !left.empty();
  }
  const Restart restart = decide_restart(own.reports, founders_);
  if (restart.kind != Restart::Kind::kResume ||
      !std::ranges::includes(own.stopping, restart.stopping) ||
      is_beyond_the_model(restart, own.reports)) {
    return false;
  }
  if (restart.closing) {
    if (!obeys(restart.source)) return false;
    close(at(restart.source).disk, *restart.closing);
    own.reports[restart.source] = report(at(restart.source));
    return true;
  }
  if (const auto& voter = restart.renewing) {
    Node& node = at(voter->node);
    if (!obeys(node.address)) return false;
    node.disk = {.owner = voter->id, .era = restart.era, .roster = node.disk.roster};
    node.failed = false;
    own.reports[node.address] = report(node);
    return true;
  }
  // A copy may stop part of the way, or fail.
  if (!restart.copying.empty() && flaw_ != Flaw::kIgnoresLogOfFailedEtcd && chance(0.9)) {
    Node& target = at(restart.copying[chance(0.8) ? 0 : random_() % restart.copying.size()]);
    if (!obeys(restart.source) || !obeys(target.address)) return true;
    const Disk& source = at(restart.source).disk;
    copy(source, target.disk,
         source.log.size() - (chance(0.2) ? random_() % source.log.size() : 0));
    own.reports[target.address] = report(target);
    return true;
  }
  own.starting = restart;
  return !restart.starting.empty();
}

// The third of the faults that docs/ledger.md leaves out: three disks of a former set of voters
// have gone bad, and nobody who knows better answers. The rules must still wait if the silent nodes
// that they know of, and those that have plainly lost their disks, include all the present voters.
bool VoterModel::is_beyond_the_model(const Restart& restart, const VoterReports& reports) const {
  if (restart.era != era_) return true;
  const Disk& source = at(restart.source).disk;
  const auto unknown = std::ranges::mismatch(history_, source.log, {}, &Entry::id, &Entry::id).in1;
  if (unknown == history_.end() || unknown == history_.begin()) return false;
  if (std::prev(unknown)->members == history_.back().members) return false;
  VoterReports whole = reports;
  for (auto& [node, report] : whole) report.roster = at(node).disk.roster;
  const std::optional<Roster> roster = newest_roster(whole);
  const Members present = voters_among(memberships_[history_.back().members]);
  const auto is_bad = [&](const Address& node) {
    return at(node).disk.rolled_back || at(node).disk.log.empty();
  };
  if (std::ranges::count_if(restart.stopping, is_bad) < 3) return false;
  return !roster || present.size() < kFullSet ||
         std::ranges::any_of(present, [&](const Member& voter) {
           if (reports.contains(voter.node)) return at(voter.node).disk.rolled_back;
           return std::ranges::count(roster->contacts, voter.node) == 0;
         });
}

VoterReport VoterModel::report(const Node& node) const {
  const Disk& disk = node.disk;
  VoterReport report{
      .ballot = node.ballot, .era = disk.era, .damaged = node.failed, .roster = disk.roster};
  if (node.running && node.had_leader && !votes(members_of(node), disk.owner)) {
    report.state = flaw_ == Flaw::kLearnerProvesQuorum ? State::kServing : State::kLearning;
  } else if (node.running && node.had_leader && leader_of(node)) {
    report.state = State::kServing;
  } else if (node.running) {
    const bool stuck = node.leaderless_steps > kStepsToElect;
    report.state = node.leads ? State::kFollowing : stuck ? State::kStuck : State::kElecting;
  }
  if (flaw_ == Flaw::kAsksNoOtherNode && report.roster) report.roster->contacts.clear();
  const bool ignored = flaw_ == Flaw::kIgnoresLogOfFailedEtcd && node.failed;
  if (disk.owner == MemberId{} || report.state == State::kServing || ignored) return report;
  report.log = {disk.owner, end_of(disk), disk.marked, members_at(disk, disk.marked),
                members_at(disk, disk.log.size())};
  report.log->term = disk.term;
  for (LogIndex i = 1; i < disk.log.size(); ++i) {
    if (disk.log[i].members == disk.log[i - 1].members) continue;
    report.log->last_change = i + 1;
    report.log->term_of_change = disk.log[i].term;
  }
  return report;
}

VoterReports VoterModel::survey(const Node& node) const {
  VoterReports reports;
  std::set<Address> asked(founders_.begin(), founders_.end());
  asked.insert(node.address);
  for (std::size_t before = SIZE_MAX; before != reports.size();) {
    before = reports.size();
    for (const Address& each : asked) {
      if (at(each).answers() && !reports.contains(each)) reports[each] = report(at(each));
    }
    asked = members_mentioned(reports);
    if (const auto roster = newest_roster(reports)) {
      asked.insert(roster->contacts.begin(), roster->contacts.end());
    }
  }
  return reports;
}

}  // namespace harrow
