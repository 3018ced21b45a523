#include "ledger/users/tokens.h"

#include "base/codec.h"
#include "ledger/archive/keys.h"

namespace harrow {
namespace {

const std::string kTokens = "users/token/";
constexpr std::size_t kIdDigits = 16;

Put due_mark(const TokenId& id) {
  return archive::due_mark(archive::kTokenKind + id.value);
}

}  // namespace

TokenId TokenRecord::id() const {
  return token_id(digest);
}

TokenId token_id(const Digest& digest) {
  return {digest.hex().substr(0, kIdDigits)};
}

std::string token_key(const TokenId& id) {
  return kTokens + id.value;
}

void add_token(Ledger& ledger, const TokenRecord& token) {
  const std::string key = token_key(token.id());
  const Outcome outcome =
      ledger.commit_or_throw({.conditions = {absent(key)},
                              .puts = {{key, encode(token)}, due_mark(token.id())},
                              .reads = {key}});
  if (decode<TokenRecord>(outcome.reads.front().value().value).digest != token.digest) {
    throw Unavailable("another token has the id {}; ask again", token.id());
  }
}

std::optional<TokenRecord> revoke_token(Ledger& ledger, const TokenId& id) {
  while (const std::optional<Entry> entry = ledger.get(token_key(id))) {
    auto token = decode<TokenRecord>(entry->value);
    if (token.revoked_at) return token;
    token.revoked_at = wall_now();
    ledger.commit_or_throw({.conditions = {modified_at(entry->key, entry->modified)},
                            .puts = {{entry->key, encode(token)}, due_mark(id)}});
  }
  return std::nullopt;
}

void list_tokens(Ledger& ledger, const std::function<void(const TokenRecord&)>& visit) {
  ledger.scan(kTokens, [&](Entry entry) { visit(decode<TokenRecord>(entry.value)); });
}

}  // namespace harrow
