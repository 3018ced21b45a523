#include "node/accept/plan_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "base/confinement.h"
#include "ledger/nodes/membership.h"
#include "node/tunables.h"

namespace harrow {
namespace {

namespace fs = std::filesystem;

HttpCall call_keeper(const Digest& key, Ledger& ledger) {
  const std::string name = key.hex();
  const std::optional<NodeProfile> keeper = live_node_for(ledger, name);
  if (!keeper) throw Unavailable("no node is live");
  return {.to = Address::parse(keeper->address),
          .target = "/plans/" + name,
          .reply_limit = kMaxCachedPlanBytes,
          .timeout = kPlanCachePatience};
}

}  // namespace

PlanCache::PlanCache(Ledger& ledger, Disk& disk, HttpServer& server, HttpClient& client)
    : ledger_(ledger), folder_(disk.folder() / "plans"), client_(client) {
  server.route({.method = "GET", .path = "/plans/{key}", .lane = Lane::kDisk},
               [this](const HttpRequest& request) {
                 if (!fs::exists(path_of(request))) return HttpResponse::error(404, "no such plan");
                 return HttpResponse::from_file(path_of(request));
               });

  const auto open_upload = [&disk](const HttpRequest& request) {
    return disk.create_scratch(request.content_length.value_or(0));
  };
  server.route({.method = "PUT",
                .path = "/plans/{key}",
                .lane = Lane::kDisk,
                .body_limit = kMaxCachedPlanBytes,
                .open_upload = open_upload},
               [this](const HttpRequest& request) {
                 fs::create_directories(folder_);
                 fs::rename(request.upload->path(), path_of(request));
                 forget_oldest();
                 return HttpResponse{};
               });
}

// The key is stored in front of the plan, so that a misplaced file cannot pass for another's.
std::optional<Plan> PlanCache::find(const Digest& key, Bytes memory) {
  try {
    const HttpResult result = [&] {
      const Confined shared_with_others(nullptr);
      HttpCall call = call_keeper(key, ledger_);
      call.reply_limit = std::min(call.reply_limit, memory / kCachedPlanExpansion);
      return client_.send(std::move(call));
    }();
    const std::string name = key.hex();
    if (!result.ok() || !result.body.starts_with(name)) return std::nullopt;
    return decode_plan(std::string_view(result.body).substr(name.size()));
  } catch (const Error& error) {
    spdlog::info("planning afresh, since the earlier plan is out of reach: {}", error.what());
    return std::nullopt;
  }
}

void PlanCache::keep(const Digest& key, const Plan& plan, Bytes memory) {
  try {
    const std::string body = key.hex() + encode_plan(plan);
    if (body.size() > std::min(kMaxCachedPlanBytes, memory / kCachedPlanExpansion)) return;
    const Confined shared_with_others(nullptr);
    HttpCall call = call_keeper(key, ledger_);
    call.method = "PUT";
    call.body = body;
    client_.send(std::move(call)).check();
  } catch (const Error& error) {
    spdlog::info("a plan will not be reused: {}", error.what());
  }
}

Path PlanCache::path_of(const HttpRequest& request) const {
  return folder_ / Digest::from_hex(request.parameter("key")).hex();
}

void PlanCache::forget_oldest() const {
  std::error_code gone_meanwhile;
  std::multimap<fs::file_time_type, Path> by_age;
  for (const auto& entry : fs::directory_iterator(folder_)) {
    by_age.emplace(entry.last_write_time(gone_meanwhile), entry.path());
  }
  for (; by_age.size() > kCachedPlans; by_age.erase(by_age.begin())) {
    fs::remove(by_age.begin()->second, gone_meanwhile);
  }
}

}  // namespace harrow
