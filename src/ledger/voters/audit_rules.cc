#include "ledger/voters/audit_rules.h"

#include <algorithm>

namespace harrow {
namespace {

bool differ(const Content& one, const Content& other) {
  return one.revision != other.revision ||
         (one.hash.compacted == other.hash.compacted && one.hash.hash != other.hash.hash);
}

bool is_witness(const Finding& finding) {
  return finding.votes && finding.content && !finding.damaged;
}

std::optional<Content> right_content(const std::vector<Finding>& findings, std::size_t needed,
                                     bool last_resort) {
  std::optional<Content> best;
  std::size_t most = 0;
  bool tied = false;
  for (const Finding& finding : findings) {
    if (!is_witness(finding) || finding.content == best) continue;
    const std::size_t sharing = std::ranges::count_if(findings, [&](const Finding& other) {
      return is_witness(other) && other.content == finding.content;
    });
    if (sharing >= most) tied = sharing == most;
    if (sharing > most) best = finding.content;
    most = std::max(most, sharing);
  }
  const std::size_t damaged =
      std::ranges::count_if(findings, [](auto& each) { return each.votes && each.damaged; });
  const bool enough = most >= needed || (last_resort && (most > 1 || most + damaged >= needed));
  return enough && !tied ? best : std::nullopt;
}

}  // namespace

bool is_disputed(const std::vector<Finding>& findings) {
  for (const Finding& one : findings) {
    if (one.votes && one.damaged) return true;
    for (const Finding& other : findings) {
      if (is_witness(one) && is_witness(other) && differ(*one.content, *other.content)) return true;
    }
  }
  return false;
}

Judgement judge(const std::vector<Finding>& findings, std::size_t needed, bool last_resort) {
  Judgement judgement;
  // Damage that all share is no reason to prefer any.
  if (std::ranges::none_of(findings, is_witness)) return judgement;
  const std::optional<Content> right = right_content(findings, needed, last_resort);
  for (const Finding& finding : findings) {
    if (finding.damaged || (right && finding.content && differ(*finding.content, *right))) {
      judgement.diverged.insert(finding.member);
    } else if (right && finding.content == right) {
      judgement.sound.insert(finding.member);
    }
  }
  return judgement;
}

}  // namespace harrow
