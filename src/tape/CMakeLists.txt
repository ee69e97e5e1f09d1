fta_add_module(tape LIBRARIES fta_common)
