// The result of a wide run. Its file has the nearest doubles, just where a run in doubles has its
// own, and after all those the low parts, in the same order. The runs are compared with both.
#pragma once

#include "execute/sum_file.h"
#include "tensor/wide/number.h"

namespace harrow::wide {

// Whether the user gets the low parts. If not, the error includes the rounding to doubles.
bool gives_low_parts(const Plan& plan);

// One output's low parts, described as if they were an output themselves.
ResultSummary low_parts_of(const ResultSummary& output);

// As write_elements(), for numbers whose real and imaginary parts take turns unless they are real.
void write_numbers(File& file, std::uint64_t first, std::span<const Number> numbers,
                   ResultSummary& summary);

// Notes the errors that comparing runs cannot show, in an output that has been written.
void note_unmeasured(const Plan& plan, ResultSummary& output);

// The distance of each output of the answer from that of a perturbed run, in the answer's units.
std::vector<double> distances(const Plan& plan, const ResultSummary& answer,
                              const Path& answer_file, std::uint32_t run,
                              const ResultSummary& check, const Path& check_file,
                              const DistanceObserver& observe);

// Once the answer has been compared: leaves its file with what the user gets.
void finish_result(const Plan& plan, ResultSummary& answer, const Path& result_file);

}  // namespace harrow::wide
