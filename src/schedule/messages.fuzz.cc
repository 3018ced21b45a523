// Any bytes, past their checksum, as each record of the ledger and each message between nodes.
#include "schedule/messages.h"

#include "base/fuzz/target.h"
#include "ledger/roles/election.h"
#include "ledger/voters/calls.h"

namespace harrow::fuzz {
namespace {

using schedule::Assignment;
using schedule::Manifest;
using schedule::Order;

using Record = std::variant<JobRecord, JobEnd, Progress, QueueEntry, Loan, std::vector<GangStatus>,
                            BlobRecord, Content, Manifest, NodeProfile, Tenure, Roster,
                            schedule::JoinRequest, schedule::Report, Order, Assignment, VoterReport,
                            Freeze, StartMember, TellRoster, RosterReply>;

template <std::size_t... kinds>
std::vector<Record> one_of_each(std::index_sequence<kinds...>) {
  return {Record(std::in_place_index<kinds>)...};
}

}  // namespace

std::vector<std::string> seeds() {
  std::vector<Record> records =
      one_of_each(std::make_index_sequence<std::variant_size_v<Record>>());
  const Manifest manifest{.position = {3, 4}, .captures = {{100, {{"a"}, {"b"}, {"c"}}}}};
  records.push_back(Order{.setup = schedule::GangSetup{.members = {{.host = "host"}}},
                          .assignment = Assignment{.resume_from = manifest}});
  records.push_back(schedule::Report{.finished = schedule::Finished{.result = JobResult{{2, 3}}}});
  std::vector<std::string> inputs;
  for (const Record& record : records) inputs.push_back(without_checksum(record));
  return inputs;
}

bool run(std::string_view input) {
  Record record;
  try {
    record = decode<Record>(with_checksum(input));
  } catch (const Corrupt&) {
    return false;
  }
  const std::string written = encode(record);
  HARROW_CHECK(encode(decode<Record>(written)) == written);
  return true;
}

}  // namespace harrow::fuzz
