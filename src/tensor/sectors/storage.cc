#include "tensor/sectors/storage.h"

#include <cstring>
#include <utility>

#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "tensor/passes/pass.h"
#include "tensor/sectors/hands.h"

namespace harrow::sectors {
namespace {

// Replaces each of `own` by its mean with that of `others`.
void take_means(ElementType element, std::byte* own, const std::byte* others,
                std::uint64_t entries) {
  visit_element(element, [&]<class T>(T) {
    const std::span first(reinterpret_cast<T*>(own), entries);
    std::ranges::transform(first, std::span(reinterpret_cast<const T*>(others), entries),
                           first.begin(), [](T a, T b) { return (a + b) * RealOf<T>{0.5}; });
  });
}

}  // namespace

struct Storage::Slot {
  const State &sender, &receiver;
  bool is_image;        // Of the sender's state.
  std::size_t in_hand;  // The place of the block's own state.
  Slab slab;
  std::uint32_t entries;
};

Deal::Deal(const ChargeTable& charges, const Cut& cut)
    : cut(cut), dense_states(dense_volume(charges, cut.legs)) {
  const StatesByCharge all(charges.group, dense_axes(charges, cut.legs));
  const bool halves = !charges.images.empty();
  const auto images = halves ? images_of_states(charges, cut.legs) : std::vector<std::uint64_t>();
  const Hands hands(charges, cut);
  sectors = hands.sectors();
  if (halves) turns = turns_of_states(charges, cut.legs);
  std::vector<std::span<const std::uint32_t>> left;  // By sector.
  for (const Sector& sector : hands.sectors()) left.push_back(all.with_charge(sector.charge));
  std::vector<bool> kept(dense_states);
  for (std::uint32_t part = 0; part < cut.parts; ++part) {
    for (std::uint32_t sector = 0; std::uint32_t wanted : hands.of(part)) {
      for (auto& own = left[sector]; wanted > 0; own = own.subspan(1)) {
        HARROW_CHECK(!own.empty());
        const std::uint32_t dense = own.front(), image = halves ? images[dense] : dense;
        if (kept[image]) continue;
        kept[dense] = true;
        states.push_back({dense, image, sector});
        --wanted;
      }
      ++sector;
    }
    largest_hand = std::max<std::uint32_t>(largest_hand, states.size() - starts.back());
    starts.push_back(states.size());
  }
  states.shrink_to_fit();
}

std::shared_ptr<const Deal> Deals::of(const ChargeTable& charges, const Cut& cut) {
  for (const auto& deal : made_) {
    if (deal->cut == cut) return deal;
  }
  return made_.emplace_back(std::make_shared<const Deal>(charges, cut));
}

Storage::Storage(const ChargeTable& charges, const SectorTensor& tensor, const Cut& blocks,
                 const Packing& packing, Side side, Deals& deals)
    : group_(charges.group),
      total_(tensor.total),
      side_(side),
      room_(packing.room),
      adds_images_(adds_images(charges, blocks, packing.pieces)),
      piece_legs_(packing.pieces.value_or(Cut()).legs),
      slab_legs_(without(without(tensor.legs, blocks.legs), piece_legs_)),
      own_(deals.of(charges, blocks)),
      others_(deals.of(charges, packing.pieces.value_or(Cut()))),
      totals_(sectors_of(charges, slab_legs_)) {
  HARROW_CHECK(blocks.legs.size() + piece_legs_.size() + slab_legs_.size() == tensor.legs.size());
  const Sectors fixed = sectors_of(charges, without(tensor.legs, slab_legs_));
  std::erase_if(totals_, [&](const Sector& one) {
    return !find_sector(fixed, group_.subtract(total_, one.charge));
  });
  const auto size_with = [&](Charge total) {
    const Sector* const found = find_sector(totals_, total);
    if (!found) return Size();
    return Size(found - totals_.data(), std::min<std::uint64_t>(found->states, UINT32_MAX));
  };
  const bool sends = side == Side::kOutput;
  sizes_.reserve((1 + adds_images_) * own_->sectors.size() * others_->sectors.size());
  for (const Sector& sender : (sends ? own_ : others_)->sectors) {
    for (int is_image = 0; is_image <= adds_images_; ++is_image) {
      const Charge left =
          is_image ? group_.add(total_, sender.charge) : group_.subtract(total_, sender.charge);
      for (const Sector& receiver : (sends ? others_ : own_)->sectors)
        sizes_.push_back(size_with(group_.subtract(left, receiver.charge)));
    }
  }
  if (!adds_images_ || !sends) return;
  conjugator_.emplace(charges, slab_legs_, totals());
  opposites_.reserve(totals_.size());
  for (const Sector& one : totals_)
    opposites_.push_back(size_with(group_.subtract(0, one.charge)).total);
}

std::vector<Charge> Storage::totals() const {
  std::vector<Charge> charges(totals_.size());
  std::ranges::transform(totals_, charges.begin(), &Sector::charge);
  return charges;
}

std::vector<Charge> Storage::hand(std::uint64_t block) const {
  std::vector<Charge> charges;
  for (const State& state : own_->hand(block))
    charges.push_back(own_->sectors[state.sector].charge);
  return charges;
}

std::uint32_t Storage::for_each_slot(std::uint64_t block, std::uint32_t piece, auto visit) const {
  hang_detection::tick();
  const bool sends = side_ == Side::kOutput;
  const std::span own = own_->hand(block), others = others_->hand(piece);
  const std::size_t receivers = (sends ? others_ : own_)->sectors.size();
  std::uint64_t offset = 0;
  for (const State& sender : sends ? own : others) {
    const Size* sizes = sizes_.data() + sender.sector * (1 + adds_images_) * receivers;
    for (int is_image = 0; is_image <= adds_images_; ++is_image, sizes += receivers) {
      for (const State& receiver : sends ? others : own) {
        const auto [total, entries] = sizes[receiver.sector];
        const Slab slab{static_cast<std::uint32_t>(offset), piece, total};
        const auto in_hand = static_cast<std::size_t>((sends ? &sender : &receiver) - own.data());
        visit(Slot{sender, receiver, is_image == 1, in_hand, slab, entries});
        offset += entries;
      }
    }
  }
  HARROW_CHECK(offset <= room_);
  return offset;
}

std::uint32_t Storage::piece_elements(std::uint64_t block, std::uint32_t piece) const {
  return for_each_slot(block, piece, [](const Slot&) {});
}

// A pass writes the slab of a state that is left out where that slab's image belongs.
std::vector<Storage::Slab> Storage::slabs(std::uint64_t block) const {
  std::vector<Slab> slabs(own_->hand(block).size() * slabs_per_state());
  for (std::uint32_t piece = 0; piece < pieces(); ++piece) {
    for_each_slot(block, piece, [&](const Slot& slot) {
      const State& other = side_ == Side::kOutput ? slot.receiver : slot.sender;
      if (slot.is_image && (other.image == other.dense || slot.entries == 0)) return;
      Slab slab = slot.slab;
      if (slot.is_image && side_ == Side::kOutput) slab.total = opposites_[slab.total];
      slabs[slot.in_hand * slabs_per_state() + (slot.is_image ? other.image : other.dense)] = slab;
    });
  }
  return slabs;
}

std::byte* Storage::start_of_piece(std::span<const Part> parts, std::uint32_t piece,
                                   ElementType element) const {
  HARROW_CHECK(parts.size() == 1 || parts.size() == pieces());
  return parts.size() == 1 ? parts[0].data + piece * room_ * size_of(element) : parts[piece].data;
}

void Storage::finish(std::uint64_t block, std::span<const Part> parts, ElementType element,
                     Complex twist, std::byte* scratch, Share share) const {
  const Bytes size = size_of(element);
  std::vector<std::uint32_t> originals(conjugator_ ? slabs_per_state() : 0);
  for (std::uint32_t piece = share.task; piece < pieces(); piece += share.tasks) {
    std::byte* const start = start_of_piece(parts, piece, element);
    const std::uint32_t elements = for_each_slot(block, piece, [&](const Slot& slot) {
      if (!conjugator_ || slot.entries == 0) return;
      std::uint32_t& original = originals[slot.receiver.dense];
      if (!slot.is_image) {
        original = slot.slab.offset;
        return;
      }
      std::byte* const own = start + slot.slab.offset * size;
      const std::uint64_t entries = slot.entries;
      const std::byte* from = start + original * size;
      if (slot.receiver.image != slot.receiver.dense) {
        hang_detection::copy_ticking(own, entries * size, scratch);
        from = scratch;
      }
      conjugator_->write(element, slot.slab.total, from, own, twist,
                         own_->turns[slot.sender.dense] + others_->turns[slot.receiver.dense]);
      if (slot.sender.image == slot.sender.dense)
        take_means(element, start + original * size, own, entries);
    });
    std::memset(start + elements * size, 0, (room_ - elements) * size);
  }
}

std::uint64_t Storage::scratch_elements() const {
  if (!conjugator_ || totals_.empty()) return 0;
  return std::ranges::max(totals_, {}, &Sector::states).states;
}

Bytes Storage::heap_bytes() const {
  using harrow::heap_bytes;
  return heap_bytes(piece_legs_) + heap_bytes(slab_legs_) + heap_bytes(own_->states) +
         heap_bytes(others_->states) + heap_bytes(own_->starts) + heap_bytes(others_->starts) +
         heap_bytes(own_->turns) + heap_bytes(others_->turns) + heap_bytes(totals_) +
         heap_bytes(sizes_) + heap_bytes(opposites_) +
         (conjugator_ ? conjugator_->heap_bytes() : 0);
}

Bytes Storage::block_bytes() const {
  return (own_->largest_hand + 1) * (slabs_per_state() * sizeof(Slab) + 2 * sizeof(Charge));
}

}  // namespace harrow::sectors
