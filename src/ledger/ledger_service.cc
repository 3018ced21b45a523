#include "ledger/ledger_service.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <future>
#include <set>

#include "base/random.h"
#include "ledger/durable_ledger.h"
#include "ledger/entries.h"
#include "ledger/tunables.h"
#include "ledger/voters/voter.h"

namespace harrow {
namespace {

std::vector<Address> parse_all(const std::vector<std::string>& texts) {
  std::set<Address> addresses;
  for (const std::string& text : texts) {
    if (!addresses.insert(Address::parse(text)).second) throw Refused("{} is listed twice", text);
  }
  return {addresses.begin(), addresses.end()};
}

std::string disk_identity(const Path& folder) {
  const Path file = folder / "disk";
  try {
    return decode<std::string>(read_file(file));
  } catch (const Error& error) {
    spdlog::debug("this disk is new: {}", error.what());
  }
  const std::string identity = random_hex(8);
  try {
    write_file_durably(file, encode(identity));
  } catch (const Unavailable& error) {
    spdlog::warn("this disk will pass for a new one at the next start too: {}", error.what());
  }
  return identity;
}

// The ledger may be waiting for this node's word, so a full or failing disk must not stop it.
void make_folder_if_disk_allows(const Path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error && std::ranges::count(std::array{ENOSPC, EDQUOT, EROFS, EIO}, error.value()) == 0) {
    throw Unavailable("cannot make {}: {}", folder.string(), error.message());
  }
  try {
    sync_folder(folder / "..");
  } catch (const Unavailable& failure) {
    spdlog::warn("{} is not on the disk yet: {}", folder.string(),
                 error ? error.message() : failure.what());
  }
}

LedgerConfig completed(LedgerConfig config) {
  if (config.founders.empty()) throw Refused("a node needs the addresses of the first voters");
  const Address address = Address::parse(config.self.address);
  peer_url(address);  // Refuses now a port that could never be a voter's.
  make_folder_if_disk_allows(config.folder);
  config.self.address = address.text();
  config.self.disk = disk_identity(config.folder);
  config.self.pid = getpid();
  if (config.stamp.empty()) config.stamp = config.folder / "cluster";
  return config;
}

}  // namespace

struct LedgerService::Parts {
  const LedgerConfig config;
  const Address node = Address::parse(config.self.address);
  const std::vector<Address> founders = parse_all(config.founders);
  ClusterStamp stamp{config.stamp};
  HttpClient peers{
      {.source_ip = node.ip, .token = config.secret, .trust = config.trust, .headers = [this] {
         return stamp.headers();
       }}};
  Gateway gateway{ledger_credentials(config.secret, node.ip)};
  EtcdLedger ledger{gateway, founders, [this] { return stamp.get().value; }};
  WitnessedLedger witnessed{ledger};
  DurableLedger durable{witnessed, founders.size()};
  RosterKeeper rosters{config.folder / "roster"};
  const std::optional<Roster> roster_at_start = rosters.get();
  std::atomic<bool> may_be_restored = roster_at_start && !roster_at_start->has_grown();
  std::atomic<bool> is_opened = !config.starts_closed;
  std::atomic<Era> restored_era = 0;  // No recovery begins the first.
  Relocations relocations{config.folder / "address", node};
  std::atomic<MemberId> missed_leader{};
  const LedgerContext context{node,      founders, peers,       gateway,      ledger,
                              witnessed, rosters,  relocations, missed_leader};
  // A new ledger would be another cluster, which a folder that has a stamp would refuse.
  LocalMember local_member{{.folder = config.folder / "member",
                            .node = node,
                            .may_found = config.may_found && !stamp.is_set(),
                            .has_archive = config.has_archive},
                           gateway,
                           rosters};
  Registration registration{
      context, stamp, config.self, parse_all(config.contacts), config.ailment, config.turned_away};
  Voter voter{context, local_member, registration};

  // Whether the recovery that began `era` has had its jobs put back. Throws Unavailable.
  bool is_restored(Era era) {
    if (!config.has_archive || era <= restored_era) return true;
    const Reads entries = witnessed.get_all({kRestoringKey, kRosterKey});
    if (entries[0] || decode_entry<Roster>(entries[1]).value_or(Roster{}).era < era) return false;
    restored_era = era;
    return true;
  }
};

