JOBS ?= $(shell nproc)
PYTHON = /usr/bin/python3
# A test on real processes mostly waits, but wants its cores at once when it does not.
PYTEST = $(PYTHON) -m pytest -q --dist loadfile -n $$(( (3 * $(JOBS) + 7) / 8 ))
QUICK_TESTS = main_job plant_writes sql_examples billing load_manual postgresql status_command

.PHONY: build demo package try unit quick test lint format sanitize clean

build:
	@tools/install build
	@cmake --preset release >/dev/null
	@cmake --build build/release -j $(JOBS) --target weir

demo: build
	build/release/weir demo --dir demo --substations 2 --rate 5000 --drop 0.002 --devices

package: build
	@tools/install package
	tools/package build/release/weir dist

try:
	@tools/install build test
	@cmake --preset release >/dev/null
	JOBS=$(JOBS) tools/try $(MODULE)

unit:
	@tools/install build test
	@cmake --preset release >/dev/null
	@cmake --build build/release -j $(JOBS)
	ctest --test-dir build/release -j $(JOBS) --output-on-failure

quick: unit
	$(PYTEST) $(QUICK_TESTS:%=tests/test_%.py)

test: unit
	@tools/install package
	JOBS=$(JOBS) tools/build-released
	$(PYTEST) --durations 15

lint:
	@tools/install build test lint
	@cmake --preset release -B build/lint >/dev/null
	JOBS=$(JOBS) BUILD=build/lint tools/lint

format:
	@tools/install lint
	git ls-files '*.cc' '*.h' | xargs -r clang-format-19 -i
	git ls-files '*.py' | xargs -r black --quiet
	.deps/biome/biome format --write

sanitize:
	@tools/install build test
	@cmake --preset asan >/dev/null
	@cmake --build build/asan -j $(JOBS) --target unit_tests
	ctest --test-dir build/asan -j $(JOBS) --output-on-failure

clean:
	rm -rf build dist
