find_package(hwy REQUIRED)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  find_path(XBYAK_HEADERS xbyak/xbyak.h REQUIRED)
endif()

harrow_layer(tensor harrow_base hwy::hwy ${CMAKE_DL_LIBS})

# OpenBLAS is loaded on first use, and must find our locked allocator: see blas.cc.
set_source_files_properties(
  blas.cc PROPERTIES COMPILE_DEFINITIONS HARROW_OPENBLAS="${HARROW_OPENBLAS}")
target_link_options(harrow_tensor PUBLIC "LINKER:--export-dynamic-symbol=blas_memory_alloc"
                    "LINKER:--export-dynamic-symbol=blas_memory_free")
target_compile_options(harrow_tensor PRIVATE -fno-math-errno -ffp-contract=fast)
# Wide arithmetic needs each rounding where it is written.
file(GLOB wide_sources CONFIGURE_DEPENDS wide/*.cc)
set_source_files_properties(${wide_sources} PROPERTIES COMPILE_OPTIONS -ffp-contract=off)
set_source_files_properties(correction/sampling.cc PROPERTIES COMPILE_OPTIONS -ffp-contract=off)
