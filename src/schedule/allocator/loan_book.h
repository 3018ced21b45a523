// The loans as the ledger holds them, and the transactions that change them.
//
// Each transaction carries the allocator's fence and names the one before it. So one whose outcome
// was unknown cannot land after a later one, and lend a node twice.
#pragma once

#include <optional>

#include "ledger/roles/election.h"
#include "schedule/allocator/allocate.h"

namespace harrow::schedule {

class LoanBook {
 public:
  // Shuts out every transaction of an earlier book, and reads the ledger. Throws Unavailable.
  LoanBook(Ledger& ledger, const Tenure& tenure);

  const Loans& loans() const { return loans_; }

  // The transaction that makes the loans `wanted`, but for changes that can wait for the next one.
  // None if nothing differs, unless it is time to find out whether we can still write. Follow it
  // with `committed`, or else read a new book.
  std::optional<Transaction> change_to(const Loans& wanted, Seconds now);
  void committed(Revision revision) { version_ = revision; }

 private:
  void write(const JobId& job, const Loan& loan, Transaction& transaction);
  void remove(const JobId& job, Transaction& transaction);

  Condition fence_;
  Revision version_ = 0;
  Loans loans_;
  Seconds written_at_{};
};

}  // namespace harrow::schedule
