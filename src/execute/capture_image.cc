#include "execute/capture_image.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "base/hang_detection/watched_thread.h"
#include "execute/tunables.h"
#include "plan/tunables.h"

namespace harrow {
namespace {

void remove_file(const File& file) {
  std::error_code ignored;
  std::filesystem::remove(file.path(), ignored);
}

}  // namespace

// Adds bytes to the spilled part of one section at a time, gathering the small ones.
class CaptureImage::Appender {
 public:
  Appender() { buffer_.reserve(kCaptureBufferBytes); }

  void append(Section& section, std::span<const std::byte> bytes) {
    const bool large = bytes.size() >= kCaptureBufferBytes / 8;
    if (large || buffer_.size() + bytes.size() > kCaptureBufferBytes) empty_buffer(section);
    if (large) return write(section, bytes);
    buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
  }

  // Returns what the caller must make the section's `spilled`.
  BlockChecksums::Mark flush(Section& section) {
    empty_buffer(section);
    written_ = 0;
    return section.written.mark();
  }

  void reset() {
    buffer_.clear();
    written_ = 0;
  }

 private:
  void empty_buffer(Section& section) {
    write(section, buffer_);
    buffer_.clear();
  }

  void write(Section& section, std::span<const std::byte> bytes) {
    section.file.write(section.spilled.end + written_, bytes);
    hang_detection::in_portions(bytes.size(), [&](auto first, auto count) {
      section.written.add(bytes.subspan(first, count));
    });
    written_ += bytes.size();
  }

