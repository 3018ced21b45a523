#include "ledger/ledger.h"

#include <algorithm>

#include "base/error.h"

namespace harrow {

std::optional<Entry> Ledger::get(const std::string& key) {
  return std::move(get_all({key})[0]);
}

std::vector<std::optional<Entry>> Ledger::get_all(std::vector<std::string> keys) {
  return commit_or_throw({.reads = std::move(keys)}).reads;
}

Reads Ledger::glance_unless_absent(const std::vector<std::string>& keys) {
  Reads reads = glance(keys);
  return std::ranges::all_of(reads, &std::optional<Entry>::has_value) ? reads : get_all(keys);
}

Revision Ledger::scan(const std::string& prefix, const EntryVisitor& visit, std::size_t page_size) {
  PageRequest request{.prefix = prefix, .limit = page_size};
  while (true) {
    Page page = read_page(request);
    request.revision = page.revision;
    if (page.more) request.from = page.entries.back().key + '\0';
    for (Entry& entry : page.entries) visit(std::move(entry));
    if (!page.more) return page.revision;
  }
}

Outcome Ledger::commit_or_throw(const Transaction& transaction) {
  Outcome outcome = commit(transaction);
  if (!outcome.decided()) throw Unavailable("{}", outcome.reason);
  return outcome;
}

}  // namespace harrow
