#include "ledger/voters/membership_manager.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "ledger/durable_ledger.h"
#include "ledger/entries.h"
#include "ledger/nodes/keys.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

// The nodes that have failed to join since the voters were last in order, the latest last.
constexpr char kFailedCandidatesKey[] = "ledger/failed-candidates";

const LiveNode* node_at(const Address& address, const LiveNodes::Snapshot& nodes) {
  const std::string text = address.text();
  for (const auto& [id, node] : nodes) {
    if (node.profile.address == text) return &node;
  }
  return nullptr;
}

// A restart waits for the contacts, so a node that may be stopped for good must not be one.
std::vector<Address> staying_nodes(const LiveNodes::Snapshot& nodes) {
  std::vector<Address> staying;
  for (const auto& [id, node] : nodes) {
    if (!node.profile.draining) staying.push_back(Address::parse(node.profile.address));
  }
  return staying;
}

// Evenly spaced by name, which tends to spread them over hosts.
std::vector<Address> choose_contacts(const LiveNodes::Snapshot& nodes) {
  const std::vector<Address> staying = staying_nodes(nodes);
  const std::size_t stride = divide_up(staying.size(), kRosterContacts);
  std::vector<Address> contacts;
  for (std::size_t place = 0; place < staying.size(); place += stride) {
    contacts.push_back(staying[place]);
  }
  return contacts;
}

// The first by name, since any will do.
std::vector<Address> choose_others(Ledger& ledger, const std::vector<Address>& contacts) {
  std::vector<Address> others;
  for (PageRequest request{.prefix = kKnownPrefix, .limit = 4 * kRosterContacts};;) {
    const Page page = ledger.read_page(request);
    for (const Entry& entry : page.entries) {
      const auto node = decode<NodeProfile>(entry.value);
      const Address address = Address::parse(node.address);
      const bool is_drained = node.draining && !node.leaving;
      if (!is_drained && std::ranges::count(contacts, address) == 0) others.push_back(address);
      if (others.size() == kRosterContacts) return others;
    }
    if (!page.more || page.entries.empty()) return others;
    request.from = page.entries.back().key + '\0';
  }
}

// A power cut can come at any time, so this does not wait for the next audit.
bool needs_other_contacts(const Roster& roster, const LiveNodes::Snapshot& nodes) {
  const std::vector<Address> staying = staying_nodes(nodes);
  const auto stays = [&](const Address& node) { return std::ranges::count(staying, node) > 0; };
  return roster.contacts.size() < choose_contacts(nodes).size() ||
         !std::ranges::all_of(roster.contacts, stays);
}

std::optional<Address> last_leader(const LedgerContext& context) {
  const auto roster = context.rosters.get();
  return roster && roster->leader != context.node ? std::optional(roster->leader) : std::nullopt;
}

