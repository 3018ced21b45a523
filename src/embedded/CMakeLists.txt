harrow_layer(embedded harrow_prepare)
