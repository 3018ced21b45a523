// Keeps a submission that has crashed one node from crashing the next.
//
// A client takes a node that dies for one that has failed, and sends the same upload to another. So
// a node that crashes while it accepts an upload says so in the ledger before it ends, and all
// nodes then refuse that upload for a while. Only a fault in a thread that works on the upload
// counts: a node that is sent a signal, loses its power or crashes in other work leaves nothing
// against the job.
#pragma once

#include <signal.h>

#include <thread>

#include "ledger/ledger.h"
#include "node/accept/upload.h"

namespace harrow {

// For the thread that accepts the upload, and for one upload at a time in a process.
class Quarantine {
 public:
  // Throws Refused if the upload has crashed a node. Otherwise a crash is blamed on it, until this
  // is dropped.
  Quarantine(Ledger& ledger, const NodeId& self, const Upload& upload);
  Quarantine(const Quarantine&) = delete;
  ~Quarantine();

  // The one that the constructor reads.
  static std::string key_of(const Upload& upload);

 private:
  stack_t stack_before_{};
  // A signal handler may not use the ledger, so this thread does it.
  std::thread reporter_;
};

}  // namespace harrow
