// The tree of pages in etcd's database, a bbolt file. etcd walks all of it when it starts, and
// fails at damage that it would never meet while it runs. The layout is in docs/formats/ledger.md.
#pragma once

#include <optional>
#include <stop_token>

#include "base/file.h"

namespace harrow {

// The number of a page on which a start would fail, if any. etcd may write meanwhile.
std::optional<std::uint64_t> find_damaged_page(const Path& database, std::stop_token stop = {});

}  // namespace harrow
