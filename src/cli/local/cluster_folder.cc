#include "cli/local/cluster_folder.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"
#include "base/own_folder.h"
#include "node/api/fetch_notes.h"

namespace harrow {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalNode, id, address, voter, data, pid_file, log, command)

namespace fs = std::filesystem;

namespace {

void move_paths(nlohmann::json& value, const std::string& from, const std::string& to) {
  if (value.is_structured()) {
    for (nlohmann::json& part : value) move_paths(part, from, to);
  } else if (value.is_string()) {
    std::string& text = value.get_ref<std::string&>();
    if (text == from || text.starts_with(from + "/")) text.replace(0, from.size(), to);
  }
}

}  // namespace

ClusterFolder::ClusterFolder(const Path& folder)
    : folder_(fs::weakly_canonical(fs::absolute(folder) / "nodes").parent_path()) {}

bool ClusterFolder::holds_cluster() const {
  return fs::exists(description_file());
}

std::shared_ptr<const Trust> ClusterFolder::trust() const {
  const Path authority = certificates().authority_file();
  if (!fs::exists(authority)) return nullptr;
  if (holds_cluster() && std::ranges::count(read_nodes().at(0).command, "--https") > 0)
    return nullptr;
  return read_trust(authority);
}

void ClusterFolder::create(const std::vector<LocalNode>& nodes, Scheme scheme) const {
  make_own_folder(folder_);
  if (fs::exists(certificates().authority_file())) {
    throw Refused("{} holds another cluster's certificates; choose another --dir",
                  folder_.string());
  }
  if (!fs::create_directory(nodes_folder())) {
    throw Refused("{} is in the way of a new cluster; choose another --dir",
                  nodes_folder().string());
  }
  std::vector<std::string> found;
  for (const Path& file : {token_file(), secret_file()}) {
    if (fs::exists(fs::symlink_status(file))) found.push_back(file.filename());
  }
  fs::permissions(nodes_folder(), fs::perms::others_write, fs::perm_options::remove);
  certificates().make_secrets();

  nlohmann::json description{
      {"token_file", token_file().string()}, {"nodes", nodes}, {"found_files", found}};
  if (scheme == Scheme::kTls) {
    add_authority(description);
  } else {
    description["allow_http"] = true;
  }
  for (const LocalNode& node : nodes) {
    make_private_folder(node.data);
    FetchNotes(node.data).begin();
    description["addresses"].push_back(node.address);
  }
  write_file_durably(description_file(), description.dump(1) + "\n");
}

void ClusterFolder::add_authority(nlohmann::json& description) const {
  certificates().make_authority(Reach::kLoopback);
  description["ca_file"] = certificates().authority_file().string();
}

nlohmann::json ClusterFolder::read_description() const {
  if (!holds_cluster()) {
    throw Refused("there is no cluster in {}; `harrow up --nodes 5` starts one", folder_.string());
  }
  auto description = nlohmann::json::parse(read_file(description_file()));
  const Path made_in = Path(description.at("token_file").get<std::string>()).parent_path();
  move_paths(description, made_in, folder_);
  return description;
}

std::vector<LocalNode> ClusterFolder::read_nodes() const {
  return read_description().at("nodes");
}

void ClusterFolder::adopt() const {
  nlohmann::json description = read_description();
  if (!description.contains("ca_file") && !description.contains("allow_http")) {
    add_authority(description);
    for (nlohmann::json& node : description.at("nodes")) node.at("command").push_back("--https");
  }
  const std::string text = description.dump(1) + "\n";
  if (text != read_file(description_file())) write_file_durably(description_file(), text);
}

void ClusterFolder::remove() const {
  // Without its description, nothing but the nodes' folder is known to be ours.
  const auto description = holds_cluster() ? read_description() : nlohmann::json::object();
  fs::remove_all(nodes_folder());
  if (description.contains("found_files")) {
    const std::set<std::string> found = description.at("found_files");
    for (const Path& file : {token_file(), secret_file()}) {
      if (!found.contains(file.filename())) fs::remove(file);
    }
  }
  if (description.contains("ca_file")) fs::remove(certificates().authority_file());
  fs::remove(description_file());
  std::error_code unless_it_holds_more;
  fs::remove(folder_, unless_it_holds_more);
}

}  // namespace harrow
