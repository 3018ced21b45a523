# Z90: `make sanitize` did not compile

With `-O2 -fsanitize=address,undefined`, g++ 12.2 stopped in `src/tensor/simd/product.cc` with "internal compiler error: in convert_move". The plain build was not affected.

`Draws::next_two()` returned a `std::pair` of two vectors. The pair's constructor is declared outside Highway's region for an instruction set, so it is compiled for plain x86-64, which has no vectors of 32 bytes.
The plain build inlines the constructor. The sanitized build did not, and the compiler crashed on the copy.

The function now returns a plain struct, which has no constructor. The file then compiles with the same options, and that build is the test.

Six files include the function. In the plain build, three have the same machine code as before, and two have the same number of each instruction. `product.cc` has 33,992 instructions in place of 34,004. Its speed was not measured.
