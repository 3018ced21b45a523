harrow_layer(execute harrow_plan harrow_wire)
