#include "ledger/voters/membership_manager.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "ledger/entries.h"
#include "ledger/nodes/keys.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

const LiveNode* node_at(const Address& address, const LiveNodes::Snapshot& nodes) {
  const std::string text = address.text();
  for (const auto& [id, node] : nodes) {
    if (node.profile.address == text) return &node;
  }
  return nullptr;
}

// Evenly spaced by name, which tends to spread them over hosts.
std::vector<Address> choose_contacts(const LiveNodes::Snapshot& nodes) {
  const std::size_t stride = divide_up(nodes.size(), kRosterContacts);
  std::vector<Address> contacts;
  for (std::size_t place = 0; const auto& [id, node] : nodes) {
    if (place++ % stride == 0) contacts.push_back(Address::parse(node.profile.address));
  }
  return contacts;
}

std::optional<Address> last_leader(const LedgerContext& context) {
  const auto roster = context.rosters.get();
  return roster && roster->leader != context.node ? std::optional(roster->leader) : std::nullopt;
}

bool is_due(Clock::time_point& last, Seconds interval) {
  if (last != Clock::time_point{} && Clock::now() < last + interval) return false;
  last = Clock::now();
  return true;
}

}  // namespace

MembershipManager::MembershipManager(const LedgerContext& context, LocalMember& local_member,
                                     Era era)
    : context_(context),
      local_member_(local_member),
      era_(era),
      own_(context.gateway, context.node),
      health_check_(context.gateway, last_leader(context)),
      live_(context.ledger) {}

Seconds MembershipManager::tend(std::stop_token stop) {
  const auto nodes = live_.snapshot();
  if (!nodes) return kBusyVoterInterval;
  const Members members = own_.members();
  if (!published_ || published_->members != members) publish_roster(*nodes);

  std::vector<MemberView> views = health_check_.examine(members);
  if (is_due(last_audit_, audit_interval_)) {
    audit(members);  // Before any move, because a new member copies the leader.
    publish_roster(*nodes);
    listed_as_lost_.reset();  // A write of an earlier manager's may have come late.
    return kBusyVoterInterval;
  }
  for (MemberView& view : views) {
    if (const LiveNode* node = node_at(view.member.node, *nodes)) {
      view.host = node->profile.host;
      view.draining = node->profile.draining;
    }
    // A leader whose log hangs never learns that it has been deposed.
    if (view.member.node != context_.node && view.health == Health::kLost) view.leads = false;
    if (view.member.node == context_.node && view.health == Health::kDiverged) {
      local_member_.condemn();
      return kVoterInterval;
    }
  }
  if (list_lost_voters(views, *nodes)) return kBusyVoterInterval;
  Move move = next_move(views, candidates(*nodes), context_.founders.size());
  if (move.defragment && !is_due(last_defragmentation_, kDefragmentationGap)) move = {};
  change_members(move, members, *nodes, stop);
  adjust_members(move, members);
  if (move != Move{} || members != voters_among(members)) return kBusyVoterInterval;
  if (is_due(last_founder_call_, kFounderCallInterval)) call_absent_founders(*nodes, stop);
  return kVoterInterval;
}

// An idle ledger is compacted right up to its present revision, and etcd will not hash that one. So
// the roster is written again as it is, to make a newer one, and the audit is repeated once.
void MembershipManager::audit(const Members& members) {
  audit_interval_ = kAuditInterval;
  const bool is_repeat = std::exchange(repeats_audit_, false);
  if (health_check_.audit(members)) return;
  if (is_repeat) return spdlog::warn("no member of the ledger could be audited");

  const auto entry = context_.ledger.get(kRosterKey);
  if (!entry) return;
  context_.ledger.commit_or_throw(
      {.conditions = {unchanged(kRosterKey, entry)}, .puts = {{kRosterKey, entry->value}}});
  repeats_audit_ = true;
  audit_soon();
}

// With four voters the ledger survives only one more loss, so nobody may be shown five just before
// one is removed. A lost voter is therefore listed first, and goes only if a later round still
// finds it lost. One that has answered by then stays. Returns whether to wait for that round.
bool MembershipManager::list_lost_voters(const std::vector<MemberView>& views, const Nodes& nodes) {
  std::vector<std::string> lost, voting;
  for (const MemberView& view : views) {
    if (!view.member.learner) (must_go(view) ? lost : voting).push_back(view.member.node.text());
  }
  std::ranges::sort(lost);
  if (listed_as_lost_ == lost) return false;

  listed_as_lost_.reset();
  const auto entry = context_.ledger.get(kLostVotersKey);
  const auto listed =
      decode_entry<std::vector<std::string>>(entry).value_or(std::vector<std::string>{});
  Transaction change{.conditions = {unchanged(kLostVotersKey, entry)},
                     .puts = {{kLostVotersKey, encode(lost)}}};
  // The node of one that has been removed may not know it yet.
  for (const std::string& address : listed) {
    if (std::ranges::count(lost, address) + std::ranges::count(voting, address) > 0) continue;
    if (const LiveNode* node = node_at(Address::parse(address), nodes)) {
      change.deletes.push_back(kVoterPrefix + node->profile.id.value);
    }
  }
  if (listed != lost && !context_.ledger.commit(change).committed()) {
    throw Unavailable("the list of lost voters was not written");
  }
  listed_as_lost_ = lost;
  return listed != lost;
}

