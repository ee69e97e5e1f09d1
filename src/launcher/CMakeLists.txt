find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)
fta_add_module(launcher LIBRARIES fta_auth fta_backup fta_buffer fta_catalog fta_catalog_member fta_common fta_disk fta_http fta_node fta_tape
                                 CLI11::CLI11 tomlplusplus::tomlplusplus)
