#include "node/page/page.h"

#include <algorithm>

namespace harrow {
namespace {

struct PageFile {
  std::string_view name;
  std::string_view content;
};

constexpr PageFile kFiles[] = {
#include "page_files.inc"
};

// Nothing inline and nothing from elsewhere. With trusted types required and none allowed, the
// browser refuses to parse any string as HTML, so even a slip cannot run a job's name.
constexpr char kPolicy[] =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'";

const char* type_of(std::string_view name) {
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  if (name.ends_with(".svg")) return "image/svg+xml";
  return "text/html; charset=utf-8";
}

HttpResponse page_file(std::string_view name) {
  const auto file = std::ranges::find(kFiles, name, &PageFile::name);
  if (file == std::end(kFiles)) throw HttpError(404, "the status page has no file {:.64}", name);
  return {.content_type = type_of(name),
          .body = std::string(file->content),
          .headers = {{"Cache-Control", "no-cache"},
                      {"Content-Security-Policy", kPolicy},
                      {"Referrer-Policy", "no-referrer"},
                      {"X-Content-Type-Options", "nosniff"}}};
}

}  // namespace

void serve_status_page(HttpServer& server) {
  const auto route = [](const char* path) {
    return Route{.method = "GET", .path = path, .access = Access::kPublic, .body_limit = 0};
  };
  server.route(route("/"), [](const HttpRequest&) { return page_file("index.html"); });
  server.route(route("/page/{file}"),
               [](const HttpRequest& request) { return page_file(request.parameter("file")); });
}

}  // namespace harrow
