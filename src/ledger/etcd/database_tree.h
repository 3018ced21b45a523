// The tree of pages in etcd's database, a bbolt file. etcd walks all of it when it starts, and
// fails at damage that it would never meet while it runs. The layout is in docs/formats/ledger.md.
#pragma once

#include <optional>
#include <set>
#include <stop_token>

#include "base/file.h"

namespace harrow {

// The number of a page on which a start would fail, if any. etcd may write meanwhile.
std::optional<std::uint64_t> find_damaged_page(const Path& database, std::stop_token stop = {});

// The ledger's keys that begin with `prefix`, and those deleted since the last compaction. It
// leaves out those on damaged pages. No etcd may be running on the file.
std::set<std::string> keys_in_database(const Path& database, std::string_view prefix);

}  // namespace harrow
