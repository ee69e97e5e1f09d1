fta_add_module(disk LIBRARIES fta_catalog fta_common fta_tape)
