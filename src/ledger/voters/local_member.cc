#include "ledger/voters/local_member.h"

#include <spdlog/spdlog.h>

#include "ledger/tunables.h"

namespace harrow {
namespace {

using Mode = EtcdLaunch::Mode;

Path era_file(const Path& folder) {
  return folder / "era";
}

// etcd syncs its files, but not the names of the folders above them.
void create_folder_durably(const Path& folder) {
  const Path parent = std::filesystem::absolute(folder).parent_path();
  if (!std::filesystem::exists(parent)) create_folder_durably(parent);
  std::filesystem::create_directory(folder);
  std::filesystem::permissions(folder, std::filesystem::perms::owner_all);
  sync_folder(parent);
}

}  // namespace

LocalMember::LocalMember(LocalMemberConfig config, Gateway& gateway, RosterKeeper& rosters)
    : config_(std::move(config)),
      gateway_(gateway),
      rosters_(rosters),
      occupied_(std::filesystem::exists(etcd_data_in(config_.folder))) {}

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

void LocalMember::start(const StartMember& order) {
  std::lock_guard lock(mutex_);
  if (order.ballot != ballot_) {
    throw Unavailable("the node at {} has restarted or had another order since",
                      config_.node.text());
  }
  ballot_ = {random_word()};
  stop();
  if (order.roster) rosters_.hear(*order.roster);
  if (order.mode == Mode::kFound || order.mode == Mode::kJoin) discard();
  if (order.mode == Mode::kAlone) commit_whole_log(etcd_data_in(config_.folder));
  if (order.mode != Mode::kResume) {
    create_folder_durably(etcd_data_in(config_.folder) / "member");
    write_file_durably(era_file(config_.folder), encode(order.era));
  }
  // This stays set if the disk is full, so that another node is chosen next time.
  failed_at_ = Clock::now();
  const EtcdLaunch launch{order.mode, config_.folder, config_.node, order.members};
  launcher_.run(
      [&] { exchange_process(std::make_unique<EtcdProcess>(launch, gateway_.credentials())); });
  failed_at_.reset();
  spdlog::info("started etcd as process {}", process_->pid());
  era_ = order.era;
  occupied_ = true;
  on_trial_ = order.mode == Mode::kResume;
  leaderless_since_ = Clock::now();
  started_.notify_all();
}

std::optional<Serving> LocalMember::observe() {
  std::unique_lock lock(mutex_);
  notice_exit();
  if (!process_) return std::nullopt;
  process_->trim_log();
  const Ballot ballot = ballot_;
  lock.unlock();
  const auto status = MemberClient(gateway_, config_.node).probe().status;
  lock.lock();
  if (ballot != ballot_ || !process_) return std::nullopt;
  if (!status || !status->has_leader()) {
    if (!leaderless_since_) leaderless_since_ = Clock::now();
    return std::nullopt;
  }
  leaderless_since_.reset();
  disk_.reset();
  on_trial_ = false;
  return Serving{*status, era_, process_->pid()};
}

void LocalMember::condemn() {
  std::lock_guard lock(mutex_);
  stop();
  failed_at_ = Clock::now();
}

std::optional<pid_t> LocalMember::running() const {
  std::lock_guard lock(process_mutex_);
  return process_ && process_->running() ? std::optional(process_->pid()) : std::nullopt;
}

void LocalMember::abandon(pid_t pid) {
  std::lock_guard lock(process_mutex_);
  if (!process_ || process_->pid() != pid) return;
  hung_at_ = Clock::now();
  process_->kill();
}

void LocalMember::vacate(Ballot ballot) {
  std::lock_guard lock(mutex_);
  if (ballot != ballot_ || !occupied_) return;
  spdlog::info("this node is no longer a voter");
  stop();
  discard();
}

bool LocalMember::occupied(Seconds time, std::stop_token stop) {
  std::unique_lock lock(mutex_);
  return started_.wait_for(lock, stop, time, [this] { return occupied_; });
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
  }
  report.era = era_;
  report.roster = rosters_.get();
  return report;
}

VoterReport::State LocalMember::state() const {
  if (!process_) return VoterReport::State::kStopped;
  if (!leaderless_since_) return VoterReport::State::kServing;
  return Clock::now() < *leaderless_since_ + kElectionAllowance ? VoterReport::State::kElecting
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

void LocalMember::read_disk() {
  try {
    disk_ = {summarize_log(etcd_data_in(config_.folder))};
    if (disk_->log) era_ = decode<Era>(read_file(era_file(config_.folder)));
  } catch (const Error& error) {
    spdlog::warn("this node's copy of the ledger cannot be used: {}", error.what());
    disk_ = {.unreadable = true};
  }
}

void LocalMember::notice_exit() {
  if (!process_ || process_->running()) return;
  spdlog::warn("etcd has ended {}; see {}", process_->ending(),
               (config_.folder / "etcd.log").string());
  if (on_trial_ && !hung_lately()) failed_at_ = Clock::now();
  stop();
}

void LocalMember::stop() {
  exchange_process(nullptr);
  disk_.reset();
}

void LocalMember::discard() {
  // Renamed first, so that a crash cannot leave half of it to pass for a log.
  const Path data = etcd_data_in(config_.folder);
  const Path discarded = config_.folder / "discarded";
  std::filesystem::remove_all(discarded);
  if (std::filesystem::exists(data)) std::filesystem::rename(data, discarded);
  std::filesystem::remove_all(discarded);
  occupied_ = false;
  failed_at_.reset();
}

}  // namespace harrow
