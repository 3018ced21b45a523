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

bool is_unread(const Content& content, const std::vector<Finding>& findings) {
  return std::ranges::all_of(findings, [&](const Finding& finding) {
    return !is_witness(finding) || finding.content != content || finding.unread;
  });
}

std::optional<Content> right_content(const std::vector<Finding>& findings, std::size_t needed,
                                     bool last_resort) {
  std::optional<Content> best;
  std::size_t most = 0;
  bool tied = false, unread = false;
  for (const Finding& finding : findings) {
    if (!is_witness(finding) || finding.content == best) continue;
    const std::size_t sharing = std::ranges::count_if(findings, [&](const Finding& other) {
      return is_witness(other) && other.content == finding.content;
    });
    if (sharing >= most) tied = sharing == most;
    if (sharing > most) {
      best = finding.content;
      unread = is_unread(*best, findings);
    }
    most = std::max(most, sharing);
  }
  const std::size_t damaged =
      std::ranges::count_if(findings, [](auto& each) { return each.votes && each.damaged; });
  const bool enough = most >= needed || (last_resort && (most > 1 || most + damaged >= needed));
  return enough && !tied && !unread ? best : std::nullopt;
}

std::optional<Content> least_damaged_content(const std::vector<Finding>& findings,
                                             std::size_t needed) {
  std::optional<Content> best;
  for (const Finding& finding : findings) {
    if (!finding.votes) continue;
    if (!finding.damaged) return std::nullopt;
    const std::size_t sharing = std::ranges::count_if(findings, [&](const Finding& other) {
      return other.votes && other.content && other.content == finding.content;
    });
    if (sharing > 1 && (sharing < needed || (best && best != finding.content))) return std::nullopt;
    if (sharing >= needed) best = finding.content;
  }
  return best;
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
  const bool has_witness = std::ranges::any_of(findings, is_witness);
  const std::optional<Content> right = has_witness ? right_content(findings, needed, last_resort)
                                                   : least_damaged_content(findings, needed);
  if (!has_witness && !right) return judgement;
  for (const Finding& finding : findings) {
    if (right && finding.content == right && !(finding.damaged && has_witness)) {
      judgement.sound.insert(finding.member);
    } else if (finding.damaged || (right && finding.content && differ(*finding.content, *right))) {
      judgement.diverged.insert(finding.member);
    }
  }
  return judgement;
}

}  // namespace harrow
