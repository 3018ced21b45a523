#include "execute/operations/gang_sum.h"

#include <bit>

#include "execute/transfers.h"
#include "tensor/dither.h"

namespace harrow {
namespace {

std::uint64_t elements_of(const Context& context, ValueId id) {
  return volume(context.program.values[id].modes);
}

void add_values_of(Context& context, std::span<const ValueId> ids, Rank member) {
  Values& values = context.values;
  std::vector<Part> terms(ids.size());
  Transport::Buffers buffers;
  std::uint64_t offset = 0;
  for (std::size_t i = 0; i < ids.size(); ++i) {
    terms[i].data = values.workspace().data() + values.bytes(offset);
    offset += elements_of(context, ids[i]);
    append_part(buffers, terms[i], values.bytes(elements_of(context, ids[i])));
  }
  Transfers transfers(context);
  transfers.receive(member, std::move(buffers));
  transfers.finish();
  for (std::size_t i = 0; i < ids.size(); ++i) {
    const DitherScope of_term(thread_dither().at(ids.size() + i).at(member));
    add_to(values.element(), values.replicated(ids[i]), terms[i], elements_of(context, ids[i]));
  }
}

}  // namespace

void add_across_gang(Context& context, std::span<const ValueId> ids) {
  const Rank rank = context.rank, size = context.gang_size;
  const Rank reach = rank == 0 ? std::bit_ceil(size) : Rank{1} << std::countr_zero(rank);
  for (Rank distance = 1; distance < reach && rank + distance < size; distance *= 2) {
    add_values_of(context, ids, rank + distance);
  }
  Transport::Buffers sums;
  for (const ValueId id : ids) {
    append_part(sums, context.values.replicated(id),
                context.values.bytes(elements_of(context, id)));
  }
  Transfers transfers(context);
  if (rank != 0) {
    transfers.send(rank - reach, sums);
    transfers.finish();
    transfers.receive(rank - reach, sums);
    transfers.finish();
  }
  for (Rank distance = reach / 2; distance > 0; distance /= 2) {
    if (rank + distance < size) transfers.send(rank + distance, sums);
  }
  transfers.finish();
}

}  // namespace harrow
