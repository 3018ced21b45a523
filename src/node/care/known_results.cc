#include "node/care/known_results.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "base/codec.h"
#include "store/folders.h"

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

bool is_known(const BlobNeed& need) {
  return need.all || need.has_ended || need.result_was_deleted;
}

Path note_of_acceptance(const Path& store, const JobId& job) {
  return store / "accepted" / store::checked_name(job);
}

}  // namespace

void note_accepted(const Path& store, const JobId& job) {
  const Path note = note_of_acceptance(store, job);
  if (!file_exists(store / "blobs" / job.value)) return;
  store::make_folder(note.parent_path());
  File::create(note);
  store::sync_way_to(note, store);
}

bool KnownResults::is_lost_from_ledger(const JobId& job, const std::vector<LocalBlob>& copies,
                                       const BlobNeed& need) {
  const Path folder = store_ / "blobs" / job.value;
  if (was_accepted_and_is_unknown(job, need)) {
    report(job, folder);
    return true;
  }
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
  if (known && is_here(*known)) {
    report(job, folder / known->hex());
    return true;
  }
  std::error_code ignored;
  std::filesystem::remove(file, ignored);
  if (is_known(need) || copies.empty() || !blobs_.was_sent_result(job)) return false;
  report(job, folder);
  return true;
}

// This note is not synced, since every member of every gang writes one.
bool KnownResults::was_accepted_and_is_unknown(const JobId& job, const BlobNeed& need) const {
  const Path note = note_of_acceptance(store_, job);
  std::error_code ignored;
  const bool is_noted = std::filesystem::exists(note, ignored);
  if (!is_known(need)) return is_noted;
  if (need.is_unfinished && !is_noted) {
    std::filesystem::create_directory(note.parent_path(), ignored);
    const std::ofstream file(note);
  } else if (is_noted && !need.all) {
    std::filesystem::remove(note, ignored);
  }
  return false;
}

void KnownResults::report(const JobId& job, const Path& kept) {
  if (!reported_.insert(job).second) return;
  spdlog::warn(
      "job {}: the ledger has gone back to before its end, so its files stay in {} until you "
      "remove them",
      job, kept.string());
}

}  // namespace harrow
