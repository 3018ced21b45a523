find_package(CURL REQUIRED)
find_package(OpenSSL REQUIRED)
pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)

harrow_layer(ledger harrow_wire nlohmann_json::nlohmann_json CURL::libcurl OpenSSL::Crypto
             PkgConfig::ISAL)
