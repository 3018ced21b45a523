#include "wire/server/intake.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/predicate.hpp>

#include "base/checksum.h"

namespace harrow::wire {
namespace {

// Lets only the first reply through, and gives one if nobody else does.
class ReplyOnce {
 public:
  ReplyOnce(std::shared_ptr<Intake> intake, HttpReply reply)
      : intake_(std::move(intake)), reply_(std::move(reply)) {}

  ~ReplyOnce() {
    if (!given_) give(HttpResponse::error(503, "the node dropped the request; try again"));
  }

  void give(HttpResponse response) {
    if (given_.exchange(true)) return;
    reply_(std::move(response));
    intake_.reset();
  }

 private:
  std::shared_ptr<Intake> intake_;
  HttpReply reply_;
  std::atomic<bool> given_ = false;
};

void discard_upload(File* file) {
  std::error_code ignored;
  std::filesystem::remove(file->path(), ignored);
  delete file;
}

Bytes head_size(const HttpRequest& request) {
  constexpr Bytes kEntryOverhead = 100;  // A map's node with two strings.
  Bytes size = request.path.size();
  for (const auto* entries : {&request.headers, &request.parameters}) {
    for (const auto& [name, value] : *entries) size += kEntryOverhead + name.size() + value.size();
  }
  return size;
}

}  // namespace

Intake::Intake(ServerCore& core, HttpRequest head, const Stream& stream)
    : core_(core),
      in_tls_(stream.is_secure()),
      request_(std::move(head)),
      endpoint_(&core.router.find(request_)) {
  if (route().access == Access::kPublic) {
    // A stranger is given nothing to hold while a body trickles in.
    if (request_.content_length != Bytes{0}) {
      throw HttpError(413, "{} takes no body", route().path);
    }
    authenticated_ = true;
    return;
  }
  if (route().access == Access::kUser && core.options.check_client) {
    core.options.check_client(request_);
  }
  party_ = identify();
  if (route().access == Access::kCluster && core.options.check_peer) {
    core.options.check_peer(request_);
  }
  share_.emplace(core.budget, *party_);
  const Bytes size = kRequestOverhead + head_size(request_) + (in_tls_ ? kTlsSession : 0);
  charge(std::max(size, core.least_charge(*party_)));
  // A user has only one upload here, and it may have taken long.
  if (!route().open_upload) request_.recalled = share_->allow_recall();
}

// Without waiting, so that a guessed token takes neither memory nor a thread from anyone.
Party Intake::identify() {
  const HttpServerOptions& options = core_.options;
  if (token().empty()) {
    throw HttpError(401, "the request needs the header 'Authorization: Bearer TOKEN'");
  }
  const bool is_call = route().access == Access::kCluster;
  std::optional<Caller> caller;
  if (secrets_match(token(), options.cluster_secret)) {
    caller = {.owner = "admin", .administrator = true};
  } else if (!is_call && options.authenticate) {
    caller = options.recognise ? options.recognise(token()) : Caller{std::string(token())};
  }
  if (!caller) throw HttpError(401, "the token is not valid here");
  if (!caller->administrator) return {Party::kUser, caller->owner};
  request_.caller = *caller;
  authenticated_ = true;
  return {is_call ? Party::kPeers : Party::kAdministrator};
}

void Intake::authenticate() {
  const std::optional<Caller> caller = core_.options.authenticate(token(), route());
  if (!caller) throw HttpError(401, "the token is not valid here");
  request_.caller = *caller;
  authenticated_ = true;
}

void Intake::open_body() {
  const Bytes announced = request_.content_length.value_or(0);
  check_body_size(announced);
  if (in_tls_ && (announced > 0 || !request_.content_length)) charge(kTlsRecord);
  if (route().open_upload) {
    open_upload();
  } else if (!route().drops_body) {
    charge(announced);
    request_.body.reserve(announced);
  }
}

void Intake::open_upload() {
  const Caller& caller = request_.caller;
  const bool is_small = request_.content_length.value_or(UINT64_MAX) <= kTransferBuffer;
  if (!caller.administrator && !is_small &&
      !(upload_place_ = core_.uploaders.enter(caller.owner))) {
    throw HttpError(429, "this node is receiving another upload from {}; try another node",
                    caller.owner);
  }
  request_.upload.reset(new File(route().open_upload(request_)), discard_upload);
  upload_checksum_.emplace();
}

void Intake::add_body(std::string_view bytes) {
  check_body_size(body_size_ + bytes.size());
  if (request_.upload) {
    if (route().grow_upload) route().grow_upload(body_size_, bytes.size());
    request_.upload->write(body_size_, bytes_of(bytes));
    upload_checksum_->add(bytes_of(bytes));
  } else if (!route().drops_body) {
    if (!request_.content_length) charge(2 * bytes.size());  // A string grows by doubling.
    request_.body += bytes;
  }
  body_size_ += bytes.size();
}

void Intake::hold_unparsed(Bytes size) {
  if (size <= most_unparsed_) return;
  charge(size - most_unparsed_);
  most_unparsed_ = size;
}

std::function<void()> Intake::watch_token(std::stop_source abandoned) {
  request_.abandoned = abandoned.get_token();
  if (request_.caller.administrator) return [] {};
  return [&core = core_, &route = route(), token = std::string(token()), abandoned]() mutable {
    try {
      if (!core.options.authenticate(token, route)) abandoned.request_stop();
    } catch (const std::exception&) {
      // A ledger that cannot be read is no reason to drop the work.
    }
  };
}

void Intake::dispatch(std::shared_ptr<Intake> self, HttpReply reply) {
  self->upload_place_.reset();
  if (self->upload_checksum_) self->request_.upload_checksum = self->upload_checksum_->finish();
  ThreadLane& lane = self->core_.lane(self->route().lane);
  const std::optional<Party> party = self->party_;
  auto handle = [self = std::move(self), reply = std::move(reply)] {
    const auto once = std::make_shared<ReplyOnce>(self, reply);
    try {
      self->endpoint_->handler(self->request_,
                               [once](HttpResponse response) { once->give(std::move(response)); });
    } catch (const std::exception& error) {
      if (status_of(error) == 500) spdlog::error("{} failed: {}", self->route().path, error.what());
      once->give(HttpResponse::error(error));
    }
  };
  party ? lane.post(*party, std::move(handle)) : handle();
}

std::string_view Intake::token() const {
  constexpr std::string_view kScheme = "Bearer ";
  const auto header = request_.headers.find("authorization");
  if (header == request_.headers.end() || !boost::istarts_with(header->second, kScheme)) return {};
  return std::string_view(header->second).substr(kScheme.size());
}

void Intake::charge(Bytes amount) {
  if (!share_ || share_->try_add(amount)) return;
  throw Unavailable(
      "this node already holds as many requests of {} as it has room for; try again, or try "
      "another node",
      party_->kind == Party::kPeers ? "other nodes" : "yours");
}

void Intake::check_body_size(Bytes size) const {
  const Caller& caller = request_.caller;
  if (caller.upload_quota && size > *caller.upload_quota) {
    throw HttpError(413, "the upload has {} bytes or more, but {}'s quota is {} ({})", size,
                    caller.owner, *caller.upload_quota, format_bytes(*caller.upload_quota));
  }
  const Bytes limit = route().method == "GET" ? 0 : route().body_limit;
  if (size <= limit) return;
  throw HttpError(route().status_beyond_limit, "the body has {} bytes or more, but the limit is {}",
                  size, limit);
}

}  // namespace harrow::wire
