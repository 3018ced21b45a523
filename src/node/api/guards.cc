#include "node/api/guards.h"

#include "ledger/durable_ledger.h"
#include "ledger/entries.h"

namespace harrow {

std::vector<std::string> keys_of_answer(const Admission& admission) {
  std::vector<std::string> keys;
  if (admission.era) keys = {kRestoringKey, kRosterKey};
  if (!admission.caller.administrator) keys.push_back(token_key({admission.caller.token_id}));
  return keys;
}

void check_answer(const Admission& admission, int status, Ledger& ledger) {
  const bool only_asks_to_try_again = status == 429 || status == 503;
  const std::vector<std::string> keys = keys_of_answer(admission);
  if (only_asks_to_try_again || keys.empty()) return;
  const Reads reads = ledger.get_all(keys);
  if (admission.era) {
    if (reads[0]) throw Unavailable("{}", kRestoringNotice);
    if (decode_entry<Roster>(reads[1]).value_or(Roster{}).era > *admission.era) {
      throw Unavailable("the ledger was recovered while this request was served; try again");
    }
  }
  if (admission.caller.administrator) return;
  const std::optional<TokenRecord> token = decode_entry<TokenRecord>(reads.back());
  if (token && !token->revoked_at) {
    if (status == 401) throw Unavailable("the token has only just been restored; try again");
    return;
  }
  // A 401 would say that nothing was changed.
  if (admission.may_change && status == 200) {
    throw Unavailable("the token was revoked while this request was served");
  }
  throw invalid_token();
}

}  // namespace harrow
