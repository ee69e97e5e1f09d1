find_package(prometheus-cpp REQUIRED)
find_package(tomlplusplus REQUIRED)
fta_add_module(common LIBRARIES Boost::json spdlog::spdlog Threads::Threads OpenSSL::Crypto prometheus-cpp::core
                                tomlplusplus::tomlplusplus deflate isal)
