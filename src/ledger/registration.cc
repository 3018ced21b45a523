#include "ledger/registration.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "base/priority.h"
#include "base/random.h"
#include "base/rest.h"
#include "base/version.h"
#include "ledger/etcd/messages.h"
#include "ledger/format_key.h"
#include "ledger/nodes/keys.h"
#include "ledger/tunables.h"
#include "ledger/voters/calls.h"

namespace harrow {

Registration::Registration(const LedgerContext& context, ClusterStamp& stamp, NodeProfile profile,
                           std::vector<Address> contacts, std::function<std::string()> ailment,
                           std::function<void(std::string)> turned_away)
    : context_(context),
      stamp_(stamp),
      profile_(std::move(profile)),
      contacts_(std::move(contacts)),
      ailment_(std::move(ailment)),
      turned_away_(std::move(turned_away)),
      count_at_(Clock::now() + kFirstCountDelay),
      renewer_([this](std::stop_token stop) { keep_renewing(stop); }),
      reader_([this](std::stop_token stop) { look_after_ledger(stop); }) {}

std::optional<LiveNode> Registration::self() const {
  std::lock_guard lock(mutex_);
  return self_;
}

std::string Registration::trouble() const {
  std::lock_guard lock(mutex_);
  return trouble_;
}

void Registration::take_hint(const Address& node) {
  std::lock_guard lock(mutex_);
  hints_.insert(node);
}

std::set<Address> Registration::hints() const {
  std::lock_guard lock(mutex_);
  return hints_;
}

void Registration::leave() {
  renewer_.request_stop();
  reader_.request_stop();
  try {
    if (const auto node = self()) evict(context_.ledger, *node);
  } catch (const Unavailable& error) {
    spdlog::debug("leaving the cluster: {}", error.what());
  }
}

void Registration::keep_renewing(std::stop_token stop) {
  pthread_setname_np(pthread_self(), "lease");
  step_back_to(Priority::kLiveness);
  try {
    find_cluster(stop);
  } catch (const Incompatible& error) {
    set_trouble(error.what());
    return turned_away_(error.what());
  }
  // A node that starts may have an old roster. Asking its peers for a newer one is quicker than
  // timing out on former voters.
  ask_for_roster(trouble(), stop);
  Seconds pause = kRetryInterval;
  do {
    try {
      follow_roster();
      if (ails()) {
        withdraw();
      } else {
        stay_registered(stop);
      }
      set_trouble(missing_witness());
      pause = kRenewalInterval;
    } catch (const Incompatible& error) {
      set_trouble(error.what());
      return turned_away_(error.what());
    } catch (const NameTaken& error) {
      set_trouble(error.what());
      pause = kRenewalInterval;
    } catch (const std::exception& error) {
      ask_for_roster(error.what(), stop);
      pause = self() || missing_witness().empty() ? kRetryInterval : kRenewalInterval;
    }
  } while (rest(pause, stop));
}

// Thousands of nodes that ask the founders at once keep those from hearing each other. So the
// others ask less often once a question has timed out.
void Registration::find_cluster(std::stop_token stop) {
  const auto began = Clock::now();
  const bool gives_way =
      !context_.node.is_loopback() && std::ranges::count(context_.founders, context_.node) == 0;
  while (!stamp_.is_set()) {
    const auto asked_at = Clock::now();
    try {
      if (look_for_cluster(stop)) return;
    } catch (const Unavailable& error) {
      spdlog::debug("looking for this node's cluster: {}", error.what());
    }
    const Seconds waited = Clock::now() - began;
    Seconds pause = waited < kLeaseLifetime ? kRetryInterval : kRenewalInterval;
    if (gives_way && Clock::now() - asked_at >= kProbeTimeout)
      pause += std::min(4 * waited, kCrowdWait) * random_fraction();
    if (!rest(pause, stop)) return;
  }
}

// A voter learns it from its own member, and the other nodes from those that know.
bool Registration::look_for_cluster(std::stop_token stop) {
  const RpcReply own = context_.gateway.call({.to = client_address(context_.node),
                                              .method = etcd::kTransactionCall,
                                              .message = etcd::transaction_request({}),
                                              .timeout = kProbeTimeout,
                                              .stop = stop});
  if (const std::uint64_t cluster = own.ok() ? etcd::read_cluster(own.message) : 0) {
    stamp_.set({cluster});
    return true;
  }
  const std::set<Address> named = contacts();
  std::vector<Address> asked = context_.founders;
  std::ranges::copy(hints(), std::back_inserter(asked));
  std::ranges::sample(named, std::back_inserter(asked), kAskedAtOnce,
                      std::mt19937_64(random_word()));
  const auto answers = call_all(context_.peers, asked, AskCluster{}, {kProbeTimeout, stop});
  std::map<Address, ClusterReply> replies;
  std::vector<Address> of_other_formats;
  for (std::size_t i = 0; i < asked.size(); ++i) {
    if (answers[i].reply) replies[asked[i]] = *answers[i].reply;
    if (is_format_complaint(answers[i].error) || is_unknown_call(answers[i].error)) {
      of_other_formats.push_back(asked[i]);
    }
  }
  // Such nodes answer no call of ours. If they have a ledger, waiting for them is of no use.
  if (of_other_formats.size() > replies.size()) {
    const auto format = EtcdLedger(context_.gateway, of_other_formats).get(kFormatKey);
    if (format) require_peer_format(*format);
  }
  if (const auto cluster = choose_cluster(replies, context_.founders, named)) {
    stamp_.set(*cluster);
    return true;
  }
  const auto stranger =
      std::ranges::find_if(replies, [](auto& one) { return one.second.cluster.value != 0; });
  if (stranger == replies.end()) {
    ask_for_roster("no node that knows this node's cluster has answered yet", stop);
  } else {
    set_trouble(
        fmt::format("the node at {} was given other --voters, so it may belong to another cluster; "
                    "if it does not, name it in --contacts",
                    stranger->first.text()));
  }
  return false;
}

// Besides the founders.
std::set<Address> Registration::contacts() const {
  std::set<Address> contacts(contacts_.begin(), contacts_.end());
  if (const auto roster = context_.rosters.get()) {
    contacts.insert(roster->contacts.begin(), roster->contacts.end());
    for (const Member& member : roster->members) contacts.insert(member.node);
  }
  return contacts;
}

void Registration::look_after_ledger(std::stop_token stop) {
  step_back_to(Priority::kService);
  while (rest(roster_read_at_ ? kRenewalInterval : kRetryInterval, stop)) {
    try {
      if (!stamp_.is_set()) continue;
      check_witness();
      // The members that this node misses may have been replaced.
      if (!missing_witness().empty()) context_.rosters.refresh(context_.ledger);
      if (!trouble().empty()) continue;
      if (context_.ledger.take_doubt()) ask_for_audit(stop);
      refresh_roster();
      if (self()) context_.relocations.note_registration();
      count_nodes();
    } catch (const std::exception& error) {
      spdlog::debug("looking after the ledger: {}", error.what());
    }
  }
}

void Registration::check_witness() {
  std::string failure;
  if (context_.witnessed.lacks_witness()) {
    const Outcome outcome = context_.witnessed.commit({});
    if (!outcome.decided()) failure = outcome.reason;
  }
  std::lock_guard lock(mutex_);
  no_witness_ = std::move(failure);
}

void Registration::refresh_roster() {
  const std::uint64_t failovers = context_.ledger.failovers();
  const bool recent = roster_read_at_ && Clock::now() < *roster_read_at_ + kRosterInterval;
  if (recent && failovers == failovers_seen_) return;
  if (failovers == failovers_seen_ && seems_unchanged()) {
    roster_read_at_ = Clock::now();
    return;
  }
  if (context_.rosters.refresh(context_.ledger)) roster_read_at_ = Clock::now();
  failovers_seen_ = failovers;
  // A damaged member may have confirmed a registration that the others lack, while its lease lasts.
  if (const auto node = self(); node && !recent) {
    const auto listed = find_live_node(context_.witnessed, profile_.id);
    if (!listed || listed->lease != node->lease || listed->incarnation != node->incarnation)
      evict(context_.ledger, *node);
    confirmed_ = node->lease;
  }
}

// Whether the roster, and a registration that witnesses have confirmed, still stand at a glance.
bool Registration::seems_unchanged() {
  const auto node = self();
  if (!node || node->lease != confirmed_) return false;
  const Reads reads = context_.ledger.glance({kRosterKey, kLivePrefix + profile_.id.value});
  return reads[0] && decode<Roster>(reads[0]->value) == context_.rosters.get() && reads[1] &&
         reads[1]->lease == confirmed_;
}

std::string Registration::missing_witness() const {
  std::lock_guard lock(mutex_);
  return context_.witnessed.lacks_witness() ? no_witness_ : "";
}

// A node that reaches too few members can do no work, so its lease should end. But a busy ledger
// also leaves reads unconfirmed, and then renewals still get through enough members in turn.
bool Registration::renew(LeaseId lease) {
  return missing_witness().empty()
             ? context_.ledger.renew_lease(lease)
             : context_.ledger.renew_lease_in_turn(lease, context_.witnessed.witnesses_needed());
}

void Registration::stay_registered(std::stop_token stop) {
  if (const auto node = self()) {
    if (renew(node->lease) || stop.stop_requested()) return;
    spdlog::warn("this node's lease has ended; it registers again");
    set_self(std::nullopt);
  }
  if (const std::string why = missing_witness(); !why.empty()) throw Unavailable("{}", why);
  const Transaction format = agree_on_format(context_.ledger);
  if (!context_.node.is_loopback()) let_crowd_pass(stop);
  if (stop.stop_requested()) return;
  set_self(register_node(context_.ledger, profile_, context_.ledger.grant_lease(kLeaseLifetime),
                         format));
  crowd_waits_left_ = 0;
}

// When a whole cluster starts at once, registering overwhelms the ledger, and the first leases end
// before they can be renewed. A node that has none yet loses little by waiting.
void Registration::let_crowd_pass(std::stop_token stop) {
  while (crowd_waits_left_ > 0) {
    const auto began = Clock::now();
    context_.ledger.get(kRosterKey);
    if (Clock::now() - began < kCrowdedRead) break;
    --crowd_waits_left_;
    context_.ledger.set_cluster_size(kPresumedCrowd);
    count_at_ = Clock::now() + kFirstCountDelay;
    if (!rest(kCrowdWait * random_fraction(), stop)) return;
    follow_roster();
  }
}

// Counts all known nodes and not the live ones, which are fewest just when the ledger is
// overwhelmed and the count matters.
void Registration::count_nodes() {
  if (Clock::now() < count_at_.load()) return;
  const Page known = context_.ledger.read_page({.prefix = kKnownPrefix, .limit = 1});
  context_.ledger.set_cluster_size(known.total);
  count_interval_ = std::min(2 * count_interval_, kCountInterval);
  count_at_ = Clock::now() + count_interval_;
}

// If the ledger does not hear of it, the lease runs out.
void Registration::withdraw() {
  const auto node = self();
  set_self(std::nullopt);
  if (node) evict(context_.ledger, *node);
}

void Registration::follow_roster() {
  const auto roster = context_.rosters.get();
  if (!roster) return;
  // A recovery may have kept this node's lease and lost its registration, or what it did under
  // that.
  if (std::exchange(era_, roster->era) != roster->era) set_self(std::nullopt);
  const auto voters = order_of_asking(*roster, profile_.id, context_.ledger.cluster_size());
  if (voters != followed_) context_.ledger.set_voters(followed_ = voters);
  context_.ledger.set_second_for_renewals(
      voters.front() == roster->leader ? std::nullopt : std::optional(roster->leader));
}

// If the membership manager does not hear, the doubt will arise again, or its regular audit will
// come.
void Registration::ask_for_audit(std::stop_token stop) {
  const auto roster = context_.rosters.get();
  if (roster) {
    call_all(context_.peers, std::vector{roster->leader}, AskAudit{}, {kProbeTimeout, stop});
  }
}

void Registration::ask_for_roster(const std::string& failure, std::stop_token stop) {
  std::set<Address> known = contacts();
  if (!context_.rosters.get()) known.merge(hints());
  known.insert(context_.founders.begin(), context_.founders.end());
  std::vector<Address> asked;
  std::ranges::sample(known, std::back_inserter(asked), kAskedAtOnce,
                      std::mt19937_64(random_word()));
  std::string diagnosis = failure, complaint;
  std::size_t foreign = 0;
  const AskRoster question{context_.relocations.own()};
  try {
    const auto answers = call_all(context_.peers, asked, question, {kProbeTimeout, stop});
    for (const auto& answer : answers) {
      if (is_format_complaint(answer.error)) diagnosis = answer.error;
      // A founder's host may have gone on to another cluster, which says nothing about ours.
      if (is_cluster_complaint(answer.error) && stamp_.is_set() && ++foreign > asked.size() / 2) {
        complaint = answer.error;
      }
      if (!answer.reply) continue;
      if (answer.reply->roster) context_.rosters.hear(*answer.reply->roster);
      if (!answer.reply->diagnosis.empty()) diagnosis = answer.reply->diagnosis;
    }
    // A ledger that has been superseded, but serves, asks nobody. It stops once it is told.
    // Nor may a voter in a copied folder know whom to ask.
    const auto own = context_.rosters.get();
    std::vector<Address> behind;
    for (std::size_t i = 0; i < asked.size(); ++i) {
      const auto& reply = answers[i].reply;
      if (!reply || !reply->roster) continue;
      if (reply->copied ? own->newer_than(*reply->roster) : own->supersedes(*reply->roster)) {
        behind.push_back(asked[i]);
      }
    }
    if (!behind.empty()) call_all(context_.peers, behind, TellRoster{*own}, {kProbeTimeout, stop});
  } catch (const Unavailable&) {
    return;  // Stopped.
  }
  if (!complaint.empty()) {
    diagnosis = fmt::format(
        "this node's folder belongs to another cluster than the nodes that it knows ({}); "
        "correct --voters or --data; or, if its voters were emptied and have founded a new "
        "cluster, stop them and run `harrow recover`, since this folder may hold the only copies "
        "of jobs",
        complaint);
  }
  set_trouble(diagnosis);
}

void Registration::set_self(std::optional<LiveNode> self) {
  std::lock_guard lock(mutex_);
  self_ = std::move(self);
}

void Registration::set_trouble(std::string trouble) {
  std::lock_guard lock(mutex_);
  if (trouble != trouble_) spdlog::info("{}", trouble.empty() ? "the ledger answers" : trouble);
  trouble_ = std::move(trouble);
}

}  // namespace harrow
