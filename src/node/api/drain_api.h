// An administrator's requests under /v1/nodes/ID/drain (docs/openapi.yaml).
#pragma once

#include "schedule/node_parts.h"
#include "wire/http_server.h"

namespace harrow {

// POST starts a drain and DELETE ends it. Each, and GET, answers with how far it has come.
HttpResponse answer_drain_request(const NodeParts& parts, const HttpRequest& request);

}  // namespace harrow
