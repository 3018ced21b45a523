find_package(CURL REQUIRED)
find_package(OpenSSL REQUIRED)
pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)

harrow_layer(ledger harrow_wire nlohmann_json::nlohmann_json CURL::libcurl OpenSSL::Crypto
             PkgConfig::ISAL)

# A node with nothing but its ledger, for the voters' tests to kill.
add_executable(ledger_test_node testing/main.cc)
target_link_libraries(ledger_test_node PRIVATE harrow_ledger)
foreach(user ledger_test ledger_membership_perf ledger_soak_perf)
  add_dependencies(${user} ledger_test_node)
endforeach()
