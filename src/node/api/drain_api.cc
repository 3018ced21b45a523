#include "node/api/drain_api.h"

#include <spdlog/spdlog.h>

#include "node/api/callers.h"
#include "node/api/json_forms.h"
#include "node/care/drain.h"

namespace harrow {

HttpResponse answer_drain_request(const NodeParts& parts, const HttpRequest& request) {
  require_administrator(request.caller, "drain nodes");
  Ledger& ledger = parts.ledger;
  const NodeId node{request.parameter("id")};
  if (!find_known_node(ledger, node)) throw HttpError(404, "there is no node {:.64}", node.value);
  if (request.method == "POST") {
    start_drain(ledger, node);
    spdlog::info("node {} is being drained", node);
  } else if (request.method == "DELETE") {
    mark_as_staying(ledger, node);
    spdlog::info("node {} is in service again", node);
  }
  const Drain drain = read_drain(ledger, node).value();
  return json_response({{"node", node.value},
                        {"draining", drain.draining},
                        {"safe_to_stop", drain.safe_to_stop()},
                        {"duties", drain.duties}});
}

}  // namespace harrow
