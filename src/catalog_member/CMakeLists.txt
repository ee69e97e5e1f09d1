fta_add_module(catalog_member LIBRARIES fta_auth fta_http fta_catalog fta_catalog_server fta_common fta_page_guard)

if(FTA_BUILD_TESTS)
  add_executable(verify-members ${PROJECT_SOURCE_DIR}/tests/system/verify_members.cc)
  target_link_libraries(verify-members fta_catalog_member)
endif()
