#include "node/api/adopted_tokens.h"

#include "base/rest.h"
#include "ledger/archive/keys.h"
#include "ledger/durable_ledger.h"
#include "ledger/entries.h"
#include "ledger/nodes/membership.h"
#include "node/api/token_text.h"
#include "node/tunables.h"

namespace harrow {

bool AdoptedTokens::was_read_within(Seconds time) const {
  const std::lock_guard lock(mutex_);
  return read_at_ && now_() - *read_at_ < time;
}

bool AdoptedTokens::may_lack_some() const {
  return !was_read_within(kTokenTrust);
}

std::optional<std::string> AdoptedTokens::user_of(std::string_view token) const {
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
  const Clock::time_point began = now_();
  const Reads marks = ledger.get_all({kRestoringKey, archive::kRestoredKey});
  if (marks[0]) throw Unavailable("{}", kRestoringNotice);
  const Revision restored_at = revision_of(marks[1]);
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
  read_at_ = std::max(began, read_at_.value_or(began));
}

void AdoptedTokens::read_if_due(Ledger& ledger, LeaseId registration) {
  if (registration == read_under_ && was_read_within(kLongestCollectionGap)) return;
  read(ledger);
  read_under_ = registration;
}

void announce_adopted_tokens(Ledger& ledger, HttpClient& client, const std::stop_token& stop) {
  std::vector<Address> nodes;
  for (const LiveNode& node : read_live_nodes(ledger)) {
    nodes.push_back(Address::parse(node.profile.address));
  }
  const auto answers = call_all(client, nodes, TokensWereAdopted{}, {.stop = stop});
  if (std::ranges::any_of(answers, [](const auto& answer) { return !answer.reply; })) {
    rest(kTokenTrust, stop);
  }
}

}  // namespace harrow
