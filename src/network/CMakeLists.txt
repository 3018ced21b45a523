pkg_check_modules(LIBZIP REQUIRED IMPORTED_TARGET libzip)

harrow_layer(network harrow_base nlohmann_json::nlohmann_json PkgConfig::LIBZIP)
