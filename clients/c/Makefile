# CC must be zig's C compiler, for example CC="python -m ziglang cc".
ZIG = $(CC:cc=)
CLANG_TIDY ?= clang-tidy
VECTORS ?= ../../spec/vectors
# Trapping needs no sanitizer runtime, which zig would have to compile first.
SANITIZE ?= -fsanitize=undefined -fsanitize-trap=undefined

CORE := $(sort $(wildcard core/*.c))
WASM := $(sort $(wildcard wasm/*.c))
DAEMON := $(sort $(wildcard daemon/*.c))
TESTS := $(sort $(wildcard tests/*.c))

LANGUAGE := -std=c11 -D_GNU_SOURCE -Icore
WARNINGS := -Wall -Wextra -Wconversion -Wshadow -Werror
WASM_TARGET := -target wasm32-wasi
DAEMON_TARGET := -target x86_64-linux-musl

# The memory layout and compiler options that sanitizer/address_sanitizer.c needs.
SHADOW_OFFSET := 524288
GLOBAL_BASE := 1048576
ASAN_OPTIONS := mapping-offset=$(SHADOW_OFFSET) instrumentation-with-call-threshold=0 \
	kernel-mem-intrinsic-prefix max-inline-poisoning-size=1000000 instrument-dynamic-allocas=0 \
	destructor-kind=none
WASM_SANITIZE := -fsanitize=array-bounds -fsanitize-trap=array-bounds -Xclang -fsanitize=kernel-address \
	$(ASAN_OPTIONS:%=-mllvm -asan-%) -DSHADOW_OFFSET=$(SHADOW_OFFSET) -DGLOBAL_BASE=$(GLOBAL_BASE) \
	-Wl,-z,stack-size=$(SHADOW_OFFSET) -Wl,--global-base=$(GLOBAL_BASE)

output = $(or $(OUTPUT),$(error OUTPUT must name the file to build))
# Defines $temporary, a directory that lasts for one recipe line.
with_temporary = temporary=$$(mktemp -d) && trap 'rm -rf "$$temporary"' EXIT

.PHONY: wasm module daemon test lint

# The module carries its sanitized variant in a custom section.
wasm:
	$(with_temporary) && \
	$(MAKE) --silent module OUTPUT="$$temporary/sanitized.wasm" OPTIONS="-fno-inline $(WASM_SANITIZE)" \
		WASM="wasm/main.c sanitizer/address_sanitizer.c" && \
	$(MAKE) --silent module OPTIONS="-Wl,-z,stack-size=131072" && \
	sh sanitizer/append_section.sh "$$temporary/sanitized.wasm" "$(output)"

# zig compiles its C library with DWARF that holds absolute paths, unless -s strips the whole module. So the
# link command that -v prints is run again without -s, and -Xclang keeps the client's own line tables.
# With -v the parallel compilations garble each other's errors, so a failed build is repeated without it.
module:
	$(with_temporary) && \
	library=$$($(ZIG) env | sed -n 's/.*\.lib_dir = "\(.*\)".*/\1/p') && \
	{ $(CC) -v -s $(LANGUAGE) $(WASM_TARGET) -mexec-model=reactor -O2 -flto $(OPTIONS) \
		-Xclang -debug-info-kind=line-tables-only -Xclang -dwarf-version=4 \
		-fdebug-compilation-dir=clients/c "-fdebug-prefix-map=$$library=/zig/lib" \
		$(CORE) $(WASM) -o "$$temporary/client.wasm" 2> "$$temporary/log" || \
		{ $(CC) -s $(LANGUAGE) $(WASM_TARGET) -mexec-model=reactor -O2 $(OPTIONS) $(CORE) $(WASM) \
			-o "$$temporary/client.wasm" && cat "$$temporary/log" >&2; exit 1; }; } && \
	options=$$(sed -n 's/^wasm-ld \(.*\) -s \(.*\) -o \/.*/\1 \2/p' "$$temporary/log") && \
	sed -n 's/^wasm-ld .* -o \//\//p' "$$temporary/log" | sed 's| /|\n/|g' | \
		xargs -d '\n' $(ZIG) wasm-ld $$options -o && \
	cp "$$temporary/client.wasm" "$(output)"

daemon:
	$(CC) $(LANGUAGE) $(DAEMON_TARGET) -static -pthread -O2 -flto -g0 $(CORE) $(DAEMON) -o "$(output)"

test:
	$(with_temporary) && \
	$(CC) $(LANGUAGE) -O1 -g0 $(SANITIZE) $(CORE) $(TESTS) -o "$$temporary/tests" && \
	"$$temporary/tests" "$(VECTORS)"

# CLANG_TIDY= skips clang-tidy.
lint:
	$(with_temporary) && \
	$(CC) $(LANGUAGE) $(WARNINGS) -O1 -g0 $(WASM_TARGET) -mexec-model=reactor $(CORE) $(WASM) \
		-o "$$temporary/wasm" && \
	$(CC) $(LANGUAGE) $(WARNINGS) -O1 -g0 $(CORE) $(DAEMON) -o "$$temporary/daemon" && \
	$(CC) $(LANGUAGE) $(WARNINGS) -O1 -g0 $(CORE) $(TESTS) -o "$$temporary/tests"
ifneq ($(CLANG_TIDY),)
	printf '%s\n' $(CORE) $(DAEMON) $(TESTS) | \
		xargs -P 8 -I {} $(CLANG_TIDY) --quiet {} -- $(LANGUAGE)
endif
