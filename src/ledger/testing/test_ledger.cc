#include "ledger/testing/test_ledger.h"

#include "ledger/etcd/etcd_ledger.h"
#include "ledger/etcd/etcd_process.h"
#include "ledger/testing/eventually.h"
#include "ledger/testing/loopback.h"

namespace harrow {

struct TestLedger::Parts {
  TemporaryFolder folder;
  Address address = random_loopback_addresses(1)[0];
  Gateway gateway{ledger_credentials("test", address.ip)};
  EtcdProcess process{{.folder = folder.path(), .node = address, .members = {{.node = address}}},
                      gateway.credentials()};
  EtcdLedger ledger{gateway, {address}};
};

TestLedger::TestLedger() : parts_(std::make_unique<Parts>()) {
  if (!eventually([&] { return ledger().commit({}).committed(); })) {
    throw Unavailable("etcd did not start: {}", read_file(parts_->folder.path() / "etcd.log"));
  }
}

TestLedger::~TestLedger() = default;

Ledger& TestLedger::ledger() {
  return parts_->ledger;
}

}  // namespace harrow
