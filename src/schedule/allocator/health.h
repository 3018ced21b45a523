// Judges the nodes' health from what their peers report. A lease proves only that small packets
// pass, so a node can keep one and yet fail every job.
//
// A job *accuses* the nodes that it blames for its failures. One accusation makes a node a suspect.
// Two quarantine it, and so does its having to be deposed as a coordinator. A node is sound again
// when a job gets on or ends well with it, when it restarts, or after kFailureMemory. One that
// keeps missing the repairer's large echoes (node/care/echo_test.h) is unreachable, for as long as
// it does.
//
// Few nodes fail at once. So where many are accused, or many but not all of one host's, the cause
// is the network or an overloaded host, and they are not held to blame.
#pragma once

#include "schedule/allocator/allocate.h"

namespace harrow::schedule {

// The most that are ever quarantined.
std::size_t most_quarantined(std::size_t nodes);

// Whether a job that has left the queue was cancelled or has failed. Throws Unavailable.
bool was_given_up(Ledger& ledger, const JobId& job);
using GivenUp = std::function<bool(const JobId&)>;

class HealthJudge {
 public:
  // To be called in each round.
  Verdicts judge(const Queue& queue, const Loans& loans, const Nodes& nodes, Seconds now,
                 const GivenUp& given_up = {});

 private:
  struct Record {
    std::set<JobId> accusers;
    bool convicted = false;  // As a coordinator, or by an earlier allocator.
    Seconds accused_at{};
    // The job that it was at work for in the last round, and that job's remaining work.
    std::optional<JobId> employer;
    Seconds employers_work{};
  };

  std::set<NodeRef> hear(const Queue& queue, const Loans& loans, Seconds now);
  void acquit(const Queue& queue, const Loans& loans, const GivenUp& given_up);

  std::map<NodeRef, Record> records_;
  // Accusations that jobs still make, though the node has been acquitted since.
  std::set<std::pair<JobId, NodeRef>> refuted_;
  bool has_judged_ = false;
};

// Brings the nodes' records in the ledger into line, for repair and placement. Throws Unavailable.
void publish(const Verdicts& verdicts, const Nodes& nodes, Ledger& ledger);

}  // namespace harrow::schedule