  std::vector<std::byte> buffer_;
  Bytes written_ = 0;
};

ChecksumStream RecordIdentity::begin_checksum() const {
  ChecksumStream stream(seed);
  const std::array place{value, number};
  stream.add(std::as_bytes(std::span(place)));
  return stream;
}

bool CaptureImage::Record::is_unchanged() const {
  ChecksumStream stream = identity.begin_checksum();
  stream.add(std::as_bytes(std::span(&magnitude, 1)));
  for (const auto stretch : stretches) stream.add(stretch);
  return stream.finish() == checksum;
}

void CaptureImage::Record::visit_bytes(
    const std::function<void(std::span<const std::byte>)>& visit) const {
  visit(std::as_bytes(std::span(&magnitude, 1)));
  for (const auto stretch : stretches) visit(stretch);
  visit(std::as_bytes(std::span(&checksum, 1)));
}

CaptureImage::CaptureImage(std::vector<File> files, std::size_t pieces_to_pin)
    : appender_(std::make_unique<Appender>()) {
  records_.reserve(pieces_to_pin);
  to_pin_.reserve(pieces_to_pin);
  for (File& file : files) sections_.emplace_back(std::move(file));
}

CaptureImage::~CaptureImage() {
  if (pins_) pins_->raise_urge(Pins::Urge::kGiveUp);
  spillers_.clear();
  for (Section& section : sections_) {
    if (pins_) release(section, section.end);
    remove_file(section.file);
  }
}

// A failure is kept for the readers, so that a checkpoint has only one way to fail.
void CaptureImage::write(Buffers record, Checksum checksum) {
  HARROW_CHECK(records_.empty());
  Section& section = section_with_room();
  for (const auto bytes : record) filled_ += bytes.size();
  filled_ += sizeof checksum;
  if (!section.failure.empty()) return;
  try {
    for (const auto bytes : record) appender_->append(section, bytes);
    appender_->append(section, std::as_bytes(std::span(&checksum, 1)));
  } catch (const Unavailable& error) {
    section.failure = write_failure_ = error.what();
    appender_->reset();
  }
}

void CaptureImage::refer_to(Piece& piece, const RecordIdentity& identity, Checksum checksum) {
  static_assert(sizeof(Record) + 2 * sizeof(void*) <= kPinRecordBytes);
  hang_detection::tick();
  if (records_.empty()) flush_written();
  Section& section = section_with_room();
  if (section.next == section.end) section.next = records_.size();
  records_.push_back({filled_, piece.magnitude, checksum, identity});
  std::ranges::copy(piece.elements.stretches(), std::back_inserter(records_.back().stretches));
  records_.back().visit_bytes([&](auto bytes) { filled_ += bytes.size(); });
  section.end = records_.size();
  to_pin_.push_back(&piece.elements);
}

void CaptureImage::end_writing() {
  flush_written();
  appender_.reset();
  HARROW_CHECK(filled_ == sections_[filling_].size);
}

void CaptureImage::start(Pool& pool, unsigned spillers) {
  end_writing();
  pins_ = pool.pin(std::exchange(to_pin_, {}));
  for (unsigned i = 0; i < spillers; ++i) spillers_.emplace_back([this] { spill_when_urged(); });
}

void CaptureImage::pace_spills(std::shared_ptr<SpillPacer> pacer) {
  const std::lock_guard lock(mutex_);
  pacer_ = std::move(pacer);
}

CaptureImage::Section& CaptureImage::section_with_room() {
  while (filled_ == sections_.at(filling_).size) {
    flush_written();
    ++filling_;
    filled_ = 0;
  }
  HARROW_CHECK(filled_ < sections_[filling_].size);
  return sections_[filling_];
}

void CaptureImage::flush_written() {
  Section& section = sections_[filling_];
  try {
    section.spilled = appender_->flush(section);
  } catch (const Unavailable& error) {
    section.failure = write_failure_ = error.what();
    appender_->reset();
  }
}

void CaptureImage::spill_when_urged() {
  pins_->await_urge();
  // The gang waits for this thread, so a slow disk must show as it would under the gang's own work.
  const hang_detection::WatchedThread watched;
  const hang_detection::Allowance allowance(kLeastAllowance);
  std::unique_lock lock(mutex_);
  const std::shared_ptr<SpillPacer> pacer = pacer_;
  lock.unlock();
  while (pacer && pins_->urge() != Pins::Urge::kGiveUp && !pacer->admit()) hang_detection::beat();
  Appender appender;
  for (std::size_t i = next_to_spill_++; i < sections_.size(); i = next_to_spill_++) {
    while (spill_some(sections_[i], appender)) hang_detection::beat();
  }
}

// Returns whether there may be more.
bool CaptureImage::spill_some(Section& section, Appender& appender) {
  const std::lock_guard writing(section.writing);
  if (section.next == section.end) return false;
  if (pins_->urge() == Pins::Urge::kGiveUp) {
    give_up(section, "its gang has ended");
    return false;
  }
  try {
    std::size_t end = section.next;
    while (end < section.end && records_[end].offset < section.spilled.end + kSpillTurnBytes) {
      records_[end++].visit_bytes([&](auto bytes) { appender.append(section, bytes); });
    }
    const BlockChecksums::Mark spilled = appender.flush(section);
    if (!confirm(section, end)) return false;
    const std::lock_guard reading(section.reading);
    section.spilled = spilled;
    release(section, end);
    return true;
  } catch (const Unavailable& error) {
    appender.reset();
    give_up(section, error.what());
    const std::lock_guard lock(mutex_);
    write_failure_ = error.what();
    return false;
  }
}

// Gives the section up if a piece before `end` has changed. Under its lock for writing.
bool CaptureImage::confirm(Section& section, std::size_t end) {
  for (std::size_t pin = section.next; pin < end; ++pin) {
    hang_detection::beat();
    if (records_[pin].is_unchanged()) continue;
    give_up(section, "a tensor changed in memory while it was being saved");
    return false;
  }
  return true;
}

// Under both of its locks.
void CaptureImage::release(Section& section, std::size_t end) {
  for (; section.next < end; ++section.next) pins_->release(section.next);
}

// Under its lock for writing.
void CaptureImage::give_up(Section& section, std::string reason) {
  const std::lock_guard reading(section.reading);
  section.failure = std::move(reason);
  release(section, section.end);
}

void CaptureImage::read(std::size_t number, Bytes offset, std::span<std::byte> into) {
  Section& section = sections_[number];
  HARROW_CHECK(offset + into.size() <= section.size);
  std::unique_lock reading(section.reading);
  if (!section.failure.empty()) throw Unavailable("{}", section.failure);
  const BlockChecksums::Mark spilled = section.spilled;
  const Bytes on_disk = std::min<Bytes>(into.size(), std::max(spilled.end, offset) - offset);
  read_pinned(section, offset + on_disk, into.subspan(on_disk));
  reading.unlock();
  section.written.read(section.file, spilled, offset, into.first(on_disk));
}

void CaptureImage::read_pinned(const Section& section, Bytes offset,
                               std::span<std::byte> into) const {
  if (into.empty()) return;
  const auto pinned = std::span(records_).subspan(section.next, section.end - section.next);
  auto record = std::prev(std::ranges::upper_bound(pinned, offset, {}, &Record::offset));
  Bytes to_skip = offset - record->offset;
  const auto copy = [&](std::span<const std::byte> bytes) {
    const Bytes skipped = std::min<Bytes>(to_skip, bytes.size());
    const Bytes count = std::min(bytes.size() - skipped, into.size());
    std::copy_n(bytes.begin() + skipped, count, into.begin());
    to_skip -= skipped;
    into = into.subspan(count);
  };
  for (; !into.empty(); ++record) record->visit_bytes(std::cref(copy));
}

void CaptureImage::finish(std::size_t number) {
  Section& section = sections_[number];
  std::unique_lock writing(section.writing);
  // A spill may have failed after the last read.
  if (!section.failure.empty() || !confirm(section, section.end))
    throw Unavailable("{}", section.failure);
  give_up(section, "it has been sent");
  writing.unlock();
  std::vector<std::byte> block(std::min(BlockChecksums::kBlock, section.spilled.end));
  for (Bytes offset = 0; offset < section.spilled.end; offset += block.size()) {
    const auto into = std::span(block).first(std::min(block.size(), section.spilled.end - offset));
    section.written.read(section.file, section.spilled, offset, into);
  }
  section.file.resize(0);
}

std::string CaptureImage::write_failure() {
  const std::lock_guard lock(mutex_);
  return write_failure_;
}

}  // namespace harrow
