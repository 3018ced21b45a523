#include "execute/capture.h"

#include <algorithm>

#include "base/codec.h"
#include "execute/transfers.h"
#include "execute/tunables.h"

namespace harrow {
namespace {

constexpr std::uint64_t kCaptureFormat = 1;
constexpr std::uint64_t kSumRecord = UINT64_MAX;  // Stands for a value's id.

// What every checksum in a capture is seeded with.
struct CaptureIdentity {
  std::uint64_t format = 0;
  Position position;
  SliceRange range;
  std::uint32_t run = 0;
};

Bytes record_bytes(Bytes elements) {
  return sizeof(Magnitude) + elements + sizeof(Checksum);
}

Bytes replicated_bytes(const Context& context, ValueId value) {
  return context.values.bytes(volume(context.program.values[value].modes));
}

Transport::Buffers buffers_of(Part& part, Bytes size) {
  Transport::Buffers buffers;
  append_part(buffers, part, size);
  return buffers;
}

Transport::Buffers buffers_of(Piece& piece) {
  Transport::Buffers buffers;
  append_piece(buffers, piece);
  return buffers;
}

// Which records a checkpoint has. A record's checksum covers its identity as well as its bytes, so
// that one from another place or another moment is detected like any other damage.
class Contents {
 public:
  Contents(const CaptureScope& scope, const Position& position)
      : program_(scope.context.program), element_(scope.context.values.element()) {
    const SliceRange range = position.invariant() ? SliceRange{} : scope.task.slices;
    seed_ = checksum(
        bytes_of(encode(CaptureIdentity{kCaptureFormat, position, range, scope.task.run})));
    for (ValueId value : scope.context.values.live_before(position.operation)) {
      (program_.values[value].blocked() ? blocked : replicated).push_back(value);
    }
    if (position.slice) sum_chunks = scope.sum_layout.chunks_begun(range, *position.slice);
  }

  Checksum record_checksum(std::uint64_t value, std::uint64_t number,
                           const Transport::Buffers& buffers) const {
    const std::uint64_t identity[] = {value, number};
    ChecksumStream stream(seed_);
    stream.add(std::as_bytes(std::span(identity)));
    for (std::span<std::byte> buffer : buffers) stream.add(buffer);
    return stream.finish();
  }

  // In a capture, the shares of blocked values come first. This is where one of them starts, or
  // with `blocked.size()` where they end.
  Bytes share_offset(std::size_t place, Rank rank, const Deal& deal) const {
    Bytes offset = 0;
    for (ValueId value : std::span(blocked).first(place)) {
      const Share share = share_shape(program_.values[value], element_, rank, deal);
      offset += share.blocks.size() * share.pieces_per_block * record_bytes(share.piece_bytes);
    }
    return offset;
  }

  std::vector<ValueId> blocked;
  std::vector<ValueId> replicated;  // These and the sum are in the capture of rank 0 alone.
  BlockRange sum_chunks;

 private:
  const Program& program_;
  ElementType element_;
  Checksum seed_;
};

class RecordWriter {
 public:
  RecordWriter(const Contents& contents, File& file) : contents_(contents), file_(file) {
    buffer_.reserve(kCaptureBufferBytes);
  }

  void write(std::uint64_t value, std::uint64_t number, const Transport::Buffers& buffers) {
    Checksum sum = contents_.record_checksum(value, number, buffers);
    for (std::span<std::byte> buffer : buffers) append(buffer);
    append(bytes_at(sum));
  }

  Checksum finish() {
    write_through(buffer_);
    return written_.finish();
  }

 private:
  void append(std::span<const std::byte> bytes) {
    const bool large = bytes.size() >= kCaptureBufferBytes / 8;
    if (large || buffer_.size() + bytes.size() > kCaptureBufferBytes) {
      write_through(buffer_);
      buffer_.clear();
    }
    if (large) return write_through(bytes);
    buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
  }

  void write_through(std::span<const std::byte> bytes) {
    file_.write(size_, bytes);
    written_.add(bytes);
    size_ += bytes.size();
  }

  const Contents& contents_;
  File& file_;
  Bytes size_ = 0;
  ChecksumStream written_;
  std::vector<std::byte> buffer_;
};

// Reads consecutive records from one stretch of one capture.
class RecordReader {
 public:
  RecordReader(const Contents& contents, Checkpoint& checkpoint, Rank rank, Bytes offset,
               Bytes length)
      : contents_(contents),
        checkpoint_(checkpoint),
        rank_(rank),
        next_(offset),
        end_(offset + length) {}

  void read(std::uint64_t value, std::uint64_t number, const Transport::Buffers& buffers) {
    for (std::span<std::byte> buffer : buffers) fill(buffer);
    Checksum stored = 0;
    fill(bytes_at(stored));
    if (stored != contents_.record_checksum(value, number, buffers)) {
      throw Corrupt("the capture of rank {} fails a checksum before byte {}", rank_, next_);
    }
  }

