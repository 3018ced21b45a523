// The folder of a cluster on this host: what lies where (docs/command-line.md).
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/file.h"
#include "cli/certificates.h"
#include "cli/local/processes.h"

namespace harrow {

struct LocalNode {
  std::string id;
  std::string address;
  bool voter = false;  // At the start. The ledger replaces voters that are lost.
  std::string data;
  std::string pid_file;
  std::string log;
  CommandLine command;  // Restarts it.
};

// What curl and browsers speak.
enum class Scheme { kPlain, kTls };

class ClusterFolder {
 public:
  explicit ClusterFolder(const Path& folder);

  const Path& path() const { return folder_; }
  Path description_file() const { return folder_ / "cluster.json"; }
  CertificateFolder certificates() const { return {folder_}; }
  Path token_file() const { return certificates().token_file(); }
  Path secret_file() const { return certificates().secret_file(); }
  Path nodes_folder() const { return folder_ / "nodes"; }

  bool holds_cluster() const;
  // Null if Harrow's own clients can verify the nodes without TLS.
  std::shared_ptr<const Trust> trust() const;

  // Makes the folder, its secrets and its description. Throws Refused if anything is in the way.
  void create(const std::vector<LocalNode>& nodes, Scheme scheme) const;

  // Throws Refused if there is no cluster here. Their paths are in this folder, wherever it was
  // made.
  std::vector<LocalNode> read_nodes() const;

  // The description names files by their whole paths. If the folder has been copied or moved, this
  // makes it name its own. A cluster that did not ask for plain HTTP is also given TLS.
  void adopt() const;

  // Removes what `create` and the nodes made, and the folder if that leaves it empty.
  void remove() const;

 private:
  void add_authority(nlohmann::json& description) const;
  nlohmann::json read_description() const;

  Path folder_;
};

}  // namespace harrow
