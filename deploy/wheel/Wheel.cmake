# What a wheel holds besides the client and the program. In a Python environment it becomes:
#
#   bin/harrow                   a launcher for the program
#   share/harrow/                the Slurm script and the sample configuration
#   site-packages/harrow/engine/ the program, etcd and OpenBLAS
#   site-packages/harrow_tn.libs/ the libraries that those need, which finish.py adds

set(here ${CMAKE_CURRENT_LIST_DIR})

# So that the program runs with GCC 11's C++ runtime, which RHEL 9 has. Debian's shared spdlog needs
# GCC 12's, for the same reason that our own code would.
add_compile_options(-include ${here}/old_runtime.h)
set(HARROW_SPDLOG spdlog::spdlog_header_only)

find_program(ETCD etcd PATHS /usr/bin NO_DEFAULT_PATH REQUIRED)
install(PROGRAMS ${ETCD} DESTINATION harrow/engine COMPONENT wheel)

file(REAL_PATH ${HARROW_OPENBLAS} openblas)
install(FILES ${openblas} DESTINATION harrow/engine RENAME libopenblas.so.0 COMPONENT wheel)
set(HARROW_OPENBLAS "$ORIGIN/libopenblas.so.0")  # dlopen() reads this as the program's folder.

install(PROGRAMS ${here}/launcher.py DESTINATION ${SKBUILD_SCRIPTS_DIR} RENAME harrow
        COMPONENT wheel)
install(PROGRAMS ${here}/../slurm/harrow.sbatch DESTINATION ${SKBUILD_DATA_DIR}/share/harrow/slurm
        COMPONENT wheel)
install(FILES ${here}/../harrow.toml DESTINATION ${SKBUILD_DATA_DIR}/share/harrow COMPONENT wheel)
