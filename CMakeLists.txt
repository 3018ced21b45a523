cmake_minimum_required(VERSION 3.25)
if(SKBUILD)
  include(deploy/wheel/Prerequisites.cmake)
endif()
project(harrow VERSION 0.1.0 LANGUAGES C CXX)

# Raise it in each release that adds to what nodes store or send: docs/formats/versions.md.
set(HARROW_FORMAT 10)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
# No NDEBUG and no -march=native: checks stay on, and one binary serves Intel and AMD nodes.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
# The same objects serve the program and the Python module.
add_compile_options(-fPIC -fno-semantic-interposition)

# Sanitizers find faults of memory and threads (journal/decisions/sanitizers-and-fuzzing.md). They are off
# because they slow the kernels too much for most tests; by how much was not measured. `make sanitize`
# and `make fuzz` turn them on, for after a change to threads or to a parser.
set(HARROW_SANITIZE "" CACHE STRING "Sanitizers to build with: address,undefined or thread")

include(GNUInstallDirs)
include(cmake/Layer.cmake)

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED CONFIG)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(GTest REQUIRED)
pkg_check_modules(OPENBLAS REQUIRED openblas)
enable_testing()

# What is built for a wheel differs in these.
set(HARROW_SPDLOG spdlog::spdlog)
set(HARROW_OPENBLAS ${OPENBLAS_LIBDIR}/libopenblas.so.0)
if(SKBUILD)
  include(deploy/wheel/Wheel.cmake)
endif()

# A folder includes only from folders listed before it.
foreach(layer base network tensor plan proof wire ledger store execute prepare embedded migration schedule worker node cli library forecast)
  if(EXISTS ${PROJECT_SOURCE_DIR}/src/${layer}/CMakeLists.txt)
    add_subdirectory(src/${layer})
  endif()
endforeach()
add_subdirectory(deploy)
