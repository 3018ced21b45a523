# Under pip, names all of the engine's Debian packages that are missing, before CMake would stop at
# the first. Other systems have other names, and get CMake's own message.

find_program(DPKG_QUERY dpkg-query)
if(DPKG_QUERY)
  execute_process(COMMAND ${CMAKE_CURRENT_LIST_DIR}/../../tools/missing-packages
                  OUTPUT_VARIABLE missing OUTPUT_STRIP_TRAILING_WHITESPACE)
  if(missing)
    string(REPLACE "\n" " " missing "${missing}")
    string(REGEX REPLACE "\\|([^ ]+)" " (or \\1)" missing "${missing}")
    message(FATAL_ERROR "Harrow's engine needs these Debian packages, which are missing:\n"
                        "  ${missing}")
  endif()
endif()

# pip would start a compiler on every core, and one can take 2 GiB.
cmake_host_system_information(RESULT free_mib QUERY AVAILABLE_PHYSICAL_MEMORY)
math(EXPR compilers "1 + ${free_mib} / 2048")
set_property(GLOBAL PROPERTY JOB_POOLS compilers=${compilers})
set(CMAKE_JOB_POOL_COMPILE compilers)
