#include "ledger/voters/folder_scrub.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/rest.h"
#include "ledger/etcd/database_tree.h"
#include "ledger/etcd/wal.h"
#include "ledger/tunables.h"
#include "ledger/voters/local_member.h"

namespace harrow {
namespace {

constexpr Bytes kPage = 4096;  // Direct reads must be of whole ones.

struct alignas(kPage) Chunk {
  std::array<std::byte, 16 * kPage> bytes;
};

void drop_cached_pages(const std::vector<Path>& files) {
  for (const Path& path : files) {
    ::posix_fadvise(File::open(path).descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

}  // namespace

// A direct read first writes back what is dirty, so only a write in between makes a sound disk
// differ. That shows as a change of the cache.
void compare_disk_with_cache(const Path& file, std::stop_token stop) {
  const File cached = File::open(file), direct = File::open(file);
  if (::fcntl(direct.descriptor(), F_SETFL, O_DIRECT) != 0) return;  // As on a tmpfs.
  const auto chunk = std::make_unique<Chunk>();
  const Bytes size = cached.size() / kPage * kPage;
  for (Bytes offset = 0; offset < size && !stop.stop_requested(); offset += sizeof(Chunk)) {
    const auto bytes = std::span(chunk->bytes).first(std::min<Bytes>(sizeof(Chunk), size - offset));
    const auto read = [&](const File& from) {
      from.read(offset, bytes);
      return checksum(bytes);
    };
    const Checksum before = read(cached);
    if (read(direct) != before && read(cached) == before) {
      throw Corrupt("the disk has changed {} after byte {}", file.string(), offset);
    }
  }
}

FolderScrub::FolderScrub(const LedgerContext& context, LocalMember& local_member,
                         std::atomic<MemberId>& rotten)
    : context_(context),
      local_member_(local_member),
      rotten_(rotten),
      thread_([this](std::stop_token stop) { run(stop); }) {}

void FolderScrub::run(std::stop_token stop) {
  for (Seconds pause = kFolderScrubRepeat; rest(pause, stop);) {
    try {
      pause = make_round(stop);
    } catch (const std::exception& error) {
      spdlog::debug("scrubbing the ledger's files: {}", error.what());
      pause = kFolderScrubInterval;
    }
  }
  ended_ = true;
}

bool FolderScrub::wind_down() {
  thread_.request_stop();
  return ended_;
}

// etcd writes, renames and removes files meanwhile. That may spoil a reading, but not the next one
// in the same place.
Seconds FolderScrub::make_round(std::stop_token stop) {
  const auto status = MemberClient(context_.gateway, context_.node).probe().status;
  if (!status || status->learner || status->id == rotten_) return kFolderScrubRepeat;
  if (std::exchange(member_, status->id) != status->id) {
    applied_ = 0;
    fault_.clear();
  }
  local_member_.renew_birthmark();
  const auto began = Clock::now();
  const std::string earlier = std::exchange(fault_, find_fault(stop));
  if (fault_.empty()) {
    applied_ = status->applied;
    return std::max<Seconds>(kFolderScrubInterval, kFolderScrubRests * (Clock::now() - began));
  }
  if (fault_ == earlier && !stop.stop_requested()) {
    spdlog::error(
        "this node's copy of the ledger would not survive a restart, and will be replaced: {}",
        fault_);
    rotten_ = member_;
    if (const auto roster = context_.rosters.get()) {
      call_all(context_.peers, std::vector{roster->leader}, AskAudit{}, {kProbeTimeout, stop});
    }
  }
  return kFolderScrubRepeat;
}

std::string FolderScrub::find_fault(std::stop_token stop) const try {
  const MemberFolder folder(local_member_.folder());
  const Path member = folder.data() / "member";
  drop_cached_pages({folder.era_file()});
  drop_cached_pages(files_in(member / "wal", ".wal"));
  drop_cached_pages(files_in(member / "snap", ".snap"));
  if (!folder.era()) return "its era is not recorded";
  const std::optional<LogSummary> log = summarize_log(folder.data());
  if (!log || log->owner != member_) return "its log is gone";
  // A sector of zeros reads as the end. What was applied a round ago has long been written.
  if (log->end.index < applied_) return fmt::format("its log ends at entry {}", log->end.index);
  compare_disk_with_cache(member / "snap" / "db", stop);
  const auto page = find_damaged_page(member / "snap" / "db", stop);
  return page ? fmt::format("page {} of its database is damaged", *page) : "";
} catch (const std::exception& error) {
  if (is_shortage(error)) throw;
  return error.what();
}

}  // namespace harrow
