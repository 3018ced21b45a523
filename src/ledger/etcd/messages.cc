#include "ledger/etcd/messages.h"

#include <charconv>

#include <openssl/evp.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/error.h"
#include "ledger/etcd/json.h"

namespace harrow::etcd {
namespace {

auto* unsigned_bytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}
auto* unsigned_bytes(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

std::string to_base64(const std::string& bytes) {
  std::string text(divide_up(bytes.size(), 3) * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(unsigned_bytes(text), unsigned_bytes(bytes), bytes.size()));
  return text;
}

std::string from_base64(const std::string& text) {
  std::string bytes(divide_up(text.size(), 4) * 3, '\0');
  const int size = EVP_DecodeBlock(unsigned_bytes(bytes), unsigned_bytes(text), text.size());
  if (size < 0) throw std::invalid_argument("bad base64");
  bytes.resize(size - text.ends_with("=") - text.ends_with("=="));
  return bytes;
}

// To etcd, the key of one zero byte means "no bound".
Json keys_under(const std::string& prefix, const std::string& from = "") {
  std::string end = prefix;
  while (end.ends_with('\xff')) end.pop_back();
  if (!end.empty()) ++end.back();
  const std::string unbounded(1, '\0');
  return {{"key", to_base64(std::max({prefix, from, unbounded}))},
          {"range_end", to_base64(std::max(end, unbounded))}};
}

Json one_key(const std::string& key) {
  return {{"key", to_base64(key)}};
}

// etcd's database has no checksums, and a running member serves whatever it finds there.
std::string with_checksum(const std::string& key, const std::string& value) {
  const Checksum sum = checksum(bytes_of(value), checksum(bytes_of(key)));
  return value + std::string(reinterpret_cast<const char*>(&sum), sizeof sum);
}

std::string without_checksum(const std::string& key, const std::string& stored) {
  std::string value = stored.substr(0, stored.size() - sizeof(Checksum));
  if (with_checksum(key, value) != stored) throw Corrupt("an entry is damaged");
  return value;
}

Json comparison(const Condition& condition) {
  Json json = one_key(condition.key);
  switch (condition.kind) {
    case Condition::Kind::kCreatedAt:
      json.update({{"target", "CREATE"}, {"create_revision", condition.revision}});
      break;
    case Condition::Kind::kModifiedAt:
      json.update({{"target", "MOD"}, {"mod_revision", condition.revision}});
      break;
    case Condition::Kind::kValueIs:
      json.update({{"target", "VALUE"},
                   {"value", to_base64(with_checksum(condition.key, condition.value))}});
      break;
  }
  return json;
}

Entry deletion_of(const Json& pair) {
  return {.key = from_base64(pair.at("key")), .modified = number(pair, "mod_revision")};
}

Entry entry_of(const Json& pair) {
  const std::string key = from_base64(pair.at("key"));
  return {.key = key,
          .value = without_checksum(key, from_base64(pair.value("value", ""))),
          .created = number(pair, "create_revision"),
          .modified = number(pair, "mod_revision"),
          .lease = LeaseId{static_cast<std::int64_t>(number(pair, "lease"))}};
}

}  // namespace

std::string receipt(const std::string& token, Verdict verdict) {
  return (verdict == Verdict::kCommitted ? "+" : "-") + token;
}

std::string transaction_request(const Transaction& transaction, Revision read_at,
                                const std::string& token) {
  // Written piece by piece: a tree of thousands of operations would take megabytes.
  std::vector<std::string> conditions, changes, if_rejected, reads;
  const auto operation = [](const char* kind, const Json& request) {
    return Json{{kind, request}}.dump();
  };
  for (const Condition& each : transaction.conditions) {
    conditions.push_back(comparison(each).dump());
  }
  for (const std::string& key : transaction.deletes) {
    changes.push_back(operation("request_delete_range", one_key(key)));
  }
  for (const std::string& prefix : transaction.prefix_deletes) {
    changes.push_back(operation("request_delete_range", keys_under(prefix)));
  }
  const auto putting = [&](const Put& put) {
    Json request = one_key(put.key);
    request.update({{"value", to_base64(with_checksum(put.key, put.value))},
                    {"lease", std::to_string(put.lease.value)}});
    return operation("request_put", request);
  };
  for (const Put& put : transaction.puts) changes.push_back(putting(put));
  if (!token.empty()) {
    changes.push_back(putting({kReceiptKey, receipt(token, Verdict::kCommitted)}));
    if_rejected.push_back(putting({kReceiptKey, receipt(token, Verdict::kRejected)}));
  }
  for (const std::string& key : transaction.reads) {
    Json request = one_key(key);
    if (read_at != 0) request["revision"] = read_at;
    reads.push_back(operation("request_range", request));
  }
  // A member would judge conditions alone from its own copy, however stale.
  if (changes.empty() && reads.empty()) reads.push_back(operation("request_range", one_key("-")));
  changes.insert(changes.end(), reads.begin(), reads.end());
  if_rejected.insert(if_rejected.end(), reads.begin(), reads.end());
  return fmt::format(R"({{"compare":[{}],"success":[{}],"failure":[{}]}})",
                     fmt::join(conditions, ","), fmt::join(changes, ","),
                     fmt::join(if_rejected, ","));
}

std::string local_reads_request(const std::vector<std::string>& keys) {
  std::vector<std::string> reads;
  for (const std::string& key : keys) {
    reads.push_back(fmt::format(R"({{"request_range":{}}})", key_request(key, true)));
  }
  return fmt::format(R"({{"success":[{}]}})", fmt::join(reads, ","));
}

Outcome read_outcome(std::string_view reply, std::size_t reads) {
  return parse(reply, [&](const Json& json) {
    Outcome outcome{json.value("succeeded", false) ? Verdict::kCommitted : Verdict::kRejected,
                    number(json.at("header"), "revision")};
    const Json& responses = list(json, "responses");
    for (std::size_t i = 0; i < reads; ++i) {
      const Json& found =
          list(responses.at(responses.size() - reads + i).at("response_range"), "kvs");
      outcome.reads.push_back(found.empty() ? std::nullopt : std::optional(entry_of(found[0])));
    }
    return outcome;
  });
}

std::string page_request(const PageRequest& request) {
  Json json = keys_under(request.prefix, request.from);
  json.update({{"limit", request.limit}, {"revision", request.revision}});
  return json.dump();
}

std::string key_request(const std::string& key, bool local) {
  Json json = one_key(key);
  json["serializable"] = local;
  return json.dump();
}

Page read_page(std::string_view reply) {
  return parse(reply, [](const Json& json) {
    Page page{.more = json.value("more", false),
              .revision = number(json.at("header"), "revision"),
              .total = number(json, "count")};
    for (const Json& pair : list(json, "kvs")) page.entries.push_back(entry_of(pair));
    return page;
  });
}

std::string watch_request(const std::string& prefix, Revision after) {
  Json request = keys_under(prefix);
  request["start_revision"] = after + 1;
  request["progress_notify"] = true;
  return Json{{"create_request", request}}.dump();
}

std::optional<std::vector<Change>> read_changes(std::string_view line) {
  return parse(line, [](const Json& json) -> std::optional<std::vector<Change>> {
    if (!json.contains("result") || json["result"].value("canceled", false)) return std::nullopt;
    std::vector<Change> changes;
    for (const Json& event : list(json["result"], "events")) {
      const bool deleted = event.value("type", "PUT") == "DELETE";
      changes.push_back(deleted ? Change{Change::Kind::kDelete, deletion_of(event.at("kv"))}
                                : Change{Change::Kind::kPut, entry_of(event.at("kv"))});
    }
    return changes;
  });
}

std::string grant_request(std::chrono::seconds lifetime) {
  return Json{{"TTL", lifetime.count()}}.dump();
}

LeaseId read_grant(std::string_view reply) {
  return parse(reply, [](const Json& json) {
    return LeaseId{std::stoll(json.at("ID").get<std::string>())};
  });
}

bool read_renewal(std::string_view reply) {
  return parse(reply.substr(0, reply.find('\n')), [](const Json& json) {
    return std::stoll(json.at("result").value("TTL", "0")) > 0;
  });
}

std::uint64_t read_cluster(std::string_view reply) {
  constexpr std::string_view kField = R"("cluster_id":")";
  constexpr std::size_t kHeaderBytes = 200;
  const std::size_t field = reply.substr(0, kHeaderBytes).find(kField);
  std::uint64_t id = 0;
  if (field != reply.npos) {
    std::from_chars(reply.data() + field + kField.size(), reply.data() + reply.size(), id);
  }
  return id;
}

std::string read_error(std::string_view reply) {
  const Json json = Json::parse(reply, nullptr, /*allow_exceptions=*/false);
  const bool usual = json.contains("error") && json["error"].is_string();
  return usual ? json["error"].get<std::string>() : std::string(reply.substr(0, 200));
}

}  // namespace harrow::etcd
