// Fields have no tags, so a stored record may only grow as base/codec.h describes.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/version.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/nodes/host_rates.h"
#include "ledger/roles/election.h"
#include "ledger/roster.h"
#include "ledger/users/quotas.h"
#include "ledger/users/tokens.h"
#include "ledger/voters/calls.h"
#include "ledger/voters/membership_rules.h"
#include "network/network.h"
#include "plan/plan.h"
#include "schedule/coordinator/task_set.h"
#include "schedule/messages.h"

namespace harrow {
namespace {

// The types of what is written in place, in order, and of the `Added` fields if asked. Names do not
// count.
template <typename Field, bool Added = false, typename T = std::remove_cv_t<Field>>
std::string layout_of() {
  if constexpr (codec::Raw<T>) {
    return fmt::format("r{}", sizeof(T));
  } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    return "n";
  } else if constexpr (std::is_same_v<T, std::string>) {
    return "s";
  } else if constexpr (codec::Growable<T>) {
    return "*" + layout_of<typename T::value_type, Added>();
  } else if constexpr (std::ranges::range<T>) {
    return fmt::format("[{}]{}", std::tuple_size_v<T>, layout_of<typename T::value_type, Added>());
  } else if constexpr (codec::is_a<T, std::pair>) {
    return "<" + layout_of<typename T::first_type, Added>() +
           layout_of<typename T::second_type, Added>() + ">";
  } else if constexpr (codec::is_a<T, std::optional>) {
    return "?" + layout_of<typename T::value_type, Added>();
  } else if constexpr (codec::is_a<T, std::variant>) {
    std::string kinds;
    codec::for_each_number<0, std::variant_size_v<T>>(
        [&](auto kind) { kinds += layout_of<std::variant_alternative_t<kind, T>, Added>(); });
    return "{" + kinds + "}";
  } else {
    std::string fields;
    codec::for_each_number<0, Added ? boost::pfr::tuple_size_v<T> : codec::first_fields<T>()>(
        [&](auto field) { fields += layout_of<boost::pfr::tuple_element_t<field, T>, Added>(); });
    return "(" + fields + ")";
  }
}

// Whether they are the same, but for more just before each of the `ends`: by default, of variants.
bool extends(std::string_view layout, std::string_view released, std::string_view ends = "}") {
  std::size_t at = 0;
  for (const char expected : released) {
    for (int depth = 0; ends.find(expected) != ends.npos && at < layout.size(); ++at) {
      if (layout[at] == '{' || layout[at] == '(') ++depth;
      if ((layout[at] == '}' || layout[at] == ')') && depth-- == 0) break;
    }
    if (at == layout.size() || layout[at++] != expected) return false;
  }
  return at == layout.size();
}

template <typename T>
void expect_to_read(std::string_view released) {
  EXPECT_TRUE(extends(layout_of<T>(), released))
      << testing::internal::GetTypeName<T>() << " is now " << layout_of<T>()
      << "\nStored data would no longer open. Add fields as base/codec.h says.";
}

template <typename T>
void expect_to_read_added(std::string_view released) {
  const std::string layout = layout_of<T, true>();
  EXPECT_TRUE(extends(layout, released, "})"))
      << testing::internal::GetTypeName<T>() << " is now " << layout
      << "\nA field that was added and released must keep its place.";
}

TEST(Format, OnlyAVariantsEndMayDiffer) {
  EXPECT_TRUE(extends("(n{s(n{n})}s)", "(n{s}s)"));
  EXPECT_FALSE(extends("(n{ns}s)", "(n{s}s)"));
  EXPECT_FALSE(extends("(n{s}sn)", "(n{s}s)"));
}

// Never change these lines.
TEST(Format, ReadsTheRecordsOfFormat6) {
  expect_to_read<Version>("(ns)");
  expect_to_read<Network>("(**n*n*n*sn*n)");
  expect_to_read<Plan>(
      "((**n*n*n*sn*n)*<nn>(*(nn)*(nn)*(nn)*(*(nn)*(nn)nnn)*({(nnn)(n*(nn)*(nn)*(n*(nn)n)nn)(nnnnn)"
      "(n)((n*(nn)*(nn)*(n*(nn)n)nn)?n*n)(nn)(nn)}nnnr4)nn**nnnnnnn)nnnn(r8r8r8nr8nnr8r8r8r8r8r8s)("
      "(?nr8r8n)n*nnr8)ns?n)");
  expect_to_read<JobRecord>("((s)ssnr8(nnnnnnnnr8nnr8r8r8r8r8(nn*<nn>)*nnn)r8r8r8?r8s)");
  expect_to_read<JobEnd>("(nsr8?(*nn(nr8r8n)(s?(([32]n)n*(s))n)nn?r16))");
  expect_to_read<Progress>("((n)nnn*nn(r8nnnr8r8r8r8)?r8sn(nr8r8s)sr8r8(nnnn)r8*(s)s(n)*<(n)n>)");
  expect_to_read<GangStatus>("((n)*(s)nnn?n?r8*(r4r4nr4)*r4nr8r8r8n)");
  expect_to_read<QueueEntry>(
      "(snr8(nnnnnnnnr8nnr8r8r8r8r8(nn*<nn>)*nnn)(nr8nnn*(s)*((s)(n))?n*((s)(n))*((s)(n))?r8n?r8n)"
      ")");
  expect_to_read<Loan>(
      "(n?((s)(n))n*(((s)(n))ssn)*((s)(n))ns?r8?r8r8n?(s)?(s)n*((s)(n))nnn?r8?r8n*<((s)(n))n>)");
  expect_to_read<Fallback>("(((s)ssnr8(nnnnnnnnr8nnr8r8r8r8r8(nn*<nn>)*nnn)r8r8r8?r8s)([32]n))");
  expect_to_read<Fingerprints>("(nn)");
  expect_to_read<BlobRecord>("(([32]n)n*(s))");
  expect_to_read<Content>("(s?(([32]n)n*(s))n)");
  expect_to_read<NodeProfile>("((s)sssnnnnn(r8r8r8r8r8r8r8)n(nnn))");
  expect_to_read<Roster>("(nn*((n)(sn)nnn)(sn)*(sn)n)");
  expect_to_read<Tenure>("(s(n)(s)(n)s)");
  expect_to_read<HostRecord>("((r8r8r8r8r8r8r8)nr8)");
  expect_to_read<TokenRecord>("(([32]n)ssr8?r8)");
  expect_to_read<Quota>("(nn)");
  expect_to_read<Removal>("((n)n)");
  expect_to_read<Era>("n");
  expect_to_read<schedule::TaskSet>("(*<nn>)");
  expect_to_read<schedule::Manifest>("(([32]n)((s)(n)n)(?nn(nn*n))n*(n*(s))n*nr8?n)");
}

// Nor those of the next two tests. They have messages too, since nodes of two releases may meet.
TEST(Format, ReadsTheRecordsAndMessagesOfFormat8) {
  expect_to_read<KeyOfJob>("(s(nn))");
  expect_to_read<VoterReport>(
      "((n)nn?((n)(nn)n*((n)(sn)nnn)*((n)(sn)nnn)nnnn)nnn?(nn*((n)(sn)nnn)(sn)*(sn)n)nn?(sn)n)");
  expect_to_read<Freeze>("((n))");
  expect_to_read<StartMember>("((n)nn*((n)(sn)nnn)?(nn*((n)(sn)nnn)(sn)*(sn)n)((nn)nn)?n)");
  expect_to_read<TellRoster>("((nn*((n)(sn)nnn)(sn)*(sn)n))");
  expect_to_read<RosterReply>("(?(nn*((n)(sn)nnn)(sn)*(sn)n)s)");
  expect_to_read<Condemn>("((n))");
  expect_to_read<Fitness>("(n(n)(n)s)");
  expect_to_read<ReadLog>("((n)nn)");
  expect_to_read<ExtendLog>("((n)(nsnn))");
  expect_to_read<CloseLog>("((n)((nn)?((n)(sn)nnn)))");
  expect_to_read<RenewLog>("((n)n(n)n)");
  expect_to_read<ClaimEra>("((n)n)");
  expect_to_read<LogEntries>("(n*s)");
  expect_to_read<AskRoster>("(?((sn)(sn)))");
  expect_to_read<schedule::JoinRequest>("(n(s)(n)nn((s)(n))s)");
  expect_to_read<schedule::Assignment>(
      "(nnn*n?(([32]n)((s)(n)n)(?nn(nn*n))n*(n*(s))n*nr8?n)?nnnn)");
  expect_to_read<schedule::Order>(
      "(n?(([32]n)*(((s)(n))ssn)*n?(((s)(n))ssn)n)?(nnn*n?(([32]n)((s)(n)n)(?nn(nn*n))n*(n*(s))"
      "n*nr8?n)?nnnn)r8r8nn*n*nn)");
  expect_to_read<schedule::Report>(
      "((s)(n)nnnnnr8*n(r8nnnr8r8r8r8)(r4r4nr4)(r8r8r8)?(nn(?nn(nn*n))n*(n*(s))r8r8nsr8)?(n(s?("
      "([32]n)n*(s))n)?(*nn(nr8r8n)(s?(([32]n)n*(s))n)nn?r16)*(r8nnnr8r8r8r8)n)?(ns*n*nsn)n?(nr"
      "8r8)?(n*((s)(s)r8n))r8n?n)");
  expect_to_read_added<Plan>(
      "((**n*n*n*sn*n*n?n)*<nn>(*(nn)*(nn)*(nn)*(*(nn)*(nn)nnn)*({(nnn)(n*(nn)*(nn)*(n*(nn)n)nn"
      ")(nnnnn)(n)((n*(nn)*(nn)*(n*(nn)n)nn)?n*n)(nn)(nn)}nnnr4)nn**nnnnnnn((*n)**n*n*(nn))*<n("
      "((*(nn)n)(*(nn)n)(*(nn)n)(*(nn)n)*(*(*(nnnn)n*(nn))*n*n)?*n?*n*(nn))(nr8r8r8)nnn*n)>*<n("
      "((*(nn)n)(*(nn)n)(*(nn)n)(*(nn)n)*(*(*(nnnn)n*(nn))*n*n)?*n?*n*(nn))(nr8r8r8)nnn*n)>n)nn"
      "nn(r8r8r8nr8nnr8r8r8r8r8r8sr8r8)((?nr8r8n?n)n*nnr8*nnnnn)ns?n?((*n*n*nn)nnnn))");
  expect_to_read_added<JobRecord>("((s)ssnr8(nnnnnnnnr8nnr8r8r8r8r8(nn*<nn>)*nnn)r8r8r8?r8sn)");
  expect_to_read_added<JobEnd>(
      "(nsr8?(*nn(nr8r8n?(*nn*nnr8r8r8?r8?r8)?(*n*nnn))(s?(([32]n)n*(s))nn)nn?r16))");
  expect_to_read_added<QueueEntry>(
      "(snr8(nnnnnnnnr8nnr8r8r8r8r8(nn*<nn>)*nnn)(nr8nnn*(s)*((s)(n))?n*((s)(n))*((s)(n))?r8n?r"
      "8nn))");
  expect_to_read_added<Loan>(
      "(n?((s)(n))n*(((s)(n))ssns)*((s)(n))ns?r8?r8r8n?(s)?(s)n*((s)(n))nnn?r8?r8n*<((s)(n))n>r"
      "8)");
  expect_to_read_added<KeyOfJob>("(s(nn)(s))");
  expect_to_read_added<Content>("(s?(([32]n)n*(s))nn)");
  expect_to_read_added<NodeProfile>("((s)sssnnnnn(r8r8r8r8r8r8r8)n(nnn)nsnnn)");
  expect_to_read_added<TokenRecord>("(([32]n)ssr8?r8n)");
  expect_to_read_added<schedule::Order>(
      "(n?(([32]n)*(((s)(n))ssns)*n?(((s)(n))ssns)n)?(nnn*n?(([32]n)((s)(n)n)(?nn(nn*n))n*(n*(s"
      "))n*nr8?n)?nnnn)r8r8nn*n*nn)");
  expect_to_read_added<schedule::Report>(
      "((s)(n)nnnnnr8*n(r8nnnr8r8r8r8)(r4r4nr4)(r8r8r8)?(nn(?nn(nn*n))n*(n*(s))r8r8nsr8)?(n(s?("
      "([32]n)n*(s))nn)?(*nn(nr8r8n?(*nn*nnr8r8r8?r8?r8)?(*n*nnn))(s?(([32]n)n*(s))nn)nn?r16)*("
      "r8nnnr8r8r8r8)n*n)?(ns*n*nsn)n?(nr8r8)?(n*((s)(s)r8n))r8n?n)");
}

TEST(Format, ReadsTheRecordsAndMessagesOfFormat9) {
  expect_to_read_added<Plan>(
      "((**n*n*n*sn*n*n?nn)*<nn>(*(nn)*(nn)*(nn)*(*(nn)*(nn)nnn)*({(nnn)(n*(nn)*(nn)*(n*(nn)n)n"
      "n)(nnnnn)(n)((n*(nn)*(nn)*(n*(nn)n)nn)?n*n)(nn)(nn)(n*(n*(nn)*(nn)n))(n*(nn)nn)(*n*(nn)n"
      ")(nn*nnn)}nnnr4)nn**nnnnnnn((*n)**n*n*(nn))*<n(((*(nn)n)(*(nn)n)(*(nn)n)(*(nn)n)*(*(*(nn"
      "nn)n*(nn))*n*n)?*n?*n*(nn))(nr8r8r8)nnn*n)>*<n(((*(nn)n)(*(nn)n)(*(nn)n)(*(nn)n)*(*(*(nn"
      "nn)n*(nn))*n*n)?*n?*n*(nn))(nr8r8r8)nnn*n)>n*(nnn)?(*n*nnnnn)*r8(nn))nnnn(r8r8r8nr8nnr8r"
      "8r8r8r8r8sr8r8s)((?nr8r8n?n?n)n*nnr8*nnnnnn)ns?n?((*n*n*nn)nnnn)?(r8r8*<n*r8>(**n*n*n*sn"
      "*n*n?nn)nn*r8n)?(*<n(*(r8r8r8r8)nn)>r8r8n(r8r8r8)))");
  expect_to_read_added<JobRecord>(
      "((s)ssnr8(nnnnnnnnr8nnr8r8r8r8r8(nn*<nn>)*nnnnn)r8r8r8?r8sn?(nnn(nnr8n)?(nnr8n)(*<nn>n)?"
      "(nn)sn)?r8)");
  expect_to_read_added<JobEnd>(
      "(nsr8?(*nn(nr8r8n?(*nn*nnr8r8r8?r8?r8?r8)?(*n*nnn)nn)(s?(([32]n)n*(s))nn)nn?r16))");
  expect_to_read_added<Progress>(
      "((n)nnn*nn(r8nnnr8r8r8r8)?r8sn(nr8r8s)sr8r8(nnnnr8)r8*(s)s(n)*<(n)n>?(n(nnr8n)(nn))(nnnn"
      "ss))");
  expect_to_read_added<QueueEntry>(
      "(snr8(nnnnnnnnr8nnr8r8r8r8r8(nn*<nn>)*nnnnn)(nr8nnn*(s)*((s)(n))?n*((s)(n))*((s)(n))?r8n"
      "?r8nn)?(nn))");
  expect_to_read_added<Loan>(
      "(n?((s)(n))n*(((s)(n))ssns)*((s)(n))ns?r8?r8r8n?(s)?(s)n*((s)(n))nnn?r8?r8n*<((s)(n))n>r"
      "8n(nn))");
  expect_to_read_added<Fallback>(
      "(((s)ssnr8(nnnnnnnnr8nnr8r8r8r8r8(nn*<nn>)*nnnnn)r8r8r8?r8sn?(nnn(nnr8n)?(nnr8n)(*<nn>n)"
      "?(nn)sn)?r8)([32]n))");
  expect_to_read_added<NodeProfile>("((s)sssnnnnn(r8r8r8r8r8r8r8r8)n(nnn)nsnnn)");
  expect_to_read_added<Roster>("(nn*((n)(sn)nnn)(sn)*(sn)n*(sn))");
  expect_to_read_added<HostRecord>("((r8r8r8r8r8r8r8r8)nr8)");
  expect_to_read_added<VoterReport>(
      "((n)nn?((n)(nn)n*((n)(sn)nnn)*((n)(sn)nnn)nnnn)nnn?(nn*((n)(sn)nnn)(sn)*(sn)n*(sn))nn?(s"
      "n)nn)");
  expect_to_read_added<StartMember>(
      "((n)nn*((n)(sn)nnn)?(nn*((n)(sn)nnn)(sn)*(sn)n*(sn))((nn)nn)?nnn)");
  expect_to_read_added<TellRoster>("((nn*((n)(sn)nnn)(sn)*(sn)n*(sn)))");
  expect_to_read_added<RosterReply>("(?(nn*((n)(sn)nnn)(sn)*(sn)n*(sn))sn)");
  expect_to_read_added<schedule::Manifest>(
      "(([32]n)((s)(n)n)(?nn(nn*n))n*(n*(s))n*nr8?n?((?nn(nn*n))n*(n(*(nn)*(nn)nnn)?n)))");
  expect_to_read_added<schedule::Assignment>(
      "(nnn*n?(([32]n)((s)(n)n)(?nn(nn*n))n*(n*(s))n*nr8?n?((?nn(nn*n))n*(n(*(nn)*(nn)nnn)?n)))"
      "?nnnn)");
  expect_to_read_added<schedule::Order>(
      "(n?(([32]n)*(((s)(n))ssns)*n?(((s)(n))ssns)n)?(nnn*n?(([32]n)((s)(n)n)(?nn(nn*n))n*(n*(s"
      "))n*nr8?n?((?nn(nn*n))n*(n(*(nn)*(nn)nnn)?n)))?nnnn)r8r8nn*n*nn)");
  expect_to_read_added<schedule::Report>(
      "((s)(n)nnnnnr8*n(r8nnnr8r8r8r8)(r4r4nr4)(r8r8r8)?(nn(?nn(nn*n))n*(n*(s))r8r8nsr8)?(n(s?("
      "([32]n)n*(s))nn)?(*nn(nr8r8n?(*nn*nnr8r8r8?r8?r8?r8)?(*n*nnn)nn)(s?(([32]n)n*(s))nn)nn?r"
      "16)*(r8nnnr8r8r8r8)n*n)?(ns*n*nsnn)n?(nr8r8)?(n*((s)(s)r8n))r8n?n)");
}

template <typename... Types>
std::string whole_layouts() {
  return (layout_of<Types, true>() + ...);
}

TEST(Format, ARecordOrAMessageChangesOnlyTogetherWithTheFormat) {
  const std::string layout =
      whole_layouts<Plan, JobRecord, JobEnd, Progress, GangStatus, QueueEntry, Loan, Fallback>() +
      whole_layouts<NodeProfile, Roster, Tenure, HostRecord, TokenRecord, Quota>() +
      whole_layouts<VoterReport, Freeze, StartMember, TellRoster, RosterReply, Condemn, Fitness,
                    Removal>() +
      whole_layouts<ReadLog, ExtendLog, CloseLog, RenewLog, ClaimEra, LogEntries, AskRoster>() +
      whole_layouts<schedule::TaskSet, schedule::Manifest, schedule::JoinRequest,
                    schedule::Assignment, schedule::Order, schedule::Report>();
  EXPECT_EQ(fmt::format("format {}: {:x}", own_version().format, checksum(bytes_of(layout))),
            "format 10: fc20e4c1a3ddc4d1")
      << "If that format is released, follow docs/formats/versions.md. Then note the new pair "
         "here.";
}

}  // namespace
}  // namespace harrow
