harrow_layer(proof harrow_plan)
