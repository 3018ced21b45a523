// Which cluster a node's folder belongs to. Two clusters may share a secret, and a host may leave
// one for the other, so neither the secret nor an address tells them apart. A cluster is named by
// the random number that etcd gave its ledger at the founding, which a recovery keeps.
//
// A folder is stamped before its node first uses the ledger, and for good. The node then takes no
// roster, no order and no answer from any other cluster.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "base/file.h"
#include "base/ids.h"
#include "wire/call.h"

namespace harrow {

// Zero stands for none.
using ClusterId = Id<struct ClusterTag, std::uint64_t>;

std::string text_of(ClusterId cluster);

// For any number of threads.
class ClusterStamp {
 public:
  // A missing or damaged file means that there is no stamp yet.
  explicit ClusterStamp(Path file);

  ClusterId get() const { return {id_}; }
  bool is_set() const { return id_ != 0; }
  // Unless it has been set before.
  void set(ClusterId cluster);

  // As clients are told it, and then say it in the header `harrow-cluster`.
  std::string text() const;
  // What this node's calls carry.
  HttpHeaders headers() const;
  // Throws Unavailable if this node has a stamp, and the node that calls has another or none. A
  // caller that names no cluster, such as a new client, passes.
  void check_caller(const HttpRequest& request) const;
  // For every request between nodes. One without a stamp passes too, since it must be able to ask.
  void check_peer(const HttpRequest& request) const;

 private:
  const Path file_;
  std::mutex setting_;
  std::atomic<std::uint64_t> id_ = 0;
};

// Whether a call failed for that reason.
bool is_cluster_complaint(std::string_view error);

// A node turns down a request with these headers at once, even without the ledger, and names its
// cluster. The second gives that name from its error, or nothing.
HttpHeaders headers_of_no_cluster();
std::string cluster_that_complains(std::string_view error);

// With these options, no node of another cluster serves a client.
HttpClientOptions keeping_to(ClusterId cluster, HttpClientOptions access);

// Routes that serve no other cluster's nodes.
struct OwnClusterRoutes {
  HttpServer& server;
  const ClusterStamp& stamp;
};

template <typename Request, typename Handler>
void serve(const OwnClusterRoutes& routes, Lane lane, Handler handler) {
  const auto answer = [handler, &stamp = routes.stamp](const HttpRequest& request) {
    const std::string& body = call_body(request);
    stamp.check_caller(request);
    const typename Request::Reply reply = handler(decode<Request>(body));
    return HttpResponse{.content_type = kBinaryType, .body = encode(reply)};
  };
  routes.server.route(call_route(Request::kName, lane), answer);
}

struct ClusterReply {
  ClusterId cluster;
  std::vector<Address> founders;  // As the node that answers was told them.
};

// From a node without a stamp. Any node answers.
struct AskCluster {
  static constexpr char kName[] = "ledger-cluster";
  using Reply = ClusterReply;
};

// Of those that answer and have a stamp. `access` holds the cluster's secret, and names no cluster.
std::map<Address, ClusterReply> ask_for_clusters(const HttpClientOptions& access,
                                                 const std::vector<Address>& nodes,
                                                 Seconds timeout);

// The cluster that a node without a stamp belongs to, if the replies leave no doubt. One founder's
// word is not enough, since its host may have gone on to another cluster. So it must have been told
// of much the same founders, or be one of the `contacts`, or most of the founders must agree.
std::optional<ClusterId> choose_cluster(const std::map<Address, ClusterReply>& replies,
                                        const std::vector<Address>& founders,
                                        const std::set<Address>& contacts, ClusterId if_tied = {});

// Whether a command may go by its stamp if the file fits another cluster too, but no better.
enum class IfBothFit { kGoByTheStamp, kStop };

// For a command that has read `stamp` from the folder that a node's configuration names. On a host
// of another cluster the same path holds that cluster's. Throws Unavailable if the founders show
// so.
void check_stamp_with_founders(const HttpClientOptions& access,
                               const std::vector<Address>& founders,
                               const std::vector<Address>& contacts, ClusterId stamp,
                               IfBothFit if_both_fit, Seconds timeout);

}  // namespace harrow
