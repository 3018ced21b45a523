#include "ledger/etcd/database_tree.h"

#include <algorithm>
#include <cstring>
#include <set>
#include <vector>

#include "base/error.h"
#include "ledger/etcd/protobuf.h"

namespace harrow {
namespace {

using PageNumber = std::uint64_t;

struct PageHead {
  PageNumber number;
  std::uint16_t kind, elements;
  std::uint32_t more_pages;
};

struct Meta {
  PageHead head;
  std::uint32_t magic, version, page_size, flags;
  std::uint64_t root, sequence, free_list, pages, transaction;
};

// In both, `start` is that of the key, from the element.
struct BranchElement {
  std::uint32_t start, key_size;
  PageNumber child;
};

struct LeafElement {
  std::uint32_t flags, start, key_size, value_size;
};

constexpr std::uint16_t kBranch = 1, kLeaf = 2;
constexpr std::uint32_t kIsBucket = 1;
constexpr Bytes kElement = 16;
constexpr Bytes kBucketHead = 16;  // Its root and a counter. With no root, its one page follows.
constexpr Bytes kLargestLease = 64;
constexpr int kDeepest = 32;
constexpr std::size_t kMostFaults = 64;

// etcd uses a page again soon after it has left the tree, so a walk can take a wrong turn. But
// three do not take the same one.
constexpr int kWalks = 3;

// etcd has no buckets within buckets.
enum class Content { kBuckets, kLeases, kOther };

class Walk {
 public:
  Walk(const File& file, std::stop_token stop) : file_(file), stop_(std::move(stop)) {}

  std::set<PageNumber> find_faults() {
    meta_ = read<Meta>(0);
    const auto second = read<Meta>(meta_.page_size);
    if (second.transaction > meta_.transaction) meta_ = second;
    visit(meta_.root, Content::kBuckets, 0);
    return faults_;
  }

 private:
  template <typename T>
  T read(Bytes offset) const {
    T value;
    file_.read(offset, std::as_writable_bytes(std::span(&value, 1)));
    return value;
  }

  std::string read_text(Bytes offset, Bytes size) const {
    std::string text(size, '\0');
    file_.read(offset, std::as_writable_bytes(std::span(text)));
    return text;
  }

  static void require(bool condition) {
    if (!condition) throw Corrupt("a page of etcd's database is damaged");
  }

  // `depth` is within its bucket. Only a root may be empty.
  void visit(PageNumber number, Content content, int depth) try {
    if (stop_.stop_requested() || faults_.size() >= kMostFaults || ++visits_ > meta_.pages) return;
    require(number < meta_.pages && depth < kDeepest);
    const Bytes offset = number * meta_.page_size;
    const auto head = read<PageHead>(offset);
    require(head.number == number && head.more_pages < meta_.pages - number);
    require(head.elements > 0 || depth == 0);
    const Bytes size = (head.more_pages + Bytes{1}) * meta_.page_size;
    require(visit_elements(offset, size, content, depth) >= size - meta_.page_size);
  } catch (const Corrupt&) {
    faults_.insert(number);
  }

  // Returns how much of the page is used. Keys and values follow each other without a gap.
  Bytes visit_elements(Bytes offset, Bytes size, Content content, int depth) {
    require(size >= sizeof(PageHead));
    const auto head = read<PageHead>(offset);
    Bytes used = sizeof head + head.elements * kElement;
    require((head.kind == kBranch || head.kind == kLeaf) && used <= size);
    std::vector<std::byte> elements(head.elements * kElement);
    file_.read(offset + sizeof head, elements);
    for (Bytes at = 0; at < elements.size(); at += kElement) {
      if (head.kind == kBranch) {
        BranchElement element;
        std::memcpy(&element, &elements[at], kElement);
        require(sizeof head + at + element.start == used && (used += element.key_size) <= size);
        visit(element.child, content, depth + 1);
        continue;
      }
      LeafElement element;
      std::memcpy(&element, &elements[at], kElement);
      const Bytes key = offset + used;
      require(sizeof head + at + element.start == used &&
              element.flags == (content == Content::kBuckets ? kIsBucket : 0) &&
              (used += Bytes{element.key_size} + element.value_size) <= size);
      visit_value(element, key, content);
    }
    return used;
  }

  void visit_value(const LeafElement& element, Bytes key, Content content) {
    const Bytes value = key + element.key_size;
    if (content == Content::kBuckets) {
      constexpr std::string_view kLeases = "lease";
      const bool leases =
          element.key_size == kLeases.size() && read_text(key, kLeases.size()) == kLeases;
      const Content inside = leases ? Content::kLeases : Content::kOther;
      require(element.value_size >= kBucketHead);
      if (const auto root = read<PageNumber>(value)) return visit(root, inside, 0);
      visit_elements(value + kBucketHead, element.value_size - kBucketHead, inside, 0);
    } else if (content == Content::kLeases) {
      // The audit's hash covers the other values that a start reads.
      require(element.value_size <= kLargestLease);
      const std::string lease = read_text(value, element.value_size);
      const protobuf::Message fields = protobuf::parse(lease);
      require(std::ranges::all_of(fields.bytes, &std::string_view::empty) && fields.number[0] == 0);
    }
  }

  const File& file_;
  const std::stop_token stop_;
  Meta meta_{};
  std::uint64_t visits_ = 0;
  std::set<PageNumber> faults_;
};

}  // namespace

std::optional<std::uint64_t> find_damaged_page(const Path& database, std::stop_token stop) {
  const File file = File::open(database);
  std::set<PageNumber> faults = Walk(file, stop).find_faults();
  for (int walks = 1; walks < kWalks && !faults.empty(); ++walks) {
    const std::set<PageNumber> again = Walk(file, stop).find_faults();
    std::erase_if(faults, [&](PageNumber page) { return !again.contains(page); });
  }
  return faults.empty() ? std::nullopt : std::optional(*faults.begin());
}

}  // namespace harrow
