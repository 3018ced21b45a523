#include "ledger/calls.h"

#include "base/checksum.h"

namespace harrow {
namespace {

std::string key_of(const std::string& call) {
  return "users/call/" + digest(bytes_of(call)).hex().substr(0, 32);
}

}  // namespace

bool was_served(Ledger& ledger, const std::string& call) {
  return !call.empty() && ledger.get(key_of(call));
}

Transaction claiming(const std::string& call, Transaction change) {
  if (call.empty()) return change;
  change.conditions.push_back(absent(key_of(call)));
  change.puts.push_back({key_of(call), ""});
  return change;
}

}  // namespace harrow
