fta_add_module(tape LIBRARIES fta_catalog $<TARGET_NAME_IF_EXISTS:fta_buffer> TEST_LIBRARIES rapidcheck)
