harrow_layer(node harrow_schedule nlohmann_json::nlohmann_json)
