// Lets a process decide when its files are read from the disk, in place of the kernel.
#pragma once

#include "base/file.h"

namespace harrow {

// Called on the reader's thread with each MiB of a file whose first byte File::read is about to
// read. The MiB may pass the file's end. It may block.
using ReadAhead = void (*)(const File& file, Bytes offset, Bytes size);
void set_read_ahead(ReadAhead function);

}  // namespace harrow
