#include "node/accept/upload.h"

#include "base/error.h"
#include "base/file_chunks.h"
#include "embedded/result_json.h"

namespace harrow {
namespace {

void drop_front(File& file, Bytes count) {
  for_each_chunk(file, [&](Bytes offset, std::span<const std::byte> chunk) {
    if (offset + chunk.size() <= count) return;
    const Bytes first = std::max(offset, count);
    file.write(first - count, chunk.subspan(first - offset));
  });
  file.resize(file.size() - count);
}

}  // namespace

void check_as_it_arrived(const Upload& upload, std::string_view taken) {
  if (checksum_of(*upload.body, taken) != upload.checksum) {
    throw Corrupt("this node's disk has damaged the upload");
  }
}

void check_as_it_was_sent(const Upload& upload) {
  const bool matches = upload.sha256.empty() || digest_of(*upload.body).hex() == upload.sha256;
  check_as_it_arrived(upload, "");  // So that the client is not blamed for our disk.
  if (!matches) {
    throw HttpError(422, "the upload does not match its Harrow-SHA256 header; send it again");
  }
}

std::string take_options(File& body, Bytes limit) {
  const Bytes readable = std::min(limit, body.size());
  std::string line;
  std::size_t end = std::string::npos;
  while (end == std::string::npos && line.size() < readable) {
    const std::size_t known = line.size();
    line.resize(std::min(readable, 2 * known + 4 * KiB));
    body.read(known, std::as_writable_bytes(std::span(line).subspan(known)));
    if (!line.starts_with('{')) break;
    end = line.find('\n', known);
  }
  if (!line.starts_with('{')) return "{}";
  if (end == std::string::npos) {
    const std::string rule = fmt::format(
        "the options must be one line of at most {}, followed by the .npz file; a longer `path`, "
        "or a sweep with more lengths, steps or terms, needs a node with more memory",
        format_bytes(limit));
    if (body.size() > limit) throw TooLarge("{}", rule);
    throw Refused("{}", rule);
  }
  drop_front(body, end + 1);
  line.resize(end);
  return line;
}

void put_back_options(File& body, const std::string& options) {
  const std::string line = options + '\n';
  std::vector<std::byte> buffer(64 * KiB);
  for (Bytes end = body.size(); end > 0;) {
    const auto chunk = std::span(buffer).first(std::min<Bytes>(buffer.size(), end));
    end -= chunk.size();
    body.read(end, chunk);
    body.write(end + line.size(), chunk);
  }
  body.write(0, bytes_of(line));
}

Network unpack_upload(const Upload& upload, const LeafFile& leaf_file,
                      const NetworkLimits& limits) {
  Network network = unpack_network(upload.body->path(), leaf_file, limits);
  check_as_it_arrived(upload, upload.options.empty() ? "" : std::string(upload.options) + '\n');
  return network;
}

Submission read_submission(const Upload& upload, const std::string& options) {
  Submission submission = parse_submission(options);
  if (submission.owner.empty()) submission.owner = upload.caller.owner;
  if (submission.owner != upload.caller.owner && !upload.caller.administrator) {
    throw HttpError(403, "only an administrator may submit for '{}'", submission.owner);
  }
  // Priorities also break ties between owners.
  if (submission.priority > 0 && !upload.caller.administrator) {
    throw HttpError(403,
                    "only an administrator may raise a priority above 0, here to {}; give your "
                    "less urgent jobs a negative one",
                    submission.priority);
  }
  submission.may_hide_rounding = upload.may_hide_rounding;
  return submission;
}

JobRecord record_of(const Submission& submission, const Upload& upload) {
  return {.owner = submission.owner,
          .name = submission.name,
          .priority = submission.priority,
          .tolerance = submission.accuracy.tolerance,
          .submitted_at = upload.arrived_at,
          .log2_atol = submission.accuracy.log2_atol(),
          .result_kind = result_kind_of(submission.plan),
          .is_part = upload.is_part};
}

}  // namespace harrow
