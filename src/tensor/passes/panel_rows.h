// The rows of a panel that one group of lanes has in a tensor, and their copies.
//
// A panel's terms or columns begin and end anywhere, so they do not come in equal stretches and
// parts, as the fast copies need (simd/chunk_copy.h). They are cut into *sections* that do.
#pragma once

#include <boost/container/static_vector.hpp>

#include "tensor/passes/part_addresses.h"

namespace harrow {

class PanelRows {
 public:
  static constexpr std::size_t kMost = std::max(kPanelColumns, kPanelInner);

  explicit PanelRows(ElementType type) : type_(type), copies_(chunk_kernels(type)) {}

  void clear();
  // Of the next row, from that of each lane.
  void add(Location location);
  // Comes after the last add().
  void cut();

  void read(const Source& source, const PartAddresses& parts, std::span<const Location> lanes,
            Row* rows) const;
  // Spoils the rows.
  Extent write(Row* rows, std::span<const Location> lanes, std::span<const Part> target,
               const PartAddresses& parts) const;

  // Names one cache line for each row, which is about all that they lie in. Returns the end.
  const std::byte** list_lines(std::span<const Part> tensor, std::span<const Location> lanes,
                               const std::byte** list) const;

 private:
  struct Section {
    std::uint16_t first = 0, rows = 0, stretch = 0;
  };

  ChunkPlaces places_of(const Section& section, std::span<const Location> lanes,
                        const PartAddresses& parts) const;

  ElementType type_;
  const ChunkKernels& copies_;
  boost::container::static_vector<RowPlace, kMost> rows_;  // Numbered within their sections.
  boost::container::static_vector<Section, kMost> sections_;
};

}  // namespace harrow
