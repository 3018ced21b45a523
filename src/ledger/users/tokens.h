// Users' tokens as the ledger keeps them: a digest, and never the token (docs/formats/users.md).
// A record changes once at most, when it is revoked. All throw Unavailable.
#pragma once

#include <functional>

#include "base/checksum.h"
#include "ledger/jobs/records.h"
#include "ledger/ledger.h"

namespace harrow {

// The front of a token's digest. It names the token in public, and opens nothing.
using TokenId = Id<struct TokenTag, std::string>;

struct TokenRecord {
  static constexpr std::size_t kFirstFields = 5;

  Digest digest;
  std::string user;
  std::string note;
  WallTime issued_at{};
  std::optional<WallTime> revoked_at;
  bool adopted = false;  // From a backup: see node/api/adopted_tokens.h.

  TokenId id() const;
};

TokenId token_id(const Digest& digest);
std::string token_key(const TokenId& id);

void add_token(Ledger& ledger, const TokenRecord& token);

// The record afterwards, or nothing if there is none. It stays, so this is safe to repeat.
std::optional<TokenRecord> revoke_token(Ledger& ledger, const TokenId& id);

void list_tokens(Ledger& ledger, const std::function<void(const TokenRecord&)>& visit);

}  // namespace harrow
