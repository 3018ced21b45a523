#include "ledger/voters/birthmark.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/codec.h"

namespace harrow {
namespace {

// In nanoseconds since 1970.
using BirthTime = std::uint64_t;
constexpr BirthTime kUnknown = 0;

BirthTime birth_of(const Path& file) {
  struct statx status {};
  const bool is_known = ::statx(AT_FDCWD, file.c_str(), 0, STATX_BTIME, &status) == 0 &&
                        (status.stx_mask & STATX_BTIME) != 0;
  return is_known ? status.stx_btime.tv_sec * BirthTime{1'000'000'000} + status.stx_btime.tv_nsec
                  : kUnknown;
}

bool was_copied(const Path& file) try {
  const auto recorded = decode<BirthTime>(read_file(file));
  const BirthTime actual = birth_of(file);
  return recorded != kUnknown && actual != kUnknown && recorded != actual;
} catch (const Error& error) {
  spdlog::debug("this folder has no birthmark: {}", error.what());
  return false;
}

void remove_if_possible(const Path& file) {
  std::error_code ignored;
  std::filesystem::remove(file, ignored);
}

}  // namespace

Birthmark::Birthmark(const Path& folder)
    : file_(folder / kBirthmarkFile), is_copy_(was_copied(file_)) {
  if (is_copy_) spdlog::warn("{} is a copy, so what it holds may be out of date", folder.string());
  renew();
}

void Birthmark::renew() {
  if (!is_copy_) write();
}

void Birthmark::adopt() {
  if (!is_copy_) return;
  remove_if_possible(file_);  // A full disk may take no new one.
  write();
  is_copy_ = false;
}

void Birthmark::write() try {
  const Path draft = file_.string() + ".new";
  remove_if_possible(draft);
  File file = File::create(draft);
  const std::string content = encode(birth_of(draft));
  file.write(0, bytes_of(content));
  publish(file, file_);
  // Its file system may not keep a birth time through a write or a renaming.
  if (was_copied(file_)) remove_if_possible(file_);
} catch (const Error& error) {
  spdlog::debug("the folder's birthmark is not renewed: {}", error.what());
}

}  // namespace harrow
