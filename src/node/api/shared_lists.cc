#include "node/api/shared_lists.h"

#include "base/priority.h"
#include "node/api/later_reads.h"
#include "node/tunables.h"

namespace harrow {

SharedLists::SharedLists(Ledger& ledger)
    : ledger_(ledger), threads_("lists", kListThreads, /*reserved=*/1) {}

void SharedLists::add(const HttpRequest& request, std::function<HttpResponse()> make,
                      Answer reply) {
  // The administrator's lists wait like one user's, under a name that no user has.
  const Caller& caller = request.caller;
  const Question question{{wire::Party::kUser, caller.administrator ? "" : caller.owner},
                          request.parameters};
  std::unique_lock lock(mutex_);
  std::vector<Answer>& alike = waiting_[question];
  alike.push_back(std::move(reply));
  if (alike.size() > 1) return;
  lock.unlock();
  threads_.post(question.first, [this, question, make = std::move(make)] {
    step_back_to(Priority::kPlanning);
    std::unique_lock taking(mutex_);
    const auto asked = waiting_.extract(question);
    taking.unlock();
    const auto began = Clock::now();
    const HttpResponse list = make();
    LaterReads later(ledger_);
    for (const Answer& each : asked.mapped()) each(list, later);
    const Seconds rest = kRestsOfAList * (Clock::now() - began);
    taking.lock();
    const bool others_wait = !waiting_.empty();
    taking.unlock();
    if (others_wait) std::this_thread::sleep_for(std::min(rest, kJobPageTime));
  });
  threads_.await_thread();
}

}  // namespace harrow
