harrow_layer(forecast harrow_node)

add_executable(forecast main.cc)
target_link_libraries(forecast PRIVATE harrow_forecast)
