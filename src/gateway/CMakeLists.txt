fta_add_module(gateway LIBRARIES fta_buffer TEST_LIBRARIES pugixml)
