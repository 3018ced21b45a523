// Makes the lists that clients ask for, on threads of its own, so that a crowd that lists holds up
// no other request. Users take turns, and while any list waits, a thread rests between two.
//
// Equal requests of one user get one list. It serves only those that arrived before it was begun,
// so progress never goes back.
#pragma once

#include <map>
#include <mutex>

#include "ledger/ledger.h"
#include "wire/http_server.h"
#include "wire/server/thread_lane.h"

namespace harrow {

// For any number of threads.
class SharedLists {
 public:
  // The ledger is for checking the answer: see later_reads.h.
  using Answer = std::function<void(HttpResponse, Ledger&)>;

  explicit SharedLists(Ledger& ledger);

  // `make` must not throw.
  void add(const HttpRequest& request, std::function<HttpResponse()> make, Answer reply);

 private:
  using Question = std::pair<wire::Party, decltype(HttpRequest::parameters)>;

  Ledger& ledger_;
  std::mutex mutex_;
  std::map<Question, std::vector<Answer>> waiting_;
  wire::ThreadLane threads_;
};

}  // namespace harrow
