// Lets a process decide when its files are read from the disk, in place of the kernel.
#pragma once

#include "base/file.h"

namespace harrow {

// Called on the reader's thread with each MiB of a file whose first byte is about to be read. The
// MiB may pass the file's end. It may block.
using ReadAhead = void (*)(const File& file, Bytes offset, Bytes size);
void set_read_ahead(ReadAhead function);

// Makes those calls for this range. File::read does so itself.
void prepare_to_read(const File& file, Bytes offset, Bytes size);

}  // namespace harrow
