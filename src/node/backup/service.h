// A node's part in backups: POST /v1/backup, /v1/restore and /v1/reopen, and the errands of other
// nodes.
#pragma once

#include <stop_token>

#include "base/hang_detection/tunables.h"
#include "node/archive/writer.h"
#include "node/backup/backup.h"
#include "wire/server/thread_lane.h"

namespace harrow::backup {

class Service {
 public:
  // Adds its routes, so before server.start(). Stop the server before destroying this.
  Service(const NodeParts& parts, const archive::Writer& archive);
  ~Service() { stop_.request_stop(); }

 private:
  using Operation = std::function<HttpResponse(const std::stop_token&)>;

  // `read` checks the request at once. Its operation waits for those before it.
  void add_route(const std::string& name, const std::function<Operation(const HttpRequest&)>& read);
  HttpResponse answer(const std::string& name, const Operation& operation,
                      const std::stop_token& abandoned);

  const NodeParts& parts_;
  std::stop_source stop_;
  // A shared file system may stall for minutes, so no thread that others need ever touches it.
  wire::ThreadLane operations_{hang_detection::kSharedFilesThread, 1};
  wire::ThreadLane errands_{hang_detection::kSharedFilesThread, 1};
};

}  // namespace harrow::backup
