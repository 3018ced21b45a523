find_package(CURL REQUIRED)
find_package(OpenSSL REQUIRED)

pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
harrow_layer(wire harrow_base PkgConfig::ISAL CURL::libcurl OpenSSL::SSL nlohmann_json::nlohmann_json)
