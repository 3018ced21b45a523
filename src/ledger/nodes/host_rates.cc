#include "ledger/nodes/host_rates.h"

#include "ledger/nodes/keys.h"

namespace harrow {

HostRates read_host_rates(Ledger& ledger) {
  HostRates records;
  ledger.scan(kRatesPrefix, [&](Entry entry) {
    records[entry.key.substr(kRatesPrefix.size())] = decode<HostRecord>(entry.value);
  });
  return records;
}

void write_host_rates(Ledger& ledger, const HostRates& records) {
  Transaction transaction;
  for (const auto& [host, record] : records) {
    transaction.puts.push_back({kRatesPrefix + host, encode(record)});
  }
  ledger.commit_or_throw(transaction);
}

Rates rates_of(const NodeProfile& node, const HostRates& hosts) {
  const auto host = hosts.find(node.host);
  return host == hosts.end() ? node.pinned : completed(node.pinned, host->second.rates);
}

}  // namespace harrow
