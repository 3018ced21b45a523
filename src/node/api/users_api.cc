#include "node/api/users_api.h"

#include <spdlog/spdlog.h>

#include "ledger/durable_ledger.h"
#include "ledger/entries.h"
#include "node/api/callers.h"
#include "node/api/json_forms.h"
#include "node/api/json_list.h"
#include "node/api/parameters.h"
#include "node/api/token_text.h"
#include "node/tunables.h"
#include "prepare/tunables.h"

namespace harrow {
namespace {

using nlohmann::json;

json token_json(const TokenRecord& token) {
  return {{"id", token.id().value},
          {"user", token.user},
          {"note", token.note},
          {"issued_at", token.issued_at.count()},
          {"revoked_at", token.revoked_at ? json(token.revoked_at->count()) : json()}};
}

Quota set_quota(Ledger& ledger, const std::string& user, const HttpRequest& request) {
  const auto upload_bytes = count_if_given(request, "upload_bytes");
  const auto jobs = count_if_given(request, "jobs");
  if (!upload_bytes && !jobs) throw Refused("give the parameter upload_bytes, jobs, or both");
  const auto change = [&](Quota& changed) {
    changed = {upload_bytes.value_or(changed.upload_bytes), jobs.value_or(changed.jobs)};
  };
  const Quota quota = change_quota(ledger, user, change, header_or_empty(request, "harrow-call"));
  spdlog::info("{} may now have {} unfinished jobs, of {} each", user, quota.jobs,
               format_bytes(quota.upload_bytes));
  return quota;
}

// To show a change is to confirm it, so this follows the read. A growing ledger takes no writes.
void secure_if_durable(Ledger& ledger, const archive::Writer& archive,
                       const archive::Subject& subject) {
  const Reads marks = ledger.get_all({archive::kDue + subject, kGrowingKey});
  if (marks[0] && !marks[1]) archive.secure(subject);
}

}  // namespace

HttpResponse answer_issue_token(const NodeParts& parts, const archive::Writer& archive,
                                const HttpRequest& request) {
  require_administrator(request.caller, "issue tokens");
  const std::string& user = request.parameter("user");
  check_user_name(user);
  const std::string note = parameter_or_empty(request, "note");
  if (note.size() > kMaxNameLength) {
    throw Refused("a note may have at most {} bytes, not {}", kMaxNameLength, note.size());
  }
  const std::string token = make_token(user, parts.server.cluster_secret());
  const TokenRecord record{digest(bytes_of(token)), user, note, wall_now()};
  add_token(parts.ledger, record);
  archive.secure(archive::kTokenKind + record.id().value);
  spdlog::info("token {} was issued to {}", record.id(), user);
  json reply = token_json(record);
  reply["token"] = token;
  HttpResponse response = json_response(reply);
  response.headers = {{"cache-control", "no-store"}};
  return response;
}

HttpResponse answer_revoke_token(const NodeParts& parts, const archive::Writer& archive,
                                 const HttpRequest& request) {
  require_administrator(request.caller, "revoke tokens");
  const auto token = revoke_token(parts.ledger, {request.parameter("id")});
  // It is not quoted, in case it is the token itself.
  if (!token) throw HttpError(404, "no token has that id; the list of tokens shows their ids");
  archive.secure(archive::kTokenKind + token->id().value);
  spdlog::info("token {} of {} is revoked", token->id(), token->user);
  return json_response(token_json(*token));
}

HttpResponse answer_list_tokens(const NodeParts& parts, const archive::Writer& archive,
                                const HttpRequest& request) {
  require_administrator(request.caller, "list tokens");
  const std::string user = parameter_or_empty(request, "user");
  JsonList list("tokens", parts.disk);
  list_tokens(parts.ledger, [&](const TokenRecord& token) {
    if (user.empty() || token.user == user) list.add(to_text(token_json(token)));
  });
  // Only revocations: nobody has been given a token whose issue is not archived.
  const std::string due = archive::kDue + archive::Subject(archive::kTokenKind);
  parts.ledger.scan(due, [&](const Entry& mark) {
    const TokenId id{mark.key.substr(due.size())};
    const auto token = decode_entry<TokenRecord>(parts.ledger.get(token_key(id)));
    if (token && token->revoked_at && (user.empty() || token->user == user)) {
      secure_if_durable(parts.ledger, archive, archive::kTokenKind + id.value);
    }
  });
  return list.finish();
}

HttpResponse answer_quota_request(const NodeParts& parts, const archive::Writer& archive,
                                  const HttpRequest& request) {
  const std::string& user = request.parameter("user");
  const bool sets = request.method == "PUT";
  if (sets) require_administrator(request.caller, "set quotas");
  if (user != request.caller.owner) require_administrator(request.caller, "see another's quota");
  check_user_name(user);
  const Quota quota =
      sets ? set_quota(parts.ledger, user, request) : read_quota(parts.ledger, user);
  if (sets) {
    archive.secure(archive::kQuotaKind + user);
  } else {
    secure_if_durable(parts.ledger, archive, archive::kQuotaKind + user);
  }
  return json_response({{"user", user},
                        {"upload_bytes", quota.upload_bytes},
                        {"jobs", quota.jobs},
                        {"unfinished_jobs", count_unfinished_jobs_of(parts.ledger, user)}});
}

}  // namespace harrow
