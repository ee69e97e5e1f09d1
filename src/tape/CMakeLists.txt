fta_add_module(tape LIBRARIES fta_buffer TEST_LIBRARIES rapidcheck)
