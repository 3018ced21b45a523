find_package(CURL REQUIRED)

harrow_layer(wire harrow_base CURL::libcurl nlohmann_json::nlohmann_json)
