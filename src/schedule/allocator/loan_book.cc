#include "schedule/allocator/loan_book.h"

#include "ledger/jobs/keys.h"
#include "ledger/tunables.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

constexpr char kVersionKey[] = "jobs/loans-version";

// A loan takes up to three operations, and its removal two.
constexpr std::size_t kLoansPerCommit = (kMaxOperations - 1 - 2 * kJobsPerRound) / 3;

// A copy of the loan lies where its coordinator's node is watching.
std::string duty_key(const JobId& job, const Loan& loan) {
  return job_keys::duties(loan.coordinator->id) + job.value;
}

bool only_explains(const Loan& loan) {
  return !loan.coordinator && loan.nodes.empty() && loan.recalled.empty();
}

}  // namespace

LoanBook::LoanBook(Ledger& ledger, const Tenure& tenure) : fence_(fence(tenure)) {
  // Merely reading the version would do for safety. But a transaction could then land after our
  // scan, and we would not learn of it until we next had something to write.
  const auto last = ledger.get(kVersionKey);
  const Outcome outcome = ledger.commit_or_throw({
      .conditions = {fence_, modified_at(kVersionKey, last ? last->modified : 0)},
      .puts = {{kVersionKey, ""}},
  });
  if (!outcome.committed()) throw Unavailable("the loans changed hands in epoch {}", tenure.epoch);
  version_ = outcome.revision;
  ledger.scan(job_keys::kLoans, [&](Entry entry) {
    loans_[job_keys::job_in(entry.key, job_keys::kLoans)] = decode<Loan>(entry.value);
  });
}

std::optional<Transaction> LoanBook::change_to(const Loans& wanted, Seconds now) {
  Transaction transaction;
  std::vector<JobId> ended;
  for (const auto& [job, loan] : loans_) {
    if (!wanted.contains(job) && ended.size() < kJobsPerRound) ended.push_back(job);
  }
  for (const JobId& job : ended) remove(job, transaction);

  std::size_t explanations = 0;
  std::vector<JobId> changed;
  for (const auto& [job, loan] : wanted) {
    const Loan& old = loans_[job];
    if (loan == old) continue;
    if (only_explains(old) && only_explains(loan) && ++explanations > kJobsPerRound) continue;
    changed.push_back(job);
  }
  if (changed.size() > kLoansPerCommit) {
    // The others wait for the next round, so these must take no node from them.
    std::set<NodeId> lent;
    for (const auto& [job, loan] : loans_) lent.merge(loan.nodes_out());
    std::erase_if(changed, [&](const JobId& job) {
      const std::set<NodeId> own = loans_.at(job).nodes_out();
      return std::ranges::any_of(wanted.at(job).nodes_out(), [&](const NodeId& node) {
        return lent.contains(node) && !own.contains(node);
      });
    });
    changed.resize(std::min(changed.size(), kLoansPerCommit));
  }
  for (const JobId& job : changed) write(job, wanted.at(job), transaction);

  // An allocator that cannot write must make way before a job needs it, not only then.
  const auto is_coordinated = [](const auto& one) { return one.second.coordinator.has_value(); };
  const bool is_due =
      now - written_at_ >= kSignOfLifeInterval && std::ranges::any_of(loans_, is_coordinated);
  if (transaction.puts.empty() && transaction.deletes.empty() && !is_due) return std::nullopt;
  written_at_ = now;
  transaction.conditions = {fence_, modified_at(kVersionKey, version_)};
  transaction.puts.push_back({kVersionKey, ""});
  return transaction;
}

void LoanBook::write(const JobId& job, const Loan& loan, Transaction& transaction) {
  Loan& old = loans_[job];
  if (old.coordinator && (!loan.coordinator || loan.coordinator->id != old.coordinator->id)) {
    transaction.deletes.push_back(duty_key(job, old));
  }
  const std::string record = encode(loan);
  transaction.puts.push_back({job_keys::loan(job), record});
  if (loan.coordinator) transaction.puts.push_back({duty_key(job, loan), record});
  old = loan;
}

void LoanBook::remove(const JobId& job, Transaction& transaction) {
  const Loan& old = loans_.at(job);
  transaction.deletes.push_back(job_keys::loan(job));
  if (old.coordinator) transaction.deletes.push_back(duty_key(job, old));
  loans_.erase(job);
}

}  // namespace harrow::schedule
