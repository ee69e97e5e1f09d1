fta_add_module(http LIBRARIES fta_common Boost::url OpenSSL::SSL)
