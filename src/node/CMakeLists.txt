harrow_layer(node harrow_worker harrow_embedded)

# The status page's files become part of the program.
set(page_folder ${CMAKE_CURRENT_SOURCE_DIR}/page/files)
set(embed ${PROJECT_SOURCE_DIR}/cmake/Embed.cmake)
file(GLOB page_files CONFIGURE_DEPENDS ${page_folder}/*)
add_custom_command(
  OUTPUT page_files.inc
  COMMAND ${CMAKE_COMMAND} -DFOLDER=${page_folder} -DOUTPUT=page_files.inc -P ${embed}
  DEPENDS ${page_files} ${embed})
target_sources(harrow_node PRIVATE page_files.inc)
target_include_directories(harrow_node PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

# For tests/test_ended_planning.py. Even in a plain build it has the address sanitizer's allocator,
# which sees every double free. That needs fixed addresses on some kernels.
if(NOT SKBUILD)
  add_executable(ended_planning accept/testing/main.cc)
  target_link_libraries(ended_planning PRIVATE harrow_node)
  target_link_options(ended_planning PRIVATE LINKER:--wrap=_ZN6harrow16heed_confinementEv)
  if(NOT HARROW_SANITIZE)
    target_link_options(ended_planning PRIVATE -fsanitize=address -no-pie)
  endif()
  add_dependencies(test_programs ended_planning)
endif()
