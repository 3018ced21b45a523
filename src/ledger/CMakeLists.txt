find_package(CURL REQUIRED)
pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(NGHTTP2 REQUIRED IMPORTED_TARGET libnghttp2)

harrow_layer(ledger harrow_plan harrow_wire nlohmann_json::nlohmann_json CURL::libcurl
             PkgConfig::ISAL PkgConfig::NGHTTP2)

# A node with nothing but its ledger, for the voters' tests to kill.
add_executable(ledger_test_node testing/main.cc)
target_link_libraries(ledger_test_node PRIVATE harrow_ledger)
foreach(user ledger_test ledger_membership_perf ledger_soak_perf)
  add_dependencies(${user} ledger_test_node)
endforeach()

# These tests mostly wait for elections and leases, so they are dealt into shards that run together.
set_tests_properties(ledger PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=0")
foreach(shard 1 2 3)
  add_test(NAME ledger_${shard} COMMAND ledger_test --gtest_brief=1)
  set_tests_properties(ledger_${shard}
                       PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=${shard}")
endforeach()
