#include "ledger/etcd/messages.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/error.h"
#include "ledger/etcd/protobuf.h"

namespace harrow::etcd {
namespace {

using protobuf::bytes_field;
using protobuf::number_field;

// The numbers of the fields in etcd's rpc.proto and kv.proto.
constexpr int kHeader = 1;  // Of every reply.
struct Header {
  enum { kCluster = 1, kRevision = 3 };
};
struct Pair {
  enum { kKey = 1, kCreated = 2, kModified = 3, kValue = 5, kLease = 6 };
};
struct Range {  // A deletion and a watch begin with the same two.
  enum { kKey = 1, kEnd = 2, kLimit = 3, kRevision = 4, kLocal = 7 };
};
struct Found {
  enum { kPairs = 2, kMore = 3, kCount = 4 };
};
struct Operation {  // And its response.
  enum { kRange = 1, kPut = 2, kDelete = 3 };
};
struct Txn {
  enum { kConditions = 1, kIfCommitted = 2, kIfRejected = 3 };
};

template <typename Read>
auto parse(std::string_view reply, Read read) try {
  return read(protobuf::parse(reply));
} catch (const Corrupt& error) {
  throw Unavailable("etcd's message cannot be used: {}", error.what());
}

Revision revision_in(const protobuf::Message& reply) {
  if (reply.bytes[kHeader].empty()) throw Corrupt("it has no header");
  return protobuf::parse(reply.bytes[kHeader]).number[Header::kRevision];
}

// To etcd, the key of one zero byte means "no bound".
std::string keys_under(const std::string& prefix, const std::string& from = "") {
  std::string end = prefix;
  while (end.ends_with('\xff')) end.pop_back();
  if (!end.empty()) ++end.back();
  const std::string unbounded(1, '\0');
  return bytes_field(Range::kKey, std::max({prefix, from, unbounded})) +
         bytes_field(Range::kEnd, std::max(end, unbounded));
}

// etcd's database has no checksums, and a running member serves whatever it finds there.
std::string with_checksum(std::string_view key, std::string_view value) {
  const Checksum sum = checksum(bytes_of(value), checksum(bytes_of(key)));
  return std::string(value).append(reinterpret_cast<const char*>(&sum), sizeof sum);
}

std::string without_checksum(std::string_view key, std::string_view stored) {
  const std::string_view value = stored.substr(0, stored.size() - sizeof(Checksum));
  if (with_checksum(key, value) != stored) throw Corrupt("an entry is damaged");
  return std::string(value);
}

std::string comparison(const Condition& condition) {
  enum { kTarget = 2, kKey = 3, kCreated = 5, kModified = 6, kValue = 7 };
  enum { kOfCreation = 1, kOfModification = 2, kOfValue = 3 };
  const std::string key = bytes_field(kKey, condition.key);
  if (condition.kind == Condition::Kind::kValueIs) {
    return number_field(kTarget, kOfValue) + key +
           bytes_field(kValue, with_checksum(condition.key, condition.value));
  }
  const bool of_creation = condition.kind == Condition::Kind::kCreatedAt;
  return number_field(kTarget, of_creation ? kOfCreation : kOfModification) + key +
         number_field(of_creation ? kCreated : kModified, condition.revision);
}

std::string putting(const Put& put) {
  enum { kKey = 1, kValue = 2, kLease = 3 };
  return bytes_field(Operation::kPut, bytes_field(kKey, put.key) +
                                          bytes_field(kValue, with_checksum(put.key, put.value)) +
                                          number_field(kLease, put.lease.value));
}

Entry deletion_of(std::string_view text) {
  const protobuf::Message pair = protobuf::parse(text);
  return {.key = std::string(pair.bytes[Pair::kKey]), .modified = pair.number[Pair::kModified]};
}

Entry entry_of(std::string_view text) {
  const protobuf::Message pair = protobuf::parse(text);
  return {.key = std::string(pair.bytes[Pair::kKey]),
          .value = without_checksum(pair.bytes[Pair::kKey], pair.bytes[Pair::kValue]),
          .created = pair.number[Pair::kCreated],
          .modified = pair.number[Pair::kModified],
          .lease = LeaseId{static_cast<std::int64_t>(pair.number[Pair::kLease])}};
}

}  // namespace

std::string receipt(const std::string& token, Verdict verdict) {
  return (verdict == Verdict::kCommitted ? "+" : "-") + token;
}

std::string transaction_request(const Transaction& transaction, Revision read_at,
                                const std::string& token) {
  std::string request;
  const auto add = [&](int list, const std::string& item) { request += bytes_field(list, item); };
  for (const Condition& each : transaction.conditions) add(Txn::kConditions, comparison(each));
  for (const std::string& key : transaction.deletes) {
    add(Txn::kIfCommitted, bytes_field(Operation::kDelete, bytes_field(Range::kKey, key)));
  }
  for (const std::string& prefix : transaction.prefix_deletes) {
    add(Txn::kIfCommitted, bytes_field(Operation::kDelete, keys_under(prefix)));
  }
  for (const Put& put : transaction.puts) add(Txn::kIfCommitted, putting(put));
  if (!token.empty()) {
    add(Txn::kIfCommitted, putting({kReceiptKey, receipt(token, Verdict::kCommitted)}));
    add(Txn::kIfRejected, putting({kReceiptKey, receipt(token, Verdict::kRejected)}));
  }
  const auto read = [&](const std::string& key) {
    const std::string reading = bytes_field(Operation::kRange, key_request(key, false, read_at));
    add(Txn::kIfCommitted, reading);
    if (!transaction.conditions.empty()) add(Txn::kIfRejected, reading);
  };
  std::ranges::for_each(transaction.reads, read);
  // A member would judge conditions alone from its own copy, however stale.
  if (transaction.only_reads() && token.empty() && transaction.reads.empty()) read("-");
  return request;
}

std::string local_reads_request(const std::vector<std::string>& keys, Revision read_at) {
  std::string request;
  for (const std::string& key : keys) {
    request += bytes_field(Txn::kIfCommitted,
                           bytes_field(Operation::kRange, key_request(key, true, read_at)));
  }
  return request;
}

Outcome read_outcome(std::string_view reply, std::size_t reads) {
  enum { kSucceeded = 2, kResponses = 3 };
  return parse(reply, [&](const protobuf::Message& fields) {
    Outcome outcome{fields.number[kSucceeded] ? Verdict::kCommitted : Verdict::kRejected,
                    revision_in(fields)};
    const std::vector<std::string_view> responses = protobuf::repeated(reply, kResponses);
    if (responses.size() < reads) throw Corrupt("it lacks a read");
    for (const std::string_view response : std::span(responses).last(reads)) {
      const auto found = protobuf::repeated(response, Operation::kRange);
      if (found.empty()) throw Corrupt("it lacks a read");
      const auto pairs = protobuf::repeated(found[0], Found::kPairs);
      outcome.reads.push_back(pairs.empty() ? std::nullopt : std::optional(entry_of(pairs[0])));
    }
    return outcome;
  });
}

std::string page_request(const PageRequest& request) {
  return keys_under(request.prefix, request.from) + number_field(Range::kLimit, request.limit) +
         number_field(Range::kRevision, request.revision);
}

std::string key_request(const std::string& key, bool local, Revision read_at) {
  return bytes_field(Range::kKey, key) + number_field(Range::kRevision, read_at) +
         number_field(Range::kLocal, local);
}

Page read_page(std::string_view reply) {
  return parse(reply, [&](const protobuf::Message& fields) {
    Page page{.more = fields.number[Found::kMore] != 0,
              .revision = revision_in(fields),
              .total = fields.number[Found::kCount]};
    for (const std::string_view pair : protobuf::repeated(reply, Found::kPairs)) {
      page.entries.push_back(entry_of(pair));
    }
    return page;
  });
}

std::string watch_request(const std::string& prefix, Revision after) {
  enum { kCreate = 1, kStart = 3, kHeartbeats = 4 };
  return bytes_field(
      kCreate, keys_under(prefix) + number_field(kStart, after + 1) + number_field(kHeartbeats, 1));
}

std::optional<std::vector<Change>> read_changes(std::string_view message, Revision after) {
  enum { kCancelled = 4, kEvents = 11 };
  enum { kIsDeletion = 1, kPair = 2 };
  return parse(message, [&](const protobuf::Message& fields) -> std::optional<std::vector<Change>> {
    if (fields.number[kCancelled]) return std::nullopt;
    std::vector<Change> changes;
    for (const std::string_view text : protobuf::repeated(message, kEvents)) {
      const protobuf::Message event = protobuf::parse(text);
      changes.push_back(event.number[kIsDeletion]
                            ? Change{Change::Kind::kDelete, deletion_of(event.bytes[kPair])}
                            : Change{Change::Kind::kPut, entry_of(event.bytes[kPair])});
    }
    std::erase_if(changes, [&](const Change& change) { return change.entry.modified <= after; });
    return changes;
  });
}

std::string grant_request(std::chrono::seconds lifetime) {
  constexpr int kLifetime = 1;
  return number_field(kLifetime, lifetime.count());
}

LeaseId read_grant(std::string_view reply) {
  constexpr int kLease = 2;
  return parse(reply, [](const protobuf::Message& fields) {
    if (fields.number[kLease] == 0) throw Corrupt("it names no lease");
    return LeaseId{static_cast<std::int64_t>(fields.number[kLease])};
  });
}

std::string lease_request(LeaseId lease) {
  constexpr int kLease = 1;
  return number_field(kLease, lease.value);
}

bool read_renewal(std::string_view reply) {
  constexpr int kLifetime = 3;
  return parse(reply, [](const protobuf::Message& fields) {
    return static_cast<std::int64_t>(fields.number[kLifetime]) > 0;
  });
}

std::uint64_t read_cluster(std::string_view reply) try {
  return protobuf::parse(protobuf::parse(reply).bytes[kHeader]).number[Header::kCluster];
} catch (const Corrupt&) {
  return 0;
}

}  // namespace harrow::etcd