LedgerService::LedgerService(LedgerConfig config, HttpServer& open_server)
    : parts_(new Parts{completed(std::move(config))}) {
  Parts* parts = parts_.get();
  serve<AskCluster>(open_server, Lane::kQuick, [parts](const AskCluster&) {
    return ClusterReply{parts->stamp.get(), parts->founders};
  });
  const OwnClusterRoutes server{open_server, parts->stamp};
  serve<AskRoster>(server, Lane::kQuick, [parts](const AskRoster& question) {
    if (question.relocation) parts->relocations.hear(*question.relocation);
    return RosterReply{parts->rosters.get(), parts->voter.diagnosis(),
                       parts->local_member.is_in_copy()};
  });
  serve<AskAudit>(server, Lane::kQuick, [parts](const AskAudit&) {
    parts->voter.want_audit();
    return Done{};
  });
  serve<AskFitness>(server, Lane::kQuick, [parts](const AskFitness& question) {
    const bool fit = !parts->registration.ails() && !parts->witnessed.lacks_witness() &&
                     !parts->voter.manages_in_vain();
    return Fitness{fit, parts->missed_leader, parts->voter.rotten(), question.padding};
  });
  serve<Condemn>(server, Lane::kDisk, [parts](const Condemn& order) {
    const auto status = MemberClient(parts->gateway, parts->node).probe().status;
    if (status && status->id == order.member) parts->local_member.condemn();
    return Done{};
  });
  serve<TellRoster>(server, Lane::kDisk, [parts](const TellRoster& news) {
    if (!parts->stamp.is_set()) {
      parts->registration.take_hint(news.roster.leader);
      throw Unavailable("this node does not know its cluster yet");
    }
    parts->rosters.hear(news.roster);
    return Done{};
  });
  serve<AskReport>(server, Lane::kDisk, [parts](const AskReport&) {
    VoterReport report = parts->local_member.report();
    report.convening = parts->voter.convenes();
    if (const auto own = parts->relocations.own()) report.moved_from = own->from;
    return report;
  });
  serve<AskRestored>(server, Lane::kDisk, [parts](const AskRestored& question) {
    return parts->is_restored(question.era);
  });
  serve<Freeze>(server, Lane::kDisk,
                [parts](const Freeze& order) { return parts->local_member.freeze(order.ballot); });
  serve<ReadLog>(server, Lane::kDisk,
                 [parts](const ReadLog& order) { return parts->local_member.read_log(order); });
  serve<ExtendLog>(server, Lane::kDisk, [parts](const ExtendLog& order) {
    return parts->local_member.extend_log(order);
  });
  serve<CloseLog>(server, Lane::kDisk,
                  [parts](const CloseLog& order) { return parts->local_member.close_log(order); });
  serve<RenewLog>(server, Lane::kDisk,
                  [parts](const RenewLog& order) { return parts->local_member.renew_log(order); });
  serve<ClaimEra>(server, Lane::kDisk, [parts](const ClaimEra& order) {
    parts->local_member.claim_era(order);
    return Done{};
  });
  serve<StartMember>(server, Lane::kDisk, [parts](const StartMember& order) {
    parts->local_member.start(order);
    return Done{};
  });
}

LedgerService::~LedgerService() {
  leave();
}

void LedgerService::leave() {
  // With no thread to be had it is left undone, and the lease runs out.
  const auto farewell = std::async(std::launch::async | std::launch::deferred,
                                   [this] { parts_->registration.leave(); });
  farewell.wait_for(kFarewellTimeout);
  parts_->ledger.shut_down();
}

Ledger& LedgerService::ledger() {
  return parts_->durable;
}

Ledger& LedgerService::unguarded_ledger() {
  return parts_->witnessed;
}

const NodeProfile& LedgerService::profile() const {
  return parts_->config.self;
}

std::optional<LiveNode> LedgerService::self() const {
  return parts_->registration.self();
}

std::size_t LedgerService::cluster_size() const {
  return parts_->ledger.cluster_size();
}

const ClusterStamp& LedgerService::stamp() const {
  return parts_->stamp;
}

Era LedgerService::era() const {
  const auto roster = parts_->rosters.get();
  return roster ? roster->era : 0;
}

Roster LedgerService::roster() const {
  return parts_->rosters.get().value_or(Roster{});
}

std::vector<Address> LedgerService::voters() const {
  std::vector<Address> nodes;
  for (const auto& member : roster().members) nodes.push_back(member.node);
  return nodes;
}

void LedgerService::require_opened() const {
  if (parts_->is_opened) return;
  if (!parts_->witnessed.get(kOpenedKey)) {
    throw Unavailable(
        "the cluster is closed until its backup is restored, and `harrow reopen` is run");
  }
  parts_->is_opened = true;
}

void LedgerService::require_present() const {
  require_opened();
  if (!parts_->is_restored(era())) throw Unavailable("{}", kRestoringNotice);
  if (!parts_->may_be_restored) return;
  const auto entries = parts_->witnessed.get_all({kGrowingKey, kRosterKey});
  const Era read = decode_entry<Roster>(entries[1]).value_or(Roster{}).era;
  if (!is_present(parts_->roster_at_start->era, era(), read, entries[0].has_value())) {
    throw Unavailable(
        "the ledger had fewer than {0} voters when this node started, so it may be from a backup; "
        "start the cluster's other nodes, or if there are none, new ones until {0} vote",
        kDurableVoters);
  }
  parts_->may_be_restored = false;
}

bool LedgerService::is_voter() const {
  return parts_->voter.votes();
}

bool LedgerService::leads() const {
  const auto roster = parts_->rosters.get();
  return roster && roster->leader == parts_->node;
}

bool LedgerService::holds_idle_vote() const {
  return parts_->local_member.is_in_copy() &&
         std::ranges::count(voters(), Address::parse(profile().address)) > 0;
}

std::string LedgerService::trouble() const {
  if (std::string ailment = parts_->config.ailment(); !ailment.empty()) return ailment;
  const std::string trouble = parts_->registration.trouble();
  const std::string diagnosis = parts_->voter.diagnosis();
  return trouble.empty() || diagnosis.empty() ? trouble : diagnosis;
}

}  // namespace harrow
