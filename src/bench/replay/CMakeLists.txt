fta_add_module(replay LIBRARIES fta_auth fta_catalog fta_client fta_launcher fta_common fta_http fta_tape)
