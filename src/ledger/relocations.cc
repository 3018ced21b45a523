#include "ledger/relocations.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/codec.h"

namespace harrow {

Relocations::Relocations(Path file, Address node) : file_(std::move(file)), node_(std::move(node)) {
  try {
    const auto former = decode<Address>(read_file(file_));
    if (former != node_) own_ = {former, node_};
  } catch (const Error&) {
    write_address();
  }
}

std::optional<Relocation> Relocations::own() const {
  std::lock_guard lock(mutex_);
  return own_;
}

void Relocations::note_registration() {
  std::unique_lock lock(mutex_);
  const bool had_moved = std::exchange(own_, std::nullopt).has_value();
  lock.unlock();
  if (had_moved) write_address();
}

void Relocations::hear(const Relocation& relocation) {
  std::lock_guard lock(mutex_);
  heard_[relocation.from] = relocation.to;
}

std::set<Address> Relocations::new_addresses(const std::vector<Address>& nodes) const {
  std::lock_guard lock(mutex_);
  std::set<Address> found;
  for (const Address& node : nodes) {
    if (heard_.contains(node)) found.insert(heard_.at(node));
  }
  return found;
}

void Relocations::write_address() {
  try {
    write_file_durably(file_, encode(node_));
  } catch (const Unavailable& error) {
    spdlog::warn("this node's address is not recorded: {}", error.what());
  }
}

}  // namespace harrow
