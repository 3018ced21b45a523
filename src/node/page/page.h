// Serves the status page (docs/status-page.md), whose files are in files/ and in the program.
//
// They hold no data, so anyone may have them. The page reads the HTTP API with its user's token.
#pragma once

#include "wire/http_server.h"

namespace harrow {

// Before the server starts.
void serve_status_page(HttpServer& server);

}  // namespace harrow