 private:
  void fill(std::span<std::byte> into) {
    while (!into.empty()) {
      if (unread_.empty()) {
        if (into.size() >= kCaptureBufferBytes) return fetch(into);
        HARROW_CHECK(next_ < end_);
        buffer_.resize(std::min(kCaptureBufferBytes, end_ - next_));
        fetch(buffer_);
        unread_ = buffer_;
      }
      const std::size_t count = std::min(into.size(), unread_.size());
      std::copy_n(unread_.begin(), count, into.begin());
      unread_ = unread_.subspan(count);
      into = into.subspan(count);
    }
  }

  void fetch(std::span<std::byte> into) {
    checkpoint_.read(rank_, next_, into);
    next_ += into.size();
  }

  const Contents& contents_;
  Checkpoint& checkpoint_;
  Rank rank_;
  Bytes next_;
  Bytes end_;
  std::vector<std::byte> buffer_;
  std::span<std::byte> unread_;
};

void restore_share(Context& context, const Contents& contents, Checkpoint& checkpoint,
                   std::size_t place) {
  const ValueId value = contents.blocked[place];
  const std::uint64_t blocks = volume(context.program.values[value].block_modes);
  const Deal writers = checkpoint.deal();
  Share& share = context.values.start_share(value);
  const Bytes block_bytes = share.pieces_per_block * record_bytes(share.piece_bytes);

  for (std::uint64_t block = share.blocks.begin; block < share.blocks.end;) {
    const Rank writer = writers.owner(block, blocks);
    const BlockRange written = writers.owned(writer, blocks);
    const std::uint64_t end = std::min(written.end, share.blocks.end);
    const Bytes offset =
        contents.share_offset(place, writer, writers) + (block - written.begin) * block_bytes;
    RecordReader reader(contents, checkpoint, writer, offset, (end - block) * block_bytes);
    for (; block < end; ++block) {
      std::uint64_t number = block * share.pieces_per_block;
      for (Piece& piece : share.block(block)) {
        piece.elements = context.values.pool().allocate(share.piece_bytes);
        reader.read(value, number++, buffers_of(piece));
      }
      context.supervisor.check_alive();
    }
  }
}

}  // namespace

Bytes capture_size(const CaptureScope& scope, const Position& position) {
  const Context& context = scope.context;
  const Contents contents(scope, position);
  Bytes size = contents.share_offset(contents.blocked.size(), context.rank, context.deal);
  if (context.rank != 0) return size;

  for (ValueId value : contents.replicated) {
    size += record_bytes(replicated_bytes(context, value));
  }
  return size + contents.sum_chunks.size() * record_bytes(scope.sum_layout.chunk_bytes());
}

Checksum write_capture(const CaptureScope& scope, const Position& position, File& file) {
  Context& context = scope.context;
  const Contents contents(scope, position);
  RecordWriter writer(contents, file);
  for (ValueId value : contents.blocked) {
    Share& share = context.values.share(value);
    std::uint64_t number = share.blocks.begin * share.pieces_per_block;
    for (Piece& piece : share.pieces) writer.write(value, number++, buffers_of(piece));
  }
  if (context.rank != 0) return writer.finish();

  for (ValueId value : contents.replicated) {
    const Bytes size = replicated_bytes(context, value);
    writer.write(value, 0, buffers_of(context.values.replicated(value), size));
  }
  for (auto chunk = contents.sum_chunks.begin; chunk < contents.sum_chunks.end; ++chunk) {
    Part sum = scope.sum->read(chunk);
    writer.write(kSumRecord, chunk, buffers_of(sum, scope.sum_layout.chunk_bytes()));
  }
  return writer.finish();
}

void restore_capture(const CaptureScope& scope, Checkpoint& checkpoint) {
  Context& context = scope.context;
  const Contents contents(scope, checkpoint.position());
  for (std::size_t place = 0; place < contents.blocked.size(); ++place) {
    restore_share(context, contents, checkpoint, place);
  }

  std::vector<std::byte> chunk_elements(scope.sum_layout.chunk_bytes());
  const BlockRange sum_chunks = scope.sum ? contents.sum_chunks : BlockRange{};
  Bytes length = sum_chunks.size() * record_bytes(chunk_elements.size());
  for (ValueId value : contents.replicated)
    length += record_bytes(replicated_bytes(context, value));

  const Bytes offset = contents.share_offset(contents.blocked.size(), 0, checkpoint.deal());
  RecordReader reader(contents, checkpoint, 0, offset, length);
  for (ValueId value : contents.replicated) {
    reader.read(value, 0,
                buffers_of(context.values.replicated(value), replicated_bytes(context, value)));
  }
  for (std::uint64_t chunk = sum_chunks.begin; chunk < sum_chunks.end; ++chunk) {
    Part sum{chunk_elements.data()};
    reader.read(kSumRecord, chunk, buffers_of(sum, chunk_elements.size()));
    scope.sum->restore(chunk, sum);
  }
}

}  // namespace harrow
