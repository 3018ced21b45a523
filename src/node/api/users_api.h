// The routes for tokens and quotas (docs/openapi.yaml).
#pragma once

#include "node/archive/writer.h"
#include "schedule/node_parts.h"
#include "wire/http_server.h"

namespace harrow {

// The reply is the only place where the token itself ever is.
HttpResponse answer_issue_token(const NodeParts& parts, const archive::Writer& archive,
                                const HttpRequest& request);
HttpResponse answer_revoke_token(const NodeParts& parts, const archive::Writer& archive,
                                 const HttpRequest& request);
HttpResponse answer_list_tokens(const NodeParts& parts, const archive::Writer& archive,
                                const HttpRequest& request);

// Users may read their own.
HttpResponse answer_quota_request(const NodeParts& parts, const archive::Writer& archive,
                                  const HttpRequest& request);

}  // namespace harrow
