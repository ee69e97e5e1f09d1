fta_add_module(gateway LIBRARIES fta_buffer fta_catalog fta_common fta_http fta_node fta_tape Boost::url pugixml)
