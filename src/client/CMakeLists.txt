fta_add_module(client LIBRARIES fta_http)
