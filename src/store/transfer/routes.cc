#include "store/transfer/routes.h"

#include <limits>

namespace harrow::store {

void check_addressee(const NodeId& meant, const NodeId& self) {
  if (meant != self) throw Unavailable("this is node {}, not {:.80}", self, meant.value);
}

Route upload_route(std::string path, const NodeId& self, Disk& disk, Disk::Need need) {
  const auto open = [self, &disk, need](const HttpRequest& request) {
    check_addressee({request.parameter("node")}, self);
    if (!request.content_length) throw HttpError(411, "the upload needs a Content-Length");
    return disk.create_scratch(*request.content_length, need);
  };
  return {.method = "PUT",
          .path = std::move(path),
          .lane = Lane::kDisk,
          .body_limit = std::numeric_limits<Bytes>::max(),
          .open_upload = open};
}

}  // namespace harrow::store
