// The I/O around restart_rules.h: collecting the voters' reports, stopping their members, and
// starting the chosen ones.
#pragma once

#include "ledger/voters/restart_rules.h"

namespace harrow {

// Asks `nodes`, and then whoever their answers take for a member. Unless that finds a quorum, it
// asks the newest roster's other nodes too.
// Throws Unavailable if there is no quorum, and a node refuses this build's format.
VoterReports survey(HttpClient& client, std::set<Address> nodes, std::stop_token stop = {});

// Stops the members of `nodes`, and returns their exact reports. Throws Unavailable unless there
// was a moment when all were stopped and held `ballot`: no earlier order can start one after that.
VoterReports freeze_all(HttpClient& client, const std::set<Address>& nodes, Ballot ballot,
                        std::stop_token stop = {});

// Gives `target` the entries of `source` that it lacks, and updates its report. Both must hold
// `ballot`. A failure is only logged: the report tells how far it came.
void copy_log(HttpClient& client, const Address& source, const Address& target, Ballot ballot,
              VoterReports& reports, std::stop_token stop = {});

// Acts on a decision made from `reports`, if it still holds once the members have stopped. Safe
// even if several nodes do it at once. Throws Unavailable.
void carry_out(HttpClient& client, const Restart& restart, VoterReports reports,
               const std::vector<Address>& founders, std::stop_token stop);

}  // namespace harrow
