/* Copies a WebAssembly module from standard input to standard output, without its DWARF sections.
 * zig links its C library with DWARF even under -g0, and its strip flags remove function names. */
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { MODULE_HEADER_LENGTH = 8, CUSTOM_SECTION_ID = 0, MAX_MODULE_LENGTH = 1 << 24 };

static const char DWARF_PREFIX[] = ".debug_";
static uint8_t module[MAX_MODULE_LENGTH];
static size_t module_length;

static void require(bool condition, const char *message) {
    if (!condition) {
        fprintf(stderr, "strip_dwarf: %s\n", message);
        exit(EXIT_FAILURE);
    }
}

/* Reads the LEB128 length at `*offset`, and checks that as many bytes follow it. */
static size_t read_length(size_t *offset) {
    size_t length = 0;
    uint8_t byte = 0x80;
    for (unsigned shift = 0; byte >= 0x80; shift += 7) {
        require(*offset < module_length && shift < 35, "malformed length");
        byte = module[(*offset)++];
        length |= (size_t)(byte & 0x7F) << shift;
    }
    require(length <= module_length - *offset, "truncated section");
    return length;
}

static bool has_dwarf_name(size_t offset) {
    size_t name_length = read_length(&offset);
    return name_length >= strlen(DWARF_PREFIX) &&
           memcmp(module + offset, DWARF_PREFIX, strlen(DWARF_PREFIX)) == 0;
}

int main(void) {
    module_length = fread(module, 1, sizeof module, stdin);
    require(feof(stdin) && module_length >= MODULE_HEADER_LENGTH, "cannot read the module");
    fwrite(module, 1, MODULE_HEADER_LENGTH, stdout);
    for (size_t start = MODULE_HEADER_LENGTH; start < module_length;) {
        size_t content_offset = start + 1;
        size_t content_length = read_length(&content_offset);
        size_t end = content_offset + content_length;
        if (module[start] != CUSTOM_SECTION_ID || !has_dwarf_name(content_offset)) {
            fwrite(module + start, 1, end - start, stdout);
        }
        start = end;
    }
    require(fflush(stdout) == 0 && !ferror(stdout), "cannot write the module");
    return EXIT_SUCCESS;
}
