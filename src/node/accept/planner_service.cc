#include "node/accept/planner_service.h"

#include <boost/algorithm/hex.hpp>

#include "base/codec.h"
#include "base/hang_detection/watched_thread.h"
#include "base/priority.h"
#include "store/transfer/routes.h"
#include "store/tunables.h"

namespace harrow {
namespace {

constexpr char kEnvelopeHeader[] = "harrow-envelope";

// All of an Upload but its body.
struct Envelope {
  static constexpr std::size_t kFirstFields = 8;

  Checksum checksum = 0;
  Caller caller = Caller();
  std::string idempotency_key;
  std::string call;
  std::string sha256;
  WallTime arrived_at{};
  schedule::PlanningTurn turn;
  bool may_be_instant = false;
  std::optional<JobId> job;
  bool may_hide_rounding = false;
  bool is_part = false;
};

Upload upload_in(const HttpRequest& request) {
  const auto header = request.headers.find(kEnvelopeHeader);
  if (header == request.headers.end()) throw Corrupt("a submission came without its envelope");
  std::string bytes;
  try {
    bytes = boost::algorithm::unhex(header->second);
  } catch (const boost::algorithm::hex_decode_error&) {
    throw Corrupt("a submission's envelope arrived damaged");
  }
  const auto envelope = decode<Envelope>(bytes);
  if (!envelope.job && envelope.checksum != request.upload_checksum) {
    throw Corrupt("the upload was damaged on its way to the node that was to plan it");
  }
  return {.body = request.upload,
          .checksum = envelope.checksum,
          .caller = envelope.caller,
          .idempotency_key = envelope.idempotency_key,
          .call = envelope.call,
          .sha256 = envelope.sha256,
          .arrived_at = envelope.arrived_at,
          .turn = envelope.turn,
          .may_be_instant = envelope.may_be_instant,
          .job = envelope.job,
          .may_hide_rounding = envelope.may_hide_rounding,
          .is_part = envelope.is_part};
}

}  // namespace

PlannerService::PlannerService(const NodeParts& parts, const NodeId& self, Bytes memory_cap,
                               Work work)
    : memory_cap_(memory_cap), work_(std::move(work)) {
  const auto open = [self, &disk = parts.disk](const HttpRequest& request) {
    store::check_addressee({request.parameter("node")}, self);
    return disk.create_upload(request.content_length.value_or(0));
  };
  parts.server.route_deferred({.method = "POST",
                               .path = "/cluster/nodes/{node}/submissions",
                               .lane = Lane::kSlow,
                               .body_limit = std::numeric_limits<Bytes>::max(),
                               .open_upload = open,
                               .grow_upload = std::bind_front(&Disk::grow_upload, &parts.disk),
                               .watches_client = true},
                              [this](const HttpRequest& request, const HttpReply& reply) {
                                try {
                                  plan(upload_in(request), request.abandoned, reply);
                                } catch (const std::exception& error) {
                                  reply(work_.explain(error));
                                }
                              });
}

void PlannerService::stop() {
  stop_.request_stop();
  thread_.stop();
}

HttpCall PlannerService::call_for(const Upload& upload) {
  const Envelope envelope{upload.checksum,
                          upload.caller,
                          upload.idempotency_key,
                          upload.call,
                          upload.sha256,
                          upload.arrived_at,
                          upload.turn,
                          upload.may_be_instant,
                          upload.job,
                          upload.may_hide_rounding,
                          upload.is_part};
  HttpCall call{
      .to = Address::parse(upload.turn.address),
      .method = "POST",
      .target = fmt::format("/cluster/nodes/{}/submissions", url_escape(upload.turn.planner.value)),
      .headers = {{kEnvelopeHeader, boost::algorithm::hex(encode(envelope))}},
      .timeout = store::kLongestTransfer};
  if (!upload.job) call.source = BodySource::from_file(upload.body->path());
  return call;
}

void PlannerService::plan(const Upload& upload, std::stop_token abandoned, const HttpReply& reply) {
  if (busy_.exchange(true)) return reply(setback(Unsuited::Reason::kBusy));
  take_turn(upload, std::move(abandoned), reply);
}

// A search may take an hour, so the instant jobs that wait here are first sent to the queue.
void PlannerService::take_turn(const Upload& upload, std::stop_token abandoned,
                               const HttpReply& reply) {
  thread_.post([this, upload, abandoned = std::move(abandoned), reply] {
    if (instants_ > 0) return take_turn(upload, abandoned, reply);
    HttpResponse response = serve(upload, abandoned);
    busy_ = false;  // Before the reply, which leads to the next turn.
    reply(std::move(response));
  });
}

void PlannerService::try_instantly(const Upload& upload, std::stop_token abandoned,
                                   const HttpReply& reply) {
  ++instants_;  // First, so that a turn which begins now sees it.
  if (busy_) {
    --instants_;
    return reply(setback(Unsuited::Reason::kBusy));
  }
  thread_.post({wire::Party::kUser, upload.caller.owner},
               [this, upload, abandoned = std::move(abandoned), reply] {
                 reply(busy_ ? setback(Unsuited::Reason::kBusy) : serve(upload, abandoned));
                 --instants_;
               });
  thread_.await_thread();
}

HttpResponse PlannerService::serve(const Upload& upload, const std::stop_token& abandoned) const {
  step_back_to(Priority::kPlanning);
  const hang_detection::WatchedThread watched;
  std::stop_source stop;
  const auto request_stop = [&] { stop.request_stop(); };
  const std::stop_callback at_shutdown(stop_.get_token(), request_stop);
  const std::stop_callback when_abandoned(abandoned, request_stop);
  try {
    return work_.accept(upload, stop.get_token());
  } catch (const Unsuited& unsuited) {
    return setback(unsuited.reason);
  } catch (const std::exception& error) {
    return work_.explain(error);
  }
}

HttpResponse PlannerService::setback(Unsuited::Reason reason) const {
  return {kSetbackStatus, kBinaryType, encode(Setback{reason, memory_cap_})};
}

}  // namespace harrow
