# Generated kernels
