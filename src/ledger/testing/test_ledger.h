// A real etcd of one member, on a loopback address of its own, for tests.
#pragma once

#include <memory>

#include "ledger/ledger.h"

namespace harrow {

class TestLedger {
 public:
  TestLedger();
  ~TestLedger();

  Ledger& ledger();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace harrow
