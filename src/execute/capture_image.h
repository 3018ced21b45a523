// One member's capture while it is being sent to other disks. The gang computes on meanwhile.
//
// Its pieces are not copied, but pinned in the pool (base/pins.h), and read from there. A
// checkpoint at a narrow place thus costs the gang no time, and this disk no write. Only if the
// pool needs the room are the pieces that have not been sent yet *spilled* to local files, in the
// order in which the next phase uses them, and read from those instead.
//
// A pinned piece is checked against its checksum when its pin is released, after the last read of
// that memory. So if a piece changes all the same, the save fails, and the last checkpoint stays.
//
// It is cut into *sections*, which the store keeps apart. Each is sent by one thread, and frees its
// memory and its file when it is done. Send the last first: the pool needs those last.
#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "base/block_checksums.h"
#include "base/file.h"
#include "execute/values.h"

namespace harrow {

// Keeps spills from flooding a slow disk. For any number of threads.
class SpillPacer {
 public:
  virtual ~SpillPacer() = default;

  // Waits a moment, and returns false, if it is better that the gang should wait for the sending.
  virtual bool admit() = 0;
};

// What a record's checksum covers besides its bytes.
struct RecordIdentity {
  Checksum seed = 0;
  std::uint64_t value = 0, number = 0;

  ChecksumStream begin_checksum() const;
};

class CaptureImage {
 public:
  using Buffers = std::span<const std::span<std::byte>>;

  // A file for each section, already of its size. They are removed when they are no longer needed.
  CaptureImage(std::vector<File> files, std::size_t pieces_to_pin);
  ~CaptureImage();

  // --- For the compute thread: all the records in order, then start(). None may span two sections.

  // A record that is copied to its file at once. These come first.
  void write(Buffers record, Checksum checksum);
  // A record that stays where it is.
  void refer_to(Piece& piece, const RecordIdentity& identity, Checksum checksum);
  // Pins those. So many threads will spill them, if that is needed.
  void start(Pool& pool, unsigned spillers);
  // In place of start(), if every record was copied.
  void end_writing();

  // --- For any thread after that.

  void pace_spills(std::shared_ptr<SpillPacer> pacer);
  std::size_t sections() const { return sections_.size(); }
  Bytes size(std::size_t section) const { return sections_[section].size; }
  // Throws Unavailable if the section could not be spilled, or its pool has ended; and Corrupt if
  // the disk gives other bytes than were spilled.
  void read(std::size_t section, Bytes offset, std::span<std::byte> into);
  // After its last read. Throws Unavailable if a piece has changed, and Corrupt if the disk has
  // damaged what was spilled.
  void finish(std::size_t section);
  // Empty unless this node's own disk has failed to take a section.
  std::string write_failure();

 private:
  struct Record {
    Bytes offset = 0;  // In its section.
    Magnitude magnitude;
    Checksum checksum = 0;
    RecordIdentity identity;
    boost::container::small_vector<std::span<const std::byte>, 1> stretches;

    bool is_unchanged() const;
    void visit_bytes(const std::function<void(std::span<const std::byte>)>& visit) const;
  };

  // Its bytes up to `spilled` are in the file, and the rest are the records [next, end).
  struct Section {
    explicit Section(File sized) : file(std::move(sized)), size(file.size()), written(size) {}

    File file;
    const Bytes size;
    std::size_t next = 0;
    std::size_t end = 0;
    BlockChecksums written;
    BlockChecksums::Mark spilled;
    std::string failure;
    // A spiller holds both to change anything, and `writing` alone while it waits for the disk.
    std::mutex writing, reading;
  };

  class Appender;

  Section& section_with_room();
  void flush_written();
  void spill_when_urged();
  bool spill_some(Section& section, Appender& appender);
  bool confirm(Section& section, std::size_t end);
  void release(Section& section, std::size_t end);
  void give_up(Section& section, std::string reason);
  void read_pinned(const Section& section, Bytes offset, std::span<std::byte> into) const;

  std::deque<Section> sections_;
  std::vector<Record> records_;  // By pin.
  std::shared_ptr<Pins> pins_;
  std::atomic<std::size_t> next_to_spill_ = 0;
  std::mutex mutex_;  // Guards the next two.
  std::string write_failure_;
  std::shared_ptr<SpillPacer> pacer_;
  std::vector<std::jthread> spillers_;

  // Until start().
  std::size_t filling_ = 0;
  Bytes filled_ = 0;
  std::unique_ptr<Appender> appender_;
  std::vector<Allocation*> to_pin_;
};

}  // namespace harrow
