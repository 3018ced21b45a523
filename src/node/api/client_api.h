// What clients may ask of any node (docs/openapi.yaml).
//
// The node keeps nothing about jobs: each answer comes from a linearizable read of the ledger, or
// is a 503 that says why there can be none. So a node with an old disk has nothing stale to say.
#pragma once

#include "ledger/ledger_service.h"
#include "node/accept/acceptance.h"
#include "node/accept/waiting_room.h"
#include "node/api/admission_control.h"
#include "node/api/callers.h"
#include "node/api/fetch_notes.h"
#include "node/api/guards.h"
#include "node/api/job_waiters.h"
#include "node/api/json_forms.h"
#include "node/api/result_copies.h"
#include "node/api/shared_lists.h"
#include "node/api/shared_reads.h"
#include "node/archive/writer.h"

namespace harrow {

class ClientApi {
 public:
  // Adds its routes, so before server.start(). Stop the server before destroying this.
  ClientApi(const NodeConfig& config, const NodeParts& parts, const LedgerService& ledger_service,
            Callers& callers, const archive::Writer& archive);
  ~ClientApi();

 private:
  // The only way in which a handler can answer, so that no answer misses check_answer().
  class Reply {
   public:
    Reply(const ClientApi& api, Admission admission, HttpReply send)
        : api_(&api), admission_(std::move(admission)), send_(std::move(send)) {}

    // Reads the ledger.
    void operator()(HttpResponse response) const;
    // For an answer that comes straight from one read, which has fetched keys() too; or for
    // LaterReads.
    void operator()(HttpResponse response, Ledger& read) const;
    std::vector<std::string> keys() const { return keys_of_answer(admission_); }

   private:
    const ClientApi* api_;
    Admission admission_;
    HttpReply send_;
  };

  void add_routes(Bytes largest_upload);
  Admission admit(const Route& route, const HttpRequest& request) const;
  HttpResponse failure(const std::exception& error) const;
  HttpResponse answer(const std::function<HttpResponse()>& work) const;
  void require_ledger() const;
  void secure(const JobStatus& job) const;
  void secure_if_durable(const JobId& job) const;
  JobStatus secured(const JobId& id, std::optional<JobStatus> job) const;
  JobStatus visible_job(const HttpRequest& request) const;

  File open_upload(const HttpRequest& request) const;
  void submit(const HttpRequest& request, const Reply& reply);
  HttpResponse accept(const Upload& upload, std::stop_token stop);
  using JobHandler = void (ClientApi::*)(const HttpRequest&, const JobStatus&, Ledger&,
                                         const Reply&);
  // Reads the request's job, together with those of other requests, and goes on with `kHandler`.
  template <JobHandler kHandler>
  void with_job(const HttpRequest& request, const Reply& reply);
  void get_job(const HttpRequest& request, const JobStatus& job, Ledger& read, const Reply& reply);
  void get_result(const HttpRequest& request, const JobStatus& job, Ledger& read,
                  const Reply& reply);
  HttpResponse fetch_result(const Caller& caller, const StoredBlob& result);
  void cancel(const HttpRequest& request, const Reply& reply);
  void remove(const HttpRequest& request, const Reply& reply);
  void list_jobs(const HttpRequest& request, const Reply& reply);
  HttpResponse job_list(const HttpRequest& request) const;
  enum class PageEnd { kNone, kByTime, kByTimeOrSize };
  HttpResponse job_page(const HttpRequest& request, PageEnd end) const;
  void list_nodes(const HttpRequest& request, const Reply& reply);
  HttpResponse node_list(const HttpRequest& request) const;
  void list_routes(const HttpRequest& request, const Reply& reply);
  void health(const HttpRequest& request, const Reply& reply);

  // For a route that needs nothing of this object, and has its answer when it returns.
  template <HttpResponse (*kAnswer)(const NodeParts&, const HttpRequest&)>
  void at_once(const HttpRequest& request, const Reply& reply) {
    reply(kAnswer(parts_, request));
  }

  // The same, for one that changes what the archive holds.
  template <HttpResponse (*kAnswer)(const NodeParts&, const archive::Writer&, const HttpRequest&)>
  void archived(const HttpRequest& request, const Reply& reply) {
    reply(kAnswer(parts_, archive_, request));
  }

  const NodeParts& parts_;
  const LedgerService& ledger_service_;
  Callers& callers_;
  const archive::Writer& archive_;
  const bool takes_instant_jobs_;
  const PeerLinks links_;
  const FetchNotes fetch_notes_;
  AdmissionControl admission_;
  Acceptance acceptance_;
  std::stop_source stop_;
  JobWaiters waiters_;
  ResultCopies copies_;
  WaitingRoom submissions_;
  wire::ThreadLane fetchers_;
  wire::ThreadLane securers_;
  SharedLists lists_;
  SharedReads statuses_;
};

}  // namespace harrow
