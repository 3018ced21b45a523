// For tests: checkpoints that stay on the local disk.
#pragma once

#include <map>

#include "base/file_chunks.h"
#include "execute/executor.h"

namespace harrow {

// A checkpoint whose captures are local files.
struct FileCheckpoint : Checkpoint {
  Position position() const override { return at; }
  Deal deal() const override { return weights.empty() ? Deal(captures.size()) : Deal(weights); }
  void read(Rank rank, Bytes offset, std::span<std::byte> into) override {
    File::open(captures[rank]).read(offset, into);
  }

  Position at;
  std::vector<Path> captures;
  Weights weights;  // None: an even deal.
};

// Takes a checkpoint at every chance, though only one member asks for it.
struct EagerSupervisor : Supervisor {
  Wish checkpoint_wish(const Position&) override { return asks ? Wish::kDue : Wish::kNone; }
  std::optional<File> capture_file(Bytes size) override {
    announced = size;
    return File::create(folder.path() / std::to_string(captures.size()));
  }
  void captured(const Position& position, const std::optional<CaptureFile>& file) override {
    captures[position] = file.value().path;
    const File written = File::open(file->path);
    HARROW_CHECK(written.size() == announced && checksum_of(written) == file->checksum);
  }

  bool asks = false;
  Bytes announced = 0;
  TemporaryFolder folder;
  std::map<Position, Path> captures;
};

}  // namespace harrow
