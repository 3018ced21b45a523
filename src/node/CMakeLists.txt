harrow_layer(node harrow_schedule nlohmann_json::nlohmann_json)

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