std::vector<Candidate> MembershipManager::candidates(const Nodes& nodes) {
  std::erase_if(excluded_,
                [](const auto& each) { return Clock::now() > each.second + kExclusionTime; });
  std::vector<Candidate> candidates;
  for (const auto& [id, node] : nodes) {
    if (excluded_.contains(node.incarnation)) continue;
    const Address address = Address::parse(node.profile.address);
    candidates.push_back({address, node.profile.host,
                          std::ranges::count(context_.founders, address) > 0,
                          node.profile.draining});
  }
  return candidates;
}

void MembershipManager::change_members(const Move& move, const Members& members, const Nodes& nodes,
                                       std::stop_token stop) {
  VoterReport invited;
  try {
    if (move.add) invited = call(context_.peers, *move.add, AskReport{}, {kProbeTimeout, stop});
  } catch (const Unavailable&) {
    return exclude(*move.add, nodes);
  }
  // The invited node's last member hung, perhaps because of its disk. So another node is preferred,
  // if there is one.
  if (invited.hung && nodes.size() > context_.founders.size()) return exclude(*move.add, nodes);
  if (move.remove) {
    const Member& leaving = *find_member(members, *move.remove);
    spdlog::info("removing the ledger's member at {}", leaving.node.text());
    if (leaving.learner) exclude(leaving.node, nodes);
    own_.remove(leaving.id);
  }
  if (move.add) add_learner(*move.add, invited.ballot, nodes, stop);
  if (move.promote) {
    own_.promote(*move.promote);
    // A learner may have copied our corrupt database, and three corrupt copies would be a majority.
    last_audit_ = {};
    spdlog::info("the node at {} now votes", find_member(members, *move.promote)->node.text());
  }
}

void MembershipManager::add_learner(const Address& node, Ballot ballot, const Nodes& nodes,
                                    std::stop_token stop) {
  spdlog::info("adding the node at {} to the ledger as a learner", node.text());
  const Members joined = own_.add_learner({.node = node, .tag = random_word()});
  if (std::ranges::count(joined, node, &Member::node) > 1) {
    throw Unavailable("another membership manager has added {} meanwhile", node.text());
  }
  const StartMember order{ballot, EtcdLaunch::Mode::kJoin, era_, joined, publish_roster(nodes)};
  call(context_.peers, node, order, {kOrderTimeout, stop});
}

void MembershipManager::adjust_members(const Move& move, const Members& members) {
  if (move.update) {
    spdlog::info("{} the voter at {}", move.update->bypassed ? "bypassing" : "no longer bypassing",
                 move.update->node.text());
    own_.update(*move.update);
  }
  if (move.defragment) {
    const Address& node = find_member(members, *move.defragment)->node;
    spdlog::info("defragmenting the voter at {}", node.text());
    MemberClient(context_.gateway, node).defragment();
  }
  if (move.hand_over) {
    spdlog::info("handing the lead to {}", find_member(members, *move.hand_over)->node.text());
    own_.hand_over(*move.hand_over);
  }
}

void MembershipManager::exclude(const Address& node, const Nodes& nodes) {
  if (const LiveNode* live = node_at(node, nodes)) excluded_[live->incarnation] = Clock::now();
}

Roster MembershipManager::publish_roster(const Nodes& nodes) {
  const auto entry = context_.ledger.get(kRosterKey);
  // Read before the members, so that they are at least as new as the index claims.
  const auto status = own_.probe().status;
  if (!status || !status->leads()) throw Unavailable("this node's member no longer leads");
  Roster roster{era_, status->applied, own_.members(), context_.node, choose_contacts(nodes)};
  if (entry) {
    Roster stored = decode<Roster>(entry->value);
    if (stored.newer_than(roster)) throw Unavailable("this node's member is behind the roster");
    // Every node writes each new roster to its disk, so the index alone is no reason for one.
    const LogIndex index = std::exchange(roster.index, stored.index);
    if (roster == stored) return *(published_ = roster);
    roster.index = index;
  }
  const Transaction update{.conditions = {unchanged(kRosterKey, entry)},
                           .puts = {{kRosterKey, encode(roster)}}};
  if (!context_.ledger.commit(update).committed()) throw Unavailable("the roster was not written");
  context_.rosters.hear(roster);
  return *(published_ = roster);
}

// A founder that returns with an empty disk knows only the other founders, and all may be gone.
void MembershipManager::call_absent_founders(const Nodes& nodes, std::stop_token stop) {
  std::vector<Address> absent = context_.founders;
  std::erase_if(absent, [&](const Address& founder) { return node_at(founder, nodes); });
  call_all(context_.peers, absent, TellRoster{*published_}, {kVoterInterval, stop});
}

}  // namespace harrow
