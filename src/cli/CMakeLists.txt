find_package(CLI11 REQUIRED)
fta_add_module(cli LIBRARIES fta_auth fta_catalog fta_client fta_launcher fta_common fta_http fta_tape CLI11::CLI11)
