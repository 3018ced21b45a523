pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
find_package(OpenSSL REQUIRED)

harrow_layer(base Boost::headers fmt::fmt spdlog::spdlog Threads::Threads PkgConfig::XXHASH
             OpenSSL::Crypto)
