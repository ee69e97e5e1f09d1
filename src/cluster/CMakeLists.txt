find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)
fta_add_module(cluster LIBRARIES fta_auth fta_buffer fta_catalog fta_catalog_member fta_common fta_disk fta_http fta_node fta_tape
                                 CLI11::CLI11 tomlplusplus::tomlplusplus)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS patroni_launcher.py)
file(READ patroni_launcher.py launcher_source)
file(CONFIGURE OUTPUT patroni_launcher.inc CONTENT "R\"python(@launcher_source@)python\"\n" @ONLY)
target_include_directories(fta_cluster PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
