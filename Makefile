JOBS ?= $(shell nproc)
PYTHON = /usr/bin/python3

.PHONY: build demo package test lint format sanitize clean

build:
	@tools/install build
	@cmake --preset release >/dev/null
	@cmake --build build/release -j $(JOBS) --target weir

demo: build
	build/release/weir demo --dir demo --substations 2 --rate 5000 --drop 0.002

package: build
	@tools/install package
	tools/package build/release/weir dist

test:
	@tools/install build test package
	@cmake --preset release >/dev/null
	@cmake --build build/release -j $(JOBS)
	JOBS=$(JOBS) tools/build-released
	ctest --test-dir build/release -j $(JOBS) --output-on-failure
	$(PYTHON) -m pytest -q -n $$(( ($(JOBS) + 7) / 8 ))

lint:
	@tools/install build test lint
	@cmake --preset release >/dev/null
	JOBS=$(JOBS) tools/lint

format:
	@tools/install lint
	git ls-files '*.cc' '*.h' | xargs -r clang-format-19 -i
	git ls-files '*.py' | xargs -r black --quiet
	.deps/biome/biome format --write

sanitize:
	@tools/install build test
	@cmake --preset asan >/dev/null
	@cmake --build build/asan -j $(JOBS)
	ctest --test-dir build/asan -j $(JOBS) --output-on-failure

clean:
	rm -rf build dist
