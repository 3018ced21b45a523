// For tests: checkpoints that stay on the local disk.
#pragma once

#include <map>

#include "base/file_chunks.h"
#include "execute/executor.h"

namespace harrow {

// A checkpoint whose captures are local files.
struct FileCheckpoint : Checkpoint {
  Position position() const override { return at; }
  BlockMap block_map() const override {
    return weights.empty() ? BlockMap(captures.size()) : BlockMap(weights);
  }
  Reader open(Bytes /*read_ahead*/) override {
    return [this](Rank rank, Bytes offset, std::span<std::byte> into) {
      File::open(captures[rank]).read(offset, into);
    };
  }

  Position at;
  std::vector<Path> captures;
  Weights weights;  // None: equal weights.
};

// Holds a spill up for longer than a stage takes here, as a busy disk would.
struct SlowDisk : SpillPacer {
  bool admit() override {
    std::this_thread::sleep_for(std::chrono::milliseconds(3));
    return true;
  }
};

// Takes a checkpoint at every chance, though only one member asks for it. It reads each capture
// only after the next operation, which has meanwhile given up the pieces, and may have had them
// spilled, late. So the read throws if any operation writes to what a capture has pinned.
struct EagerSupervisor : Supervisor {
  Wish checkpoint_wish(const Position&) override {
    return asks && !(lets_some_pass && ++chances % 2 == 1) ? Wish::kDue : Wish::kNone;
  }
  std::size_t count_sections(Bytes checkpoint_size) override { return 1 + checkpoint_size % 3; }

  std::vector<File> capture_files(std::span<const Bytes> sizes) override {
    read_image();  // No operation has ended since the last, if that was within one.
    std::vector<File> files;
    for (const Bytes size : sizes) {
      files.push_back(File::create(folder.path() / fmt::format("section{}", files.size())));
      files.back().resize(size);
    }
    return files;
  }

  void captured(const Position& position, std::unique_ptr<CaptureImage> taken) override {
    image = std::move(taken);
    dealt_at[position] = dealt;
    image->pace_spills(std::make_shared<SlowDisk>());
    latest = captures[position] = folder.path() / std::to_string(captures.size());
  }

  void reached(const Position&, const ExecutionStats&) override { read_image(); }

  void read_image() {
    if (!image) return;
    File file = File::create(latest);
    for (std::size_t section = 0; section < image->sections(); ++section) {
      std::vector<std::byte> bytes(image->size(section));
      const std::size_t half = bytes.size() / 2;
      image->read(section, half, std::span(bytes).subspan(half));
      image->read(section, 0, std::span(bytes).first(half));
      image->finish(section);
      file.write(file.size(), bytes);
    }
    image.reset();
  }

  bool asks = false;
  bool lets_some_pass =
      false;  // Every other chance, since a gang deals only where it does not save.
  unsigned chances = 0;
  Weights dealt;  // If the gang has changed its first weights.
  std::map<Position, Weights> dealt_at;
  TemporaryFolder folder;
  std::map<Position, Path> captures;
  Path latest;
  std::unique_ptr<CaptureImage> image;
};

}  // namespace harrow
