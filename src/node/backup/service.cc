#include "node/backup/service.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "ledger/archive/closure.h"
#include "ledger/durable_ledger.h"
#include "ledger/entries.h"
#include "node/api/adopted_tokens.h"
#include "node/api/callers.h"
#include "node/api/guards.h"
#include "node/api/json_forms.h"
#include "node/api/parameters.h"
#include "node/backup/errands.h"
#include "node/backup/tunables.h"

namespace harrow::backup {
namespace {

HttpResponse report(std::string_view name, const Folder& folder, const Summary& summary) {
  spdlog::info("{} of {} jobs and {} in {} is done", name, summary.jobs,
               format_bytes(summary.bytes), folder.path().string());
  return json_response({{"folder", folder.path().string()},
                        {"jobs", summary.jobs},
                        {"unfinished_jobs", summary.unfinished_jobs},
                        {"checkpoints", summary.checkpoints},
                        {"tokens", summary.tokens},
                        {"quotas", summary.quotas},
                        {"bytes", summary.bytes},
                        {"lost_files", summary.lost_files},
                        {"closed", summary.closed},
                        {"warnings", summary.warnings()}});
}

Options options_in(const HttpRequest& request) {
  const std::string close = parameter_or_empty(request, "close");
  if (request.parameters.contains("close") && close != "true" && close != "false") {
    throw Refused("close must be true or false");
  }
  const bool is_limited = request.parameters.contains("save_seconds");
  return {is_limited ? seconds_or_zero(request, "save_seconds") : kDefaultTimeToSave,
          close == "true"};
}

// The archivist does it later if need be. A whole backup must not fail for it, least of all the
// last one of a cluster that is losing its nodes.
void try_to_archive_closure(const archive::Writer& archive, const std::stop_token& stop) try {
  archive.secure(archive::kClosure, stop);
} catch (const Unavailable& error) {
  spdlog::warn("the cluster's closure is not yet archived: {}", error.what());
}

// Until then a recovery would close the cluster again.
void archive_reopening(const archive::Writer& archive, const std::stop_token& stop) try {
  archive.secure(archive::kClosure, stop);
} catch (const Unavailable& error) {
  throw Unavailable("the cluster is open, but that is not yet archived: {}", error.what());
}

}  // namespace

Service::Service(const NodeParts& parts, const archive::Writer& archive) : parts_(parts) {
  add_route("backup", [&](const HttpRequest& request) -> Operation {
    const Folder folder(request.parameter("folder"));
    return [&parts, &archive, folder, options = options_in(request)](const std::stop_token& stop) {
      const Summary summary = write_backup(parts, folder, options, stop);
      if (summary.closed) try_to_archive_closure(archive, stop);
      return report("backup", folder, summary);
    };
  });
  add_route("restore", [&](const HttpRequest& request) -> Operation {
    const Folder folder(request.parameter("folder"));
    return [&parts, &archive, folder](const std::stop_token& stop) {
      const Summary summary = restore_backup(parts, archive, folder, stop);
      announce_adopted_tokens(parts.ledger, parts.client, stop);
      if (summary.left_out > 0) {
        throw HttpError(
            409, "all is restored but {} of the jobs; run it again when they can be added: {}",
            summary.left_out, fmt::join(summary.warnings(), "; "));
      }
      return report("restore", folder, summary);
    };
  });
  add_route("reopen", [&](const HttpRequest& request) -> Operation {
    return [&parts, &archive,
            call = header_or_empty(request, "harrow-call")](const std::stop_token& stop) {
      reopen(parts.ledger, call, stop);
      archive_reopening(archive, stop);
      return json_response(nlohmann::json::object());
    };
  });
  const auto take = [this](const Errand& errand, const Responder<Errand::Reply>& respond) {
    errands_.post({}, [this, errand, respond] {
      try {
        respond(run_errand(parts_, errand, stop_.get_token()));
      } catch (const std::exception& error) {
        respond.fail(error);
      }
    });
  };
  serve_deferred<Errand>(parts.server, Lane::kQuick, take);
  serve<AskWhatIsUnrecovered>(parts.server, Lane::kSlow, [this](const AskWhatIsUnrecovered&) {
    return describe_unrecovered(parts_.ledger);
  });
}

void Service::add_route(const std::string& name,
                        const std::function<Operation(const HttpRequest&)>& read) {
  const Route route{.method = "POST",
                    .path = "/v1/" + name,
                    .access = Access::kUser,
                    .lane = Lane::kSlow,
                    .watches_client = true};
  parts_.server.route_deferred(
      route, [=, this](const HttpRequest& request, const HttpReply& reply) {
        try {
          require_administrator(request.caller, "back up, restore or reopen a cluster");
          operations_.post({}, [=, this, operation = read(request), abandoned = request.abandoned] {
            reply(answer(name, operation, abandoned));
          });
        } catch (const Error& error) {
          reply(HttpResponse::error(error));
        }
      });
}

HttpResponse Service::answer(const std::string& name, const Operation& operation,
                             const std::stop_token& abandoned) try {
  std::stop_source stop;
  const auto end = [&] { stop.request_stop(); };
  const std::stop_callback with_the_node(stop_.get_token(), end), with_the_client(abandoned, end);
  if (!parts_.self()) throw Unavailable("this node has not yet joined the cluster; try another");
  require_durable(parts_.ledger);  // One that is being recovered may lack jobs.
  const Era era = decode_entry<Roster>(parts_.ledger.get(kRosterKey)).value_or(Roster{}).era;
  HttpResponse response = operation(stop.get_token());
  // The turn may outlast a recovery that has lost what was added under it.
  const Caller administrator{.administrator = true};
  check_answer({.caller = administrator, .era = era}, response.status, parts_.ledger);
  return response;
} catch (const std::filesystem::filesystem_error& error) {
  return HttpResponse::error(
      Refused("the nodes cannot use {}: {}", error.path1().string(), error.code().message()));
} catch (const std::exception& error) {
  spdlog::warn("a {} has failed: {}", name, error.what());
  return HttpResponse::error(error);
}

}  // namespace harrow::backup
