// Fields have no tags, so builds whose records differ must not share a format number.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/version.h"
#include "ledger/nodes/host_rates.h"
#include "ledger/roles/election.h"
#include "ledger/roster.h"
#include "ledger/users/quotas.h"
#include "ledger/users/tokens.h"
#include "ledger/voters/calls.h"
#include "ledger/voters/membership_rules.h"
#include "plan/plan.h"
#include "schedule/coordinator/task_set.h"
#include "schedule/messages.h"

namespace harrow {
namespace {

template <typename T>
std::string layout_of();

template <typename... Types>
std::string layout_of_all() {
  return "(" + (std::string() + ... + layout_of<std::remove_cv_t<Types>>()) + ")";
}

// The types of the fields, in order, as base/codec.h walks them. Names do not count.
template <typename T>
std::string layout_of() {
  if constexpr (codec::Raw<T>) {
    return fmt::format("raw{} ", sizeof(T));
  } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    return "number ";
  } else if constexpr (std::ranges::range<T>) {
    return "list" + layout_of_all<typename T::value_type>();
  } else if constexpr (codec::is_a<T, std::pair>) {
    return layout_of_all<typename T::first_type, typename T::second_type>();
  } else if constexpr (codec::is_a<T, std::optional>) {
    return "optional" + layout_of_all<typename T::value_type>();
  } else if constexpr (codec::is_a<T, std::variant>) {
    return []<typename... Kinds>(std::variant<Kinds...>*) {
      return "variant" + layout_of_all<Kinds...>();
    }(static_cast<T*>(nullptr));
  } else {
    return []<std::size_t... Field>(std::index_sequence<Field...>) {
      return layout_of_all<boost::pfr::tuple_element_t<Field, T>...>();
    }
    (std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  }
}

TEST(Format, ARecordOrAMessageChangesOnlyTogetherWithTheFormat) {
  const std::string layout =
      layout_of_all<Plan, JobRecord, JobEnd, Progress, GangStatus, QueueEntry, Loan, Fallback>() +
      layout_of_all<NodeProfile, Roster, Tenure, HostRecord, TokenRecord, Quota>() +
      layout_of_all<VoterReport, Freeze, StartMember, TellRoster, RosterReply, Condemn, Fitness,
                    Removal>() +
      layout_of_all<ReadLog, ExtendLog, CloseLog, RenewLog, ClaimEra, LogEntries, AskRoster>() +
      layout_of_all<schedule::TaskSet, schedule::Manifest, schedule::JoinRequest,
                    schedule::Assignment, schedule::Order, schedule::Report>();
  EXPECT_EQ(fmt::format("format {}: {:x}", own_version().format, checksum(bytes_of(layout))),
            "format 6: cd6b6cd10d3361c4")
      << "Raise HARROW_FORMAT in CMakeLists.txt, and then note the new pair here.";
}

}  // namespace
}  // namespace harrow
