// A node's one planner thread. It accepts a submission when the queue gives it a turn here, whether
// this node holds the upload or another node sends it.
#pragma once

#include <atomic>

#include "node/accept/unsuited.h"
#include "node/accept/upload.h"
#include "schedule/node_parts.h"
#include "wire/server/thread_lane.h"

namespace harrow {

// The status of a reply whose body is an encoded Setback. Every other reply is for the client.
inline constexpr int kSetbackStatus = 421;

struct Setback {
  Unsuited::Reason reason = Unsuited::Reason::kBusy;
  Bytes cap = 0;  // Of the node that says so.
};

// For any number of threads.
class PlannerService {
 public:
  struct Work {
    std::function<HttpResponse(const Upload&, std::stop_token)> accept;
    std::function<HttpResponse(const std::exception&)> explain;  // What `accept` has thrown.
  };

  // Adds its route, so before server.start(). Stop the server before destroying this.
  PlannerService(const NodeParts& parts, const NodeId& self, Bytes memory_cap, Work work);
  ~PlannerService() { stop(); }

  // Waits for the submission at hand, and drops the others.
  void stop();

  // Replies on another thread. After a setback the upload is as it was.
  void plan(const Upload& upload, std::stop_token abandoned, const HttpReply& reply);

  // The same without a turn, for what may be an instant job. Users' uploads alternate.
  void try_instantly(const Upload& upload, std::stop_token abandoned, const HttpReply& reply);

  // The request that has the planner of the upload's turn do the same. Hanging up abandons it.
  static HttpCall call_for(const Upload& upload);

 private:
  void take_turn(const Upload& upload, std::stop_token abandoned, const HttpReply& reply);
  HttpResponse serve(const Upload& upload, const std::stop_token& abandoned) const;
  HttpResponse setback(Unsuited::Reason reason) const;

  const Bytes memory_cap_;
  const Work work_;
  std::atomic<bool> busy_ = false;  // With a turn.
  std::atomic<std::size_t> instants_ = 0;
  std::stop_source stop_;
  wire::ThreadLane thread_{"planner", 1};
};

}  // namespace harrow
