// A client sends one request to node after node, and a node that was paused may serve its copy long
// afterwards. If a later request can undo its effect, as with a quota or a drain, that would undo
// the later one in turn. So all copies carry one random text, their call, and the transaction that
// serves one of them claims it for good. Submissions do the same: see ledger/jobs/keys.h.
//
// An empty call is never claimed.
#pragma once

#include <string>

#include "ledger/archive/keys.h"
#include "ledger/ledger.h"

namespace harrow {

bool was_served(Ledger& ledger, const std::string& call);

// `change`, but only if `call` has not been served, which it then has.
Transaction claiming(const std::string& call, Transaction change);

// The keys that calls have claimed, with their values. The first call's comes first.
using Claims = std::vector<std::pair<std::string, std::string>>;

// So many are archived with a subject: the first, and the latest.
inline constexpr std::size_t kArchivedClaims = 16;

// Has `change` list the claim that is its last put among those of `subject`, so that a recovery or
// a restore brings it back too. `listed` is that list's entry, as just read.
void archive_claim(const archive::Subject& subject, const std::optional<Entry>& listed,
                   Transaction& change);

// A refusal is final too, or a late copy would be judged afresh. This claims `call` for one and
// throws Refused, unless it has been served.
void refuse_unless_served(Ledger& ledger, const std::string& call, const std::string& reason);

// Throws Refused if another copy of `call` was.
void repeat_any_refusal(Ledger& ledger, const std::string& call);

}  // namespace harrow
