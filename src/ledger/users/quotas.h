// What each user may ask of the cluster, and the creation of a job within that.
// All throw Unavailable.
#pragma once

#include "ledger/jobs/lifecycle.h"
#include "ledger/tunables.h"
#include "ledger/users/tokens.h"

namespace harrow {

// The queue or a quota is full until some job ends. Clients wait for that.
class NoRoomYet : public Refused {
 public:
  using Refused::Refused;
};

struct Quota {
  Bytes upload_bytes = kDefaultUploadQuota;  // Of one submission: as sent, and as complex doubles.
  std::uint64_t jobs = kDefaultJobQuota;     // That have not ended.
};

std::string quota_key(const std::string& user);
// Rises with each change. It is at least the time in milliseconds, so that a change which is made
// after the ledger has gone back outranks the earlier ones that it has lost.
std::string quota_version_key(const std::string& user);
Quota quota_in(const std::optional<Entry>& entry);  // The default, if there is none.

Quota read_quota(Ledger& ledger, const std::string& user);
// Returns the quota afterwards. `change` may be called more than once, and has no effect if
// `call` has been served: see ledger/calls.h.
Quota change_quota(Ledger& ledger, const std::string& user,
                   const std::function<void(Quota&)>& change, const std::string& call = {});

std::size_t count_unfinished_jobs(Ledger& ledger);
std::size_t count_unfinished_jobs_of(Ledger& ledger, const std::string& user);

// The allocator holds every unfinished job in its memory, so their number has a limit. A user must
// leave as many places free as they hold, and one who holds none gets one even beyond it, up to
// twice the limit. The administrator, who is no `user`, may fill it. Nodes that plan at the same
// moment may each add one more. Throws NoRoomYet.
void require_room_in_queue(Ledger& ledger, std::size_t limit,
                           const std::optional<std::string>& user);

// Nothing if `user` has room for one more job, or else the job that `idempotency_key` has already
// made, which needs none. Throws Refused if neither.
std::optional<JobId> require_room_for_job(Ledger& ledger, const std::string& user,
                                          const std::string& idempotency_key);

// Likewise for its room on disks that take `capacity` of blobs: see storage.h.
std::optional<JobId> require_storage_for_job(Ledger& ledger, const NewJob& job, Bytes capacity);

// As create_job(), but only while the owner has room and `token` is not revoked, however many nodes
// try at once. Throws Refused without room, and returns nothing if the token has been revoked.
std::optional<JobId> create_users_job(Ledger& ledger, const NewJob& job, const TokenId& token,
                                      const Transaction& with = {}, Bytes capacity = UINT64_MAX);

}  // namespace harrow
