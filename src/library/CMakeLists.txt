# The engine for a caller's own process. It exports only interface.h, so that its `operator new`
# replaces nobody else's.
add_library(harrow_library MODULE call.cc call_thread.cc interface.cc memory_entries.cc
                                  recent_plans.cc)
target_link_libraries(harrow_library PRIVATE harrow_embedded)
target_link_options(harrow_library PRIVATE LINKER:--as-needed LINKER:--gc-sections
                    LINKER:--no-undefined LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports)
set_target_properties(harrow_library PROPERTIES OUTPUT_NAME harrow
                                                LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
# A sanitizer's runtime cannot be loaded into Python, which then runs the program.
if(NOT HARROW_SANITIZE)
  add_dependencies(harrow harrow_library)
endif()
