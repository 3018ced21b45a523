#include "schedule/allocator/loan_book.h"

#include <gmock/gmock.h>

#include "ledger/memory_ledger.h"
#include "ledger/tunables.h"
#include "schedule/allocator/allocator.h"

namespace harrow::schedule {
namespace {

// Job `i` has node `i + shift`.
Loans one_node_each(std::size_t jobs, std::size_t shift) {
  Loans loans;
  for (std::size_t i = 0; i < jobs; ++i) {
    Loan& loan = loans[{fmt::format("{:04}", i)}];
    loan.nodes.emplace_back().node.id = {std::to_string(i + shift)};
    loan.coordinator = loan.nodes[0].node;
  }
  return loans;
}

TEST(LoanBook, ThousandsOfLoansChangeInTransactionsThatTheLedgerTakesAndThatLendNoNodeTwice) {
  MemoryLedger ledger;
  const LiveNode self = register_node(ledger, {.id = {"voter"}}, ledger.grant_lease({}));
  const Tenure tenure = campaign(ledger, kAllocatorRole, self);
  for (const std::size_t shift : {0, 1500}) {
    const Loans wanted = one_node_each(3000, shift);
    for (int round = 0; round < 5; ++round) {
      LoanBook book(ledger, tenure);
      std::set<NodeId> lent;
      for (const auto& [job, loan] : book.loans()) {
        for (const NodeId& node : loan.nodes_out()) ASSERT_TRUE(lent.insert(node).second);
      }
      const Transaction change = book.change_to(wanted, {}).value_or(Transaction{});
      ASSERT_LE(change.puts.size() + change.deletes.size(), kMaxOperations);
      ledger.commit(change);
    }
    EXPECT_TRUE(LoanBook(ledger, tenure).loans() == wanted);
  }
}

}  // namespace
}  // namespace harrow::schedule
