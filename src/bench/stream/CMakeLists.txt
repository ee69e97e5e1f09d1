fta_add_module(stream LIBRARIES fta_client fta_common fta_http fta_replay)
