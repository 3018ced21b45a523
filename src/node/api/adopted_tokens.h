// The tokens that came with a backup. Another cluster's secret signed them, so their text proves
// nothing here (token_text.h). Each node keeps their digests instead, to tell them from a
// stranger's guesses. As with a signature, the ledger still decides whether one is valid.
#pragma once

#include <map>
#include <mutex>

#include "ledger/users/tokens.h"
#include "wire/call.h"

namespace harrow {

struct TokensWereAdopted {
  static constexpr char kName[] = "tokens-were-adopted";
  using Reply = Done;
};

// For any number of threads.
class AdoptedTokens {
 public:
  // Neither of these blocks. Until the first read, any text that could be a token is given its
  // user.
  std::optional<std::string> user_of(std::string_view token) const;
  // What a hello may be signed with, if its token begins with `name`: see wire/hello.h. HMAC
  // replaces a key of over 64 bytes by its SHA-256, so a token's digest signs as the token does.
  std::vector<std::string> keys_for(std::string_view name) const;

  // Both throw Unavailable. The second is cheap, and is for a node that missed the announcement.
  void read(Ledger& ledger);
  void read_if_due(Ledger& ledger, LeaseId registration);

 private:
  mutable std::mutex mutex_;
  std::map<Digest, std::string> users_;
  Revision restored_at_ = 0;
  LeaseId read_under_;
  Clock::time_point read_at_;
  std::atomic<bool> has_read_ = false;
};

// Has every live node read them.
void announce_adopted_tokens(Ledger& ledger, HttpClient& client, const std::stop_token& stop);

}  // namespace harrow
