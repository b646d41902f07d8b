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

output = $(or $(OUTPUT),$(error OUTPUT must name the file to build))
# Defines $temporary, a directory that lasts for one recipe line.
with_temporary = temporary=$$(mktemp -d) && trap 'rm -rf "$$temporary"' EXIT

.PHONY: wasm daemon test lint

# zig compiles its C library with DWARF that holds absolute paths, unless -s strips the whole module. So the
# link command that -v prints is run again without -s, and -Xclang keeps the client's own line tables.
# With -v the parallel compilations garble each other's errors, so a failed build is repeated without it.
wasm:
	$(with_temporary) && \
	library=$$($(ZIG) env | sed -n 's/.*\.lib_dir = "\(.*\)".*/\1/p') && \
	{ $(CC) -v -s $(LANGUAGE) $(WASM_TARGET) -mexec-model=reactor -O2 -flto \
		-Xclang -debug-info-kind=line-tables-only -Xclang -dwarf-version=4 \
		-fdebug-compilation-dir=clients/c "-fdebug-prefix-map=$$library=/zig/lib" \
		-Wl,-z,stack-size=131072 $(CORE) $(WASM) -o "$$temporary/client.wasm" 2> "$$temporary/log" || \
		{ $(CC) -s $(LANGUAGE) $(WASM_TARGET) -mexec-model=reactor -O2 $(CORE) $(WASM) \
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
