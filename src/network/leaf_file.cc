#include "network/leaf_file.h"

#include <algorithm>

#include "base/codec.h"
#include "base/error.h"
#include "base/random.h"

namespace harrow {
namespace {

// Small, because a program reads its leaves in the tree's order and not in the file's.
constexpr std::uint64_t kPageElements = 512;
constexpr std::uint32_t kLeafFormat = 2;

struct LeafIndex {
  std::uint32_t format = kLeafFormat;
  std::vector<std::uint64_t> tensor_ends;
  std::uint64_t identity = 0;
};

// On disk, a page is its elements and then their checksum, seeded with the file's identity plus the
// page's number.
constexpr Bytes page_offset(std::uint64_t page) {
  return page * (kPageElements * sizeof(Complex) + sizeof(Checksum));
}

}  // namespace

bool all_real(std::span<const Complex> values) {
  return std::ranges::all_of(values, [](Complex value) { return value.imag() == 0; });
}

LeafFile LeafFile::fresh(Path path) {
  return {std::move(path), random_word()};
}

void LeafFile::replace_with(const LeafFile& other) {
  move_file(other.path, path);
  identity = other.identity;
}

LeafWriter::LeafWriter(const LeafFile& leaf_file)
    : file_(File::create(leaf_file.path)), identity_(leaf_file.identity.value_or(random_word())) {
  page_.reserve(kPageElements);
}

void LeafWriter::append(std::span<const Complex> values) {
  elements_ += values.size();
  if (is_real(element_) && !all_real(values)) element_ = ElementType::kComplex128;
  while (!values.empty()) {
    const std::size_t count = std::min<std::size_t>(values.size(), kPageElements - page_.size());
    page_.insert(page_.end(), values.begin(), values.begin() + count);
    values = values.subspan(count);
    if (page_.size() == kPageElements) flush_page();
  }
}

void LeafWriter::end_tensor() {
  tensor_ends_.push_back(elements_);
}

void LeafWriter::finish() {
  if (!page_.empty()) flush_page();
  const std::string index = encode(LeafIndex{.tensor_ends = tensor_ends_, .identity = identity_});
  const Bytes index_offset = page_offset(pages_);
  file_.write(index_offset, bytes_of(index));
  file_.write(index_offset + index.size(), std::as_bytes(std::span(&index_offset, 1)));
}

void LeafWriter::flush_page() {
  page_.resize(kPageElements);
  const auto bytes = std::as_bytes(std::span(page_));
  const Checksum sum = checksum(bytes, identity_ + pages_);
  file_.write(page_offset(pages_), bytes);
  file_.write(page_offset(pages_) + bytes.size(), std::as_bytes(std::span(&sum, 1)));
  ++pages_;
  page_.clear();
}

LeafReader::LeafReader(const LeafFile& leaf_file) : file_(File::open(leaf_file.path)) {
  constexpr Bytes kLargestIndex = 16 * MiB;
  Bytes index_offset = 0;
  if (file_.size() < sizeof index_offset) throw Corrupt("{} is truncated", leaf_file.path.string());
  const Bytes index_end = file_.size() - sizeof index_offset;
  file_.read(index_end, std::as_writable_bytes(std::span(&index_offset, 1)));
  if (index_offset > index_end || index_end - index_offset > kLargestIndex) {
    throw Corrupt("{} has a damaged index", leaf_file.path.string());
  }

  std::string bytes(index_end - index_offset, '\0');
  file_.read(index_offset, std::as_writable_bytes(std::span(bytes)));
  LeafIndex index = decode<LeafIndex>(bytes);
  if (index.format != kLeafFormat || !std::ranges::is_sorted(index.tensor_ends)) {
    throw Corrupt("{} is not a leaf file of format {}", leaf_file.path.string(), kLeafFormat);
  }
  identity_ = index.identity;
  if (leaf_file.identity && leaf_file.identity != identity_) {
    throw Corrupt("{} holds the tensors of another job", leaf_file.path.string());
  }
  const std::uint64_t room = index_offset / page_offset(1) * kPageElements;
  if (!index.tensor_ends.empty() && index.tensor_ends.back() > room) {
    throw Corrupt("{} lists {} elements, but has pages for {}", leaf_file.path.string(),
                  index.tensor_ends.back(), room);
  }
  tensor_ends_ = std::move(index.tensor_ends);
  page_.resize(kPageElements + 1);  // The last element receives the checksum.
}

std::uint64_t LeafReader::elements(std::size_t tensor) const {
  HARROW_CHECK(tensor < tensors());
  return tensor_ends_[tensor] - (tensor == 0 ? first_element_ : tensor_ends_[tensor - 1]);
}

std::span<const Complex> LeafReader::read(std::size_t tensor, std::uint64_t first) {
  HARROW_CHECK(first < elements(tensor));
  const std::uint64_t remaining = elements(tensor) - first;
  const std::uint64_t element = tensor_ends_[tensor] - remaining;
  if (element / kPageElements != page_number_) load_page(element / kPageElements);
  const std::uint64_t inside = element % kPageElements;
  return std::span(page_).subspan(inside, std::min(remaining, kPageElements - inside));
}

void LeafReader::skip(std::size_t tensors) {
  HARROW_CHECK(0 < tensors && tensors <= tensor_ends_.size());
  first_element_ = tensor_ends_[tensors - 1];
  tensor_ends_.erase(tensor_ends_.begin(), tensor_ends_.begin() + tensors);
}

void LeafReader::read_through() {
  const std::uint64_t elements = tensor_ends_.empty() ? 0 : tensor_ends_.back();
  for (std::uint64_t page = 0; page < divide_up(elements, kPageElements); ++page) load_page(page);
}

void LeafReader::load_page(std::uint64_t page) {
  page_number_ = UINT64_MAX;
  const auto bytes = std::as_writable_bytes(std::span(page_)).first(page_offset(1));
  file_.read(page_offset(page), bytes);
  Checksum stored = 0;
  std::memcpy(&stored, bytes.last(sizeof stored).data(), sizeof stored);
  if (stored != checksum(bytes.first(bytes.size() - sizeof stored), identity_ + page)) {
    throw Corrupt("page {} of {} fails its checksum", page, file_.path().string());
  }
  page_number_ = page;
}

}  // namespace harrow
