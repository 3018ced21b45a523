# How every folder of src/ is built.

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
if(HARROW_SANITIZE)
  add_compile_options(-fsanitize=${HARROW_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${HARROW_SANITIZE})
endif()
if(HARROW_SANITIZE MATCHES address)
  # The sanitizer alone misses an index beyond a span, or beyond a vector but within its capacity.
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  # With g++'s two shared runtimes, reports of undefined behaviour would ignore `log_path`.
  add_link_options("$<$<CXX_COMPILER_ID:GNU>:-static-libasan;-static-libubsan>")
endif()

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()

set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_custom_target(test_programs)
add_custom_target(fuzz_programs)

# With libFuzzer the program fuzzes. In any other build it runs its seeds, as a test.
function(harrow_fuzz_program program source layer)
  add_executable(${program} ${source})
  target_link_libraries(${program} PRIVATE ${layer})
  add_dependencies(fuzz_programs ${program})
  if(HARROW_SANITIZE MATCHES fuzzer)
    target_sources(${program} PRIVATE ${PROJECT_SOURCE_DIR}/src/base/fuzz/libfuzzer/main.cc)
    target_link_options(${program} PRIVATE -fsanitize=fuzzer)
  else()
    target_sources(${program} PRIVATE ${PROJECT_SOURCE_DIR}/src/base/fuzz/replay/main.cc)
    add_test(NAME ${program} COMMAND ${program})
  endif()
endfunction()

# harrow_layer(NAME LIBRARY...) builds the current folder and its subfolders:
#   x.cc       into the library harrow_NAME, which links to each LIBRARY
#   x.test.cc  into the test program NAME_test
#   x.perf.cc  into the benchmark program NAME_x_perf
#   x.fuzz.cc  into the fuzz program NAME_x_fuzz
# main.cc is left to the caller.
function(harrow_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB_RECURSE tests CONFIGURE_DEPENDS *.test.cc)
  file(GLOB_RECURSE benchmarks CONFIGURE_DEPENDS *.perf.cc)
  file(GLOB_RECURSE fuzz_targets CONFIGURE_DEPENDS *.fuzz.cc)
  list(FILTER sources EXCLUDE REGEX "(\\.(test|perf|fuzz)|/main)\\.cc$")

  add_library(harrow_${name} STATIC ${sources})
  target_include_directories(harrow_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(harrow_${name} PUBLIC ${ARGN})

  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE harrow_${name} GTest::gmock GTest::gtest_main)
    add_test(NAME ${name} COMMAND ${name}_test --gtest_brief=1)
    add_dependencies(test_programs ${name}_test)
  endif()

  foreach(benchmark ${benchmarks})
    get_filename_component(stem ${benchmark} NAME_WE)
    add_executable(${name}_${stem}_perf ${benchmark})
    target_link_libraries(${name}_${stem}_perf PRIVATE harrow_${name})
  endforeach()

  foreach(source ${fuzz_targets})
    get_filename_component(stem ${source} NAME_WE)
    harrow_fuzz_program(${name}_${stem}_fuzz ${source} harrow_${name})
  endforeach()
endfunction()
