#include "node/archive/testimony.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "ledger/tunables.h"
#include "ledger/voters/restart_rules.h"
#include "wire/placement.h"

namespace harrow::archive {
namespace {

constexpr std::size_t kMostNamedNodes = 20;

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

std::vector<std::string> unheard_trustees(Quorum quorum,
                                          const std::map<Address, Testimony>& testimonies) {
  for (const Testimony& testimony : std::views::values(testimonies)) {
    if (testimony.has_served) quorum.trustees.erase(testimony.self);
  }
  std::vector<std::string> nodes;
  for (const Address& node : std::views::values(quorum.trustees)) nodes.push_back(node.text());
  return nodes;
}

}  // namespace

Quorum pledged_quorum(const VoterReports& reports,
                      const std::map<Address, Testimony>& testimonies) {
  PledgeNote newest{.era = newest_roster(reports).value_or(Roster{}).era};
  for (const Testimony& testimony : std::views::values(testimonies)) newest.learn(testimony.note);
  return newest.quorum;
}

std::string doubt_from(const VoterReports& reports,
                       const std::map<Address, Testimony>& testimonies) {
  const Roster roster = newest_roster(reports).value_or(Roster{});
  if (logs_have_all(roster, reports)) return "";
  const Quorum quorum = pledged_quorum(reports, testimonies);
  const std::vector<std::string> unheard = unheard_trustees(quorum, testimonies);
  if (unheard.size() < quorum.copies) return "";

  // With or without a pledge, each change is on three disks.
  const std::set<Address> here = nodes_with_their_disks(reports, testimonies);
  const auto is_outsider = [&](const Address& node) { return !find_member(roster.members, node); };
  std::set<std::string> gone(unheard.begin(), unheard.end());
  for (const Address& node : roster.contacts) {
    if (is_outsider(node) && !here.contains(node)) gone.insert(node.text());
  }
  // A node that has just joined is in no roster yet.
  const std::size_t outsiders = std::ranges::count_if(here, is_outsider);
  const std::size_t voters_gone = roster.members.empty()
                                      ? kFullSet - std::min(kFullSet, here.size())
                                      : roster.members.size() - (here.size() - outsiders);
  if (voters_gone + gone.size() <= kSpareParts) return "";
  if (!gone.empty()) {
    return fmt::format(
        "the latest changes may be only on {}{}, which are off or have lost their disks",
        fmt::join(gone | std::views::take(kMostNamedNodes), ", "),
        gone.size() > kMostNamedNodes ? " and others" : "");
  }
  return fmt::format(
      "the latest changes may be only on the {} voters that are gone, since those could go on "
      "without the other nodes, which were too few or not all upgraded",
      voters_gone);
}

TestimonyKeeper::TestimonyKeeper(const NodeParts& parts, Trustee self, const Path& folder)
    : parts_(parts),
      self_(std::move(self)),
      file_(folder / "pledge"),
      mark_of_service_(parts.disk.folder() / "testimony"),
      spare_(folder) {
  serve<AskForTestimony>(parts.server, Lane::kDisk, [this](const AskForTestimony&) {
    // A disk that cannot be read, or a damaged note, makes this fail.
    const bool has_files = !parts_.blobs.list_archive().empty() || !parts_.blobs.jobs().empty();
    const std::optional<PledgeNote> note = read_note();
    Testimony testimony;
    // An earlier release has written no mark, nor has a node in its first second.
    testimony.has_served = has_files || file_exists(mark_of_service_);
    testimony.reviewed_under = reviewed_under_;
    testimony.self = self_;
    if (note) testimony.note = *note;
    return testimony;
  });
  serve<NotePledge>(parts.server, Lane::kDisk, [this](const NotePledge& news) {
    const PledgeNote note = learn(news.note);
    return NotePledge::Reply{self_, note.era, note.serial};
  });
}

void TestimonyKeeper::note_service() try {
  if (!has_served_.exchange(true)) write_file_durably(mark_of_service_, encode(true));
} catch (const std::exception& error) {
  spdlog::debug("this disk takes no testimony: {}", error.what());
}

std::optional<PledgeNote> TestimonyKeeper::read_note() const {
  if (!file_exists(file_)) return std::nullopt;
  return decode<PledgeNote>(read_file(file_));
}

PledgeNote TestimonyKeeper::learn(const PledgeNote& news) {
  const std::lock_guard lock(writing_);
  std::optional<PledgeNote> before;
  try {
    before = read_note();
  } catch (const Corrupt& error) {
    spdlog::warn("{} is written anew: {}", file_.string(), error.what());
  }
  PledgeNote note = before.value_or(PledgeNote{});
  note.learn(news);
  if (note == before) return note;
  const std::string bytes = encode(note);
  spare_.make_room_for(bytes.size());
  write_file_durably(file_, bytes);
  return note;
}

}  // namespace harrow::archive
