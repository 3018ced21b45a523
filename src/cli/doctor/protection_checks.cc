#include "cli/doctor/protection_checks.h"

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "wire/placement.h"

namespace harrow::doctor {
namespace {

using nlohmann::json;

constexpr std::size_t kLeastRacks = 3;

Finding check_racks(const json& nodes) {
  std::map<std::string, std::size_t> voters_by_rack;
  std::set<std::string> hosts;
  std::size_t unnamed = 0;
  for (const json& node : nodes) {
    if (node.at("alive") == false || node.at("draining") == true) continue;
    hosts.insert(node.at("host").get<std::string>());
    if (node.at("rack").is_null()) {
      ++unnamed;
    } else {
      voters_by_rack[node.at("rack").get<std::string>()] += node.at("voter") == true;
    }
  }
  const auto warning = [](std::string found, std::string remedy) {
    return Finding{"racks", Health::kWarning, std::move(found), std::move(remedy)};
  };
  const std::size_t racks = voters_by_rack.size();
  if (racks == 0 && hosts.size() == 1) return {"racks", Health::kOk, "all nodes are on one host"};
  if (unnamed > 0) {
    return warning(fmt::format("{} nodes name no rack, so the loss of one could take the ledger, "
                               "results and checkpoints",
                               unnamed),
                   "set `rack` on every host");
  }
  for (const auto& [rack, voters] : voters_by_rack) {
    if (voters <= kSpareParts) continue;
    const char* loss = racks == 1 ? "take the ledger, and all results and checkpoints"
                                  : "stop the ledger until `harrow recover`";
    return warning(fmt::format("rack {} has {} voters, and its loss would {}", rack, voters, loss),
                   racks < kLeastRacks ? fmt::format("use three racks or more, not {}", racks)
                                       : "with three nodes in other racks, this mends itself");
  }
  if (racks < kLeastRacks)
    return warning("the ledger would not survive the loss of a rack", "use three racks or more");
  return {"racks", Health::kOk, fmt::format("any one of the {} may be lost", racks)};
}

Finding check_files(const json& files) {
  const auto count = [&](const char* state) { return files.at(state).get<std::uint64_t>(); };
  if (count("lost") > 0) {
    return {"files", Health::kFault,
            fmt::format("{} have no good copy on any live node", count("lost")),
            "start the nodes that are down; if they are gone for good, delete the jobs and submit "
            "them anew"};
  }
  if (count("under_copied") + count("misplaced") == 0) {
    return {"files", Health::kOk, "each has three copies"};
  }
  return {"files", Health::kWarning,
          fmt::format("{} have too few copies, and {} have theirs too close together",
                      count("under_copied"), count("misplaced")),
          "if the disks have room, this mends itself"};
}

}  // namespace

Findings check_protection(const json& listing) {
  return {check_racks(listing.at("nodes")), check_files(listing.at("files"))};
}

}  // namespace harrow::doctor
