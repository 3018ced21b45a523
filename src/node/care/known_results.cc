#include "node/care/known_results.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"

namespace harrow {
namespace {

std::optional<Digest> read_note(const Path& file) try {
  if (!std::filesystem::exists(file)) return std::nullopt;
  return decode<Digest>(read_file(file));
} catch (const Corrupt&) {
  return std::nullopt;
}

// A full disk is the one that most needs its garbage collected, so the collector goes on.
void write_note(const Path& file, const Digest& result) try {
  std::filesystem::create_directories(file.parent_path());
  write_file_durably(file, encode(result));
} catch (const std::exception& error) {
  spdlog::warn("{} is not written: {}", file.string(), error.what());
}

}  // namespace

bool KnownResults::is_lost_from_ledger(const JobId& job, const std::vector<LocalBlob>& copies,
                                       const BlobNeed& need) {
  const Path file = store_ / "results" / job.value;
  const auto is_here = [&](const Digest& result) {
    return std::ranges::any_of(copies, [&](const auto& one) { return one.blob.digest == result; });
  };
  const std::optional<Digest> known = need.result_was_deleted ? std::nullopt : read_note(file);
  if (need.result) {
    const Digest& result = need.result->digest;
    if (known != result && is_here(result)) write_note(file, result);
    return false;
  }
  const Path folder = store_ / "blobs" / job.value;
  if (known && is_here(*known)) {
    report(job, folder / known->hex());
    return true;
  }
  std::error_code ignored;
  std::filesystem::remove(file, ignored);
  const bool ledger_knows_job = need.all || need.has_ended || need.result_was_deleted;
  if (ledger_knows_job || copies.empty() || !blobs_.was_sent_result(job)) return false;
  report(job, folder);
  return true;
}

void KnownResults::report(const JobId& job, const Path& kept) {
  if (!reported_.insert(job).second) return;
  spdlog::warn(
      "job {}: the ledger has gone back to before its end, so its result stays in {} until you "
      "remove it",
      job, kept.string());
}

}  // namespace harrow
