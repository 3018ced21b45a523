#include "execute/operations/multiply.h"

#include <deque>

#include "base/hang_detection/tick.h"
#include "base/hang_detection/watched_thread.h"
#include "execute/accuracy/guarding.h"
#include "execute/allowance.h"
#include "execute/stages.h"
#include "execute/transfers.h"
#include "plan/cost/cost_model.h"
#include "plan/multiply_geometry.h"
#include "plan/tunables.h"
#include "tensor/dither.h"
#include "tensor/simd/product.h"

namespace harrow {
namespace {

// Operand blocks stay where they are until the stage ends, so each member posts all its sends at
// once, and each receiver sets its own pace. Nobody's computing can hold up anybody else's.
//
// A member asks for blocks in the order of their first use, as far ahead as its pool has room,
// and lets each go after its last. So the next product lacks room only if less than least_window()
// was free at the start, which the memory bound rules out.
class Summa {
 public:
  Summa(Context& context, const MultiplyGeometry& geometry, ValueId result,
        const BlockMap& first_owners, Stage stage)
      : context_(context),
        geometry_(geometry),
        first_owners_(first_owners),
        stage_(stage),
        turns_(geometry.turns(stage)),
        result_(context.values.share(result)),
        groups_(groups_of(context.rank)),
        next_{.turn = turns_.begin},
        transfers_(context) {
    for (const Group& group : groups_) rounds_.push_back(geometry_.round(group.blocks));
    if (is_guarded(context)) guard_.emplace(context, geometry, result, turns_.end);
  }

  void execute() {
    request_while_there_is_room();
    for (Rank distance = 1; distance < context_.gang_size; ++distance) {
      send_operands((context_.rank + distance) % context_.gang_size);
    }
    for (const Round& round : rounds_) {
      for (std::uint64_t turn = turns_.begin; turn < turns_.end; ++turn) compute(round, turn);
    }
    transfers_.finish();
  }

 private:
  // An operand block that has been asked for, or is this member's own.
  struct Requested {
    Piece received = Piece();
    const Piece* piece = nullptr;  // Once it is here.
  };

  // The next block to ask for.
  struct Cursor {
    std::size_t round = 0;
    std::uint64_t turn = 0;
    std::size_t need = 0;
  };

  Share& share(Side side) { return context_.values.share(geometry_.value(side)); }

  std::vector<Group> groups_of(Rank member) const {
    return geometry_.groups(member, context_.block_map, first_owners_, stage_);
  }

  std::uint64_t term_of(const Group& group, std::uint64_t turn) const {
    return geometry_.term(group.first_owner, first_owners_, turn);
  }

  // Both ends of a link follow the order of the receiver's rounds and needs.
  void send_operands(Rank member) {
    for (const Group& group : groups_of(member)) {
      const Round round = geometry_.round(group.blocks);
      for (std::uint64_t turn = turns_.begin; turn < turns_.end; ++turn) {
        send_round(member, round, term_of(group, turn));
      }
    }
  }

  void send_round(Rank member, const Round& round, std::uint64_t term) {
    hang_detection::tick();
    for (const Round::Need& need : round.needs) {
      const std::uint64_t block = need.block + geometry_.shift(need.side, term);
      if (!share(need.side).blocks.contains(block)) continue;
      Transport::Buffers buffers;
      append_piece(buffers, share(need.side).block(block).front());
      transfers_.send(member, std::move(buffers));
    }
  }

  void request_while_there_is_room() {
    while (next_.round < rounds_.size() && try_request()) {
      if (++next_.need < rounds_[next_.round].needs.size()) continue;
      next_.need = 0;
      if (++next_.turn == turns_.end) next_ = {.round = next_.round + 1, .turn = turns_.begin};
    }
  }

  // A round needs at most two blocks for each of the result's.
  bool try_request() {
    if (requested_.size() >= 2 * result_.blocks.size() + kMostBlocksAhead) return false;
    const Round::Need& need = rounds_[next_.round].needs[next_.need];
    const std::uint64_t term = term_of(groups_[next_.round], next_.turn);
    const std::uint64_t block = need.block + geometry_.shift(need.side, term);
    if (Share& own = share(need.side); own.blocks.contains(block)) {
      requested_.push_back({.piece = &own.block(block).front()});
      return true;
    }

    Pool& pool = context_.values.pool();
    if (pool.free_bytes() < share(need.side).piece_bytes) return false;
    Allocation elements = pool.allocate(share(need.side).piece_bytes);
    if (!elements.contiguous() && requested_.size() >= needed_now_) return false;
    Requested& entry = requested_.emplace_back();
    entry.received.elements = std::move(elements);
    Transport::Buffers buffers;
    append_room(buffers, entry.received);
    transfers_.receive(context_.block_map.owner(block, geometry_.blocks(need.side)),
                       std::move(buffers), [&entry] { entry.piece = &entry.received; });
    return true;
  }

