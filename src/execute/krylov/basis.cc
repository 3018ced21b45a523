#include "execute/krylov/basis.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>

#include "base/hang_detection/tick.h"
#include "base/hang_detection/watched_thread.h"
#include "execute/allowance.h"
#include "execute/krylov/vector_kernels.h"
#include "execute/transfers.h"
#include "plan/krylov/product.h"
#include "tensor/dither.h"
#include "tensor/scaling.h"

namespace harrow::krylov {
namespace {

// In doubles. The tiles of a whole basis stay in the second cache, and its strips in the first.
constexpr std::uint64_t kTile = 2048, kStrip = 64;
// Threads take groups of tiles, each with its own sums.
constexpr std::uint64_t kMostGroups = 128, kLeastTilesOfGroup = 8;
// Over a vector's norm. Smaller overlaps are left in it: A V = V H holds in any case, and the basis
// need only be well conditioned.
constexpr double kHarmlessOverlap = 0x1p-40;

double norm_of(std::span<const Complex> numbers) {
  double norm = 0;
  for (const Complex number : numbers) norm = std::hypot(norm, std::abs(number));
  return norm;
}

}  // namespace

Basis::Basis(Context& context, const KrylovStep& step)
    : context_(context),
      vectors_(step.basis),
      is_real_(is_real(context.values.element())),
      is_blocked_(context.program.values[step.vector].blocked()) {
  const Share share = share_shape(context.program.values[step.vector], context.values.element(),
                                  context.rank, context.block_map);
  piece_doubles_ = share.piece_bytes / sizeof(double);
  first_piece_ = is_blocked_ ? share.blocks.begin * share.pieces_per_block : 0;
  pieces_ = is_blocked_ ? share.blocks.size() * share.pieces_per_block : context.rank == 0;
}

// Zeros keep a checkpoint from holding what an earlier job left in memory.
void Basis::allocate() {
  for (const ValueId id : vectors_) {
    if (is_blocked_) {
      Share& share = context_.values.start_share(id);
      context_.values.pool().allocate_each(elements_of(share.pieces), share.piece_bytes);
    }
    pass({&id, 1}, 1, 0, [](const Tile& tile) { std::fill_n(tile.starts[0], tile.size, 0); });
  }
}

void Basis::draw(std::uint32_t vector, std::uint64_t seed) {
  const Dither source{.seed = seed};
  pass({&vectors_[vector], 1}, 1, 0, [&](const Tile& tile) {
    const std::uint64_t first = (first_piece_ + tile.piece) * piece_doubles_ + tile.offset;
    for (std::size_t i = 0; i < tile.size; ++i) {
      const auto bits = static_cast<std::int64_t>(source.at(first + i).seed);
      tile.starts[0][i] = static_cast<double>(bits) * 0x1p-63;
    }
  });
}

void Basis::copy_from(ValueId product, std::int64_t exp2, std::uint32_t vector) {
  Values& values = context_.values;
  pass(std::array{product, vectors_[vector]}, 1, 0, [&](const Tile& tile) {
    const Scale scale = scale_for(is_blocked_ ? values.share(product).pieces[tile.piece].magnitude
                                              : values.replicated(product).magnitude,
                                  exp2);
    std::transform(tile.starts[0], tile.starts[0] + tile.size, tile.starts[1],
                   [scale](double number) { return number * scale.excess * scale.most; });
  });
}

void Basis::copy_to(ValueId value, std::uint32_t vector) {
  Values& values = context_.values;
  const Bytes size = piece_doubles_ * sizeof(double);
  if (!is_blocked_) {
    Part& part = values.replicated(value);
    std::memcpy(part.data, values.replicated(vectors_[vector]).data, size);
    broadcast(context_, {{part.data, size}});
    part.magnitude = normalize(values.element(), {part.data, size});
    return;
  }
  const std::vector<Piece>& from = values.share(vectors_[vector]).pieces;
  std::vector<Piece>& to = values.start_share(value).pieces;
  values.pool().allocate_each(elements_of(to), size);
  const auto copy = [&](std::uint64_t piece, std::byte* place) {
    hang_detection::tick();
    const DitherScope of_piece(first_piece_ + piece);
    from[piece].elements.copy_to(place);
    to[piece].update({place, normalize(values.element(), {place, size})});
  };
  const std::uint64_t groups = std::min(pieces_, kMostGroups);
  context_.workers.for_each(groups, [&](std::uint64_t group) {
    for (auto i = group * pieces_ / groups; i < (group + 1) * pieces_ / groups; ++i) {
      if (to[i].elements.contiguous()) copy(i, to[i].elements.writable_data());
    }
  });
  for (std::uint64_t i = 0; i < pieces_; ++i) {
    if (!to[i].elements.contiguous()) copy(i, values.workspace().data());
  }
}

// Gram-Schmidt, again if the first has left too much. What a second shrinks again was only noise.
Basis::Remainder Basis::orthogonalise(std::uint32_t vector) {
  Remainder found = subtract(vector, {}, true);
  if (vector > 0) {
    const Remainder left = subtract(vector, found.overlaps, true);
    found.norm = left.norm;
    if (norm_of(left.overlaps) > kHarmlessOverlap * left.norm) {
      found.norm = subtract(vector, left.overlaps, false).norm;
      if (found.norm < left.norm / 2) found.norm = 0;
      for (std::uint32_t i = 0; i < vector; ++i) found.overlaps[i] += left.overlaps[i];
    }
  }
  const double factor = found.norm > 0 ? 1 / found.norm : 0;
  pass({&vectors_[vector], 1}, 1, 0, [&](const Tile& tile) {
    multiply_by(ElementType::kFloat64, std::as_writable_bytes(std::span(tile.starts[0], tile.size)),
                {.most = factor});
  });
  return found;
}

Basis::Remainder Basis::subtract(std::uint32_t vector, std::span<const Complex> multiples,
                                 bool measures) {
  std::vector<Complex> negated(multiples.size());
  std::ranges::transform(multiples, negated.begin(), std::negate());
  const std::size_t measured = measures ? vector : 0;
  std::vector<double> sums =
      pass(std::span(vectors_).first(vector + 1), 1, 2 * measured + 1, [&](const Tile& tile) {
        double* own = tile.starts[vector];
        add_multiples(is_real_, negated, tile.starts.data(), 0, {own, tile.size});
        add_overlaps(is_real_, tile.starts.first(measured), {own, tile.size}, tile.sums.data());
        tile.sums.back() += sum_of_squares({own, tile.size});
      });
  count_flops(static_cast<double>(multiples.size() + measured + 1));
  combine_across_gang(context_, sums);
  Remainder left{.norm = std::sqrt(sums.back())};
  for (std::size_t i = 0; i < measured; ++i)
    left.overlaps.emplace_back(sums[2 * i], sums[2 * i + 1]);
  return left;
}

void Basis::combine(std::uint32_t vector, std::span<const Complex> multiples) {
  HARROW_CHECK(multiples.size() <= vector);
  pass(std::span(vectors_).first(vector + 1), 1, 0, [&](const Tile& tile) {
    std::fill_n(tile.starts[vector], tile.size, 0);
    add_multiples(is_real_, multiples, tile.starts.data(), 0, {tile.starts[vector], tile.size});
  });
  count_flops(static_cast<double>(multiples.size()));
}

void Basis::rotate(const Rotation& rotation) {
  const Matrix& matrix = rotation.matrix;
  if (matrix.rows == 0) return;
  HARROW_CHECK(matrix.columns <= matrix.rows && rotation.first + matrix.rows < vectors_.size());
  pass(
      std::span(vectors_).subspan(rotation.first, matrix.rows + 1), matrix.rows + 1, 0,
      [&](const Tile& tile) {
        std::array<std::array<double, kStrip>, kMostVectors> strips;  // NOLINT(*-member-init)
        for (std::size_t done = 0; done < tile.size; done += kStrip) {
          const std::size_t size = std::min(kStrip, tile.size - done);
          for (std::size_t j = 0; j < matrix.columns; ++j) {
            strips[j].fill(0);
            add_multiples(is_real_, std::span(matrix.entries).subspan(j * matrix.rows, matrix.rows),
                          tile.starts.data(), done, {strips[j].data(), size});
          }
          for (std::size_t j = 0; j < matrix.columns; ++j)
            std::copy_n(strips[j].data(), size, tile.starts[j] + done);
        }
        if (rotation.keeps_next)
          std::memmove(tile.starts[matrix.columns], tile.starts.back(), tile.size * sizeof(double));
      });
  count_flops(static_cast<double>(matrix.entries.size()));
}

std::vector<Magnitude> Basis::magnitudes(ValueId value) const {
  std::vector<Magnitude> all;
  for (std::uint64_t i = 0; i < pieces_; ++i) {
    all.push_back(is_blocked_ ? context_.values.share(value).pieces[i].magnitude
                              : context_.values.replicated(value).magnitude);
  }
  return all;
}

std::vector<double> Basis::pass(std::span<const ValueId> values, std::size_t written,
                                std::size_t sums, const Work& work) {
  const auto doubles = static_cast<double>(pieces_ * piece_doubles_ * values.size());
  const hang_detection::Allowance allowance(allowance_for(kMostVectors * doubles, doubles));
  const std::uint64_t of_piece = divide_up(piece_doubles_, kTile), tiles = pieces_ * of_piece;
  const std::uint64_t groups = std::min(divide_up(tiles, kLeastTilesOfGroup), kMostGroups);
  const std::size_t stride = round_up(sums, kGrainElements) + kGrainElements;  // Shares no line.
  std::vector<double> by_group(groups * stride);
  context_.workers.for_each(groups, [&](std::uint64_t group) {
    std::array<double*, kMostVectors + 1> starts{};
    Tile tile{.starts = std::span(starts).first(values.size()),
              .sums = std::span(by_group).subspan(group * stride, sums)};
    for (auto number = group * tiles / groups; number < (group + 1) * tiles / groups; ++number) {
      hang_detection::tick();
      tile.piece = number / of_piece;
      tile.offset = number % of_piece * kTile;
      for (const auto end = std::min(tile.offset + kTile, piece_doubles_); tile.offset < end;
           tile.offset += tile.size) {
        tile.size = end - tile.offset;
        for (std::size_t i = 0; i < values.size(); ++i) {
          const Access access = i + written < values.size() ? Access::kRead : Access::kWrite;
          const std::span<double> stretch = stretch_at(values[i], tile.piece, tile.offset, access);
          starts[i] = stretch.data();
          tile.size = std::min(tile.size, stretch.size());
        }
        work(tile);
      }
    }
  });
  std::vector<double> total(sums);
  for (std::uint64_t group = 0; group < groups; ++group) {
    for (std::size_t i = 0; i < sums; ++i) total[i] += by_group[group * stride + i];
  }
  hang_detection::beat();
  context_.supervisor.check_alive();
  return total;
}

// As far as the piece is contiguous from there.
std::span<double> Basis::stretch_at(ValueId value, std::uint64_t piece, std::uint64_t offset,
                                    Access access) const {
  Values& values = context_.values;
  if (!is_blocked_)
    return {values.replicated(value).as<double>() + offset, piece_doubles_ - offset};
  Allocation& elements = values.share(value).pieces[piece].elements;
  for (std::size_t i = 0; i < elements.stretches().size(); ++i) {
    const std::span<std::byte> bytes =
        access == Access::kWrite ? elements.writable()[i] : only_to_read(elements.stretches()[i]);
    const std::span stretch(reinterpret_cast<double*>(bytes.data()), bytes.size() / sizeof(double));
    if (offset < stretch.size()) return stretch.subspan(offset);
    offset -= stretch.size();
  }
  throw Bug("a piece of a vector is too short");
}

void Basis::count_flops(double multiply_adds_per_element) {
  const auto elements = static_cast<double>(pieces_ * piece_doubles_) / (is_real_ ? 1 : 2);
  context_.stats.flops +=
      flops_per_multiply_add(context_.values.element()) * multiply_adds_per_element * elements;
}

// Up a binomial tree, and down again.
void combine_across_gang(Context& context, std::span<double> numbers,
                         const std::function<double(double, double)>& combine) {
  const Rank rank = context.rank, size = context.gang_size;
  const Rank reach = rank == 0 ? std::bit_ceil(size) : Rank{1} << std::countr_zero(rank);
  std::vector<double> others(numbers.size());
  Transfers transfers(context);
  for (Rank distance = 1; distance < reach && rank + distance < size; distance *= 2) {
    transfers.receive(rank + distance, {std::as_writable_bytes(std::span(others))});
    transfers.finish();
    std::ranges::transform(numbers, others, numbers.begin(), combine);
  }
  if (rank != 0) transfers.send(rank - reach, {std::as_writable_bytes(numbers)});
  transfers.finish();
  broadcast(context, {std::as_writable_bytes(numbers)});
}

}  // namespace harrow::krylov
