fta_add_module(gateway LIBRARIES fta_buffer Boost::url pugixml)
