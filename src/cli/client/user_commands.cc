#include "cli/client/user_commands.h"

#include <fmt/chrono.h>

#include "base/error.h"
#include "cli/client/cluster_client.h"
#include "cli/client/table.h"

namespace harrow {
namespace {

using nlohmann::json;

std::string date_of(const json& time) {
  if (time.is_null()) return "-";
  return fmt::format("{:%Y-%m-%d %H:%M}", fmt::localtime(time.get<std::time_t>()));
}

json tokens_of(const std::string& user, ClusterClient& client) {
  return client.request("GET", "/v1/tokens?user=" + url_escape(user)).at("tokens");
}

ExitCode print_tokens(json tokens, Format format) {
  std::sort(tokens.begin(), tokens.end(), [](const json& one, const json& other) {
    return one.at("issued_at") < other.at("issued_at");
  });
  std::vector<Row> rows{{"ID", "USER", "ISSUED", "REVOKED", "NOTE"}};
  for (const json& token : tokens) {
    rows.push_back({token.at("id"), token.at("user"), date_of(token.at("issued_at")),
                    date_of(token.at("revoked_at")), token.at("note")});
  }
  format == Format::kJson ? fmt::print("{}\n", json{{"tokens", tokens}}.dump()) : print_table(rows);
  return ExitCode::kSuccess;
}

}  // namespace

ExitCode TokenCommand::issue() const {
  if (!file.empty() && std::filesystem::exists(file)) {
    throw Refused("{} exists already; name a new file for the token", file.string());
  }
  json issued = ClusterClient(access).request(
      "POST", fmt::format("/v1/tokens?user={}&note={}", url_escape(user), url_escape(note)));
  const std::string token = issued.at("token"), id = issued.at("id");
  std::string line = token;
  if (!file.empty()) {
    write_file_durably(std::filesystem::absolute(file), token + "\n");
    issued.erase("token");
    line = fmt::format("token {} for {} is in {}", id, user, file.string());
  }
  fmt::print("{}\n", format == Format::kJson ? issued.dump() : line);
  return ExitCode::kSuccess;
}

ExitCode TokenCommand::revoke() const {
  if (ids.empty() && user.empty()) throw Refused("name the tokens by their ids, or their --user");
  ClusterClient client(access);
  std::vector<std::string> all = ids;
  if (!user.empty()) {
    const json theirs = tokens_of(user, client);
    if (theirs.empty()) throw Refused("no token was ever issued to {}", user);
    for (const json& token : theirs) all.push_back(token.at("id"));
  }
  json revoked = json::array();
  for (const std::string& id : all) {
    revoked.push_back(client.request("DELETE", "/v1/tokens/" + url_escape(id)));
  }
  return print_tokens(revoked, format);
}

ExitCode TokenCommand::list() const {
  ClusterClient client(access);
  return print_tokens(tokens_of(user, client), format);
}

ExitCode QuotaCommand::run() const {
  std::string changes;
  if (upload_bytes) changes += fmt::format("&upload_bytes={}", *upload_bytes);
  if (jobs) changes += fmt::format("&jobs={}", *jobs);
  if (!changes.empty()) changes.front() = '?';
  const json quota = ClusterClient(access).request(changes.empty() ? "GET" : "PUT",
                                                   "/v1/quotas/" + url_escape(user) + changes);
  const std::string sentence =
      fmt::format("{} has {} unfinished jobs and may have {}, of up to {} each", user,
                  quota.at("unfinished_jobs").dump(), quota.at("jobs").dump(),
                  format_bytes(quota.at("upload_bytes")));
  fmt::print("{}\n", format == Format::kJson ? quota.dump() : sentence);
  return ExitCode::kSuccess;
}

}  // namespace harrow
