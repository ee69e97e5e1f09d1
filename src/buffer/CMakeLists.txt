fta_add_module(buffer LIBRARIES fta_node TEST_LIBRARIES rapidcheck)
