# The wheel
