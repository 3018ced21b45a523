find_package(CLI11 REQUIRED)

harrow_layer(cli harrow_node CLI11::CLI11)
set_source_files_properties(arguments.cc PROPERTIES COMPILE_DEFINITIONS
                                                    HARROW_VERSION="${PROJECT_VERSION}")

add_executable(harrow main.cc)
target_link_libraries(harrow PRIVATE harrow_cli)
