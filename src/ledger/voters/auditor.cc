#include "ledger/voters/auditor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>

#include "base/rest.h"
#include "ledger/entries.h"
#include "ledger/tunables.h"
#include "ledger/voters/restart.h"

namespace harrow {
namespace {

constexpr char kAuditKey[] = "ledger/audit";  // A random token, written for each audit.
constexpr char kCalledInKey[] =
    "ledger/called-in";  // The stopped voters that audits restarted for.

}  // namespace

std::set<MemberId> Auditor::audit(const std::vector<MemberView>& views, std::stop_token stop) {
  left_doubts_ = true;
  Members members;
  std::size_t voters = 0;
  for (const MemberView& view : views) {
    voters += !view.member.learner;
    const bool answers = view.health == Health::kSound || view.health == Health::kDiverged ||
                         (unreachable_.contains(view.member.id) && !view.silent && !view.ended);
    if (answers && !outvoted_.contains(view.member.id)) members.push_back(view.member);
  }
  std::vector<Finding> findings = inspect_all(members);
  const bool disputed = is_disputed(findings);
  if (disputed) check_entries(findings, members, stop);
  for (const MemberView& view : views) {
    const MemberId id = view.member.id;
    if (!find_member(members, id) && !outvoted_.contains(id)) {
      findings.push_back({id, !view.member.learner});
    }
  }

  // There are fewer than four voters only after a recovery, or a restart that removed one.
  const std::size_t needed = quorum_of(std::min(voters, context_.full_set()));
  // If none differ, the rest are probably just slow, and are waited for longer.
  const Seconds patience = disputed ? kVoterSilence : kUnauditedAllowance;
  Judgement judgement = judge(findings, needed, /*last_resort=*/false);
  if (!judgement.sound.empty()) {
    without_quorum_since_.reset();
    outvoted_.insert(judgement.diverged.begin(), judgement.diverged.end());
    blame_unaudited(members, judgement);
  } else if (!without_quorum_since_) {
    without_quorum_since_ = Clock::now();
    unaudited_since_.clear();
    spdlog::log(disputed ? spdlog::level::err : spdlog::level::info,
                "no {} of the ledger's voters are shown to agree, so none is replaced yet", needed);
  } else if (Clock::now() >= *without_quorum_since_ + patience) {
    if (disputed) call_in_stopped_voters(views, stop);
    judgement = judge(findings, needed, /*last_resort=*/true);
  }

  left_doubts_ = false;
  for (const Member& member : members) {
    if (judgement.diverged.contains(member.id) && diverged_.insert(member.id).second) {
      spdlog::error("the voter at {} differs from the others, and will be replaced",
                    member.node.text());
    }
    if (judgement.diverged.contains(member.id)) continue;
    if (judgement.sound.contains(member.id)) {
      diverged_.erase(member.id);
      unreachable_.erase(member.id);
    } else if (!unreachable_.contains(member.id)) {
      left_doubts_ = true;
    }
  }
  return judgement.sound;
}

void Auditor::mark(std::vector<MemberView>& views) const {
  for (MemberView& view : views) {
    if (view.health != Health::kSound) continue;
    if (unreachable_.contains(view.member.id)) view.health = Health::kLost;
    if (diverged_.contains(view.member.id)) view.health = Health::kDiverged;
  }
}

// A member that skips writes never confirms one, and the next try then goes to another member.
std::string Auditor::write_token() {
  for (std::size_t tries = 1;; ++tries) {
    const std::string token = random_hex(8);
    const Outcome outcome = context_.ledger.commit({.puts = {{kAuditKey, token}}});
    if (outcome.committed()) return token;
    if (outcome.verdict != Verdict::kUnknown || tries >= quorum_of(context_.full_set())) {
      throw Unavailable("the ledger cannot be audited: {}", outcome.reason);
    }
  }
}

// If it holds another token though it has applied all writes, `token_held` becomes its revision.
Finding Auditor::inspect(const Member& member, const std::string& token,
                         std::optional<Revision>& token_held) {
  Finding finding{member.id, !member.learner};
  MemberClient client(context_.gateway, member.node);
  try {
    std::optional<Entry> entry = client.entry(kAuditKey, member.learner);
    const auto has_token = [&] { return entry && entry->value == token; };
    for (const auto deadline = Clock::now() + kWriteTimeout;
         member.learner && !has_token() && Clock::now() < deadline;) {
      rest(kBusyVoterInterval, {});
      entry = client.entry(kAuditKey, member.learner);
    }
    if (!member.learner && !has_token()) token_held = revision_of(entry);
    const auto status = client.probe().status;
    if (!has_token() || !status || status->id != member.id) return finding;
    const Seconds timeout =
        kOrderTimeout + Seconds(status->database_size / kLeastHashedBytesPerSecond);
    finding.content = {entry->modified, client.hash(entry->modified, timeout)};
  } catch (const Unavailable& error) {
    spdlog::warn("left out of the ledger's audit: {}", error.what());
  }
  return finding;
}

// All at once, so that no compaction comes between them.
std::vector<Finding> Auditor::inspect_all(const Members& members) {
  const std::string token = write_token();
  std::vector<std::optional<Revision>> tokens_held(members.size());
  std::vector<std::future<Finding>> inspections;
  for (std::size_t i = 0; i < members.size(); ++i) {
    inspections.push_back(std::async(
        std::launch::async, [&, i] { return inspect(members[i], token, tokens_held[i]); }));
  }
  std::vector<Finding> findings;
  std::optional<Revision> written;
  for (auto& inspection : inspections) {
    const auto& content = findings.emplace_back(inspection.get()).content;
    if (content) written = std::min(content->revision, written.value_or(content->revision));
  }
  // One that holds a later token has only been overtaken by a late write.
  for (std::size_t i = 0; i < members.size(); ++i) {
    findings[i].damaged = written && tokens_held[i] && *tokens_held[i] < *written;
  }
  return findings;
}

// Members with equal hashes have the same entries, so one of each kind is read.
void Auditor::check_entries(std::vector<Finding>& findings, const Members& members,
                            std::stop_token stop) {
  for (std::size_t i = 0; i < findings.size(); ++i) {
    Finding& finding = findings[i];
    if (!finding.votes || !finding.content) continue;
    const auto first = std::ranges::find_if(findings, [&](auto& other) {
      return other.votes && other.content == finding.content && !other.unread;
    });
    try {
      finding.damaged =
          &*first == &finding
              ? MemberClient(context_.gateway, members[i].node).holds_damaged_entry(stop)
              : first->damaged;
      for (Finding& other : findings) {
        if (other.unread && other.content == finding.content) other.damaged = finding.damaged;
      }
    } catch (const Unavailable& error) {
      finding.unread = true;
      spdlog::warn("not all entries were checked in the ledger's audit: {}", error.what());
    }
  }
  if (stop.stop_requested()) throw Unavailable("the audit was interrupted");
}

// The disk of a stopped voter may settle the dispute, but only a restart may start it. So this
// stops all members, once for each such voter, provided that a restart can follow.
void Auditor::call_in_stopped_voters(const std::vector<MemberView>& views, std::stop_token stop) {
  std::vector<Address> nodes;
  for (const MemberView& view : views) {
    if (view.member.learner) return;
    nodes.push_back(view.member.node);
  }
  const auto answers = call_all(context_.peers, nodes, AskReport{}, {kProbeTimeout, stop});
  std::vector<MemberId> stopped;  // By id, as the members are.
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    const auto& report = answers[i].reply;
    if (!report) return;
    if (report->state == VoterReport::State::kStopped && !report->damaged && report->log &&
        report->log->owner == views[i].member.id) {
      stopped.push_back(views[i].member.id);
    }
  }
  const auto entry = context_.ledger.get(kCalledInKey);
  const auto before = decode_entry<std::vector<MemberId>>(entry).value_or(std::vector<MemberId>{});
  if (std::ranges::includes(before, stopped)) return;
  std::vector<MemberId> called_in;
  std::ranges::set_union(before, stopped, std::back_inserter(called_in));
  const Transaction note{.conditions = {unchanged(kCalledInKey, entry)},
                         .puts = {{kCalledInKey, encode(called_in)}}};
  if (context_.ledger.commit_or_throw(note).committed()) {
    spdlog::warn("restarting the ledger, to compare the disks of its stopped voters too");
    freeze_all(context_.peers, {nodes.begin(), nodes.end()}, Ballot{random_word()}, stop);
  }
  throw Unavailable("the audit waits for the ledger to restart");
}

// Damage can make the hash itself fail, or keep a member from ever being compacted as the others.
void Auditor::blame_unaudited(const Members& members, Judgement& judgement) {
  std::map<MemberId, Clock::time_point> unaudited;
  for (const Member& member : members) {
    if (judgement.sound.contains(member.id) || judgement.diverged.contains(member.id)) continue;
    const auto since = unaudited[member.id] =
        unaudited_since_.try_emplace(member.id, Clock::now()).first->second;
    if (Clock::now() < since + (member.learner ? kCatchUpAllowance : kUnauditedAllowance)) continue;
    // A link that is down may be this node's fault, so it is no reason to stop the member.
    const bool reached = MemberClient(context_.gateway, member.node).peer_port_responds();
    (reached ? judgement.diverged : unreachable_).insert(member.id);
  }
  unaudited_since_ = std::move(unaudited);
}

}  // namespace harrow
