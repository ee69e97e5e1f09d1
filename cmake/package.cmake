# The Debian package, which `cpack` builds.
install(PROGRAMS $<TARGET_FILE:fta> $<TARGET_FILE:ftad> $<TARGET_FILE:fta-bench> DESTINATION bin)
install(FILES deploy/fta.service deploy/fta-restart.service deploy/fta-restart.timer DESTINATION /lib/systemd/system)
install(FILES deploy/completion.bash DESTINATION share/bash-completion/completions RENAME fta)
install(FILES deploy/inventory.toml deploy/haproxy.cfg deploy/alerts.yml DESTINATION share/doc/fta/examples)
install(FILES LICENSE DESTINATION share/doc/fta RENAME copyright)
install(SCRIPT cmake/install_docs.cmake)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The FTA project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Disk-buffered tape archive")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_COMPRESSION_TYPE zstd)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS
    "postgresql-15")
include(CPack)
