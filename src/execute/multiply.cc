#include "execute/multiply.h"

#include <deque>
#include <map>

#include "execute/transfers.h"
#include "plan/geometry.h"

namespace harrow {
namespace {

struct Round {
  BlockRange group;
  std::uint64_t term = 0;
};

// A round, with the operand blocks that other members send for it.
struct Panels {
  Round round;
  std::map<std::pair<ValueId, std::uint64_t>, Piece> blocks;
  std::size_t missing = 0;
};

// Operand blocks stay where they are until the step ends, so each member posts all its sends at
// once, and each receiver sets its own pace. Nobody's computing can hold up anybody else's.
class Summa {
 public:
  Summa(Context& context, const Multiply& multiply)
      : context_(context),
        multiply_(multiply),
        geometry_(context.program, multiply),
        result_(context.values.start_share(multiply.result)),
        transfers_(context) {
    for (Piece& block : result_.pieces) {
      block.elements = context.values.pool().allocate(result_.piece_elements);
    }
  }

  void execute() {
    for (Rank distance = 1; distance < context_.gang_size; ++distance) {
      send_operands((context_.rank + distance) % context_.gang_size);
    }
    for (const Round& round : rounds_of(context_.rank)) {
      request(round);
      if (in_flight_.size() == 2) compute_oldest();
    }
    if (!in_flight_.empty()) compute_oldest();
    transfers_.finish();
  }

 private:
  std::vector<Round> rounds_of(Rank member) const {
    std::vector<Round> rounds;
    const std::uint64_t first = geometry_.first_term(member, context_.deal);
    for (BlockRange group : geometry_.groups(member, context_.deal)) {
      for (std::uint64_t i = 0; i < geometry_.terms(); ++i) {
        rounds.push_back({group, (first + i) % geometry_.terms()});
      }
    }
    return rounds;
  }

  // Calls visit(operand, block, its owner) in the order that both ends of a link follow.
  template <typename Visit>
  void for_each_operand_block(const Round& round, Visit visit) const {
    const auto visit_all = [&](ValueId operand, const std::vector<std::uint64_t>& blocks) {
      const std::uint64_t count = volume(context_.program.values[operand].block_modes);
      for (std::uint64_t block : blocks) {
        visit(operand, block, context_.deal.owner(block, count));
      }
    };
    visit_all(multiply_.left, geometry_.left_blocks(round.group, round.term));
    visit_all(multiply_.right, geometry_.right_blocks(round.group, round.term));
  }

  void send_operands(Rank member) {
    for (const Round& round : rounds_of(member)) {
      for_each_operand_block(round, [&](ValueId operand, std::uint64_t block, Rank owner) {
        if (owner != context_.rank) return;
        Transport::Buffers buffers;
        append_piece(buffers, context_.values.share(operand).block(block).front());
        transfers_.send(member, std::move(buffers));
      });
    }
  }

  void request(const Round& round) {
    Panels& panels = in_flight_.emplace_back(Panels{round});
    for_each_operand_block(round, [&](ValueId operand, std::uint64_t block, Rank owner) {
      if (owner == context_.rank) return;
      Values& values = context_.values;
      Piece& piece = panels.blocks[{operand, block}];
      piece.elements = values.pool().allocate(values.share(operand).piece_elements);
      Transport::Buffers buffers;
      append_piece(buffers, piece);
      ++panels.missing;
      transfers_.receive(owner, std::move(buffers), [&panels] { --panels.missing; });
    });
  }

  void compute_oldest() {
    Panels& panels = in_flight_.front();
    while (panels.missing > 0) transfers_.wait();
    const auto [group, term] = panels.round;
    for (std::uint64_t block = group.begin; block < group.end; ++block) {
      add_block_product(operand_block(panels, multiply_.left, geometry_.left_block(block, term)),
                        operand_block(panels, multiply_.right, geometry_.right_block(block, term)),
                        result_.block(block).front());
      context_.supervisor.check_alive();
    }
    in_flight_.pop_front();
  }

  const Piece& operand_block(const Panels& panels, ValueId operand, std::uint64_t block) {
    Share& share = context_.values.share(operand);
    return share.blocks.contains(block) ? share.block(block).front()
                                        : panels.blocks.at({operand, block});
  }

  void add_block_product(const Piece& left, const Piece& right, Piece& sum) {
    const ProductShape& shape = geometry_.product();
    Complex* left_staging = context_.values.workspace().data();
    Complex* right_staging = left_staging + shape.batch * shape.rows * shape.inner;
    Complex* sum_staging = right_staging + shape.batch * shape.inner * shape.columns;
    Part total = sum.contiguous(sum_staging);
    add_product(shape, left.contiguous(left_staging), right.contiguous(right_staging), total,
                context_.workers);
    sum.update(total);
    context_.stats.flops += 8.0 * result_.piece_elements * shape.inner;
  }

  Context& context_;
  const Multiply& multiply_;
  const MultiplyGeometry geometry_;
  Share& result_;
  std::deque<Panels> in_flight_;
  Transfers transfers_;
};

}  // namespace

void execute_multiply(Context& context, const Multiply& multiply) {
  Summa(context, multiply).execute();
  context.values.release(multiply.left);
  context.values.release(multiply.right);
}

}  // namespace harrow
