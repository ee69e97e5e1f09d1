find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)
fta_add_module(cluster LIBRARIES fta_auth fta_catalog fta_http fta_node CLI11::CLI11 tomlplusplus::tomlplusplus)
