find_package(CURL REQUIRED)
find_package(OpenSSL REQUIRED)

harrow_layer(wire harrow_base CURL::libcurl OpenSSL::SSL nlohmann_json::nlohmann_json)
