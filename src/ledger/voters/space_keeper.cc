#include "ledger/voters/space_keeper.h"

#include <spdlog/spdlog.h>

#include "ledger/entries.h"
#include "ledger/tunables.h"
#include "ledger/users/ledger_share.h"
#include "ledger/voters/calls.h"

namespace harrow {

void require_room_in_ledger(Ledger& ledger) {
  const auto limit = decode_entry<Bytes>(ledger.get(kFullKey));
  if (!limit) return;
  throw Refused(
      "the cluster's records of its jobs have reached their limit of {}; delete finished jobs with "
      "`harrow delete`, and submit again three minutes later",
      format_bytes(*limit));
}

void SpaceKeeper::end_alarm(const MemberStatus& own, const Members& members) {
  spdlog::warn("etcd has run out of space, so the ledger's history is dropped");
  const auto attempt = [](auto step) {
    try {
      step();
    } catch (const Unavailable& error) {
      spdlog::info("making room in the ledger: {}", error.what());
    }
  };
  attempt([&] { own_.compact(own.revision); });
  for (const Member& member : members) {
    MemberClient client(context_.gateway, member.node);
    const auto status = client.probe().status;
    if (status && status->learner) {
      // etcd does not defragment a learner, whose file would raise the alarm again.
      attempt([&] { call(context_.peers, member.node, Condemn{member.id}, {kOrderTimeout}); });
    } else if (status && status->database_in_use <= kMostBytesToDefragment) {
      attempt([&] { client.defragment(); });
    }
  }
  own_.end_space_alarms();
}

void SpaceKeeper::note_fullness(const MemberStatus& own) {
  if (!limit_) {
    const std::optional<Bytes> quota = own_.quota();
    limit_ = quota ? std::min(kLedgerLimit, Bytes(*quota * kUsableShareOfQuota)) : kLedgerLimit;
  }
  const bool full = own.database_in_use >= *limit_;
  const Bytes share = share_of_ledger(own.database_in_use, *limit_);
  // A write of an earlier manager's may come late, so the note is checked now and then.
  if (noted_full_ == full && noted_share_ == share && Clock::now() < noted_at_ + kAuditInterval)
    return;
  noted_full_.reset();
  if (own_.entry(kFullKey).has_value() != full) {
    spdlog::warn("the ledger is {}", full ? "full, and takes no new jobs" : "no longer full");
    context_.ledger.commit_or_throw(full ? Transaction{.puts = {{kFullKey, encode(*limit_)}}}
                                         : Transaction{.deletes = {kFullKey}});
  }
  if (decode_entry<Bytes>(own_.entry(kLedgerShareKey)).value_or(0) != share) {
    context_.ledger.commit_or_throw(share ? Transaction{.puts = {{kLedgerShareKey, encode(share)}}}
                                          : Transaction{.deletes = {kLedgerShareKey}});
  }
  noted_full_ = full;
  noted_share_ = share;
  noted_at_ = Clock::now();
}

}  // namespace harrow
