// The JSON that etcd's gateway speaks about keys and leases. Readers throw Unavailable on what they
// cannot understand, since another member may do better.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "ledger/ledger.h"

namespace harrow::etcd {

// A transaction with a token writes its receipt here, whether or not its conditions hold. So the
// key's history shows which transaction each revision was, and how a member judged it.
inline constexpr char kReceiptKey[] = "ledger/receipt";
std::string receipt(const std::string& token, Verdict verdict);

// Its reads are of the past if `read_at` is given.
std::string transaction_request(const Transaction& transaction, Revision read_at = 0,
                                const std::string& token = "");
// The member answers from its own copy, and does not ask a quorum whether that is the latest.
std::string local_reads_request(const std::vector<std::string>& keys);
Outcome read_outcome(std::string_view reply, std::size_t reads);

std::string page_request(const PageRequest& request);
// A page of that one key. If `local`, it is from the member's own copy, however stale.
std::string key_request(const std::string& key, bool local);
Page read_page(std::string_view reply);

std::string watch_request(const std::string& prefix, Revision after);
// Nothing if the line ends the watch.
std::optional<std::vector<Change>> read_changes(std::string_view line);

std::string grant_request(std::chrono::seconds lifetime);
LeaseId read_grant(std::string_view reply);
bool read_renewal(std::string_view reply);

// For a lease or a member.
template <typename Tag, typename Number>
std::string id_request(Id<Tag, Number> id) {
  return fmt::format(R"({{"ID":"{}"}})", id);
}

// The sentence in an error reply.
// The id of the ledger that has answered, from the header with which a reply begins. Zero if it has
// none.
std::uint64_t read_cluster(std::string_view reply);

std::string read_error(std::string_view reply);

}  // namespace harrow::etcd
