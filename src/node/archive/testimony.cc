#include "node/archive/testimony.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "ledger/entries.h"
#include "ledger/nodes/keys.h"
#include "ledger/voters/restart_rules.h"
#include "node/archive/outsiders.h"
#include "wire/placement.h"

namespace harrow::archive {
namespace {

// Each change is in three logs. If all are older than the roster, they have been put back.
bool logs_have_all(const Roster& roster, const VoterReports& reports) {
  Members without_log = voters_among(roster.members);
  bool reach_roster = false;
  for (const VoterReport& report : std::views::values(reports)) {
    if (!report.log || report.era != roster.era) continue;
    const LogSummary& log = *report.log;
    std::erase_if(without_log, [&](const Member& member) { return member.id == log.owner; });
    reach_roster |= log.end.index >= roster.index;
  }
  return reach_roster && without_log.size() <= kSpareParts;
}

// By the addresses that they had in the lost ledger.
std::set<Address> nodes_with_their_disks(const VoterReports& reports,
                                         const std::map<Address, Testimony>& testimonies) {
  std::set<Address> nodes;
  for (const auto& [node, report] : reports) {
    if (report.log || (testimonies.contains(node) && testimonies.at(node).has_served)) {
      nodes.insert(report.moved_from.value_or(node));
    }
  }
  return nodes;
}

}  // namespace

std::string doubt_from(const VoterReports& reports,
                       const std::map<Address, Testimony>& testimonies) {
  const Roster roster = newest_roster(reports).value_or(Roster{});
  if (logs_have_all(roster, reports)) return "";
  const std::set<Address> here = nodes_with_their_disks(reports, testimonies);
  const auto is_outsider = [&](const Address& node) { return !find_member(roster.members, node); };
  std::vector<std::string> gone;
  for (const Address& node : roster.contacts) {
    if (is_outsider(node) && !here.contains(node)) gone.push_back(node.text());
  }
  // A node that has just joined is in no roster yet.
  const std::size_t outsiders = std::ranges::count_if(here, is_outsider);
  const std::size_t voters_gone = roster.members.size() - (here.size() - outsiders);
  if (voters_gone + gone.size() <= kSpareParts) return "";
  if (!gone.empty()) {
    return fmt::format(
        "the latest changes may be only on {}, which are off or have lost their disks",
        fmt::join(gone, ", "));
  }
  // Nodes that have replaced each other may be three, though they never were at once.
  const bool was_pledged = std::ranges::any_of(testimonies, [&](const auto& one) {
    return is_outsider(one.first) && one.second.has_served && !one.second.saw_no_pledge;
  });
  if (outsiders > kSpareParts && was_pledged &&
      std::ranges::none_of(std::views::values(testimonies), &Testimony::voters_are_released)) {
    return "";
  }
  return fmt::format(
      "the latest changes may be only on the {} voters that are gone, since the other nodes were "
      "so few that the voters could go on without them",
      voters_gone);
}

TestimonyKeeper::TestimonyKeeper(const NodeParts& parts)
    : parts_(parts), file_(parts.disk.folder() / "testimony") {
  try {
    note_ = decode<Note>(read_file(file_));
    has_served_ = true;
  } catch (const Corrupt&) {
    note_ = Note::kReleased;
  } catch (const Error& error) {
    spdlog::debug("this disk has no testimony: {}", error.what());
  }
  serve<AskForTestimony>(parts.server, Lane::kDisk, [this](const AskForTestimony&) {
    // An earlier release has written none, nor has a node in its first second.
    const bool has_served =
        has_served_ || !parts_.blobs.list_archive().empty() || !parts_.blobs.jobs().empty();
    return Testimony{has_served, note_ == Note::kReleased, note_ == Note::kTooFewForPledge,
                     reviewed_under_};
  });
  serve<NoteRelease>(parts.server, Lane::kDisk, [this](const NoteRelease& news) {
    const std::lock_guard lock(writing_);
    ending_ = news.pledge;
    if (note_ != Note::kReleased) write(Note::kReleased);
    return Done{};
  });
}

void TestimonyKeeper::note_service() try {
  if (has_served_.exchange(true)) return;
  const std::lock_guard lock(writing_);
  write(note_);
} catch (const Unavailable& error) {
  spdlog::debug("this disk takes no testimony: {}", error.what());
}

void TestimonyKeeper::follow(const std::optional<Entry>& pledge,
                             const std::vector<Address>& voters) try {
  if (note_on(pledge, voters) == note_) return;
  const std::lock_guard lock(writing_);
  const std::optional<Entry> now = parts_.ledger.get(kPledgeKey);
  if (revision_of(now) != ending_) write(note_on(now, voters));
} catch (const Unavailable& error) {
  spdlog::debug("this disk's testimony is out of date: {}", error.what());
}

// A cluster that has just become large enough gives its pledge before it confirms anything.
TestimonyKeeper::Note TestimonyKeeper::note_on(const std::optional<Entry>& pledge,
                                               const std::vector<Address>& voters) const {
  if (pledge) return decode<Pledge>(pledge->value).is_released() ? Note::kReleased : Note::kNone;
  if (note_ != Note::kNone) return note_;
  const Page live =
      parts_.ledger.read_page({.prefix = kLivePrefix, .limit = voters.size() + kSpareParts + 1});
  std::vector<Peer> nodes;
  for (const Entry& entry : live.entries) nodes.push_back(peer_of(live_node_of(entry).profile));
  return outsiders_among(nodes, voters).size() <= kSpareParts ? Note::kTooFewForPledge
                                                              : Note::kNone;
}

void TestimonyKeeper::write(Note note) {
  write_file_durably(file_, encode(note));
  note_ = note;
}

}  // namespace harrow::archive
