// Who is asking. For any number of threads.
//
// A user's token is trusted for kTokenTrust from the start of the read that found it valid, so a
// revocation needs no message to reach every node, and an idle node does nothing. When the ledger
// cannot be read the answer is Unavailable, never "nobody".
#pragma once

#include <map>
#include <mutex>

#include "ledger/jobs/status.h"
#include "ledger/users/quotas.h"
#include "node/api/adopted_tokens.h"
#include "wire/http_server.h"

namespace harrow {

inline bool may_see(const Caller& caller, std::string_view owner) {
  return caller.administrator || caller.owner == owner;
}

HttpError invalid_token();

// Throws a 403 that ends with `deed`.
void require_administrator(const Caller& caller, std::string_view deed);

class Callers {
 public:
  struct Options {
    std::string admin_token;
    std::string cluster_secret;
    // Empty while the ledger is thought to answer. May throw Unavailable.
    std::function<std::string()> ledger_trouble;
    std::function<Clock::time_point()> now = Clock::now;
  };

  Callers(Ledger& ledger, Options options) : ledger_(ledger), options_(std::move(options)) {}

  // Whose token this could be, without asking the ledger. All those of which only the ledger can
  // tell have one owner with no name, so that guesses take no user's share of the node.
  std::optional<Caller> recognise(std::string_view token) const;
  // What a hello may be signed with: see HttpServerOptions.
  std::vector<std::string> tokens_named(std::string_view name) const;
  AdoptedTokens& adopted() { return adopted_; }

  // Whose token this is, if anyone's.
  std::optional<Caller> identify(std::string_view token, const Route& route);

  // For a request that has waited: throws a 401 if its token has been revoked meanwhile.
  void confirm(const Caller& caller);

  // The job, if there is one and the caller may see it. The same read confirms the token, so a
  // route that begins with this may say `confirms_token`, and costs users no read of their own.
  std::optional<JobStatus> read_job_for(const Caller& caller, const JobId& job, Ledger& ledger);

 private:
  struct Standing {
    std::optional<TokenRecord> token;
    Quota quota;
    Clock::time_point read_at;

    bool valid() const { return token && !token->revoked_at; }
    bool is_final() const { return token && token->revoked_at; }
  };

  std::optional<Caller> claimant_of(std::string_view token) const;
  void require_ledger() const;
  Standing standing_of(const TokenId& id, const std::string& user, Seconds age_in_outage);
  std::optional<Standing> recall(const TokenId& id, Seconds age);
  void remember(const TokenId& id, const Standing& standing);

  Ledger& ledger_;
  const Options options_;
  AdoptedTokens adopted_{options_.now};
  std::mutex mutex_;
  std::map<TokenId, Standing> known_;
};

}  // namespace harrow
