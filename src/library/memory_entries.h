// A network's arrays where the caller has them.
#pragma once

#include <unordered_map>

#include "network/network_file.h"

namespace harrow::library {

class MemoryEntries : public NetworkEntries {
 public:
  // See harrow_start().
  MemoryEntries(std::string_view headers, const std::uint64_t* places);

  void read_entry(const std::string& name, std::string_view subject, const Read& read) override;
  std::optional<LentArray> lend(const std::string& name) const override;
  // A thread remembers its last structure.
  Network parse(const std::string& json, const MemoryBudget& budget) const override;

 private:
  struct Entry {
    std::string_view header;
    std::span<const std::byte> values;
    std::optional<LentArray> lent;
  };

  std::unordered_map<std::string_view, Entry> entries_;
};

}  // namespace harrow::library
