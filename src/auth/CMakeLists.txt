fta_add_module(auth LIBRARIES fta_common fta_http jwt)
