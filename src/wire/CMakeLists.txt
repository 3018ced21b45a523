find_package(CURL REQUIRED)
find_package(OpenSSL REQUIRED)

harrow_layer(wire harrow_base CURL::libcurl OpenSSL::SSL nlohmann_json::nlohmann_json)

# It exists only for x86-64. Without it, gang links are encrypted by OpenSSL.
find_library(IPSEC_MB IPSec_MB)
if(IPSEC_MB)
  target_link_libraries(harrow_wire PRIVATE ${IPSEC_MB})
  set_property(SOURCE gang/aes_gcm.cc PROPERTY COMPILE_DEFINITIONS HARROW_HAS_IPSEC_MB)
endif()
