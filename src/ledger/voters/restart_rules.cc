#include "ledger/voters/restart_rules.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "ledger/durable_ledger.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

using State = VoterReport::State;
using Addresses = std::set<Address>;

constexpr std::size_t kMostBadDisks = kFullSet - quorum_of(kFullSet);

constexpr char kWayOut[] = "an operator can run `harrow recover`, which says what that risks";

template <typename... Args>
Restart wait_because(fmt::format_string<Args...> format, Args&&... args) {
  return {.reason = fmt::format(format, std::forward<Args>(args)...)};
}

Addresses nodes_of(const Members& members) {
  Addresses nodes;
  for (const Member& member : members) nodes.insert(member.node);
  return nodes;
}

// As a list for a sentence; empty if all have answered.
std::string unheard(const Addresses& nodes, const VoterReports& reports) {
  std::vector<std::string> names;
  for (const Address& node : nodes) {
    if (!reports.contains(node)) names.push_back(node.text());
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

std::size_t count_electing(const Addresses& voters, const VoterReports& reports) {
  return std::ranges::count_if(voters, [&](const Address& node) {
    if (!reports.contains(node)) return false;
    return reports.at(node).state == State::kElecting ||
           reports.at(node).state == State::kFollowing;
  });
}

// The first leader's term is 2, so a log that ends before it has never taken a write.
bool is_blank(const LogSummary& log) {
  return log.end.term < 2;
}

// Whether the log is from before its ledger had four voters, which it is known to have reached.
// Such a log has no write that was confirmed in its era. And it may not be merely old: restored
// from a backup, one or two voters can restart by themselves, and write entries of later terms.
bool is_outgrown(const VoterReport& report, const VoterReports& reports) {
  if (is_blank(*report.log) || voters_among(report.log->latest).size() >= kDurableVoters) {
    return false;
  }
  return std::ranges::any_of(std::views::values(reports), [&](const VoterReport& other) {
    return other.roster && other.roster->era == report.era && other.roster->has_grown();
  });
}

bool remembers_nothing(const VoterReport& report) {
  return !report.roster && !report.damaged && (!report.log || is_blank(*report.log));
}

Restart decide_founding(const VoterReports& reports, const Addresses& founders) {
  if (count_electing(founders, reports) >= quorum_of(founders.size()))
    return wait_because("the ledger is being founded");
  if (const std::string missing = unheard(founders, reports); !missing.empty()) {
    return wait_because("the ledger cannot start until all its voters answer; missing: {}",
                        missing);
  }
  if (!std::ranges::all_of(founders, [&](auto& node) { return reports.at(node).may_found; })) {
    return wait_because(
        "the disks of all {} first voters are empty, or have lost the folder `ledger`; restore "
        "them, "
        "or to found a new cluster empty their data folders and start them without --rejoin",
        founders.size());
  }
  return {.kind = Restart::Kind::kFound,
          .reason = "the ledger is being founded",
          .conveners = {founders.begin(), founders.end()},
          .stopping = founders,
          .starting = founders};
}

// What all reports together prove about the newest era.
struct Evidence {
  Era era = 0;
  std::optional<Roster> roster;
  Address source;
  const LogSummary* newest = nullptr;
  LogMarks marks;
  std::size_t founders = 0;
  // The voters. A change of members that is not known to have committed may have, or not, and then
  // there are two sets: before and after.
  std::vector<Members> voter_sets;
  Addresses voters;  // Of either set.
  bool whole_copy = false;
};

// Those of `nodes` that have not answered, at those addresses or at new ones.
Addresses silent_among(const std::vector<Address>& nodes, const VoterReports& reports) {
  Addresses silent(nodes.begin(), nodes.end());
  for (const auto& [node, report] : reports) {
    silent.erase(node);
    if (report.moved_from) silent.erase(*report.moved_from);
  }
  return silent;
}

Addresses silent_in(const Roster& roster, const VoterReports& reports) {
  Addresses silent = silent_among(roster.contacts, reports);
  silent.merge(silent_among(roster.others, reports));
  return silent;
}

// A ledger that has not grown is about to, so its roster does not show the whole cluster.
bool is_whole_copy(const VoterReports& reports, const std::optional<Roster>& roster) {
  return roster && roster->has_grown() && silent_in(*roster, reports).empty() &&
         std::ranges::all_of(std::views::values(reports), &VoterReport::copied);
}

// Every log that can be read counts, whether or not etcd can start on it, unless it is outgrown.
Evidence weigh(const VoterReports& reports, std::size_t founders) {
  Evidence evidence{
      .era = newest_era(reports), .roster = newest_roster(reports), .founders = founders};
  if (evidence.roster && evidence.roster->era != evidence.era) evidence.roster.reset();
  evidence.whole_copy = is_whole_copy(reports, evidence.roster);
  LogMarks& marks = evidence.marks;
  if (evidence.roster) marks.committed = evidence.roster->index;
  for (const auto& [node, report] : reports) {
    if (!report.log || report.era != evidence.era || is_outgrown(report, reports)) continue;
    const LogSummary& log = *report.log;
    marks.committed = std::max(marks.committed, log.committed);
    marks.term = std::max(marks.term, log.term);
    const auto rank = [](const LogSummary& each) { return std::pair(each.end, each.committed); };
    if (evidence.newest && rank(log) <= rank(*evidence.newest)) continue;
    evidence.source = node;
    evidence.newest = &log;
  }
  if (!evidence.newest) return evidence;
  marks.newest = evidence.newest->end;
  evidence.voter_sets.push_back(voters_among(evidence.newest->latest));
  if (evidence.newest->last_change > marks.committed) {
    evidence.voter_sets.push_back(voters_among(evidence.newest->settled));
  }
  for (const Members& set : evidence.voter_sets) evidence.voters.merge(nodes_of(set));
  return evidence;
}

// Whichever way a pending change goes.
template <typename Counts>
bool make_quorum(const Evidence& evidence, Counts counts) {
  return std::ranges::all_of(evidence.voter_sets, [&](const Members& set) {
    return std::cmp_greater_equal(std::ranges::count_if(set, counts), quorum_of(set.size()));
  });
}

bool holds_log_of(const Member& voter, const VoterReports& reports, const Evidence& evidence) {
  const auto found = reports.find(voter.node);
  if (found == reports.end()) return false;
  const VoterReport& report = found->second;
  return report.log && report.era == evidence.era && report.log->owner == voter.id &&
         !is_outgrown(report, reports) && (!report.copied || evidence.whole_copy);
}

// The voters whose own logs are where they belong, the newest first.
std::vector<Address> usable_disks(const VoterReports& reports, const Evidence& evidence) {
  Addresses found;
  for (const Member& voter : std::views::join(evidence.voter_sets)) {
    if (holds_log_of(voter, reports, evidence)) found.insert(voter.node);
  }
  std::vector<Address> usable(found.begin(), found.end());
  std::ranges::stable_sort(usable, std::greater(),
                           [&](const Address& node) { return reports.at(node).log->end; });
  return usable;
}

// Whether some disk has plainly lost what it held.
bool shows_loss(const VoterReports& reports, const Evidence& evidence) {
  const auto has_forgotten = [&](const Address& node) {
    return reports.contains(node) && !reports.at(node).roster && !evidence.voters.contains(node);
  };
  // If what has committed is not on a quorum's disks, some that look sound are old.
  const auto is_current = [&](const Member& voter) {
    return holds_log_of(voter, reports, evidence) &&
           reports.at(voter.node).log->end.index >= evidence.marks.committed;
  };
  const auto is_empty = [&](const Address& node) { return is_blank(*reports.at(node).log); };
  const std::vector<Address> usable = usable_disks(reports, evidence);
  return usable.size() < evidence.voters.size() || std::ranges::any_of(usable, is_empty) ||
         (evidence.roster && std::ranges::any_of(evidence.roster->contacts, has_forgotten)) ||
         std::cmp_less(std::ranges::count_if(evidence.voter_sets.back(), is_current),
                       quorum_of(kFullSet));
}

// The least number of votes with which this log's member might take itself for elected.
std::size_t votes_needed(const LogSummary& log, const Evidence& evidence) {
  // It is sent either the leader's database, or all that has happened since the founding.
  if (log.end.index == 0) return quorum_of(std::min(evidence.founders, kFullSet - 1));
  // It is still reading what happened before it joined, and may yet meet any set of voters.
  if (!find_member(log.settled, log.owner)) return 1;
  std::size_t fewest = std::min(voters_among(log.settled).size(), voters_among(log.latest).size());
  for (const Members& set : evidence.voter_sets) fewest = std::min(fewest, set.size());
  // It may pass through a replacement as it catches up, with one voter fewer.
  return quorum_of(std::min(fewest, kFullSet - 1));
}

// Every complete log, and as many of the others as cannot elect a leader among themselves.
Addresses safe_to_start(const std::vector<Address>& usable, const VoterReports& reports,
                        const Evidence& evidence) {
  Addresses starting;
  std::size_t behind = 0, votes = kFullSet;
  for (const Address& node : usable) {
    const LogSummary& log = *reports.at(node).log;
    if (log.end != evidence.marks.newest) {
      const std::size_t needed = std::min(votes, votes_needed(log, evidence));
      if (behind + 1 >= needed) continue;
      ++behind;
      votes = needed;
    }
    starting.insert(node);
  }
  return starting;
}

Restart too_many_copies(const VoterReports& reports, const Evidence& evidence, std::size_t copies) {
  const bool all_are = std::ranges::all_of(std::views::values(reports), &VoterReport::copied);
  const std::string missing =
      all_are && evidence.roster ? unheard(silent_in(*evidence.roster, reports), reports) : "";
  return wait_because(
      "the folders of {} of the ledger's {} voters are copies, which may lack newer jobs; {}{}",
      copies, evidence.voters.size(),
      missing.empty()
          ? "put the originals back, or start all nodes, and then "
          : fmt::format("if the whole cluster was copied, start {}; otherwise ", missing),
      kWayOut);
}

Restart too_few_disks(const VoterReports& reports, const Evidence& evidence, std::size_t usable) {
  for (const auto& [node, report] : reports) {
    if (!report.log || !has_moved(node, *report.log)) continue;
    return wait_because(
        "the node at {} has the disk of the ledger's voter at {}; give the nodes their old "
        "addresses again, or {}",
        node.text(), find_member(report.log->latest, report.log->owner)->node.text(), kWayOut);
  }
  const std::size_t copies = std::ranges::count_if(
      evidence.voters, [&](const Address& node) { return reports.at(node).copied; });
  if (copies > 0 && !evidence.whole_copy) return too_many_copies(reports, evidence, copies);
  return wait_because("only {} of the ledger's {} voters have a usable disk, and {} are needed; {}",
                      usable, evidence.voters.size(), quorum_of(evidence.voters.size()), kWayOut);
}

bool is_fit(const Member& voter, const VoterReports& reports, const Evidence& evidence) {
  return holds_log_of(voter, reports, evidence) && !reports.at(voter.node).damaged;
}

// Of the voters that are not fit, the one whose disk is worth least, unless none is worth renewing.
std::optional<Member> voter_to_renew(const VoterReports& reports, const Evidence& evidence) {
  const auto worth = [&](const Member& voter) {
    const bool has_log = holds_log_of(voter, reports, evidence);
    return has_log ? std::optional(reports.at(voter.node).log->end) : std::nullopt;
  };
  Members unfit = evidence.voter_sets.front();
  std::erase_if(unfit, [&](const Member& voter) {
    const std::optional<LogSummary>& log = reports.at(voter.node).log;
    return is_fit(voter, reports, evidence) || worth(voter) == LogPosition{} ||
           (log && has_moved(voter.node, *log));
  });
  if (unfit.empty()) return std::nullopt;
  // One may take no writes. Each attempt has a random ballot, so of equals each gets its turn.
  if (reports.at(evidence.source).ballot.value % 2) std::ranges::reverse(unfit);
  return std::ranges::min(unfit, {}, worth);
}

// Two of four voters hold every write between them, but are no quorum. The voters are never made
// fewer, or a write could be on two disks. Instead a third begins an empty log, as if its disk had
// been rolled back to the start. Sets the next step towards that, and returns whether there is one.
bool mend_quorum(const VoterReports& reports, const Evidence& evidence, Restart& restart) {
  Addresses unfit;
  for (const Member& voter : std::views::join(evidence.voter_sets)) {
    if (!is_fit(voter, reports, evidence)) unfit.insert(voter.node);
  }
  if (unfit.size() > kMostBadDisks || evidence.voter_sets.back().size() < kFullSet - 1)
    return false;
  const LogPosition newest = evidence.marks.newest;
  const LogPosition next{std::max(evidence.marks.term, newest.term) + 1, newest.index + 1};
  // While all are frozen, a change that is under way can be committed as a leader would have.
  if (evidence.voter_sets.size() > 1) {
    restart.closing = {next};
    return true;
  }
  std::optional<Member> voter = voter_to_renew(reports, evidence);
  if (!voter) return false;
  // It will know no other member, so they must be able to call it.
  if (std::exchange(voter->bypassed, false)) {
    restart.closing = {next, voter};
    return true;
  }
  // A disk that etcd failed on may be sound, so its log goes only once the other three have all.
  for (const Address& node : usable_disks(reports, evidence)) {
    const bool lags = node != voter->node && reports.at(node).log->end != newest;
    if (lags && holds_log_of(*voter, reports, evidence)) restart.copying.push_back(node);
  }
  const bool others_have_logs = usable_disks(reports, evidence).size() == evidence.voters.size();
  if (holds_log_of(*voter, reports, evidence) && !others_have_logs) return false;
  if (restart.copying.empty()) restart.renewing = voter;
  return true;
}

// One that hung is left out if the others can do without it, and without its log.
std::vector<Address> disks_to_start(const VoterReports& reports, const Evidence& evidence) {
  std::vector<Address> usable = usable_disks(reports, evidence);
  const auto hung = [&](const Address& node) { return reports.at(node).hung; };
  const auto is_prompt = [&](const Member& voter) {
    return is_fit(voter, reports, evidence) && !hung(voter.node);
  };
  if (!make_quorum(evidence, is_prompt)) return usable;
  const Address first = usable[0];
  std::erase_if(usable, hung);
  if (reports.at(usable[0]).log->end < reports.at(first).log->end) {
    usable.insert(usable.begin(), first);
  }
  return usable;
}

Restart choose_members(const VoterReports& reports, const Evidence& evidence) {
  const std::vector<Address> usable = disks_to_start(reports, evidence);
  Restart restart{.kind = Restart::Kind::kResume,
                  .reason = "the ledger is restarting from its voters' disks",
                  .era = evidence.era,
                  .stopping = evidence.voters,
                  .source = evidence.source,
                  .marks = evidence.marks,
                  .whole_copy = evidence.whole_copy};
  restart.stopping.insert(evidence.source);
  // A learner's node does not notice that a restart is due.
  std::ranges::copy_if(usable, std::back_inserter(restart.conveners), [&](const Address& node) {
    return reports.at(node).state != State::kLearning;
  });
  std::ranges::sort(restart.conveners);

  // A disk that etcd has lately failed on is tried again with the others, but is not counted on.
  if (!make_quorum(evidence, [&](auto& voter) { return is_fit(voter, reports, evidence); })) {
    if (mend_quorum(reports, evidence, restart)) return restart;
    const auto works = [&](const Address& node) { return !reports.at(node).damaged; };
    return too_few_disks(reports, evidence, std::ranges::count_if(usable, works));
  }
  restart.starting = safe_to_start(usable, reports, evidence);
  if (restart.starting.size() < usable.size()) {
    std::ranges::copy_if(usable, std::back_inserter(restart.copying), [&](const Address& node) {
      return reports.at(node).log->end != restart.marks.newest;
    });
  }
  const auto starts = [&](const Member& voter) {
    return holds_log_of(voter, reports, evidence) && restart.starting.contains(voter.node);
  };
  if (!make_quorum(evidence, starts)) restart.starting.clear();
  return restart;
}

// A roster was committed after the position that it names.
bool is_outdated(const Evidence& evidence) {
  const LogPosition end = evidence.marks.newest;
  return end.index < evidence.marks.committed ||
         (evidence.roster && end.term < evidence.roster->term);
}

Restart later_entries_exist(const VoterReports& reports, const Evidence& evidence) {
  const Members named = evidence.roster ? voters_among(evidence.roster->members) : Members{};
  const std::string missing = unheard(nodes_of(named), reports);
  return wait_because(
      "the ledger's newest log, at {}, ends at entry {}, but later entries were written; {}{}",
      evidence.source.text(), evidence.marks.newest.index,
      missing.empty() ? "" : fmt::format("missing: {}; if they are gone for good, ", missing),
      kWayOut);
}

}  // namespace

Restart decide_restart(const VoterReports& reports, const std::vector<Address>& founders) {
  if (has_quorum(reports)) return wait_because("the ledger has a leader, but is out of reach");
  if (std::ranges::all_of(std::views::values(reports), remembers_nothing)) {
    return decide_founding(reports, {founders.begin(), founders.end()});
  }
  const Evidence evidence = weigh(reports, founders.size());
  if (evidence.voters.empty()) {
    return wait_because("no node that answers has a copy of the ledger; start its voters again");
  }
  const auto elects = [&](const Member& voter) {
    return count_electing({voter.node}, reports) > 0;
  };
  if (make_quorum(evidence, elects)) {
    return wait_because("the ledger's voters are electing a leader");
  }
  if (is_outdated(evidence)) return later_entries_exist(reports, evidence);
  if (const std::string missing = unheard(evidence.voters, reports); !missing.empty()) {
    return wait_because(
        "the ledger has lost its quorum and waits for all {} voters, as any may hold the newest "
        "writes; missing: {}; if they are gone for good, {}",
        evidence.voters.size(), missing, kWayOut);
  }
  Restart restart = choose_members(reports, evidence);
  const bool has_copies = std::ranges::any_of(std::views::values(reports), &VoterReport::copied);
  if (has_copies && restart.kind == Restart::Kind::kWait) return restart;
  // These voters may have been replaced long ago, and have failed one by one with disks that no
  // longer tell. Three of their successors would know better. Nodes that answer prove nothing, for
  // they may have been off all that time.
  const Addresses silent =
      evidence.roster ? silent_among(evidence.roster->contacts, reports) : Addresses{};
  const bool may_hide = silent.size() >= quorum_of(kFullSet);
  if (may_hide && (silent.size() >= kFullSet || shows_loss(reports, evidence))) {
    return wait_because(
        "the ledger's last known voters answer, but it waits for more nodes, as those may have "
        "replaced them since; missing: {}; if they are gone for good, {}",
        unheard(silent, reports), kWayOut);
  }
  // Three or four nodes that are late after a plain power cut must not keep the ledger down.
  // A ledger that has not grown may know of no other node, and yet have been left behind.
  // Those that know tell it as they boot. With so few, only reads have to wait.
  const bool is_lonely = reports.size() < kDurableVoters;
  // A whole copy, too, hears of nodes that joined after it was made only when those call.
  if (may_hide || is_lonely || evidence.whole_copy) restart.grace = kLateNodeGrace;
  return restart;
}

Addresses members_mentioned(const VoterReports& reports) {
  Addresses nodes;
  for (const auto& [node, report] : reports) {
    if (report.roster) nodes.merge(nodes_of(report.roster->members));
    if (report.log) nodes.merge(nodes_of(report.log->settled));
    if (report.log) nodes.merge(nodes_of(report.log->latest));
  }
  return nodes;
}

std::optional<Roster> newest_roster(const VoterReports& reports) {
  std::optional<Roster> newest;
  for (const auto& [node, report] : reports) {
    if (report.roster && (!newest || report.roster->newer_than(*newest))) newest = report.roster;
  }
  return newest;
}

Era newest_era(const VoterReports& reports) {
  Era era = 0;
  for (const auto& [node, report] : reports) {
    era = std::max({era, report.era, report.roster ? report.roster->era : 0});
  }
  return era;
}

Era next_era(const VoterReports& reports, std::chrono::system_clock::time_point now) {
  Era last = newest_era(reports);
  for (const auto& [node, report] : reports) last = std::max(last, report.claimed_era);
  // A clock that is far ahead must leave room for later eras.
  constexpr std::time_t kLatest = std::numeric_limits<Era>::max() / 8 * 7;
  const std::time_t seconds = std::chrono::system_clock::to_time_t(now);
  return std::max<Era>(last + 1, std::clamp<std::time_t>(seconds, 0, kLatest));
}

bool has_quorum(const VoterReports& reports) {
  const Era era = newest_era(reports);
  return std::ranges::any_of(std::views::values(reports), [&](const VoterReport& report) {
    return report.state == State::kServing && report.era == era;
  });
}

bool misses_commit(const Address& node, const VoterReports& reports) {
  const auto own = reports.find(node);
  if (own == reports.end() || !own->second.log) return false;
  const LogSummary& log = *own->second.log;
  const auto change = [](const LogSummary& each) {
    return LogPosition{each.term_of_change, each.last_change};
  };
  return log.last_change > log.committed &&
         std::ranges::any_of(std::views::values(reports), [&](const VoterReport& other) {
           return other.era == own->second.era && other.log && change(*other.log) == change(log) &&
                  other.log->committed >= log.last_change;
         });
}

bool has_moved(const Address& node, const LogSummary& log) {
  const Member* owner = find_member(log.latest, log.owner);
  return owner && owner->node != node;
}

// A recovery leaves writes behind, and nothing ever shows that nobody wants them.
Disposal disposal_of(const std::optional<LogSummary>& log, Era era, const Roster& roster,
                     bool known) {
  if (log && is_blank(*log)) return Disposal::kDelete;
  if (era != roster.era) return era < roster.era ? Disposal::kSetAside : Disposal::kKeep;
  if (!log) return Disposal::kDelete;
  return known && !find_member(roster.members, log->owner) ? Disposal::kDelete : Disposal::kKeep;
}

// The learner was added, and the roster written, after this node had started, and a log does not
// run at another address than its owner's. So a quorum without this disk has all that it ever
// confirmed.
Disposal disposal_on_joining(const Address& node, const std::optional<LogSummary>& log, Era era,
                             const Roster& roster, bool known) {
  const Member* owner =
      log && era == roster.era ? find_member(roster.members, log->owner) : nullptr;
  if (known && owner && owner->node != node) return Disposal::kSetAside;
  return disposal_of(log, era, roster, known);
}

bool joined_in_vain(const Address& node, const Roster& joined, const Roster& known) {
  const Member* own = find_member(joined.members, node);
  return own && known.supersedes(joined) && !find_member(known.members, own->id);
}

// A learner's log would do as well, but etcd cannot start one alone.
std::vector<Address> survivors(const VoterReports& reports) {
  std::vector<Address> nodes;
  for (const auto& [node, report] : reports) {
    if (report.log && find_member(voters_among(report.log->latest), report.log->owner)) {
      nodes.push_back(node);
    }
  }
  std::set<Era> served;  // By a log that is not outgrown.
  for (const Address& node : nodes) {
    if (!is_outgrown(reports.at(node), reports)) served.insert(reports.at(node).era);
  }
  std::erase_if(nodes, [&](const Address& node) {
    return served.contains(reports.at(node).era) && is_outgrown(reports.at(node), reports);
  });
  std::ranges::stable_sort(nodes, std::greater(), [&](const Address& node) {
    const VoterReport& report = reports.at(node);
    return std::tuple(!report.failed_recovery, report.era, report.log->end, !report.damaged,
                      !has_moved(node, *report.log));
  });
  return nodes;
}

std::optional<Address> source_for(const Address& survivor, const VoterReports& reports) {
  const VoterReport& own = reports.at(survivor);
  Address best = survivor;
  for (const auto& [node, report] : reports) {
    if (report.log && report.era == own.era && report.log->end > reports.at(best).log->end &&
        find_member(voters_among(report.log->latest), own.log->owner) &&
        is_outgrown(report, reports) == is_outgrown(own, reports)) {
      best = node;
    }
  }
  return best == survivor ? std::nullopt : std::optional(best);
}

}  // namespace harrow
