#include "cli/certificates.h"

#include <sys/file.h>

#include <algorithm>

#include "base/error.h"
#include "base/own_folder.h"
#include "base/random.h"
#include "node/config.h"

namespace harrow {

namespace fs = std::filesystem;

void CertificateFolder::make_secrets() const {
  for (const Path& file : {secret_file(), token_file()}) {
    check_not_planted(file);
    if (fs::exists(file)) continue;
    make_own_folder(path);
    write_file_durably(file, random_hex(32) + "\n");
  }
}

void CertificateFolder::make_authority(Reach reach) const {
  if (fs::exists(authority_file())) return;
  write_file_durably(authority_file(), http_authority(read_secret(secret_file()), reach));
  fs::permissions(authority_file(), fs::perms::group_read | fs::perms::others_read,
                  fs::perm_options::add);
}

void CertificateFolder::check_privacy() const {
  for (const Path& file : {secret_file(), token_file()}) {
    check_not_planted(file);
    if (fs::exists(file) &&
        (fs::status(file).permissions() & fs::perms::others_all) != fs::perms::none) {
      throw Refused("every user of this machine may read {0}; run `chmod 600 {0}`", file.string());
    }
  }
}

std::shared_ptr<const Trust> read_trust(const Path& authority_file) {
  if (!fs::is_regular_file(authority_file)) {
    throw Refused("{} is not a file; `harrow certificates` makes it", authority_file.string());
  }
  return std::make_shared<Trust>(read_file(authority_file));
}

void require_privacy(const HttpClientOptions& options, const std::vector<Address>& nodes) {
  const auto remote = std::ranges::find_if_not(nodes, &Address::is_loopback);
  if (options.trust || remote == nodes.end()) return;
  throw Refused("{} is beyond loopback, so it takes TLS; name the cluster's ca.pem, as --help says",
                remote->text());
}

bool is_untrusted(const HttpResult& result) try {
  result.check();
  return false;
} catch (const Untrusted&) {
  return true;
} catch (const std::exception&) {
  return false;
}

ExitCode CertificatesCommand::run() const {
  const CertificateFolder made{fs::absolute(folder)};
  if (!fs::exists(made.path)) make_own_folder(made.path);
  // Several hosts may run this at once on a shared folder, and must end with the same secret.
  const File lock = File::open(made.path);
  ::flock(lock.descriptor(), LOCK_EX);
  made.make_secrets();
  made.make_authority(Reach::kAnywhere);
  made.check_privacy();
  const Credentials trial = http_credentials(read_secret(made.secret_file()), "127.0.0.1");
  if (!read_trust(made.authority_file())->vouches_for(trial)) {
    throw Refused(
        "{} was not made from {}; copy the cluster's whole folder again, or for a new cluster, "
        "remove ca.pem and repeat this",
        made.authority_file().string(), made.secret_file().string());
  }
  fmt::print(
      "Give each host this folder, now or when it joins, and start its nodes with\n"
      "  --certificates {}\n"
      "Give users only ca.pem, which is public:\n"
      "  export HARROW_CA_FILE={}\n",
      made.path.string(), made.authority_file().string());
  return ExitCode::kSuccess;
}

}  // namespace harrow
