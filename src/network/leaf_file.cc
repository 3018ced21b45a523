#include "network/leaf_file.h"

#include <algorithm>
#include <bit>

#include "base/codec.h"
#include "base/confinement.h"
#include "base/error.h"
#include "base/random.h"
#include "base/scratch_volume.h"

namespace harrow {
namespace {

// In doubles. Small, because a program reads its leaves in the tree's order and not in the file's.
constexpr std::uint64_t kPageWords = 1024;
constexpr std::uint64_t kPagesPerWrite = 8;
constexpr std::uint64_t kLentElementsAtHand = 128;
constexpr std::uint32_t kLeafFormat = 3, kFormatOfComplexOnly = 2;

struct LeafIndex {
  static constexpr std::size_t kFirstFields = 3;

  std::uint32_t format = kLeafFormat;
  std::vector<std::uint64_t> tensor_ends;
  std::uint64_t identity = 0;
  std::vector<std::uint64_t> changes;  // As in LeafWriter.
  std::vector<LentArray> lent;         // Likewise. They have no elements in the pages.
};

// On disk, a page is its words and then their checksum, seeded with the file's identity plus the
// page's number.
constexpr Bytes page_offset(std::uint64_t page) {
  return page * (kPageWords + 1) * sizeof(double);
}

// Even the sign of a zero is kept.
bool can_store_as_real(std::span<const Complex> values) {
  std::uint64_t bits = 0;
  for (const Complex value : values) bits |= std::bit_cast<std::uint64_t>(value.imag());
  return bits == 0;
}

class LocalSource : public LeafSource {
 public:
  explicit LocalSource(const Path& path) : file_(File::open(path)) {}

  Bytes size() const override { return file_.size(); }

  void read(Bytes offset, std::span<std::byte> into, const Check& check) override {
    file_.read(offset, into);
    check();
  }

