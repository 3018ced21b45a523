# What `cmake --install` adds to the program. It never touches /etc.

# The unit names the program by its path, which is known only now: --prefix may have changed it.
install(CODE "set(source ${CMAKE_CURRENT_SOURCE_DIR})\nset(built ${CMAKE_CURRENT_BINARY_DIR})
              set(bindir ${CMAKE_INSTALL_BINDIR})\nset(docdir ${CMAKE_INSTALL_DOCDIR})")
install(CODE [[
  cmake_path(ABSOLUTE_PATH bindir BASE_DIRECTORY ${CMAKE_INSTALL_PREFIX})
  cmake_path(ABSOLUTE_PATH docdir BASE_DIRECTORY ${CMAKE_INSTALL_PREFIX})
  configure_file(${source}/systemd/harrow.service.in ${built}/harrow.service @ONLY)
]])
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/harrow.service DESTINATION lib/systemd/system)
install(FILES systemd/user.conf DESTINATION lib/sysusers.d RENAME harrow.conf)

install(FILES harrow.toml DESTINATION ${CMAKE_INSTALL_DATADIR}/harrow)
install(DIRECTORY slurm prometheus DESTINATION ${CMAKE_INSTALL_DATADIR}/harrow USE_SOURCE_PERMISSIONS)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ TYPE DOC)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE TYPE DOC)

if(SKBUILD)
  install(TARGETS harrow harrow_library DESTINATION harrow/engine COMPONENT wheel)
endif()
