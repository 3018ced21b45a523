pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
find_package(OpenSSL REQUIRED)

harrow_layer(base Boost::headers fmt::fmt ${HARROW_SPDLOG} Threads::Threads PkgConfig::XXHASH
             OpenSSL::Crypto)
set_source_files_properties(
  version.cc PROPERTIES COMPILE_DEFINITIONS
                        "HARROW_FORMAT=${HARROW_FORMAT};HARROW_RELEASE=\"${PROJECT_VERSION}\"")
