// etcd's calls about keys and leases, as Protocol Buffers. Readers throw Unavailable on what they
// cannot understand, since another member may do better.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "ledger/ledger.h"

namespace harrow::etcd {

inline constexpr char kTransactionCall[] = "/etcdserverpb.KV/Txn";
inline constexpr char kRangeCall[] = "/etcdserverpb.KV/Range";
inline constexpr char kWatchCall[] = "/etcdserverpb.Watch/Watch";
inline constexpr char kGrantCall[] = "/etcdserverpb.Lease/LeaseGrant";
inline constexpr char kRenewalCall[] = "/etcdserverpb.Lease/LeaseKeepAlive";
inline constexpr char kRevocationCall[] = "/etcdserverpb.Lease/LeaseRevoke";

// A transaction with a token writes its receipt here, whether or not its conditions hold. So the
// key's history shows which transaction each revision was, and how a member judged it.
inline constexpr char kReceiptKey[] = "ledger/receipt";
std::string receipt(const std::string& token, Verdict verdict);

// Its reads are of the past if `read_at` is given.
std::string transaction_request(const Transaction& transaction, Revision read_at = 0,
                                const std::string& token = "");
// The member answers from its own copy, and does not ask a quorum whether that is the latest.
std::string local_reads_request(const std::vector<std::string>& keys, Revision read_at = 0);
Outcome read_outcome(std::string_view reply, std::size_t reads);

std::string page_request(const PageRequest& request);
// A page of that one key. If `local`, it is from the member's own copy, however stale.
std::string key_request(const std::string& key, bool local, Revision read_at = 0);
Page read_page(std::string_view reply);

std::string watch_request(const std::string& prefix, Revision after);
// Nothing if the message ends the watch. Changes up to `after` are left out: a member that has
// been sent a snapshot may tell them again.
std::optional<std::vector<Change>> read_changes(std::string_view message, Revision after);

std::string grant_request(std::chrono::seconds lifetime);
LeaseId read_grant(std::string_view reply);
// To renew or revoke it.
std::string lease_request(LeaseId lease);
bool read_renewal(std::string_view reply);

// The id of the ledger that has answered. Zero if the reply does not say.
std::uint64_t read_cluster(std::string_view reply);

}  // namespace harrow::etcd
