fta_add_module(simulator LIBRARIES fta_replay fta_buffer fta_catalog fta_common fta_scheduler fta_tape)

if(FTA_BUILD_TESTS)
  add_executable(model-catalog-driver ${PROJECT_SOURCE_DIR}/tests/catalog/model_catalog_driver.cc)
  target_link_libraries(model-catalog-driver fta_simulator)
endif()
