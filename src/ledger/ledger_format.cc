#include "ledger/ledger_format.h"

#include "base/codec.h"
#include "base/version.h"

namespace harrow {
namespace {

constexpr char kFormatKey[] = "ledger/format";

}  // namespace

void agree_on_format(Ledger& ledger) {
  const Version own = own_version();
  std::optional<Entry> entry = ledger.get(kFormatKey);
  if (!entry) {
    const Outcome outcome = ledger.commit_or_throw(
        {.conditions = {absent(kFormatKey)}, .puts = {{kFormatKey, encode(own)}}});
    if (outcome.committed()) return;
    entry = ledger.get(kFormatKey);
  }
  const auto founder = decode<Version>(entry.value().value);
  if (founder.format == own.format) return;
  throw Incompatible(
      "this node runs Harrow {}, but its cluster was founded by {}; install a release of format {}",
      own.text(), founder.text(), founder.format);
}

}  // namespace harrow
