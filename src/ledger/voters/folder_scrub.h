// Reads a running member's files from the disk, as a restart of the ledger would have to. etcd
// reads its log only when it starts, and its database through the page cache. So without this, rot
// would add up unseen on disk after disk, and the next power cut would find more than two bad ones.
//
// It only reports. The membership manager replaces such members, one at a time.
#pragma once

#include <atomic>
#include <thread>

#include "ledger/context.h"
#include "ledger/voters/local_member.h"

namespace harrow {

// Throws Corrupt if the disk has other bytes than the page cache, and Unavailable if it fails. For
// a file whose pages cannot be dropped because etcd has mapped them. It may be written meanwhile.
void compare_disk_with_cache(const Path& file, std::stop_token stop = {});

class FolderScrub {
 public:
  // `rotten` is set to a member whose files have failed. Each round also renews the birthmark,
  // since this thread alone can afford to wait for the disk.
  FolderScrub(const LedgerContext& context, LocalMember& local_member,
              std::atomic<MemberId>& rotten);

  // Asks it to end, and returns whether it has. Until then the destructor would wait for the disk.
  bool wind_down();

 private:
  void run(std::stop_token stop);
  // Returns the time until the next is due.
  Seconds make_round(std::stop_token stop);
  std::string find_fault(std::stop_token stop) const;

  const LedgerContext& context_;
  LocalMember& local_member_;
  std::atomic<MemberId>& rotten_;
  // As of the last round.
  MemberId member_;
  LogIndex applied_ = 0;
  std::string fault_;
  std::atomic<bool> ended_ = false;
  std::jthread thread_;
};

}  // namespace harrow
