#include "node/api/callers.h"

#include <algorithm>

#include "ledger/durable_ledger.h"
#include "ledger/jobs/keys.h"
#include "node/api/token_text.h"
#include "node/tunables.h"

namespace harrow {

HttpError invalid_token() {
  return HttpError(401, "the token is not valid here");
}

void require_administrator(const Caller& caller, std::string_view deed) {
  if (!caller.administrator) throw HttpError(403, "only an administrator may {}", deed);
}

std::optional<Caller> Callers::recognise(std::string_view token) const {
  const bool is_in_doubt = !user_in_name(token).empty() && adopted_.may_lack_some();
  if (std::optional<Caller> claimed = claimant_of(token)) return claimed;
  return is_in_doubt ? std::optional(Caller()) : std::nullopt;
}

std::optional<Caller> Callers::claimant_of(std::string_view token) const {
  if (secrets_match(token, options_.admin_token)) {
    return Caller{.owner = kAdministrator, .administrator = true};
  }
  std::optional<std::string> user = user_of_token(token, options_.cluster_secret);
  if (!user) user = adopted_.user_of(token);
  return user ? std::optional(Caller{.owner = *user}) : std::nullopt;
}

std::vector<std::string> Callers::tokens_named(std::string_view name) const {
  std::vector<std::string> tokens = adopted_.keys_for(name);
  tokens.insert(tokens.begin(),
                {options_.admin_token, with_signature(name, options_.cluster_secret)});
  return tokens;
}

std::optional<Caller> Callers::identify(std::string_view token, const Route& route) {
  std::optional<Caller> claimed = recognise(token);
  if (claimed && claimed->owner.empty()) {
    require_ledger();
    adopted_.read(ledger_);
    claimed = claimant_of(token);
  }
  if (!claimed || claimed->administrator) return claimed;
  const std::string& user = claimed->owner;
  const bool is_signed = user_of_token(token, options_.cluster_secret).has_value();
  const Digest hashed = digest(bytes_of(token));
  const TokenId id = token_id(hashed);
  if (route.confirms_token && is_signed && !recall(id, kTokenTrust)) {
    return Caller{.owner = user, .token_id = id.value};
  }
  const Standing standing =
      standing_of(id, user, route.tolerates_outage ? kTokenTrustInOutage : kTokenTrust);
  if (!standing.valid() || standing.token->digest != hashed) return std::nullopt;
  return Caller{.owner = standing.token->user,
                .token_id = id.value,
                .upload_quota = standing.quota.upload_bytes};
}

void Callers::confirm(const Caller& caller) {
  if (caller.administrator || standing_of({caller.token_id}, caller.owner, kTokenTrust).valid()) {
    return;
  }
  throw invalid_token();
}

std::optional<JobStatus> Callers::read_job_for(const Caller& caller, const JobId& job,
                                               Ledger& ledger) {
  if (caller.administrator) return read_job_status(ledger, job);
  const TokenId id{caller.token_id};
  const Clock::time_point began = options_.now();
  auto [status, entry] = read_job_status_and(ledger, job, token_key(id));
  const Standing standing{.token = decode_entry<TokenRecord>(entry), .read_at = began};
  // One that is only missing may be about to be restored.
  if (standing.is_final()) remember(id, standing);
  if (!standing.valid()) throw invalid_token();
  if (!status || !may_see(caller, status->record.owner)) return std::nullopt;
  return std::move(status);
}

void Callers::require_ledger() const {
  const std::string trouble = options_.ledger_trouble();
  if (!trouble.empty()) throw Unavailable("{}", trouble);
}

Callers::Standing Callers::standing_of(const TokenId& id, const std::string& user,
                                       Seconds age_in_outage) {
  if (const auto recent = recall(id, kTokenTrust)) return *recent;
  try {
    require_ledger();
    const Clock::time_point began = options_.now();
    const auto entries = ledger_.get_all({token_key(id), quota_key(user), kRestoringKey});
    if (entries[2]) throw Unavailable("{}", kRestoringNotice);
    const Standing standing{decode_entry<TokenRecord>(entries[0]), quota_in(entries[1]), began};
    remember(id, standing);
    return standing;
  } catch (const Unavailable&) {
    if (const auto earlier = recall(id, age_in_outage)) return *earlier;
    throw;
  }
}

std::optional<Callers::Standing> Callers::recall(const TokenId& id, Seconds age) {
  const std::lock_guard lock(mutex_);
  const auto found = known_.find(id);
  if (found == known_.end()) return std::nullopt;
  const Standing& standing = found->second;
  if (standing.is_final() || options_.now() - standing.read_at < age) return standing;
  return std::nullopt;
}

void Callers::remember(const TokenId& id, const Standing& standing) {
  const std::lock_guard lock(mutex_);
  Standing& kept = known_.try_emplace(id, standing).first->second;
  // Reads that overlap may end in any order, and a revocation must not be undone by that.
  if (!kept.is_final() && (standing.read_at > kept.read_at || !standing.valid())) kept = standing;
  if (known_.size() <= kKnownTokens) return;
  known_.erase(
      std::ranges::min_element(known_, {}, [](const auto& one) { return one.second.read_at; }));
}

}  // namespace harrow
