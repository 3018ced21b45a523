#include "cli/cluster_folder.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/random.h"

namespace harrow {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalNode, id, address, voter, data, pid_file, log, command)

namespace fs = std::filesystem;

ClusterFolder::ClusterFolder(const Path& folder)
    : folder_(fs::weakly_canonical(fs::absolute(folder) / "nodes").parent_path()) {}

bool ClusterFolder::holds_cluster() const {
  return fs::exists(description_file());
}

void ClusterFolder::create(const std::vector<LocalNode>& nodes) const {
  fs::create_directories(folder_);
  if (!fs::create_directory(nodes_folder())) {
    throw Refused("{} is in the way of a new cluster; choose another --dir",
                  nodes_folder().string());
  }
  write_file_durably(token_file(), random_hex(32) + "\n");
  write_file_durably(secret_file(), random_hex(32) + "\n");

  nlohmann::json description{{"token_file", token_file().string()}, {"nodes", nodes}};
  for (const LocalNode& node : nodes) {
    fs::create_directories(node.data);
    description["addresses"].push_back(node.address);
  }
  write_file_durably(description_file(), description.dump(1) + "\n");
}

std::vector<LocalNode> ClusterFolder::read_nodes() const {
  if (!holds_cluster()) {
    throw Refused("there is no cluster in {}; `harrow up` starts one", folder_.string());
  }
  return nlohmann::json::parse(read_file(description_file())).at("nodes");
}

void ClusterFolder::remove() const {
  fs::remove_all(nodes_folder());
  for (const Path& file : {token_file(), secret_file(), description_file()}) fs::remove(file);
  std::error_code unless_it_holds_more;
  fs::remove(folder_, unless_it_holds_more);
}

}  // namespace harrow