 private:
  File file_;
};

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
    : file_(File::create(leaf_file.path)),
      identity_(leaf_file.identity.value_or(random_word())),
      unwritten_(kPageWords + 1) {}

void LeafWriter::append(std::span<const Complex> values) {
  const bool are_real = can_store_as_real(values);
  if (is_real(element_) && !are_real && !all_real(values)) element_ = ElementType::kComplex128;
  // It goes back to real numbers only for a large tensor, so that the index stays small.
  const bool starts_tensor = elements_ == (tensor_ends_.empty() ? 0 : tensor_ends_.back());
  if (changes_.size() % 2 == 0 ? !are_real
                               : starts_tensor && values.size() >= kPageWords && are_real) {
    changes_.push_back(elements_);
    filled_ = round_up(filled_, 2);  // No page ends within a complex number.
  }
  elements_ += values.size();
  const std::size_t parts = 1 + changes_.size() % 2;
  while (!values.empty()) {
    if (filled_ == kPageWords) end_page();
    const auto some = values.first(std::min(values.size(), (kPageWords - filled_) / parts));
    double* words = &unwritten_[unwritten_.size() - (kPageWords + 1) + filled_];
    if (parts == 2) {
      std::memcpy(words, some.data(), some.size_bytes());
    } else {
      std::ranges::transform(some, words, [](Complex value) { return value.real(); });
    }
    filled_ += parts * some.size();
    values = values.subspan(some.size());
  }
}

void LeafWriter::end_tensor() {
  tensor_ends_.push_back(elements_);
}

void LeafWriter::add_lent_tensor(const LentArray& array) {
  if (array.has_imaginary_part) element_ = ElementType::kComplex128;
  lent_.resize(tensor_ends_.size());
  lent_.push_back(array);
  end_tensor();
}

void LeafWriter::finish() {
  if (filled_ > 0) end_page();
  unwritten_.resize(unwritten_.size() - (kPageWords + 1));
  write_pages();
  const std::string index = encode(LeafIndex{
      .tensor_ends = tensor_ends_, .identity = identity_, .changes = changes_, .lent = lent_});
  const Bytes index_offset = page_offset(pages_);
  file_.write(index_offset, bytes_of(index));
  file_.write(index_offset + index.size(), std::as_bytes(std::span(&index_offset, 1)));
}

void LeafWriter::end_page() {
  const auto page = std::span(unwritten_).last(kPageWords + 1);
  const Checksum sum = checksum(std::as_bytes(page.first(kPageWords)), identity_ + pages_);
  std::memcpy(&page.back(), &sum, sizeof sum);
  if (++pages_ % kPagesPerWrite == 0) write_pages();
  unwritten_.resize(unwritten_.size() + kPageWords + 1);
  filled_ = 0;
}

void LeafWriter::write_pages() {
  const auto bytes = std::as_bytes(std::span(unwritten_));
  file_.write(page_offset(pages_) - bytes.size(), bytes);
  unwritten_.clear();
}

LeafReader::LeafReader(const LeafFile& leaf_file)
    : name_(leaf_file.path.string()),
      source_(leaf_file.source ? leaf_file.source : std::make_shared<LocalSource>(leaf_file.path)),
      page_(kPageWords / 2 + 1) {
  constexpr Bytes kLargestIndex = 16 * MiB;
  Bytes index_offset = 0;
  if (source_->size() < sizeof index_offset) throw Corrupt("{} is truncated", name_);
  const Bytes index_end = source_->size() - sizeof index_offset;
  LeafIndex index;
  source_->read(index_end, std::as_writable_bytes(std::span(&index_offset, 1)), [&] {
    if (index_offset > index_end || index_end - index_offset > kLargestIndex) {
      throw Corrupt("{} has a damaged index", name_);
    }
    std::string bytes(index_end - index_offset, '\0');
    source_->read(index_offset, std::as_writable_bytes(std::span(bytes)), [&] {
      index = decode<LeafIndex>(bytes);
      if (leaf_file.identity && leaf_file.identity != index.identity) {
        throw Corrupt("{} holds the tensors of another job", name_);
      }
    });
  });
  if (index.format == kFormatOfComplexOnly) index.changes = {0};
  if ((index.format != kLeafFormat && index.format != kFormatOfComplexOnly) ||
      !std::ranges::is_sorted(index.tensor_ends) || !std::ranges::is_sorted(index.changes)) {
    throw Corrupt("{} is not a leaf file of format {}", name_, kLeafFormat);
  }
  if (!index.lent.empty() && (leaf_file.source || !scratch::holds(leaf_file.path))) {
    throw Corrupt("{} refers to the memory of another process", name_);
  }
  lent_ = std::move(index.lent);
  identity_ = index.identity;
  tensor_ends_ = std::move(index.tensor_ends);

  const std::uint64_t room = index_offset / page_offset(1) * kPageWords;
  index.changes.push_back(tensor_ends_.empty() ? 0 : tensor_ends_.back());
  stretches_.emplace_back();
  for (const std::uint64_t end : index.changes) {
    const auto [element, word] = stretches_.back();
    const std::uint64_t parts = 2 - stretches_.size() % 2;
    if (end - element > (room - word) / parts) {
      throw Corrupt("{} lists {} elements, but has pages for {}", name_, index.changes.back(),
                    element + (room - word) / parts);
    }
    stretches_.push_back({end, round_up(word + parts * (end - element), 2)});
  }
}

std::uint64_t LeafReader::elements(std::size_t tensor) const {
  HARROW_CHECK(tensor < tensors());
  if (const LentArray* array = lent(tensor)) return array->elements;
  return tensor_ends_[tensor] - (tensor == 0 ? first_element_ : tensor_ends_[tensor - 1]);
}

std::span<const Complex> LeafReader::read(std::size_t tensor, std::uint64_t first) {
  HARROW_CHECK(first < elements(tensor));
  const std::uint64_t remaining = elements(tensor) - first;
  if (const LentArray* array = lent(tensor)) {
    heed_confinement();
    const double* numbers = array->numbers() + array->parts * first;
    const std::uint64_t count = std::min(remaining, kLentElementsAtHand);
    if (array->parts == 2) return {reinterpret_cast<const Complex*>(numbers), count};
    at_hand_ = {};
    widened_.assign(numbers, numbers + count);
    return widened_;
  }
  const std::uint64_t element = tensor_ends_[tensor] - remaining;
  if (element - at_hand_from_ >= at_hand_.size()) turn_to(element);
  const std::span<const Complex> rest = at_hand_.subspan(element - at_hand_from_);
  return rest.first(std::min(remaining, rest.size()));
}

// Takes in hand all that the element's page has of its stretch.
void LeafReader::turn_to(std::uint64_t element) {
  const auto next = std::ranges::upper_bound(stretches_, element, {}, &Stretch::first_element);
  const Stretch& stretch = *std::prev(next);
  const std::uint64_t parts = 2 - (next - stretches_.begin()) % 2;
  const std::uint64_t word = stretch.first_word + parts * (element - stretch.first_element);
  load_page(word / kPageWords);

  const std::uint64_t start = std::max(stretch.first_word, word - word % kPageWords);
  const std::uint64_t inside = start % kPageWords;
  at_hand_from_ = stretch.first_element + (start - stretch.first_word) / parts;
  const std::uint64_t count =
      std::min((kPageWords - inside) / parts, next->first_element - at_hand_from_);
  if (parts == 2) {
    at_hand_ = std::span(page_).subspan(inside / 2, count);
    return;
  }
  const double* reals = reinterpret_cast<const double*>(page_.data()) + inside;
  widened_.assign(reals, reals + count);
  at_hand_ = widened_;
}

void LeafReader::skip(std::size_t tensors) {
  HARROW_CHECK(0 < tensors && tensors <= tensor_ends_.size());
  first_element_ = tensor_ends_[tensors - 1];
  tensor_ends_.erase(tensor_ends_.begin(), tensor_ends_.begin() + tensors);
  lent_.erase(lent_.begin(), lent_.begin() + std::min(tensors, lent_.size()));
}

Bytes LeafReader::size() const {
  Bytes size = source_->size();
  for (const LentArray& array : lent_) size += array.elements * array.parts * sizeof(double);
  return size;
}

void LeafReader::read_through() {
  const std::uint64_t pages = divide_up(stretches_.back().first_word, kPageWords);
  for (std::uint64_t page = 0; page < pages; ++page) load_page(page);
}

void LeafReader::load_page(std::uint64_t page) {
  at_hand_ = {};
  const auto bytes = std::as_writable_bytes(std::span(page_)).first(page_offset(1));
  const auto check = [&] {
    Checksum stored = 0;
    std::memcpy(&stored, bytes.last(sizeof stored).data(), sizeof stored);
    if (stored != checksum(bytes.first(bytes.size() - sizeof stored), identity_ + page)) {
      throw Corrupt("page {} of {} fails its checksum", page, name_);
    }
  };
  source_->read(page_offset(page), bytes, std::cref(check));
}

}  // namespace harrow
