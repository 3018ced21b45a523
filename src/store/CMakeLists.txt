pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)

harrow_layer(store harrow_wire PkgConfig::ISAL)
