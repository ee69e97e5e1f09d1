find_package(CLI11 REQUIRED)
fta_add_module(cli LIBRARIES fta_client fta_auth fta_cluster fta_tape CLI11::CLI11)
