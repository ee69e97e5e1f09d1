# `make test PRESET=asan` (or tsan) runs the tests under a sanitizer.
PRESET ?= test
PYTHON := /usr/bin/python3
CORE_COUNT := $(shell nproc)
# A system test runs a whole cluster, but mostly waits.
TEST_WORKER_COUNT ?= $(shell expr $(CORE_COUNT) / 3 + 1)
RELEASED_COMMITS := 0d23ab8efc5d 36844caa1ed0
CXX_FILES := $(sort $(wildcard src/*/*.h src/*/*.cc src/*/*/*.h src/*/*/*.cc tests/fuzz/*.h tests/fuzz/*.cc \
                               tests/model/simulation/*.h tests/model/simulation/*.cc))
PYTHON_PROGRAMS := $(wildcard bench/*.py tools/*.py src/*/*.py tests/model/simulation/*.py) $(filter-out tests/checker/test_%,$(wildcard tests/checker/*.py))

.PHONY: build demo package test test-build released-build lint unit-test system-test fuzz format packages test-packages clean
.NOTPARALLEL:

build: packages
	cmake --preset release --log-level=WARNING
	cmake --build build/release --parallel $(CORE_COUNT)

demo: build
	build/release/bin/fta-bench demo

package: build
	cpack --config build/release/CPackConfig.cmake -B build/package

# The release build has warnings of its own, because it optimizes more.
test: lint build unit-test system-test

test-build: test-packages
	cmake --preset $(PRESET) --log-level=WARNING
	cmake --build build/$(PRESET) --parallel $(CORE_COUNT)

lint: test-packages
	clang-format --dry-run --Werror $(CXX_FILES)
	$(PYTHON) tools/check_dependencies.py
	$(PYTHON) tools/check_sql.py
	$(PYTHON) -m flake8
	$(if $(PYTHON_PROGRAMS),$(PYTHON) -m mypy $(PYTHON_PROGRAMS))
	cmake --preset test --log-level=WARNING
	printf '%s\n' $(filter src/%.cc,$(CXX_FILES)) | xargs -n 1 -P $(CORE_COUNT) clang-tidy --quiet -p build/test

unit-test: test-build
	ctest --test-dir build/$(PRESET) --output-on-failure --parallel $(CORE_COUNT)

# The earlier releases write the data of the upgrade tests. They build sooner without optimization.
released-build: test-packages $(RELEASED_COMMITS:%=build/released/%/built)

build/released/%/built:
	rm -rf $(@D)
	mkdir -p $(@D)/source
	git archive --output=$(@D)/source.tar $*
	tar -xf $(@D)/source.tar -C $(@D)/source
	cmake -S $(@D)/source -B $(@D) --preset release -DCMAKE_CXX_FLAGS=-O0 --log-level=WARNING
	cmake --build $(@D) --target fta ftad --parallel $(CORE_COUNT)
	find $(@D) -name '*.[oa]' -delete
	touch $@

system-test: test-build released-build
	FTA_BIN_DIRECTORY=build/$(PRESET)/bin $(PYTHON) -m pytest -n $(TEST_WORKER_COUNT) --durations=10 $(PYTEST_ARGUMENTS)

# Each target runs for $FUZZ_DURATION_S seconds (60).
fuzz: test-packages
	cmake --preset fuzz --log-level=WARNING
	cmake --build build/fuzz --target fuzzers --parallel $(CORE_COUNT)
	ctest --test-dir build/fuzz --output-on-failure --parallel $(CORE_COUNT)

format:
	clang-format -i $(CXX_FILES)

packages:
	@tools/install-packages tools/packages.txt

test-packages:
	@tools/install-packages tools/packages.txt tools/test-packages.txt

clean:
	rm -rf build
