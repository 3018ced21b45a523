// The check of the token and of the ledger that every answer of ClientApi passes, at the moment
// when it is given.
//
// A recovery may replace the ledger under a request, by one that is empty until it has been
// restored. Each recovery begins a later era. So if the ledger is whole when a request arrives and
// when it is answered, and of the same era, all that was read for it is true.
#pragma once

#include "ledger/roster.h"
#include "node/api/callers.h"

namespace harrow {

// What the check of its answer needs to know of a request.
struct Admission {
  Caller caller;
  bool may_change = false;
  // For a request about jobs or users: the newest era that this node knew of when it arrived.
  std::optional<Era> era;
};

// Those that check_answer() reads.
std::vector<std::string> keys_of_answer(const Admission& admission);

// Throws a 401, or Unavailable, unless the request may now be answered with `status`.
void check_answer(const Admission& admission, int status, Ledger& ledger);

}  // namespace harrow
