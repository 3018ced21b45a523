#include "ledger/etcd/database_tree.h"

#include <algorithm>
#include <cstring>
#include <functional>
#include <map>
#include <ranges>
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
constexpr std::size_t kDeepest = 32;
constexpr std::size_t kMostFaults = 64;

constexpr int kTriesBetweenCommits = 5;

// The element that was followed in each page, from the root on.
using Way = std::vector<Bytes>;

// etcd has no buckets within buckets.
enum class Content { kBuckets, kLeases, kKeys, kOther };

class Walk {
 public:
  // With a way, only the pages along it.
  Walk(const File& file, std::stop_token stop, std::optional<Way> only = {})
      : file_(file), stop_(std::move(stop)), only_(std::move(only)), meta_(newest_meta()) {}

  std::map<PageNumber, Way> find_faults() {
    visit({0, meta_.root, Content::kBuckets, true});
    return faults_;
  }

  void list_keys(std::function<void(std::string_view)> take_key) {
    take_key_ = std::move(take_key);
    find_faults();
  }

  // No page of the tree is written again before the commit after the next.
  bool saw_one_tree() const { return newest_meta().transaction == meta_.transaction; }

 private:
  struct Child {
    Bytes element;
    PageNumber number;
    Content content;
    bool is_root;  // Of its bucket. No other page may be empty.
  };

  Meta newest_meta() const {
    const auto first = read<Meta>(0), second = read<Meta>(first.page_size);
    return second.transaction > first.transaction ? second : first;
  }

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

  // The last children come first, since those are the ones that etcd soon writes again.
  void visit(const Child& page) {
    if (stop_.stop_requested() || faults_.size() >= kMostFaults || ++visits_ > meta_.pages) return;
    const std::vector<Child> children = children_of(page);
    for (const Child& child : std::views::reverse(children)) {
      if (only_ && (way_.size() == only_->size() || (*only_)[way_.size()] != child.element))
        continue;
      way_.push_back(child.element);
      visit(child);
      way_.pop_back();
    }
  }

  std::vector<Child> children_of(const Child& page) try {
    const PageNumber number = page.number;
    require(number < meta_.pages && way_.size() < kDeepest);
    const Bytes offset = number * meta_.page_size;
    const auto head = read<PageHead>(offset);
    require(head.number == number && head.more_pages < meta_.pages - number);
    require(head.elements > 0 || page.is_root);
    const Bytes size = (head.more_pages + Bytes{1}) * meta_.page_size;
    std::vector<Child> children;
    require(check_elements(offset, size, page.content, children) >= size - meta_.page_size);
    return children;
  } catch (const Corrupt&) {
    faults_[page.number] = way_;
    return {};
  }

  // Returns how much of the page is used. Keys and values follow each other without a gap.
  Bytes check_elements(Bytes offset, Bytes size, Content content, std::vector<Child>& children) {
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
        children.push_back({at, element.child, content, false});
        continue;
      }
      LeafElement element;
      std::memcpy(&element, &elements[at], kElement);
      const Bytes key = offset + used;
      require(sizeof head + at + element.start == used &&
              element.flags == (content == Content::kBuckets ? kIsBucket : 0) &&
              (used += Bytes{element.key_size} + element.value_size) <= size);
      check_value(element, at, key, content, children);
    }
    return used;
  }

  void check_value(const LeafElement& element, Bytes at, Bytes key, Content content,
                   std::vector<Child>& children) {
    const Bytes value = key + element.key_size;
    if (content == Content::kBuckets) {
      const auto is_named = [&](std::string_view name) {
        return element.key_size == name.size() && read_text(key, name.size()) == name;
      };
      Content inside = Content::kOther;
      if (is_named("lease")) inside = Content::kLeases;
      if (is_named("key")) inside = Content::kKeys;
      require(element.value_size >= kBucketHead);
      if (const auto root = read<PageNumber>(value))
        return children.push_back({at, root, inside, true});
      check_elements(value + kBucketHead, element.value_size - kBucketHead, inside, children);
    } else if (content == Content::kLeases) {
      // The audit's hash covers the other values that a start reads.
      require(element.value_size <= kLargestLease);
      const std::string lease = read_text(value, element.value_size);
      const protobuf::Message fields = protobuf::parse(lease);
      require(std::ranges::all_of(fields.bytes, &std::string_view::empty) && fields.number[0] == 0);
    } else if (content == Content::kKeys && take_key_) {
      const std::string entry = read_text(value, element.value_size);
      take_key_(protobuf::parse(entry).bytes[1]);
    }
  }

  const File& file_;
  const std::stop_token stop_;
  const std::optional<Way> only_;
  const Meta meta_;
  std::function<void(std::string_view)> take_key_;
  Way way_;
  std::uint64_t visits_ = 0;
  std::map<PageNumber, Way> faults_;
};

}  // namespace

// etcd uses a page again soon after it has left the tree, so a long walk can take a wrong turn. A
// fault counts only if the short way to it shows it too, between two commits.
std::optional<std::uint64_t> find_damaged_page(const Path& database, std::stop_token stop) {
  const File file = File::open(database);
  for (const auto& [page, way] : Walk(file, stop).find_faults()) {
    for (int tries = 0; tries < kTriesBetweenCommits; ++tries) {
      Walk again(file, stop, way);
      if (!again.find_faults().contains(page)) break;
      if (again.saw_one_tree()) return page;
    }
  }
  return std::nullopt;
}

std::set<std::string> keys_in_database(const Path& database, std::string_view prefix) {
  const File file = File::open(database);
  std::set<std::string> keys;
  Walk(file, {}).list_keys([&](std::string_view key) {
    if (key.starts_with(prefix)) keys.emplace(key);
  });
  return keys;
}

}  // namespace harrow
