find_package(CURL REQUIRED)
find_package(OpenSSL REQUIRED)

harrow_layer(ledger harrow_base nlohmann_json::nlohmann_json CURL::libcurl OpenSSL::Crypto)
