harrow_layer(plan harrow_network harrow_tensor)
