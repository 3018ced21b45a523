// Helpers for read-modify-write on a key that may be absent.
#pragma once

#include <optional>
#include <string>

#include "base/codec.h"
#include "ledger/transaction.h"

namespace harrow {

// Throws Corrupt.
template <typename T>
std::optional<T> decode_entry(const std::optional<Entry>& entry) {
  if (!entry) return std::nullopt;
  return decode<T>(entry->value);
}

inline Revision revision_of(const std::optional<Entry>& entry) {
  return entry ? entry->modified : 0;
}

// Holds while `key` is as it was when it was read, present or absent.
inline Condition unchanged(std::string key, const std::optional<Entry>& as_read) {
  return modified_at(std::move(key), revision_of(as_read));
}

}  // namespace harrow
