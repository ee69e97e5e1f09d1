fta_add_module(bench LIBRARIES fta_common)
