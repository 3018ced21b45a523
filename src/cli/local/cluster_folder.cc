#include "cli/local/cluster_folder.h"

#include <nlohmann/json.hpp>

#include "base/error.h"

namespace harrow {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalNode, id, address, voter, data, pid_file, log, command)

namespace fs = std::filesystem;

ClusterFolder::ClusterFolder(const Path& folder)
    : folder_(fs::weakly_canonical(fs::absolute(folder) / "nodes").parent_path()) {}

bool ClusterFolder::holds_cluster() const {
  return fs::exists(description_file());
}

std::shared_ptr<const Trust> ClusterFolder::trust() const {
  const Path authority = certificates().authority_file();
  return fs::exists(authority) ? read_trust(authority) : nullptr;
}

void ClusterFolder::create(const std::vector<LocalNode>& nodes, Scheme scheme) const {
  fs::create_directories(folder_);
  if (fs::exists(certificates().authority_file())) {
    throw Refused("{} holds another cluster's certificates; choose another --dir",
                  folder_.string());
  }
  if (!fs::create_directory(nodes_folder())) {
    throw Refused("{} is in the way of a new cluster; choose another --dir",
                  nodes_folder().string());
  }
  certificates().make_secrets();

  nlohmann::json description{{"token_file", token_file().string()}, {"nodes", nodes}};
  if (scheme == Scheme::kTls) {
    certificates().make_authority();
    description["ca_file"] = certificates().authority_file().string();
  }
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
  for (const Path& file :
       {token_file(), secret_file(), certificates().authority_file(), description_file()})
    fs::remove(file);
  std::error_code unless_it_holds_more;
  fs::remove(folder_, unless_it_holds_more);
}

}  // namespace harrow
