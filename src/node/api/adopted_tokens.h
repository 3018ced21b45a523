// The tokens that came with a backup. Another cluster's secret signed them, so their text proves
// nothing here (token_text.h). Each node keeps their digests instead, to tell them from a
// stranger's guesses. As with a signature, the ledger still decides whether one is valid.
//
// That a token is not among them is believed only for kTokenTrust from the start of a read, so a
// node that has missed a restore denies no token.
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
  explicit AdoptedTokens(std::function<Clock::time_point()> now) : now_(std::move(now)) {}

  // None of these three blocks.
  bool may_lack_some() const;
  std::optional<std::string> user_of(std::string_view token) const;
  // What a hello may be signed with, if its token begins with `name`: see wire/hello.h. HMAC
  // replaces a key of over 64 bytes by its SHA-256, so a token's digest signs as the token does.
  std::vector<std::string> keys_for(std::string_view name) const;

  // Both throw Unavailable. The second is cheap, and lets a node answer hellos during an outage.
  void read(Ledger& ledger);
  void read_if_due(Ledger& ledger, LeaseId registration);

 private:
  bool was_read_within(Seconds time) const;

  const std::function<Clock::time_point()> now_;
  mutable std::mutex mutex_;  // Guards these three.
  std::map<Digest, std::string> users_;
  Revision restored_at_ = 0;
  std::optional<Clock::time_point> read_at_;
  LeaseId read_under_;
};

// Has every live node read them, or else waits until it would.
void announce_adopted_tokens(Ledger& ledger, HttpClient& client, const std::stop_token& stop);

}  // namespace harrow
