// For tests: .npz files, made by hand.
#pragma once

#include <fmt/format.h>
#include <zip.h>

#include <map>
#include <vector>

#include "base/file.h"

namespace harrow {

using Entries = std::map<std::string, std::string>;  // By name, without ".npy".

inline constexpr std::string_view kMatrixTimesVector =
    R"({"note": {"x": [1]}, "inputs": [["a", 7], [7]], "output": ["a"],
        "size_dict": {"a": 2, "7": 3, "unused": 9}})";

inline std::string npy(std::string_view type, std::string_view shape, std::string_view data,
                       std::string_view fortran = "False") {
  const std::string header =
      fmt::format("{{'descr': '{}', 'fortran_order': {}, 'shape': {}, }}\n", type, fortran, shape);
  return std::string("\x93NUMPY\x01\x00", 8) + static_cast<char>(header.size()) + '\0' + header +
         std::string(data);
}

template <typename T>
std::string raw(std::vector<T> values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)};
}

inline Entries matrix_times_vector() {
  return {
      {"network", npy(fmt::format("|S{}", kMatrixTimesVector.size()), "()", kMatrixTimesVector)},
      {"t0", npy("<f4", "(2, 3)", raw<float>({1, 2, 3, 4, 5, 6}))},
      {"t1", npy("<c16", "(3,)", raw<double>({1, -1, 2, -2, 3, -3}))}};
}

inline void write_archive(const Path& npz, const Entries& entries) {
  zip_t* zip = zip_open(npz.c_str(), ZIP_CREATE | ZIP_TRUNCATE, nullptr);
  for (const auto& [name, bytes] : entries) {
    zip_file_add(zip, (name + ".npy").c_str(),
                 zip_source_buffer(zip, bytes.data(), bytes.size(), 0), 0);
  }
  zip_close(zip);
}

}  // namespace harrow
