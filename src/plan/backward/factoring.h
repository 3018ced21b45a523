// Cuts the arithmetic around leaves that are there only for their environments.
//
// The density matrix of two sites A and B is the environment of an identity J between them. In a
// norm's real form J is a matrix, and an outer product u v. The tree must treat it like any other
// matrix, and so it merges the three into one operand, which costs twice what two sites do:
//
//        |   |                  |        |
//      --A---B--              --A--------B--
//        |\ /|                  |\      /|
//          J                      u    v
//
// But only the product that gives this operand's adjoint needs it merged. The running tensor can
// absorb the *factors* A u and v B in turn, forwards and backwards. The same holds for more sites:
// the four of a plaquette cost four times as much merged.
#pragma once

#include <map>
#include <vector>

#include "plan/program.h"

namespace harrow::backward {

// The program also keeps the operations that make each merged operand. Nothing uses their result,
// but they are the ones to be reversed, and not those that make its factors.
struct Factored {
  struct Merged {
    ValueId operand = 0;
    std::size_t factors = 0;
  };

  Program program;
  std::map<ValueId, Merged> merged;  // By its first factor.
  std::vector<bool> makes_factor;    // By operation.
};

// Each of `outer_products`, which ascend, is a leaf as network/outer_products.h finds them.
// Operands are factored where that spares arithmetic and takes no memory.
Factored factor_operands(Program forward, const std::vector<std::uint32_t>& outer_products);

}  // namespace harrow::backward
