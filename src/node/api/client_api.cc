#include "node/api/client_api.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/hang_detection/watched_thread.h"
#include "base/priority.h"
#include "base/version.h"
#include "ledger/cluster_stamp.h"
#include "ledger/durable_ledger.h"
#include "ledger/jobs/blobs.h"
#include "ledger/jobs/keys.h"
#include "ledger/nodes/census.h"
#include "ledger/nodes/full_disks.h"
#include "ledger/nodes/host_rates.h"
#include "node/accept/pooling.h"
#include "node/api/json_forms.h"
#include "node/api/json_list.h"
#include "node/api/parameters.h"
#include "node/api/usage_api.h"
#include "node/api/users_api.h"
#include "node/care/drain.h"
#include "node/tunables.h"
#include "prepare/tunables.h"
#include "schedule/peers.h"
#include "wire/tunables.h"

namespace harrow {
namespace {

constexpr std::size_t kLongestJobId = 64;

HttpError no_such_job(const JobId& job) {
  return HttpError(404, "there is no job {:.64}", job.value);
}

// An id is copied into many keys, which its request's budget does not count.
JobId job_id_in(const HttpRequest& request) {
  JobId id{request.parameter("id")};
  if (id.value.size() > kLongestJobId) throw no_such_job(id);
  return id;
}

// Likewise a list that waits holds copies of its parameters. A filter that is cut short still
// matches nothing.
HttpRequest question_in(const HttpRequest& request) {
  HttpRequest question;
  question.caller = request.caller;
  for (const char* name : {"after", "brief", "mine", "name", "owner", "paged", "since", "state"}) {
    if (request.parameters.contains(name)) {
      question.parameters[name] = request.parameter(name).substr(0, kMaxNameLength + 1);
    }
  }
  return question;
}

// Those of format 8 and before do not mark the tensors that they have rounded, and misread newer
// results. They leave their library's name as the agent, as a user's program may. But their mixture
// of spellings is their own.
void refuse_older_python_client(const HttpRequest& request) {
  const auto is_given = [&](const char* name) {
    return std::ranges::count(request.spellings, name) > 0;
  };
  if (header_or_empty(request, "user-agent").starts_with("python-httpx/") &&
      std::ranges::all_of(std::array{"harrow-request-id", "Harrow-Call", "Harrow-SHA256"},
                          is_given)) {
    throw Refused(
        "this Python client is too old for the cluster, which has release {}; upgrade the package "
        "harrow-tn, or if this is a program of your own, give it a User-Agent",
        own_version().text());
  }
}

// And a submission of its call, which must also fit a header on its way to a planner.
std::string call_in(const HttpRequest& request) {
  const std::string call = header_or_empty(request, "harrow-call");
  return call.size() <= kMaxNameLength ? call : digest(bytes_of(call)).hex();
}

HttpResponse job_response(const JobStatus& job, PeerLinks links) {
  return json_response(job_json(job, links));
}

// Whether the job has nodes to spare changes with the cluster, so its record does not say.
HttpResponse acceptance_response(Ledger& ledger, const JobStatus& job, PeerLinks links) {
  if (job.ended_at) return job_response(job, links);
  nlohmann::json reply = job_json(job, links);
  std::vector<Bytes> caps;
  for (const NodeStatus& node : read_census(ledger)) {
    if (node.alive) caps.push_back(node.profile.memory_cap);
  }
  if (const auto lack = spare_nodes_warning(job.record.shape, caps)) {
    nlohmann::json& warning = reply.at("plan").at("warning");
    warning = warning.is_null() ? *lack : warning.get<std::string>() + "; and " + *lack;
  }
  return json_response(reply);
}

// POST starts a drain and DELETE ends it. Each, and GET, answers with how far it has come.
HttpResponse answer_drain_request(const NodeParts& parts, const HttpRequest& request) {
  require_administrator(request.caller, "drain nodes");
  Ledger& ledger = parts.ledger;
  const NodeId node{request.parameter("id")};
  if (!find_known_node(ledger, node)) throw HttpError(404, "there is no node {:.64}", node.value);
  const std::string call = header_or_empty(request, "harrow-call");
  if (request.method == "POST") start_drain(ledger, node, call);
  if (request.method == "DELETE") mark_as_staying(ledger, node, call);
  const Drain drain = read_drain(parts, node).value();
  if (request.method != "GET") {
    spdlog::info("node {} is {}", node, drain.draining ? "being drained" : "in service again");
  }
  return json_response({{"node", node.value},
                        {"draining", drain.draining},
                        {"safe_to_stop", drain.safe_to_stop()},
                        {"duties", drain.duties}});
}

bool tells_of_jobs_or_users(const Route& route) {
  const std::string_view path = route.path;
  return path != "/v1" && path != "/v1/health" && path != "/v1/usage" &&
         !path.starts_with("/v1/nodes");
}

// An empty list for a mistyped state would read as "none failed".
void check_state_filter(const std::string& given) {
  using enum JobState;
  std::vector<std::string_view> names;
  for (const JobState state : {kQueued, kRunning, kPaused, kDone, kFailed, kCancelled}) {
    names.push_back(name_of(state));
  }
  if (given.empty() || std::ranges::count(names, given) > 0) return;
  throw Refused("there is no state '{:.20}'; give one of {}", given, fmt::join(names, ", "));
}

}  // namespace

ClientApi::ClientApi(const NodeConfig& config, const NodeParts& parts,
                     const LedgerService& ledger_service, Callers& callers,
                     const archive::Writer& archive)
    : parts_(parts),
      ledger_service_(ledger_service),
      callers_(callers),
      archive_(archive),
      takes_instant_jobs_(config.instant_flops > 0),
      links_(config.trust ? PeerLinks::kTls : PeerLinks::kPlain),
      fetch_notes_(config.data),
      admission_(parts),
      acceptance_(config, parts),
      waiters_(parts.ledger, parts.cluster_size),
      copies_(parts.blobs, parts.disk),
      submissions_(
          parts, config.id, config.memory_cap,
          {std::bind_front(&ClientApi::accept, this), std::bind_front(&ClientApi::failure, this)}),
      fetchers_("results", kResultFetches),
      securers_("securing", wire::kSlowThreads, wire::kReservedSlowThreads),
      lists_(parts.ledger),
      statuses_(parts.ledger) {
  add_routes(config.disk_budget);
}

ClientApi::~ClientApi() {
  stop_.request_stop();
}

void ClientApi::add_routes(Bytes largest_upload) {
  const auto add = [this](Route route, auto handler) {
    route.access = Access::kUser;
    route.lane = Lane::kSlow;
    parts_.server.route_deferred(route, [=, this](const HttpRequest& request, HttpReply send) {
      std::optional<Reply> reply;
      try {
        reply.emplace(*this, admit(route, request), send);
        (this->*handler)(request, *reply);
      } catch (const std::exception& error) {
        reply ? (*reply)(failure(error)) : send(failure(error));
      }
    });
  };
  add({.method = "POST",
       .path = "/v1/jobs",
       .body_limit = largest_upload,
       .open_upload = [this](const HttpRequest& request) { return open_upload(request); },
       .grow_upload = std::bind_front(&Disk::grow_upload, &parts_.disk),
       .status_beyond_limit = 503,
       .watches_client = true},
      &ClientApi::submit);
  add({"GET", "/v1/jobs"}, &ClientApi::list_jobs);
  add({.method = "GET", .path = "/v1/jobs/{id}", .confirms_token = true},
      &ClientApi::with_job<&ClientApi::get_job>);
  add({"GET", "/v1/jobs/{id}/result"}, &ClientApi::with_job<&ClientApi::get_result>);
  add({"POST", "/v1/jobs/{id}/cancel"}, &ClientApi::cancel);
  add({"DELETE", "/v1/jobs/{id}"}, &ClientApi::remove);
  add({"GET", "/v1/nodes"}, &ClientApi::list_nodes);
  for (const char* method : {"GET", "POST", "DELETE"}) {
    add({method, "/v1/nodes/{id}/drain"}, &ClientApi::at_once<answer_drain_request>);
  }
  add({"POST", "/v1/tokens"}, &ClientApi::archived<answer_issue_token>);
  add({"GET", "/v1/tokens"}, &ClientApi::archived<answer_list_tokens>);
  add({"DELETE", "/v1/tokens/{id}"}, &ClientApi::archived<answer_revoke_token>);
  add({"GET", "/v1/quotas/{user}"}, &ClientApi::archived<answer_quota_request>);
  add({"PUT", "/v1/quotas/{user}"}, &ClientApi::archived<answer_quota_request>);
  add({"GET", "/v1/usage"}, &ClientApi::at_once<answer_usage_request>);
  add({"GET", "/v1"}, &ClientApi::list_routes);
  add({"GET", "/v1/health"}, &ClientApi::health);
}

// The request has arrived in full, which may be long after its head showed its token.
Admission ClientApi::admit(const Route& route, const HttpRequest& request) const {
  require_ledger();
  Admission admission{request.caller, route.method != "GET"};
  if (tells_of_jobs_or_users(route)) admission.era = ledger_service_.era();
  if (admission.may_change) {
    if (admission.era) ledger_service_.require_opened();
    callers_.confirm(request.caller);
    // A request that is repeated may find its work done, and write nothing. A submission is
    // checked later, so that one to a cluster that is too small is told so at once.
    if (!route.open_upload) require_durable(parts_.ledger);
  } else if (admission.era) {
    ledger_service_.require_present();
  }
  return admission;
}

void ClientApi::Reply::operator()(HttpResponse response) const {
  // Each of a crowd of waiting requests would otherwise take seconds to fail.
  if (const std::string trouble = api_->ledger_service_.trouble(); !trouble.empty()) {
    return send_(HttpResponse::error(503, trouble));
  }
  (*this)(std::move(response), api_->parts_.ledger);
}

void ClientApi::Reply::operator()(HttpResponse response, Ledger& read) const {
  send_(api_->answer([&] {
    check_answer(admission_, response.status, read);
    return std::move(response);
  }));
}

HttpResponse ClientApi::failure(const std::exception& error) const {
  HttpResponse response = HttpResponse::error(error);
  // Damage that we find in our own data is not the client's, and another node can serve it.
  if (dynamic_cast<const Corrupt*>(&error)) response.status = 503;
  if (dynamic_cast<const NoRoomYet*>(&error)) response.status = kNoRoomYetStatus;
  if (response.status == 500) spdlog::error("a client's request failed: {}", error.what());
  const std::string trouble = response.status == 503 ? ledger_service_.trouble() : "";
  return trouble.empty() ? response : HttpResponse::error(503, trouble);
}

HttpResponse ClientApi::answer(const std::function<HttpResponse()>& work) const {
  try {
    return work();
  } catch (const std::exception& error) {
    return failure(error);
  }
}

// Spares a client the seconds that a read would take to fail.
void ClientApi::require_ledger() const {
  const std::string trouble = ledger_service_.trouble();
  if (!trouble.empty()) throw Unavailable("{}", trouble);
  if (!parts_.self()) throw Unavailable("this node has not yet joined the cluster; try another");
}

// A growing ledger takes no write, and clients may read it all the same.
void ClientApi::secure_if_durable(const JobId& job) const {
  const archive::Subject subject = archive::subject_of(job);
  const Reads marks = parts_.ledger.get_all({archive::kDue + subject, kGrowingKey});
  if (marks[0] && !marks[1]) archive_.secure(subject, stop_.get_token());
}

void ClientApi::secure(const JobStatus& job) const try {
  if (!job.is_archived) secure_if_durable(job.record.id);
} catch (const Unavailable&) {
  // Broken disks may be why it failed, and its owner must learn of that.
  if (job.state != JobState::kFailed) throw;
}

// Every answer about a job leads through here, or through secure(). That there is no such job may
// confirm a deletion.
JobStatus ClientApi::secured(const JobId& id, std::optional<JobStatus> job) const {
  if (!job) {
    secure_if_durable(id);
    throw no_such_job(id);
  }
  secure(*job);
  return std::move(*job);
}

JobStatus ClientApi::visible_job(const HttpRequest& request) const {
  const JobId id = job_id_in(request);
  return secured(id, callers_.read_job_for(request.caller, id, parts_.ledger));
}

File ClientApi::open_upload(const HttpRequest& request) const {
  refuse_older_python_client(request);
  if (header_or_empty(request, "idempotency-key").size() > kMaxNameLength) {
    throw Refused("an idempotency key may have at most {} characters", kMaxNameLength);
  }
  if (!header_or_empty(request, "harrow-call").empty() &&
      header_or_empty(request, "idempotency-key").empty()) {
    throw Refused("a submission with the header Harrow-Call needs an Idempotency-Key too");
  }
  require_ledger();
  submissions_.require_room(request.caller);
  return parts_.disk.create_upload(request.content_length.value_or(0));
}

void ClientApi::submit(const HttpRequest& request, const Reply& reply) {
  const Upload upload{
      .body = request.upload,
      .checksum = request.upload_checksum,
      .caller = request.caller,
      .idempotency_key = header_or_empty(request, "idempotency-key"),
      .call = call_in(request),
      .sha256 = header_or_empty(request, "harrow-sha256").substr(0, kMaxNameLength),
      .arrived_at = wall_now(),
      .may_be_instant = takes_instant_jobs_ && request.upload->size() <= kMostInstantUpload,
      .is_part = header_or_empty(request, "harrow-part") == "true"};
  submissions_.add(upload, request.abandoned, reply);
}

HttpResponse ClientApi::accept(const Upload& upload, std::stop_token stop) {
  require_ledger();
  if (upload.job) {
    acceptance_.plan_again(upload, stop);
    return {.content_type = kBinaryType, .body = encode(*upload.job)};
  }
  ReadAhead ledger(parts_.ledger);
  const JobId id = acceptance_.accept(upload, ledger, stop);
  const archive::Subject subject = archive::subject_of(id);
  upload.may_be_instant ? archive_.secure_quickly(ledger, subject, stop)
                        : archive_.secure(subject, stop);
  return acceptance_response(parts_.ledger, secured(id, read_job_status(ledger, id)), links_);
}

// What must be archived first, or noted on the disk, takes too long for the thread that all share.
template <ClientApi::JobHandler kHandler>
void ClientApi::with_job(const HttpRequest& request, const Reply& reply) {
  const JobId id = job_id_in(request);
  const std::string due = archive::kDue + archive::subject_of(id);
  std::vector<std::string> keys = keys_of_status(id);
  std::ranges::move(reply.keys(), std::back_inserter(keys));
  const auto fail = [this, reply](const std::exception& error) { reply(failure(error)); };
  const auto go_on = [=, this, &request](Ledger& ledger) {
    std::optional<JobStatus> job = callers_.read_job_for(request.caller, id, ledger);
    if (!ledger.get(due) && !request.parameters.contains("fetched")) {
      if (!job) throw no_such_job(id);
      return (this->*kHandler)(request, *job, ledger, reply);
    }
    securers_.post({wire::Party::kUser, request.caller.owner}, [=, this, &request] {
      try {
        (this->*kHandler)(request, secured(id, job), parts_.ledger, reply);
      } catch (const std::exception& error) {
        fail(error);
      }
    });
  };
  const auto answer_from = [this, go_on, reply](Ledger& read) {
    try {
      go_on(read);
    } catch (const std::exception& error) {
      reply(failure(error), read);
    }
  };
  statuses_.add(request.caller.owner, {std::move(keys), answer_from, fail});
}

void ClientApi::get_job(const HttpRequest& request, const JobStatus& job, Ledger& read,
                        const Reply& reply) {
  const Seconds wait = std::min(seconds_or_zero(request, "wait"), kMaxWait);
  const JobId id = job.record.id;
  if (job.result && parameter_or_empty(request, "fetched") == "true") fetch_notes_.note(id);
  if (job.ended_at || wait == Seconds::zero()) return reply(job_response(job, links_), read);
  waiters_.wait(
      id, job.revision, wait,
      [this, id, reply](const auto& status, Ledger& later) {
        reply(answer([&] { return job_response(secured(id, status()), links_); }), later);
      },
      request.recalled);
}

void ClientApi::get_result(const HttpRequest& request, const JobStatus& job, Ledger& read,
                           const Reply& reply) {
  if (!job.result) {
    throw HttpError(409, "job {} has no result: it is {}", job.record.id, name_of(job.state));
  }
  const Content& mantissa = job.result->mantissa;
  if (!mantissa.blob) return reply({.content_type = kBinaryType, .body = mantissa.bytes}, read);
  const wire::Party party{wire::Party::kUser, request.caller.owner};
  fetchers_.post(party, [this, reply, caller = request.caller,
                         result = stored_blob(job.record.id, *mantissa.blob)] {
    reply(answer([&] { return fetch_result(caller, result); }));
  });
}

HttpResponse ClientApi::fetch_result(const Caller& caller, const StoredBlob& result) {
  std::vector<Peer> holders;
  for (const NodeId& id : result.holders) {
    if (const auto node = find_live_node(parts_.ledger, id)) {
      holders.push_back(peer_of(node->profile));
    }
  }
  const std::stop_token stop = stop_.get_token();
  HttpResponse response{.content_type = kBinaryType};
  try {
    response = HttpResponse::from_file(
        caller.administrator ? parts_.blobs.fetch(result.blob, holders, {}, stop)
                             : copies_.fetch(caller.owner, result.blob, holders, stop));
  } catch (const Unavailable& error) {
    // This node's disk may be all that is in the way.
    try {
      response.source =
          std::make_shared<BodySource>(parts_.blobs.read_from_holders(result, holders, stop));
    } catch (const Unavailable& also) {
      throw Unavailable("{}; {}", error.what(), also.what());
    }
  }
  response.file_digest = result.blob.digest;
  return response;
}

void ClientApi::cancel(const HttpRequest& request, const Reply& reply) {
  const JobId id = visible_job(request).record.id;
  cancel_job(parts_.ledger, id);
  reply(job_response(secured(id, read_job_status(parts_.ledger, id)), links_));
}

void ClientApi::remove(const HttpRequest& request, const Reply& reply) {
  // Its end need not be archived first, for which only its deletion may make the room.
  const JobId id = job_id_in(request);
  if (!callers_.read_job_for(request.caller, id, parts_.ledger)) secured(id, std::nullopt);
  cancel_job(parts_.ledger, id);
  delete_job(parts_.ledger, id);
  archive_.secure(archive::subject_of(id), stop_.get_token());
  spdlog::info("job {}: deleted by {}", id, request.caller.owner);
  reply(json_response(nlohmann::json::object()));
}

void ClientApi::list_jobs(const HttpRequest& request, const Reply& reply) {
  check_state_filter(parameter_or_empty(request, "state"));
  const HttpRequest question = question_in(request);
  lists_.add(
      question, [=, this] { return answer([&] { return job_list(question); }); }, reply);
}

// Listing jobs is the first step in freeing full disks, so a page can do without the disk.
HttpResponse ClientApi::job_list(const HttpRequest& request) const {
  if (parameter_or_empty(request, "paged") != "true") return job_page(request, PageEnd::kNone);
  try {
    return job_page(request, PageEnd::kByTime);
  } catch (const JsonList::NoRoom&) {
    return job_page(request, PageEnd::kByTimeOrSize);
  }
}

HttpResponse ClientApi::job_page(const HttpRequest& request, PageEnd end) const {
  const auto passes = [&](std::string_view filter, std::string_view value) {
    const std::string wanted = parameter_or_empty(request, filter);
    return wanted.empty() || wanted == value;
  };
  const bool only_own = parameter_or_empty(request, "mine") == "true";
  const WallTime since = seconds_or_zero(request, "since");
  std::map<JobId, std::string> unfinished;
  if (since > WallTime::zero()) unfinished = read_unfinished_jobs(parts_.ledger);
  const auto wanted = [&](const JobRecord& job) {
    if (job.accepted_at < since && !unfinished.contains(job.id)) return false;
    if (only_own && job.owner != request.caller.owner) return false;
    return may_see(request.caller, job.owner) && passes("owner", job.owner) &&
           passes("name", job.name);
  };
  JsonList list("jobs", parts_.disk);
  const JobDetail detail =
      parameter_or_empty(request, "brief") == "true" ? JobDetail::kBrief : JobDetail::kWithGangs;
  JobId last_listed;
  bool is_full = false;
  const auto add = [&](const JobStatus& job) {
    if (is_full || !passes("state", name_of(job.state))) return;
    try {
      secure(job);
    } catch (const Unavailable&) {
      if (archive::is_unconfirmed(parts_.ledger, job.record.id)) return;
      throw;
    }
    const std::string text = to_text(job_json(job, links_, detail));
    is_full = end == PageEnd::kByTimeOrSize && !list.holds_in_memory(text);
    if (is_full) return;
    list.add(text);
    last_listed = job.record.id;
  };
  const std::string owner = only_own || !request.caller.administrator
                                ? request.caller.owner
                                : parameter_or_empty(request, "owner");
  std::string index = owner.empty() ? "" : job_keys::jobs_of(owner);
  if (std::ranges::none_of(std::array{JobState::kDone, JobState::kFailed, JobState::kCancelled},
                           [&](JobState ended) { return passes("state", name_of(ended)); })) {
    index = job_keys::kQueue;
  }
  // The queue has a limit, and a page that ended within it would name another user's job as `next`.
  const bool is_whole =
      end == PageEnd::kNone || (index == job_keys::kQueue && !request.caller.administrator);
  const auto began = Clock::now();
  std::optional<JobId> after = JobId{parameter_or_empty(request, "after")};
  do {
    after = index.empty() ? list_jobs_after(parts_.ledger, *after, wanted, add)
                          : list_jobs_in(parts_.ledger, index, *after, wanted, add);
  } while (after && !is_full && (is_whole || Clock::now() - began < kJobPageTime));
  if (is_full) after = last_listed;
  if (after) list.add_field("next", to_text(after->value));
  return list.finish();
}

void ClientApi::list_nodes(const HttpRequest& request, const Reply& reply) {
  reply(admission_.admit(request.caller, [&] { return node_list(request); }));
}

HttpResponse ClientApi::node_list(const HttpRequest& request) const {
  auto jobs = read_jobs_by_node(parts_.ledger);
  if (!request.caller.administrator) {
    auto owners = read_unfinished_jobs(parts_.ledger);
    for (auto& [node, ids] : jobs) {
      std::erase_if(ids, [&](const JobId& id) { return owners[id] != request.caller.owner; });
    }
  }
  const HostRates hosts = read_host_rates(parts_.ledger);
  const std::set<NodeId> full_disks = read_full_disks(parts_.ledger);
  JsonList list("nodes", parts_.disk);
  list.add_field("cluster", to_text(ledger_service_.stamp().text()));
  const FileCounts files = read_file_counts(parts_.ledger);
  list.add_field("files", to_text({{"under_copied", files.under_copied},
                                   {"lost", files.lost},
                                   {"misplaced", files.misplaced}}));
  for (const NodeStatus& node : read_all_nodes(parts_.ledger)) {
    const NodeId& id = node.profile.id;
    NodeLoad load{.busy = jobs.contains(id), .disk_full = full_disks.contains(id)};
    if (load.busy) load.jobs = jobs[id];
    list.add(to_text(node_json(node, rates_of(node.profile, hosts), load)));
  }
  return list.finish();
}

void ClientApi::list_routes(const HttpRequest&, const Reply& reply) {
  reply(json_response({{"routes", parts_.server.client_routes()}}));
}

void ClientApi::health(const HttpRequest& request, const Reply& reply) {
  // Whoever moves folders goes on to the next node once this one is healthy.
  if (ledger_service_.holds_idle_vote()) {
    throw Unavailable(
        "this node's folder is a copy, so the cluster's database is a copy short until the node "
        "has joined it anew; stop no other node before then");
  }
  const nlohmann::json health{{"node", ledger_service_.profile().id.value},
                              {"format", own_version().format},
                              {"time", wall_now().count()},
                              {"user", request.caller.owner},
                              {"administrator", request.caller.administrator}};
  reply(json_response(health));
}

}  // namespace harrow
