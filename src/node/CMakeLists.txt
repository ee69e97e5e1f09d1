fta_add_module(node LIBRARIES fta_auth fta_catalog fta_common fta_http)
