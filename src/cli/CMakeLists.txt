find_package(CLI11 REQUIRED)

harrow_layer(cli harrow_node CLI11::CLI11)

add_executable(harrow main.cc)
target_link_libraries(harrow PRIVATE harrow_cli)
install(TARGETS harrow)

# The same program with the next format, for tests/test_operating.py.
add_executable(harrow_next main.cc ../base/version.cc)
target_compile_definitions(harrow_next PRIVATE HARROW_FORMAT=${HARROW_FORMAT}+1
                                               HARROW_RELEASE="next")
target_link_libraries(harrow_next PRIVATE harrow_cli)
