#include "ledger/testing/writers.h"

#include "base/rest.h"
#include "ledger/testing/eventually.h"

namespace harrow {
namespace {

constexpr char kPrefix[] = "written/";
constexpr int kThreads = 4;
constexpr Seconds kPause{0.005};

}  // namespace

Writers::Writers(Ledger& ledger) : ledger_(ledger) {
  for (int i = 0; i < kThreads; ++i) {
    threads_.emplace_back([this](std::stop_token stop) { write(stop); });
  }
}

bool Writers::progress(std::size_t count) {
  const std::size_t goal = acknowledged_ + kThreads + count;
  return eventually([&] { return acknowledged_ >= goal; });
}

std::vector<std::string> Writers::broken_promises() {
  threads_.clear();
  std::map<std::string, Revision> found;
  const auto note = [&](const Entry& entry) { found[entry.key] = entry.modified; };
  HARROW_CHECK(eventually([&] { return ledger_.scan(kPrefix, note, 1000) > 0; }));
  std::vector<std::string> broken;
  for (const auto& [key, revision] : expected_) {
    if (found[key] != revision) broken.push_back(key);
  }
  return broken;
}

void Writers::write(std::stop_token stop) {
  while (rest(kPause, stop)) {
    const std::string key = kPrefix + std::to_string(started_++);
    // Were a write ever sent twice, the second would be rejected although the key is there.
    const Outcome outcome = ledger_.commit({.conditions = {absent(key)}, .puts = {{key, "value"}}});
    if (outcome.verdict == Verdict::kUnknown) continue;
    std::lock_guard lock(mutex_);
    expected_[key] = outcome.committed() ? outcome.revision : 0;
    acknowledged_ += outcome.committed();
  }
}

}  // namespace harrow
