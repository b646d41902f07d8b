# CC must be zig's C compiler, for example CC="python -m ziglang cc".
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

wasm:
	$(with_temporary) && \
	$(CC) $(LANGUAGE) $(WASM_TARGET) -mexec-model=reactor -O2 -flto -g0 \
		-Wl,-z,stack-size=131072 $(CORE) $(WASM) -o "$$temporary/client.wasm" && \
	$(CC) $(LANGUAGE) -O1 -s tools/strip_dwarf.c -o "$$temporary/strip_dwarf" && \
	"$$temporary/strip_dwarf" < "$$temporary/client.wasm" > "$(output)"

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
	$(CC) $(LANGUAGE) $(WARNINGS) -O1 -g0 $(CORE) $(TESTS) -o "$$temporary/tests" && \
	$(CC) $(LANGUAGE) $(WARNINGS) -O1 -g0 tools/strip_dwarf.c -o "$$temporary/strip_dwarf"
ifneq ($(CLANG_TIDY),)
	printf '%s\n' $(CORE) $(DAEMON) $(TESTS) tools/strip_dwarf.c | \
		xargs -P 8 -I {} $(CLANG_TIDY) --quiet {} -- $(LANGUAGE)
endif