  // The round's needs are the first of `requested_`.
  void compute(const Round& round, std::uint64_t turn) {
    for (std::size_t i = 0; i < round.products.size(); ++i) {
      const Round::Product& product = round.products[i];
      needed_now_ = std::max(product.left, product.right) + 1;
      request_while_there_is_room();
      transfers_.poll();
      const DitherScope of_product(thread_dither().at(product.result_block).at(turn));
      add_block_product(await(product.left), await(product.right), product, turn);
      for (std::size_t place : {product.left, product.right}) {
        if (round.needs[place].last_product != i) continue;
        requested_[place] = {};
        if (guard_) guard_->forget_factor(place);
      }
      context_.supervisor.check_alive();
      context_.count_done(1.0 / (result_.pieces.size() * geometry_.terms()));
    }
    for (std::size_t i = 0; i < round.needs.size(); ++i) requested_.pop_front();
  }

  const Piece& await(std::size_t place) {
    HARROW_CHECK(place < requested_.size());
    while (!requested_[place].piece) transfers_.wait();
    return *requested_[place].piece;
  }

  void add_block_product(const Piece& left, const Piece& right, const Round::Product& product,
                         std::uint64_t turn) {
    Piece& sum = result_.block(product.result_block).front();
    ProductShape shape = geometry_.product();
    shape.element = context_.values.element();
    const hang_detection::Allowance allowance(product_allowance(shape, context_.workers.threads()));
    std::byte* left_staging = context_.values.workspace().data();
    std::byte* right_staging = left_staging + share(Side::kLeft).piece_bytes;
    std::byte* sum_staging = right_staging + share(Side::kRight).piece_bytes;
    Part total = sum.writable(sum_staging);
    const Part first = left.contiguous(left_staging), second = right.contiguous(right_staging);
    if (guard_) {
      guard_->add(first, second, total, product, turn);
    } else {
      add_product(shape, first, second, total, context_.workers);
    }
    sum.update(total);
    context_.stats.flops += flops_per_multiply_add(shape.element) * shape.multiply_adds();
  }

  Context& context_;
  const MultiplyGeometry& geometry_;
  const BlockMap& first_owners_;
  const Stage stage_;
  const BlockRange turns_;
  Share& result_;
  const std::vector<Group> groups_;
  std::vector<Round> rounds_;  // By group. Each is done once for every turn.
  Cursor next_;
  std::deque<Requested> requested_;
  std::size_t needed_now_ = 0;  // Of those. Any others can wait for room in one stretch.
  Transfers transfers_;
  std::optional<ProductGuard> guard_;
};

void start_result(Values& values, ValueId result) {
  // A scattered block would be copied for each of its many products.
  values.compact();
  Share& share = values.start_share(result);
  for (Piece& block : share.pieces) block.elements = values.pool().allocate(share.piece_bytes);
}

}  // namespace

Seconds product_allowance(const ProductShape& shape, unsigned threads) {
  const double sharers =
      std::min<std::uint64_t>(threads, shape.batch * divide_up(shape.rows, kPatchRows));
  const double elements =
      shape.batch * (shape.rows * shape.columns + shape.inner * (shape.rows + shape.columns));
  return allowance_for(weighted_multiply_adds(shape) / sharers, elements);
}

double execute_multiply_stage(Context& context, const Multiply& multiply, StageProgress& progress,
                              double share) {
  const MultiplyGeometry geometry(context.program, multiply);
  if (!progress.begun()) {
    start_result(context.values, multiply.result);
    progress = no_progress(geometry.block_products(), context.block_map);
  }
  const Stage stage = geometry.next_stage(progress.done, share, context.block_map);
  const BlockMap first_owners(progress.begun_by);
  Summa(context, geometry, multiply.result, first_owners, stage).execute();
  progress.done = stage.end;
  if (progress.done == progress.total) {
    progress = {};
    context.values.release(multiply.left);
    context.values.release(multiply.right);
  }
  return static_cast<double>(stage.size()) / geometry.block_products();
}

void execute_multiply(Context& context, const Multiply& multiply) {
  StageProgress progress;
  execute_multiply_stage(context, multiply, progress, 1);
}

}  // namespace harrow
