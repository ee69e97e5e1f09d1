fta_add_module(client LIBRARIES fta_catalog fta_common fta_http)
