#include "node/api/adopted_tokens.h"

#include "ledger/archive/keys.h"
#include "ledger/entries.h"
#include "ledger/nodes/membership.h"
#include "node/api/token_text.h"
#include "node/tunables.h"

namespace harrow {

std::optional<std::string> AdoptedTokens::user_of(std::string_view token) const {
  if (!has_read_) {
    const std::string_view user = user_in_name(token.substr(0, token.rfind('.')));
    if (!user.empty() && user.size() <= kMaxUserNameLength) return std::string(user);
  }
  const std::lock_guard lock(mutex_);
  if (users_.empty()) return std::nullopt;
  const auto found = users_.find(digest(bytes_of(token)));
  return found == users_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<std::string> AdoptedTokens::keys_for(std::string_view name) const {
  const std::string_view named = user_in_name(name);
  const std::lock_guard lock(mutex_);
  std::vector<std::string> keys;
  for (const auto& [hashed, user] : users_) {
    if (user == named) keys.emplace_back(hashed.bytes.begin(), hashed.bytes.end());
  }
  return keys;
}

void AdoptedTokens::read(Ledger& ledger) {
  const Revision restored_at = revision_of(ledger.get(archive::kRestoredKey));
  std::unique_lock lock(mutex_);
  if (restored_at != restored_at_) {
    lock.unlock();
    std::map<Digest, std::string> users;
    list_tokens(ledger, [&](const TokenRecord& token) {
      if (token.adopted && !token.revoked_at) users[token.digest] = token.user;
    });
    lock.lock();
    users_.merge(users);
    restored_at_ = restored_at;
  }
  has_read_ = true;
}

void AdoptedTokens::read_if_due(Ledger& ledger, LeaseId registration) {
  if (registration == read_under_ && Clock::now() - read_at_ < kLongestCollectionGap) return;
  read(ledger);
  read_under_ = registration;
  read_at_ = Clock::now();
}

void announce_adopted_tokens(Ledger& ledger, HttpClient& client, const std::stop_token& stop) {
  std::vector<Address> nodes;
  for (const LiveNode& node : read_live_nodes(ledger)) {
    nodes.push_back(Address::parse(node.profile.address));
  }
  call_all(client, nodes, TokensWereAdopted{}, {.stop = stop});
}

}  // namespace harrow
