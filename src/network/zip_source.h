// Lets libzip read an archive through a File. With its own reading, a failure of the disk would
// look like a fault of the archive, and an entry that takes long to inflate could not be stopped.
#pragma once

#include <zip.h>

#include <exception>

#include "base/file.h"

namespace harrow {

class ZipSource {
 public:
  explicit ZipSource(File file);
  ZipSource(const ZipSource&) = delete;

  const File& file() const { return file_; }

  // Null if it is no archive, or if reading failed. It must be discarded before this is dropped.
  zip_t* open();

  // Call it after each call to libzip. No exception may pass through that, so it waits here.
  void throw_if_failed() const;

 private:
  static zip_int64_t serve(void* self, void* data, zip_uint64_t size, zip_source_cmd_t command);
  zip_int64_t carry_out(void* data, zip_uint64_t size, zip_source_cmd_t command);
  zip_int64_t read(std::span<std::byte> into);

  const File file_;
  const Bytes size_;
  Bytes position_ = 0;
  std::string buffer_;  // libzip asks for a few bytes at a time.
  Bytes buffer_start_ = 0;
  zip_error_t error_{};
  std::exception_ptr failure_;
};

}  // namespace harrow
