#include "network/zip_source.h"

#include <algorithm>
#include <cerrno>
#include <cstring>

namespace harrow {
namespace {

constexpr Bytes kBufferBytes = 16 * KiB;

}  // namespace

ZipSource::ZipSource(File file) : file_(std::move(file)), size_(file_.size()) {
  zip_error_init(&error_);
}

zip_t* ZipSource::open() {
  zip_source_t* const source = zip_source_function_create(serve, this, &error_);
  if (!source) throw std::bad_alloc();
  zip_error_t ignored;
  zip_error_init(&ignored);
  zip_t* const archive = zip_open_from_source(source, ZIP_RDONLY, &ignored);
  if (!archive) zip_source_free(source);
  return archive;
}

void ZipSource::throw_if_failed() const {
  if (failure_) std::rethrow_exception(failure_);
}

zip_int64_t ZipSource::serve(void* self, void* data, zip_uint64_t size, zip_source_cmd_t command) {
  ZipSource& source = *static_cast<ZipSource*>(self);
  try {
    return source.carry_out(data, size, command);
  } catch (...) {
    source.failure_ = std::current_exception();
    zip_error_set(&source.error_, ZIP_ER_READ, EIO);
    return -1;
  }
}

zip_int64_t ZipSource::carry_out(void* data, zip_uint64_t size, zip_source_cmd_t command) {
  switch (command) {
    case ZIP_SOURCE_SUPPORTS:
      return ZIP_SOURCE_SUPPORTS_SEEKABLE;
    case ZIP_SOURCE_OPEN:
      return position_ = 0;
    case ZIP_SOURCE_READ:
      return read({static_cast<std::byte*>(data), size});
    case ZIP_SOURCE_TELL:
      return position_;
    case ZIP_SOURCE_SEEK: {
      const zip_int64_t to = zip_source_seek_compute_offset(position_, size_, data, size, &error_);
      if (to < 0) return -1;
      position_ = to;
      return 0;
    }
    case ZIP_SOURCE_STAT: {
      auto* const facts = static_cast<zip_stat_t*>(data);
      zip_stat_init(facts);
      facts->size = size_;
      facts->valid = ZIP_STAT_SIZE;
      return sizeof *facts;
    }
    case ZIP_SOURCE_ERROR:
      return zip_error_to_data(&error_, data, size);
    default:
      return 0;
  }
}

zip_int64_t ZipSource::read(std::span<std::byte> into) {
  const Bytes count = std::min<Bytes>(into.size(), size_ - position_);
  if (count >= kBufferBytes) {
    file_.read(position_, into.first(count));
  } else if (count > 0) {
    if (position_ < buffer_start_ || position_ + count > buffer_start_ + buffer_.size()) {
      buffer_start_ = position_;
      buffer_.resize(std::min(kBufferBytes, size_ - position_));
      file_.read(position_, std::as_writable_bytes(std::span(buffer_)));
    }
    std::memcpy(into.data(), &buffer_[position_ - buffer_start_], count);
  }
  position_ += count;
  return count;
}

}  // namespace harrow
