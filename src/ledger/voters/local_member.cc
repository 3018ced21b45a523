#include "ledger/voters/local_member.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/rest.h"
#include "ledger/archive/salvage.h"
#include "ledger/durable_ledger.h"
#include "ledger/etcd/etcd_ledger.h"
#include "ledger/jobs/blobs.h"
#include "ledger/tunables.h"
#include "ledger/voters/membership_rules.h"
#include "ledger/voters/restart_rules.h"

namespace harrow {
namespace {

using Mode = EtcdLaunch::Mode;

// Throws Unavailable at a record that fails its checksum, or if etcd fails on its database.
void check_records(MemberClient member) {
  const auto deadline = Clock::now() + kRecoveryCheckTime;
  PageRequest request{.limit = kRecordsPerCheck};
  while (Clock::now() < deadline) {
    const Page page = member.read_page(request, kDiskOrderTimeout);
    if (!page.more || page.entries.empty()) return;
    request.from = page.entries.back().key + '\0';
  }
}

// No order from before the recovery can arrive, and one against the survivor would take it from
// four voters back to three. So the last removal is forgotten.
void mark_as_growing(Gateway& gateway, const Address& node, const std::optional<MemberStatus>& own,
                     bool has_archive, const std::vector<std::string>& doubtful, bool salvages) {
  if (own && own->out_of_space) {
    MemberClient member(gateway, node);
    member.defragment();
    member.end_space_alarms();
  }
  Transaction mark{.puts = {{kGrowingKey, encode<std::uint32_t>(1)}}, .deletes = {kRemovalKey}};
  mark.deletes.insert(mark.deletes.end(), doubtful.begin(), doubtful.end());
  if (has_archive) mark.puts.push_back({kRestoringKey, ""});
  if (salvages) mark.puts.push_back(salvage_mark(archive::Doubt::kLogs, archive::kTooFewLogs));
  // A slow write must not condemn the disk.
  for (const auto deadline = Clock::now() + kRecoveryCheckTime;; rest(kRetryInterval, {})) {
    const Outcome outcome = EtcdLedger(gateway, {node}).commit(mark);
    if (outcome.committed()) return;
    if (Clock::now() >= deadline) throw Unavailable("it takes no write: {}", outcome.reason);
  }
}

}  // namespace

bool is_shortage(const std::exception& error) {
  const auto names = [&](int code) {
    return std::string_view(error.what()).find(std::generic_category().message(code)) !=
           std::string_view::npos;
  };
  return dynamic_cast<const std::bad_alloc*>(&error) ||
         std::ranges::any_of(std::array{EMFILE, ENFILE, ENOMEM}, names);
}

LocalMember::LocalMember(LocalMemberConfig config, Gateway& gateway, RosterKeeper& rosters)
    : config_(std::move(config)),
      folder_(config_.folder),
      birthmark_(config_.folder.parent_path(), folder_.data_without_trial()),
      gateway_(gateway),
      rosters_(rosters),
      occupied_(folder_.has_data()) {}

void LocalMember::adopt_folder_if_vacant() {
  std::lock_guard lock(mutex_);
  if (!occupied_) birthmark_.adopt();
}

VoterReport LocalMember::report() {
  std::lock_guard lock(mutex_);
  return make_report();
}

VoterReport LocalMember::freeze(Ballot ballot) {
  std::lock_guard lock(mutex_);
  notice_exit();
  stop();
  ballot_ = ballot;
  return make_report();
}

LogPiece LocalMember::read_log(const ReadLog& order) {
  std::lock_guard lock(mutex_);
  check_ballot(order.ballot);
  if (!batch_ || batch_->after != order.after) {
    const LogEntries found = read_entries(folder_.data(), order.after, kLogBatch);
    batch_ = {found.after, found.after + found.entries.size(), encode(found)};
  }
  const std::string& whole = batch_->encoded;
  return {.offset = order.offset,
          .bytes = whole.substr(std::min<Bytes>(order.offset, whole.size()), kLogPiece),
          .last = order.offset + kLogPiece >= whole.size(),
          .through = batch_->through};
}

VoterReport LocalMember::extend_log(const ExtendLog& order) {
  std::lock_guard lock(mutex_);
  check_ballot(order.ballot);
  // A piece that comes late or twice spoils the checksum of the whole.
  pieces_.resize(std::min<Bytes>(order.piece.offset, pieces_.size()));
  pieces_ += order.piece.bytes;
  if (order.piece.last && !process_) {
    disk_.reset();
    append_entries(folder_.data(), decode<LogEntries>(std::exchange(pieces_, {})));
  }
  return make_report();
}

VoterReport LocalMember::close_log(const CloseLog& order) {
  std::lock_guard lock(mutex_);
  check_ballot(order.ballot);
  stop();
  append_and_commit(folder_.data(), order.entry.position, order.entry.updates);
  return make_report();
}

VoterReport LocalMember::renew_log(const RenewLog& order) {
  std::lock_guard lock(mutex_);
  check_ballot(order.ballot);
  stop();
  // Otherwise a disk on which etcd never starts would fill up with copies.
  renewed_ ? folder_.discard() : folder_.set_aside();
  renewed_ = true;
  birthmark_.adopt();
  folder_.begin_era(order.era);
  create_empty_log(folder_.data(), order.owner, order.cluster);
  occupied_ = true;
  failed_at_.reset();
  return make_report();
}

void LocalMember::claim_era(const ClaimEra& order) {
  std::lock_guard lock(mutex_);
  check_ballot(order.ballot);
  claimed_era_ = std::max(claimed_era_, order.era);
  try {
    folder_.claim_era(claimed_era_);
  } catch (const std::exception& error) {
    // One full disk must not prevent a recovery from another.
    spdlog::warn("the recovery's era is kept in memory only: {}", error.what());
  }
}

void LocalMember::start(const StartMember& order) {
  std::lock_guard lock(mutex_);
  check_ballot(order.ballot);
  ballot_ = {random_word()};
  if (order.mode == Mode::kJoin) give_up_data(order.roster.value(), Purpose::kJoining);
  const std::optional<LogSummary> log =
      order.mode == Mode::kResume ? make_report().log : std::nullopt;
  if (order.mode == Mode::kResume && !log) {
    throw Unavailable("the node at {} no longer has its log", config_.node.text());
  }
  // A convener of format 8 does not know of copies.
  if (order.mode == Mode::kResume && birthmark_.is_copy() && !order.whole_copy) {
    throw Unavailable("the node at {} has only a copy of its log", config_.node.text());
  }
  stop();
  if (order.mode == Mode::kFound) folder_.discard();
  // This stays set if the disk is full, so that another node is chosen next time.
  failed_at_ = Clock::now();
  try {
    if (order.mode == Mode::kAlone) begin_recovery(order);
    if (order.mode != Mode::kResume) folder_.begin_era(order.era);
    if (log) {
      const LogMarks& marks = order.marks;
      raise_marks(folder_.data(), marks.term, log->end == marks.newest ? marks.committed : 0);
    }
    launch(order.mode, order.members);
  } catch (const std::exception&) {
    stop();
    throw;
  }
  failed_at_.reset();
  era_ = order.era;
  if (order.mode == Mode::kJoin) joined_ = order.roster;
  occupied_ = true;
  on_trial_ = order.mode == Mode::kResume;
  started_.notify_all();
}

std::optional<Serving> LocalMember::observe() {
  std::unique_lock lock(mutex_);
  notice_exit();
  if (!process_) return std::nullopt;
  process_->trim_log();
  const Ballot ballot = ballot_;
  const Era era = era_;
  const std::shared_ptr<Gateway> trial = trial_gateway_;
  lock.unlock();
  if (trial) {
    judge_recovery(ballot, *trial);
    return std::nullopt;
  }
  const auto status = MemberClient(gateway_, config_.node).probe().status;
  const bool has_leader = status && status->has_leader();
  // Known before the read, so a ledger that has written it must show it, or a later one.
  const std::optional<Roster> known = rosters_.get();
  const auto own = has_leader && !status->learner ? confirm_quorum(era) : std::nullopt;
  const bool confirmed = own.has_value();
  lock.lock();
  if (ballot != ballot_ || !process_) return std::nullopt;
  if (known && ((own ? known->supersedes(*own) : known->era > era) ||
                (joined_ && joined_in_vain(config_.node, *joined_, *known)))) {
    spdlog::warn("this node's member is stopped, since the ledger at {} has superseded its own",
                 known->leader.text());
    stop();
    return std::nullopt;
  }
  confirmed_at_ = confirmed ? std::optional(Clock::now()) : std::nullopt;
  if (!has_leader) {
    if (!leaderless_since_) leaderless_since_ = Clock::now();
    return std::nullopt;
  }
  leaderless_since_.reset();
  allowance_ = config_.election_allowance;
  disk_.reset();
  on_trial_ = renewed_ = false;
  birthmark_.adopt();
  learner_ = status->learner;
  return Serving{*status, era_, process_->pid(), confirmed};
}

// Reading the roster also keeps it fresh on the disks from which the ledger would restart.
std::optional<Roster> LocalMember::confirm_quorum(Era era) {
  try {
    const auto entry = MemberClient(gateway_, config_.node).entry(kRosterKey);
    if (!entry) return Roster{.era = era};
    const auto roster = decode<Roster>(entry->value);
    rosters_.hear(roster);
    return roster.era < era ? Roster{.era = era} : roster;
  } catch (const Error& error) {
    spdlog::debug("no quorum confirms this node's member: {}", error.what());
    return std::nullopt;
  }
}

void LocalMember::pass_on_commit(const LogSummary& log) {
  std::unique_lock lock(mutex_);
  if (!process_ || !leaderless_since_ || recovering_) return;
  // Each time puts off its election, and its disk does not show that it has heard.
  if (told_commit_at_ && Clock::now() < *told_commit_at_ + kCommitReminder) return;
  told_commit_at_ = Clock::now();
  disk_.reset();  // If its term has risen it takes no notice, and the next try should know.
  lock.unlock();
  const auto is_other = [&](const Member& member) { return member.id != log.owner; };
  const auto sender = std::ranges::find_if(log.latest, is_other);
  if (sender == log.latest.end()) return;
  MemberClient(gateway_, config_.node)
      .tell_committed({.id = log.owner, .cluster = log.cluster, .term = log.term}, sender->id,
                      log.last_change);
}

void LocalMember::launch(Mode mode, const Members& members) {
  const EtcdLaunch launch{mode, config_.folder, config_.node, members};
  const Credentials& credentials = (trial_gateway_ ? *trial_gateway_ : gateway_).credentials();
  launcher_.run([&] { exchange_process(std::make_unique<EtcdProcess>(launch, credentials)); });
  spdlog::info("started etcd as process {}", process_->pid());
  leaderless_since_ = Clock::now();
}

// etcd changes the data beyond return, so it is tried on a copy. That may be thrown away, so it has
// credentials of its own, and nobody else can write to it.
void LocalMember::begin_recovery(const StartMember& order) {
  recovering_ = true;
  salvages_ = !order.has_all_changes;
  trial_gateway_ = std::make_shared<Gateway>(ledger_credentials(random_hex(32), config_.node.ip));
  if (order.anew_for) {
    folder_.set_aside();
    folder_.begin_trial_anew();
    folder_.begin_era(order.era);
    const Member owner{.id = {random_word()}, .node = config_.node, .tag = random_word()};
    return create_lone_log(folder_.data(), owner, *order.anew_for);
  }
  folder_.begin_trial();
  if (has_moved(config_.node, summarize_log(folder_.data()).value())) {
    move_owner(folder_.data(), config_.node);
  }
  commit_whole_log(folder_.data());
}

void LocalMember::judge_recovery(Ballot ballot, Gateway& trial) {
  MemberClient member(trial, config_.node);
  const auto status = member.probe().status;
  std::unique_lock lock(mutex_);
  // A disk that has failed before is tried again only when there is no better one.
  const bool strict = !failed_recovery_;
  const bool salvages = salvages_;
  const bool overdue = state() == VoterReport::State::kStuck;
  lock.unlock();
  if (!(status && status->leads()) && !overdue) return;
  std::optional<Members> members;
  try {
    member.entry(kRosterKey);
    // First, since the marks end with their leases.
    EtcdLedger ledger(trial, {config_.node});
    const std::vector<std::string> doubtful = records_of_jobs_being_accepted(ledger);
    if (strict) check_records(member);
    mark_as_growing(trial, config_.node, status, config_.has_archive, doubtful, salvages);
    members = member.members();
  } catch (const Error& error) {
    spdlog::error("the ledger cannot be recovered from this disk: {}", error.what());
  }
  lock.lock();
  if (ballot != ballot_ || !recovering_) return;
  if (!members) {
    failed_recovery_ = true;
    return stop();
  }
  folder_.end_trial();
  birthmark_.adopt();
  recovering_ = false;
  failed_recovery_ = false;
  // The last roster may not name this node, and then it would never find its own member.
  rosters_.hear({.era = era_, .members = *members, .leader = config_.node});
  stop();
  launch(Mode::kResume, {});
}

void LocalMember::condemn() {
  std::lock_guard lock(mutex_);
  stop();
  failed_at_ = Clock::now();
}

std::optional<pid_t> LocalMember::running() const {
  std::lock_guard lock(process_mutex_);
  const bool runs = process_ && process_->running() && !recovering_;
  return runs ? std::optional(process_->pid()) : std::nullopt;
}

void LocalMember::abandon(pid_t pid) {
  std::lock_guard lock(process_mutex_);
  if (!process_ || process_->pid() != pid) return;
  hung_at_ = Clock::now();
  process_->kill();
}

void LocalMember::vacate(Ballot ballot, const Roster& roster) {
  std::lock_guard lock(mutex_);
  if (ballot != ballot_ || !occupied_) return;
  give_up_data(roster, Purpose::kRetiring);
  spdlog::info("this node is no longer a voter");
}

bool LocalMember::occupied(Seconds time, std::stop_token stop) {
  std::unique_lock lock(mutex_);
  return started_.wait_for(lock, stop, time, [this] { return occupied_; });
}

void LocalMember::check_ballot(Ballot ballot) const {
  if (ballot == ballot_) return;
  throw Unavailable("the node at {} has restarted or had another order since", config_.node.text());
}

void LocalMember::give_up_data(const Roster& roster, Purpose purpose) {
  if (const auto newest = rosters_.get(); newest && newest->supersedes(roster)) {
    throw Unavailable("the node at {} knows that the ledger at {} has superseded the one at {}",
                      config_.node.text(), newest->leader.text(), roster.leader.text());
  }
  if (recovering_) stop();
  read_disk();
  const std::optional<LogSummary> log = disk_->log;
  const bool may_heal = disk_->may_heal;
  const bool known =
      log && era_ == roster.era &&
      MemberClient(gateway_, roster.leader).entry(member_key(log->owner)).has_value();
  const Disposal disposal = purpose == Purpose::kJoining
                                ? disposal_on_joining(config_.node, log, era_, roster, known)
                                : disposal_of(log, era_, roster, known);
  if (disposal == Disposal::kKeep) {
    throw Unavailable(
        "the node at {} keeps its copy of the ledger, which the ledger at {} has not superseded; "
        "if "
        "this lasts, that one is another history: see docs/operations.md",
        config_.node.text(), roster.leader.text());
  }
  // The roster stays on this disk, as proof that the log was obsolete.
  rosters_.hear(roster);
  stop();
  disposal == Disposal::kSetAside || may_heal ? folder_.set_aside() : folder_.discard();
  birthmark_.adopt();
  occupied_ = failed_recovery_ = false;
  failed_at_.reset();
}

VoterReport LocalMember::make_report() {
  notice_exit();
  VoterReport report{
      .ballot = ballot_, .state = state(), .hung = hung_lately(), .may_found = config_.may_found};
  if (report.state != VoterReport::State::kServing) {
    if (!disk_) read_disk();
    report.log = disk_->log;
    report.damaged =
        disk_->unreadable || (failed_at_ && Clock::now() < *failed_at_ + kExclusionTime);
    // A running member may have been writing.
    if (disk_->may_heal || (process_ && disk_->unreadable)) disk_.reset();
  }
  report.era = era_;
  report.roster = rosters_.get();
  report.failed_recovery = failed_recovery_;
  report.claimed_era = claimed_era_;
  report.copied = birthmark_.is_copy();
  return report;
}

VoterReport::State LocalMember::state() const {
  if (!process_) return VoterReport::State::kStopped;
  if (confirmed_at_ && Clock::now() < *confirmed_at_ + kProofLifetime) {
    return VoterReport::State::kServing;
  }
  if (!leaderless_since_) {
    return learner_ ? VoterReport::State::kLearning : VoterReport::State::kFollowing;
  }
  return Clock::now() < *leaderless_since_ + allowance_ ? VoterReport::State::kElecting
                                                        : VoterReport::State::kStuck;
}

bool LocalMember::hung_lately() const {
  std::lock_guard lock(process_mutex_);
  return hung_at_ && Clock::now() < *hung_at_ + kExclusionTime;
}

std::unique_ptr<EtcdProcess> LocalMember::exchange_process(std::unique_ptr<EtcdProcess> next) {
  std::lock_guard lock(process_mutex_);
  return std::exchange(process_, std::move(next));
}

// A restart that took a sound disk for a bad one would have three of those, and might miss the only
// log with a write. So until a failure is known to last, this node gives no account of its disk.
void LocalMember::read_disk() {
  disk_.reset();
  try {
    if (!recovering_) folder_.undo_trial();
    // The era comes first: it decides what becomes of a log that cannot be read.
    const std::optional<Era> era = folder_.era();
    era_ = era.value_or(era_);
    const std::optional<LogSummary> log = summarize_log(folder_.data());
    if (log && !era) throw Corrupt("its era is not recorded");
    disk_ = {log};
    failed_reads_.reset();
  } catch (const std::exception& error) {
    const bool may_heal = !dynamic_cast<const Corrupt*>(&error);
    if (may_heal && !keeps_failing(error)) {
      throw Unavailable("this node's copy of the ledger cannot be read just now: {}", error.what());
    }
    spdlog::warn("this node's copy of the ledger cannot be used: {}", error.what());
    disk_ = {.unreadable = true, .may_heal = may_heal};
  }
}

bool LocalMember::keeps_failing(const std::exception& error) {
  if (is_shortage(error)) return false;
  const auto now = Clock::now();
  const Seconds allowance = config_.unreadable_allowance;
  if (!failed_reads_ || now > failed_reads_->last + kExclusionTime + allowance) {
    failed_reads_ = {.first = now};
  }
  failed_reads_->last = now;
  return now >= failed_reads_->first + allowance;
}

void LocalMember::notice_exit() {
  if (!process_ || process_->running()) return;
  spdlog::warn("etcd has ended {}; see {}", process_->ending(),
               (config_.folder / "etcd.log").string());
  if (on_trial_ && !hung_lately()) failed_at_ = Clock::now();
  if (recovering_) failed_recovery_ = true;
  stop();
}

void LocalMember::stop() {
  if (state() == VoterReport::State::kStuck) {
    allowance_ = std::min(2 * allowance_, kLongestElectionAllowance);
  }
  exchange_process(nullptr);
  disk_.reset();
  confirmed_at_.reset();
  joined_.reset();
  pieces_ = {};
  batch_.reset();
  trial_gateway_.reset();
  if (recovering_.exchange(false)) read_disk();
}

}  // namespace harrow