const MemberView& view_of(MemberId id, const std::vector<MemberView>& views) {
  return *std::ranges::find(views, id, [](auto& view) { return view.member.id; });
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
      auditor_(context),
      space_(context),
      live_(context.ledger) {}

Seconds MembershipManager::tend(std::stop_token stop) {
  try {
    return make_round(stop);
  } catch (const Error&) {
    note_failure();
    throw;
  }
}

Seconds MembershipManager::make_round(std::stop_token stop) {
  const Members members = own_.members();
  const std::optional<MemberStatus> status = own_.probe().status;
  if (status && status->out_of_space) {
    space_.end_alarm(*status, members);
    return kVoterInterval;
  }
  // A roster of any age shows that the format is final.
  if (!context_.rosters.get() && !format_.settle(context_.ledger)) return kBusyVoterInterval;
  const auto nodes = live_.snapshot();
  if (!nodes) return kBusyVoterInterval;
  const auto publish = [&] {
    if (!published_ || published_->members != members ||
        needs_other_contacts(*published_, *nodes)) {
      publish_roster(*nodes);
    }
  };
  try {
    publish();
  } catch (const Unavailable& error) {
    // If our own member is to blame, the audit must still find that out.
    spdlog::debug("publishing the roster: {}", error.what());
  }

  Views views = examine(members, *nodes, stop);
  const auto own = std::ranges::find_if(views, &MemberView::leads);
  if (own == views.end()) return kBusyVoterInterval;
  const bool giving_up = gives_up(views);
  const bool audits = !giving_up && is_due(last_audit_, audit_interval_);
  if (!giving_up && silent_nodes_.are_to_be_asked(Clock::now())) {
    ask_nodes(views, own->member.id, stop);
  }
  if (audits) audit(views, stop);
  if (own->health == Health::kDiverged || giving_up) {
    // At random, so that two bad managers cannot take turns.
    const std::vector<MemberId> fit = successors(views);
    if (!fit.empty()) adjust_members({.hand_over = fit[random_word() % fit.size()]}, members);
    return kVoterInterval;
  }
  publish();
  if (audits) {
    publish_roster(*nodes);
    listed_as_lost_.reset();  // A write of an earlier manager's may have come late.
  }

  if (list_lost_voters(views, *nodes)) return kBusyVoterInterval;
  Move move = next_move(views, candidates(*nodes), context_.full_set());
  if (move.defragment && !is_due(last_defragmentation_, kDefragmentationGap)) move = {};
  if (move.add || move.remove || move.promote || move.stop) {
    change_members(move, views, members, *nodes, stop);
  }
  adjust_members(move, members);
  if (move != Move{} || members != voters_among(members)) return kBusyVoterInterval;
  if (!failed_candidates().empty() && !needs_repair(views, context_.full_set()) &&
      !silent_nodes_.found_any_lately()) {
    keep_failed_candidates({});
  }
  if (status) space_.note_fullness(*status);
  if (is_due(last_absent_call_, kAbsentCallInterval)) call_absent_nodes(*nodes, stop);
  return kVoterInterval;
}

// A place only breaks ties, so the ledger is asked for it once at most.
void MembershipManager::locate(Views& views) {
  for (MemberView& view : views) {
    const bool is_new = !places_.contains(view.member.id);
    Peer& place = places_[view.member.id];
    if (!view.host.empty()) {
      place = {.host = view.host, .rack = view.rack};
    } else if (is_new) {
      context_.ledger.scan(kKnownPrefix, [&](const Entry& entry) {
        const auto node = decode<NodeProfile>(entry.value);
        if (node.address == view.member.node.text()) place = {.host = node.host, .rack = node.rack};
      });
    }
    view.last_place = place;
  }
}

MembershipManager::Views MembershipManager::examine(const Members& members, const Nodes& nodes,
                                                    std::stop_token stop) {
  Views views = health_check_.examine(members);
  std::map<MemberId, Clock::time_point> unregistered;
  for (MemberView& view : views) {
    const Member& member = view.member;
    if (const LiveNode* node = node_at(member.node, nodes)) {
      view.host = node->profile.host;
      view.rack = node->profile.rack;
      view.draining = node->profile.draining;
      view.absent = silent_nodes_.includes(member.id);
    } else if (view.health == Health::kSound) {
      const auto since = unregistered[member.id] =
          unregistered_since_.try_emplace(member.id, Clock::now()).first->second;
      view.absent = Clock::now() >= since + kUnregisteredAllowance ||
                    !call_all(context_.peers, std::vector{member.node}, AskFitness{},
                              {kProbeTimeout, stop})[0]
                         .reply;
    }
    view.rotten = rotten_.contains(member.id);
    // A leader whose log hangs never learns that it has been deposed.
    if (member.node != context_.node) view.leads = false;
  }
  unregistered_since_ = std::move(unregistered);
  auditor_.mark(views);
  return views;
}

std::set<MemberId> MembershipManager::audit(Views& views, std::stop_token stop) {
  audit_soon();  // Should this one throw.
  const std::set<MemberId> sound = auditor_.audit(views, stop);
  last_audit_ = Clock::now();
  if (!auditor_.left_doubts()) audit_interval_ = kAuditInterval;
  auditor_.mark(views);
  return sound;
}

// Finds the members whose disks have rotted, and those whose nodes cannot call or be called.
// Every follower's node calls this one each second, and says in its answer if that fails.
void MembershipManager::ask_nodes(Views& views, MemberId own, std::stop_token stop) {
  using enum SilentNodes::Answer;
  std::vector<Address> nodes;
  std::vector<MemberId> ids;
  for (const MemberView& view : views) {
    if (view.health != Health::kSound || (view.absent && view.host.empty())) continue;
    nodes.push_back(view.member.node);
    ids.push_back(view.member.id);
  }
  // One that has missed a call may only be slow.
  const Seconds timeout = silent_nodes_.missed_any() ? kOrderTimeout : kProbeTimeout;
  const auto asked = Clock::now();
  const auto answers = call_all(context_.peers, nodes, AskFitness{}, {timeout, stop});
  std::map<MemberId, SilentNodes::Answer> found;
  for (std::size_t i = 0; i < answers.size(); ++i) {
    const std::optional<Fitness>& reply = answers[i].reply;
    if (reply) rotten_.insert(reply->rotten);
    found[ids[i]] = !reply ? kNone : reply->missed_leader == own ? kMissesAsker : kSound;
  }
  found[own] = kOwn;
  silent_nodes_.note(found, asked);
  for (MemberView& view : views) view.rotten = rotten_.contains(view.member.id);
}

// This node may be the only one that cannot reach the candidates, or pass an audit.
bool MembershipManager::gives_up(const Views& views) {
  if (!needs_repair(views, context_.full_set())) failing_since_.reset();
  if (!failing_since_ || !has_failed_too_long(views, Clock::now() - *failing_since_)) return false;
  failing_since_.reset();
  return true;
}

// Nobody may be shown five voters while one of the members has failed. A lost voter is therefore
// listed first, and goes only if a later round still finds it lost. One that has answered by then
// stays. A successor is listed too, until its predecessor has gone. Returns whether to wait.
bool MembershipManager::list_lost_voters(const Views& views, const Nodes& nodes) {
  const std::size_t voters =
      std::ranges::count_if(views, [](auto& view) { return !view.member.learner; });
  if (voters > context_.full_set()) return false;
  std::vector<std::string> lost, voting;
  for (const MemberView& view : views) {
    if (view.member.learner && voters < context_.full_set()) continue;
    (must_go(view) || view.member.learner ? lost : voting).push_back(view.member.node.text());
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
  const std::vector<Address>& failed = failed_candidates();
  std::vector<Candidate> candidates;
  for (const auto& [id, node] : nodes) {
    const Address address = Address::parse(node.profile.address);
    // Whatever the list of members says, this node has one: inviting it would discard the leader.
    if (excluded_.contains(node.incarnation) || address == context_.node) continue;
    const auto failure = std::ranges::find(failed, address);
    candidates.push_back({address, node.profile.host,
                          std::ranges::count(context_.founders, address) > 0, node.profile.draining,
                          failure == failed.end() ? 0 : std::size_t(failure - failed.begin() + 1),
                          node.profile.rack});
  }
  return candidates;
}

void MembershipManager::change_members(Move move, Views views, const Members& members,
                                       const Nodes& nodes, std::stop_token stop) {
  // Read through our own member, whose list of members is then at least as new.
  const std::optional<Entry> entry = own_.entry(kRemovalKey);
  if (own_.members() != members) return;
  locate(views);
  const std::size_t wanted = context_.full_set();
  Removal removal = decode_entry<Removal>(entry).value_or(Removal{});
  move = next_move(views, candidates(nodes), wanted, removal);
  if (!move.add && !move.remove && !move.promote && !move.stop)
    return adjust_members(move, members);

  std::optional<Ballot> ballot;
  if (move.add && !(ballot = invite(*move.add, move.remove.has_value(), nodes, stop))) return;
  if (!is_backed_by_audit(move, views, stop)) return note_failure();

  // A promotion is noted too, so that nobody who took the member for a learner removes it.
  if (move.remove && removal.member != *move.remove) removal = {*move.remove, move.add.has_value()};
  const Transaction fence{.conditions = {unchanged(kRemovalKey, entry)},
                          .puts = {{kRemovalKey, encode(removal)}}};
  if ((move.remove || move.promote) && !context_.ledger.commit_or_throw(fence).committed()) {
    throw Unavailable("another membership manager has changed the voters meanwhile");
  }
  if (move.remove) {
    const MemberView& leaving = view_of(*move.remove, views);
    const Address& node = leaving.member.node;
    if (leaving.member.learner) exclude(node, nodes);
    // Or two nodes with bad links would take each other's place in turn.
    const bool is_unfit = leaving.silent || is_cut_off(leaving);
    if (leaving.member.learner ? must_go(leaving) : is_unfit) pass_over(node, nodes);
    if (leaving.draining) tell_live_nodes(nodes, stop);
    spdlog::info("removing the ledger's member at {}", node.text());
    own_.remove(*move.remove);
    // A node that is cut off from the others cannot learn why its member has ended.
    if (const LiveNode* live = leaving.absent ? node_at(node, nodes) : nullptr) {
      context_.ledger.commit({.deletes = {kVoterPrefix + live->profile.id.value}});
    }
  }
  if (move.add) add_learner(*move.add, *ballot, nodes, stop);
  if (move.promote) {
    own_.promote(*move.promote);
    failing_since_.reset();
    spdlog::info("the node at {} now votes", find_member(members, *move.promote)->node.text());
  }
  if (move.stop) {
    const Address& node = find_member(members, *move.stop)->node;
    spdlog::info("stopping the ledger's member at {}", node.text());
    const auto answers =
        call_all(context_.peers, std::vector{node}, Condemn{*move.stop}, {kOrderTimeout, stop});
    if (!answers[0].reply) pass_over(node, nodes);
  }
}

// The node's ballot, unless it is passed over.
std::optional<Ballot> MembershipManager::invite(const Address& node, bool replaces_own,
                                                const Nodes& nodes, std::stop_token stop) {
  const auto report =
      call_all(context_.peers, std::vector{node}, AskReport{}, {kOrderTimeout, stop})[0].reply;
  // A firewall can refuse too. Only the node itself knows that its member has ended.
  bool fit = report && (!replaces_own || report->state == VoterReport::State::kStopped);
  // Its last member hung, perhaps because of its disk. So another node is preferred, if there is
  // one.
  if (fit && report->hung) fit = nodes.size() <= context_.full_set();
  // A learner whose port is blocked would be waited for a long time. It gets that chance only after
  // all others have had theirs.
  if (fit && std::ranges::count(failed_candidates(), node) == 0) {
    MemberClient member(context_.gateway, node);
    const Probe probe = member.probe();
    fit = (probe.status || probe.refused) && member.peer_port_responds();
  }
  if (fit) return report->ballot;
  pass_over(node, nodes);
  return std::nullopt;
}

// A new member copies the leader, and a removed one loses its disk. So no voter is added or given
// up unless the leader, and the learner that is to vote, have just been shown to be sound.
bool MembershipManager::is_backed_by_audit(const Move& move, Views& views, std::stop_token stop) {
  if (move.remove && view_of(*move.remove, views).member.learner) return true;
  const std::set<MemberId> sound = audit(views, stop);
  const MemberView& own = *std::ranges::find_if(views, &MemberView::leads);
  return sound.contains(own.member.id) && own.health == Health::kSound &&
         (!move.promote || sound.contains(*move.promote));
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

// It comes after all others until the voters are in order again, also for the managers to come. So
// every candidate gets its turn, however many fail.
void MembershipManager::pass_over(const Address& node, const Nodes& nodes) {
  exclude(node, nodes);
  note_failure();
  std::vector<Address> failed = failed_candidates();
  std::erase(failed, node);
  failed.push_back(node);
  keep_failed_candidates(std::move(failed));
}

const std::vector<Address>& MembershipManager::failed_candidates() {
  if (!failed_candidates_) {
    failed_candidates_ = decode_entry<std::vector<Address>>(own_.entry(kFailedCandidatesKey))
                             .value_or(std::vector<Address>{});
    if (!failed_candidates_->empty()) silent_nodes_.assume_some_were_found(Clock::now());
  }
  return *failed_candidates_;
}

// If the write fails or comes late, a later manager only tries the nodes in another order.
void MembershipManager::keep_failed_candidates(std::vector<Address> failed) {
  if (failed == failed_candidates()) return;
  context_.ledger.commit({.puts = {{kFailedCandidatesKey, encode(failed)}}});
  failed_candidates_ = std::move(failed);
}

void MembershipManager::note_failure() {
  if (!failing_since_) failing_since_ = Clock::now();
}

Roster MembershipManager::publish_roster(const Nodes& nodes) {
  const Reads entries = context_.ledger.get_all({kRosterKey, kGrowingKey, kRestoringKey});
  const std::optional<Entry>& entry = entries[0];
  // Read before the members, so that they are at least as new as the index claims.
  const auto status = own_.probe().status;
  if (!status || !status->leads()) throw Unavailable("this node's member no longer leads");
  Roster roster{era_,          status->applied,        own_.members(),
                context_.node, choose_contacts(nodes), status->term};
  roster.others = choose_others(context_.ledger, roster.contacts);
  const std::uint32_t voters = voters_among(roster.members).size();
  const bool durable = voters >= kDurableVoters && !entries[2];
  if (entry) {
    Roster stored = decode<Roster>(entry->value);
    if (stored.newer_than(roster)) throw Unavailable("this node's member is behind the roster");
    // Every node writes each new roster to its disk, so the index alone is no reason for one.
    const LogIndex index = std::exchange(roster.index, stored.index);
    if (roster == stored && !(durable && entries[1])) return *(published_ = roster);
    roster.index = index;
  }
  Transaction update{
      .conditions = {unchanged(kRosterKey, entry), unchanged(kGrowingKey, entries[1])},
      .puts = {{kRosterKey, encode(roster)}}};
  for (const Member& member : roster.members) update.puts.push_back({member_key(member.id), ""});
  // Our member has applied the fourth promotion, so this write puts all before it on three disks.
  if (durable) {
    update.deletes.push_back(kGrowingKey);
  } else {
    update.puts.push_back({kGrowingKey, encode(voters)});
  }
  if (!context_.ledger.commit(update).committed()) throw Unavailable("the roster was not written");
  context_.rosters.hear(roster);
  return *(published_ = roster);
}

// A drained voter may be stopped as soon as it has been removed, and with it every other node that
// some node's roster names. Those that miss this lose their leases, and are then called as absent.
void MembershipManager::tell_live_nodes(const Nodes& nodes, std::stop_token stop) {
  std::vector<Address> live;
  for (const auto& [id, node] : nodes) live.push_back(Address::parse(node.profile.address));
  call_all(context_.peers, live, TellRoster{*published_}, {kOrderTimeout, stop});
}

// All the nodes that an absent one knows may be gone. The founders are called each time, since
// every node knows them, and the others in turn.
void MembershipManager::call_absent_nodes(const Nodes& nodes, std::stop_token stop) {
  std::set<Address> absent(context_.founders.begin(), context_.founders.end());
  const Page known = context_.ledger.read_page({kKnownPrefix, next_known_, kKnownNodesPerCall});
  next_known_ = known.more ? known.entries.back().key + '\0' : "";
  for (const Entry& entry : known.entries) {
    absent.insert(Address::parse(decode<NodeProfile>(entry.value).address));
  }
  std::erase_if(absent, [&](const Address& node) { return node_at(node, nodes); });
  call_all(context_.peers, {absent.begin(), absent.end()}, TellRoster{*published_},
           {kVoterInterval, stop});
}

}  // namespace harrow
