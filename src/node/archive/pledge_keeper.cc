#include "node/archive/pledge_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/hang_detection/watched_thread.h"
#include "base/version.h"
#include "ledger/archive/keys.h"
#include "ledger/entries.h"
#include "ledger/format_key.h"
#include "ledger/jobs/blobs.h"
#include "ledger/jobs/keys.h"
#include "ledger/nodes/keys.h"
#include "node/archive/lost_files.h"
#include "node/archive/testimony.h"
#include "node/archive/tunables.h"
#include "node/care/policy.h"
#include "node/tunables.h"
#include "store/roll_call.h"
#include "store/transfer/spread.h"
#include "store/tunables.h"
#include "wire/placement.h"

namespace harrow::archive {
namespace {

// An earlier node would neither heed a pledge nor note one.
constexpr std::uint32_t kFirstFormatThatPledges = 8;

Pledge successor(std::uint64_t serial, const Quorum& kept, const Quorum& asked) {
  Pledge pledge;
  pledge.serial = serial + 1;
  pledge.kept = kept;
  if (asked != kept) pledge.next = asked;
  return pledge;
}

// Those that a recovery might hear, and that know nothing of the change. A node's former disk is
// gone for good, and so is a node that the operator has retired by draining it.
std::size_t count_unaware(Ledger& ledger, const Quorum& quorum, const std::set<Trustee>& aware) {
  return std::ranges::count_if(read_all_nodes(ledger), [&](const NodeStatus& node) {
    const NodeProfile& profile = node.profile;
    return quorum.has(profile) && !aware.contains({profile.id, profile.disk}) &&
           (node.alive || !profile.draining);
  });
}

// They were confirmed once, but are in no file that this ledger names.
bool restored_changes_are_due(Ledger& ledger) {
  const Revision restored = revision_of(ledger.get(kRestoredKey));
  if (restored == 0) return false;
  const Page due = ledger.read_page({.prefix = kDue, .limit = kVolumeSubjects});
  return due.more || std::ranges::any_of(
                         due.entries, [&](const Entry& mark) { return mark.created <= restored; });
}

}  // namespace

std::optional<Condition> PledgeKeeper::while_met_by(const std::vector<NodeId>& holders,
                                                    std::size_t outsiders,
                                                    std::optional<Revision> chosen_after,
                                                    const std::stop_token& stop) {
  std::shared_ptr<const Known> now = known();
  const auto copies = [&] { return now->pledge.asked().count_among(holders); };
  // A new cluster's first change may come before the archivist's first turn.
  const bool lags = !now->pledge.is_noted || now->pledge.kept.trustees.size() < outsiders;
  if (copies() < now->pledge.asked().copies ||
      (lags && outsiders > kSpareParts && !has_hastened_)) {
    tend(true, stop);
    has_hastened_ = true;
    now = known();
  }
  const Quorum& asked = now->pledge.asked();
  if (copies() < asked.copies) {
    if (chosen_after != now->revision) return std::nullopt;
    throw Unavailable(
        "the archive needs {} of the {} nodes that do not vote, but too many have failed at once; "
        "start {} more of them, or drain as many that are gone for good, and empty their disks",
        asked.copies, asked.trustees.size(), asked.copies - copies());
  }
  return modified_at(kPledgeKey, now->revision);
}

std::vector<Peer> PledgeKeeper::first_choice_among(std::vector<Peer> peers) {
  const std::shared_ptr<const Known> now = known();
  const Quorum& asked = now->pledge.asked();
  if (asked.copies == 0) return outsiders_among(std::move(peers), voters_());
  std::erase_if(peers, [&](const Peer& peer) { return asked.count_among({peer.id}) == 0; });
  return peers;
}

void PledgeKeeper::forget() {
  const std::lock_guard lock(mutex_);
  known_.reset();
}

std::shared_ptr<const PledgeKeeper::Known> PledgeKeeper::known() {
  if (const std::lock_guard lock(mutex_); known_) return known_;
  return remember(parts_.ledger.get(kPledgeKey));
}

std::shared_ptr<const PledgeKeeper::Known> PledgeKeeper::remember(
    const std::optional<Entry>& entry) {
  const auto now = std::make_shared<Known>();
  if (entry) now->pledge = decode<Pledge>(entry->value);
  now->revision = revision_of(entry);
  const std::lock_guard lock(mutex_);
  return known_ = now;
}

// Threads that have waited for the same turn share the next.
void PledgeKeeper::tend(bool is_urgent, const std::stop_token& stop) {
  const auto called_at = Clock::now();
  std::unique_lock lock(tending_, std::defer_lock);
  {
    const hang_detection::Waiting waiting;
    lock.lock();
  }
  if (tended_from_ > called_at) return;
  if (is_urgent) tended_from_ = Clock::now();
  Ledger& ledger = parts_.ledger;
  std::optional<Quorum> wanted;
  for (std::size_t step = 0; step < kMostPledgeSteps; ++step) {
    const Reads reads = ledger.get_all({kPledgeKey, kFormatKey, kRosterKey, kArrivalKey});
    const std::shared_ptr<const Known> now = remember(reads[0]);
    const auto version = decode_entry<Version>(reads[1]);
    if (!version || version->format < kFirstFormatThatPledges) return;
    const Roster roster = decode_entry<Roster>(reads[2]).value_or(Roster{});
    if (roster.members.empty()) return;
    if (!wanted) wanted = fitting_quorum(now->pledge.asked(), roster, is_urgent, stop);
    const std::optional<Pledge> changed = *wanted == now->pledge.asked()
                                              ? complete(*now, revision_of(reads[3]), roster, stop)
                                              : turn_to(*wanted, now->pledge, roster, stop);
    if (!changed) return;
    const Outcome outcome = ledger.commit_or_throw({.conditions = {unchanged(kPledgeKey, reads[0])},
                                                    .puts = {{kPledgeKey, encode(*changed)}}});
    if (!outcome.committed()) {
      wanted.reset();
      continue;
    }
    awaits_consent_ = false;
    if (changed->next || (changed->kept.copies > 0 && !changed->is_noted)) continue;
    spdlog::info("the voters pledge that each change is on {} of {} other nodes",
                 changed->kept.copies, changed->kept.trustees.size());
  }
  forget();
}

Quorum PledgeKeeper::fitting_quorum(const Quorum& asked, const Roster& roster, bool is_urgent,
                                    const std::stop_token& stop) {
  std::vector<Address> voters;
  for (const Member& member : roster.members) voters.push_back(member.node);
  std::vector<NodeProfile> live = sample_live_nodes(parts_.ledger);
  if (live.size() == kSampledNodes) {
    if (!is_urgent && Clock::now() < read_all_after_ && can_bear(asked, live, voters)) return asked;
    live = read_live_profiles(parts_.ledger);
    read_all_after_ = after_rest({}, live.size() * kCollectionGapPerNode);
  }
  // A node that has crashed is replaced, and more may fail, before its lease ends.
  if (const Quorum listed = quorum_for(live, voters); listed.trustees.size() <= kFewTrustees) {
    std::vector<Peer> trustees;
    for (const NodeProfile& node : live) {
      if (listed.has(node)) trustees.push_back(peer_of(node));
    }
    for (const Peer& dead : call_roll(parts_.client, trustees, stop).dead) {
      std::erase_if(live, [&](const NodeProfile& node) { return node.id == dead.id; });
    }
  }
  return too_few_stay(live) ? asked : quorum_for(live, voters);
}

std::optional<Pledge> PledgeKeeper::turn_to(const Quorum& wanted, const Pledge& pledge,
                                            const Roster& roster, const std::stop_token& stop) {
  const Quorum& kept = pledge.kept;
  const Quorum eased = either(kept, wanted);
  if (!kept.follows_from(wanted)) {
    awaits_consent_ = true;
    const Notes notes = have_noted(eased, pledge, roster, stop);
    if (notes.serial > pledge.serial) return successor(notes.serial, kept, pledge.asked());
    if (kept.trustees.size() < kept.copies + count_unaware(parts_.ledger, kept, notes.takers)) {
      return std::nullopt;
    }
  }
  return successor(pledge.serial, eased, wanted);
}

std::optional<Pledge> PledgeKeeper::complete(const Known& now, Revision arrival,
                                             const Roster& roster, const std::stop_token& stop) {
  Pledge pledge = now.pledge;
  if (pledge.next && all_files_meet(now, stop)) {
    return successor(pledge.serial, *pledge.next, *pledge.next);
  }
  if (pledge.kept.copies == 0) return std::nullopt;
  // A higher serial number takes back the notes of an easing that has not come about.
  if (awaits_consent_ || arrival > now.revision) {
    return successor(pledge.serial, pledge.kept, pledge.asked());
  }
  if (pledge.is_noted) return std::nullopt;
  const Notes notes = have_noted(pledge.kept, pledge, roster, stop);
  if (notes.serial > pledge.serial) return successor(notes.serial, pledge.kept, pledge.asked());
  if (notes.takers.size() < pledge.kept.copies) return std::nullopt;
  pledge.is_noted = true;
  return pledge;
}

// It asks some trustees, and the roster's contacts, with whom a recovery begins. Only the trustees
// count as takers.
PledgeKeeper::Notes PledgeKeeper::have_noted(const Quorum& quorum, const Pledge& pledge,
                                             const Roster& roster,
                                             const std::stop_token& stop) const {
  std::vector<Peer> trustees;
  std::set<Address> nodes;
  for (const NodeProfile& node : read_live_profiles(parts_.ledger)) {
    const Peer peer = peer_of(node);
    if (pledge.kept.has(node)) trustees.push_back(peer);
    if (std::ranges::count(roster.contacts, peer.address) > 0) nodes.insert(peer.address);
  }
  for (const Member& member : roster.members) nodes.erase(member.node);
  trustees = store::in_random_order(std::move(trustees));
  for (const Peer& peer : trustees | std::views::take(kRosterContacts)) nodes.insert(peer.address);

  NotePledge request;
  request.note.era = roster.era;
  request.note.serial = pledge.serial;
  request.note.quorum = quorum;
  HttpBatch batch(parts_.client, stop);
  HttpBatch::Tag tag = 0;
  for (const Address& node : nodes) {
    batch.start(tag++, make_call(node, request, CallOptions().timeout));
  }
  Notes notes;
  const auto began = Clock::now();
  while (batch.in_flight() > 0 && (notes.takers.size() < pledge.kept.copies ||
                                   Clock::now() - began < store::kCourtesyTimeout)) {
    const auto finished = batch.next(store::kSilenceCheckInterval);
    if (!finished || !finished->result.ok()) continue;
    try {
      const NotePledge::Reply reply = read_reply<NotePledge>(finished->result);
      if (reply.era != roster.era) continue;
      notes.serial = std::max(notes.serial, reply.serial);
      if (pledge.kept.trustees.contains(reply.self)) notes.takers.insert(reply.self);
    } catch (const Corrupt& error) {
      spdlog::debug("a note of the pledge does not count: {}", error.what());
    }
  }
  return notes;
}

// It goes on where it left off, since a file that is named meanwhile meets the quorum.
bool PledgeKeeper::all_files_meet(const Known& now, const std::stop_token& stop) {
  if (restored_changes_are_due(parts_.ledger)) return false;
  if (std::exchange(checked_for_, now.revision) != now.revision) checked_until_.clear();
  const Quorum& quorum = now.pledge.asked();
  const std::string prefix = fmt::format("{}{}", job_keys::kBlobs, kArchiveName);
  for (const auto began = Clock::now(); Clock::now() - began < kArchivistsTurn;) {
    const Page page = parts_.ledger.read_page({prefix, checked_until_, kBlobsPerPage});
    std::vector<StoredBlob> files;
    for (const Entry& entry : page.entries) {
      const JobId name = job_keys::job_in(entry.key, job_keys::kBlobs);
      files.push_back(stored_blob(name, decode<BlobRecord>(entry.value)));
    }
    for (const StoredBlob& file : with_present_holders(parts_, std::move(files), stop)) {
      if (quorum.count_among(file.holders) < quorum.copies) return false;
    }
    if (!page.more) return true;
    checked_until_ = page.entries.back().key + '\0';
  }
  return false;
}

}  // namespace harrow::archive
