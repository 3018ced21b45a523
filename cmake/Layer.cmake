# How every folder of src/ is built.

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
if(HARROW_SANITIZE)
  add_compile_options(-fsanitize=${HARROW_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${HARROW_SANITIZE})
endif()

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()

set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# harrow_layer(NAME LIBRARY...) builds the current folder and its subfolders:
#   x.cc       into the library harrow_NAME, which links to each LIBRARY
#   x.test.cc  into the test program NAME_test
#   x.perf.cc  into the benchmark program NAME_x_perf
# main.cc and x.fuzz.cc are left to the caller.
function(harrow_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB_RECURSE tests CONFIGURE_DEPENDS *.test.cc)
  file(GLOB_RECURSE benchmarks CONFIGURE_DEPENDS *.perf.cc)
  list(FILTER sources EXCLUDE REGEX "(\\.(test|perf|fuzz)|/main)\\.cc$")

  add_library(harrow_${name} STATIC ${sources})
  target_include_directories(harrow_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(harrow_${name} PUBLIC ${ARGN})

  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE harrow_${name} GTest::gmock GTest::gtest_main)
    add_test(NAME ${name} COMMAND ${name}_test --gtest_brief=1)
  endif()

  foreach(benchmark ${benchmarks})
    get_filename_component(stem ${benchmark} NAME_WE)
    add_executable(${name}_${stem}_perf ${benchmark})
    target_link_libraries(${name}_${stem}_perf PRIVATE harrow_${name})
  endforeach()
endfunction()
